"""A wallet of the product's, or of the TypeScript SDK's, whose every command is recorded under its account."""

import asyncio
import shutil

from ..protocol.signatures import SecretKey
from .customer import Customer, ask_bank
from .session import RETRY_AFTER_S, Session

FUNDS = 100_000


class Purse:
    def __init__(self, session: Session, name: str, sdk: bool, bank: int | None = None, owner: Customer | None = None):
        self.session, self.sdk, self.network = session, sdk, session.network_file
        self.name = f"purses/{'sdk' if sdk else 'cli'}-{name}"
        # Signs with the same key, as a second device would.
        self.owner = owner or Customer(session, SecretKey(), bank)
        self.account = str(self.owner.account)

    def create(self, signer: SecretKey | None = None) -> None:
        """With the account's own key, or with the one that has replaced it."""
        key = f'bank = {self.owner.account.bank}\nsecret = "{(signer or self.owner.key).seed.hex()}"\n'
        self._write_key(key + f'account = "{self.account}"\n' * bool(signer))

    async def open(self, **notes) -> "Purse":
        await self.create_unused()
        await self.owner.open(FUNDS)
        self.session.journal.write("purse", account=self.account, name=self.name, funds=FUNDS, **notes)
        await self.wallet("balance")
        return self

    async def create_unused(self) -> None:
        """A wallet that knows its key never to have paid. One with only a key would sign a cancel to find that out."""
        if self.sdk:
            return self.create()
        while (await self.session.command("wallet", "create", "--wallet", self.name, "--bank", 0))["code"]:
            shutil.rmtree(self.session.folder / self.name, ignore_errors=True)
        self.create()

    def copy(self) -> str:
        folder = self.session.folder / self.name
        # The SDK's lock is a folder with a socket in it.
        shutil.copytree(folder, f"{folder}-copy", ignore=shutil.ignore_patterns("*.lock") if self.sdk else None)
        return f"{self.name}-copy"

    def lose_all_but_the_key(self) -> None:
        folder = self.session.folder / self.name
        key = (folder / "key.toml").read_text()
        shutil.rmtree(folder)
        self._write_key(key)

    def flip_a_bit(self) -> None:
        file = max((self.session.folder / self.name).rglob("*.log"), key=lambda file: file.stat().st_size)
        content = bytearray(file.read_bytes())
        content[self.session.random.randrange(len(content.rstrip(b"\0")))] ^= 1
        file.write_bytes(content)

    def _write_key(self, text: str) -> None:
        folder = self.session.folder / self.name
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "key.toml").touch(0o600)
        (folder / "key.toml").write_text(text)

    async def _run(self, *arguments, folder: str | None = None, **notes) -> dict:
        options = ["--wallet", folder or self.name]
        notes = {"network": self.network, "sdk": self.sdk, "purse": self.account} | notes
        return await self.session.command(*arguments, *options, **notes)

    async def command(self, action: str, *arguments, **notes) -> dict:
        return await self._run(action, *arguments, action=action, **notes)

    async def wallet(self, action: str, *arguments, **notes) -> dict:
        return await self._run("wallet", action, *arguments, action=action, **notes)

    async def pay(self, payee, amount: int, reference: str, patience_s: int = 10, direct=False, **notes) -> bool:
        terms = ["--to", payee, "--amount", amount, "--reference", reference, "--timeout-s", patience_s]
        terms += ["--direct"] if direct else []
        return (await self.command("pay", *terms, reference=reference, **notes))["code"] == 0

    async def insist(self, *bill, **notes) -> None:
        while not await self.pay(*bill, **notes):
            await asyncio.sleep(RETRY_AFTER_S)

    async def save(self, payee, amount: int, reference: str) -> dict:
        """Leaves the wallet with a payment that nobody has been sent, and returns its line of `wallet list`."""
        while True:
            await self.pay(payee, amount, reference, 1, network=self.session.offline)
            for line in (await self.wallet("list"))["lines"]:
                if line["reference"] == reference.encode().hex():
                    return line

    async def close(self, exact: bool = True) -> None:
        """`exact` unless its owner raced two payments, which may leave money contested."""
        await self.wallet("list", last=True)
        await self.wallet("balance", last=True, exact=exact)
        await ask_bank(self.session, self.account, last=True)
