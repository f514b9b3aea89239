"""The product's own wallet and till, driven through the command line and killed at random moments."""

import asyncio
import shutil

from ..journal import read
from .customer import deposit, insist
from .session import Session

FUNDS = 1_000_000
BILL = 7


class Wallets:
    KILL_ONE_IN = 1

    def __init__(self, session: Session):
        self.session = session
        self.bills: list[str] = []
        self.shown_by_stall, self.mark_of_stall = 0, "0"

    async def open(self) -> None:
        banks = [bank for bank in sorted(self.session.tokens) if bank < self.session.network.founders]
        self.payer, self.shop = await self._create("payer", banks[0]), await self._create("shop", banks[-1])
        await deposit(self.session, self.payer, "opening", FUNDS)
        await insist(self.session, self.shop, "PUT")
        shutil.copytree(self.session.folder / "shop", self.session.folder / "stall")
        self.session.journal.write("wallets", payer=self.payer, shop=self.shop, funds=FUNDS)

    async def _create(self, name: str, bank: int) -> str:
        created = await self.session.command("wallet", "create", "--wallet", name, "--bank", bank)
        return created["lines"][0]["account"]

    async def _pay(self, wallet: str, bill: str, *options, timeout_s: float = 40) -> bool:
        terms = ["--wallet", wallet, "--to", self.shop, "--amount", BILL, "--reference", bill]
        return (await self.session.command("pay", *terms, *options, timeout_s=timeout_s, bill=bill))["code"] == 0

    async def run(self) -> None:
        chance = self.session.random
        while self.session.running():
            bill = f"bill-{len(self.bills)}"
            self.bills.append(bill)
            route = ["--direct"] if chance.random() < 0.3 else []
            if len(self.bills) % self.KILL_ONE_IN == 0:
                await self._pay("payer", bill, *route, timeout_s=chance.uniform(0.005, 0.15))
            while not await self._pay("payer", bill, *route):
                await asyncio.sleep(0.2)
            await asyncio.sleep(0.3)

    async def open_the_stall(self, count: int) -> None:
        """A second till of the shop, which takes that many payments and is then offline until the end."""
        watch = ["wallet", "watch", "--wallet", "stall", "--count", count]
        lines = (await self.session.command(*watch, timeout_s=20, step="stall"))["lines"]
        self.shown_by_stall, self.mark_of_stall = len(lines), lines[-1]["mark"] if lines else "0"

    async def tills_catch_up(self) -> None:
        """With every bill, and the one that the restored wallet paid."""
        for till, shown_before in (("till", 0), ("stall", self.shown_by_stall)):
            while shown_before + len(read(self.session.folder / f"{till}.jsonl")) <= len(self.bills):
                await asyncio.sleep(0.1)

    async def restore(self) -> None:
        """From the key alone. An old bill must not be paid again, and a new one must be."""
        restored = self.session.folder / "restored"
        restored.mkdir()
        shutil.copy(self.session.folder / "payer" / "key.toml", restored)
        await self.session.command("wallet", "restore", "--wallet", "restored")
        for bill in (self.bills[0], "after-restore"):
            await self._pay("restored", bill)
        await self.session.command("wallet", "balance", "--wallet", "restored", step="balance")
