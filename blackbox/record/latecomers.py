"""Payers who never heard that their payments were confirmed, and ask again when the recording is nearly over."""

import asyncio
import shutil

from .customer import Customer, deposit
from .session import RETRY_AFTER_S, Session

OLDEST = 24
ATTEMPTS = 8
ROUTES = {"gateway": [], "direct": ["--direct"]}


class Latecomers:
    def __init__(self, session: Session):
        self.session = session
        self.terms: list = []

    async def fall_asleep(self) -> None:
        """Leaves copies of a wallet that has saved a payment, and does not know that it went through."""
        session, folder = self.session, self.session.folder
        created = await session.command("wallet", "create", "--wallet", "sleeper", "--bank", min(session.tokens))
        account = created["lines"][0]["account"]
        await deposit(session, account, "opening", 1000)
        self.terms = ["--to", Customer(session).account, "--amount", 10, "--reference", "slept"]
        while not (await session.command("wallet", "list", "--wallet", "sleeper"))["lines"]:
            await session.command("pay", "--wallet", "sleeper", *self.terms, "--timeout-s", 1, network=session.offline)
        for route in ROUTES:
            shutil.copytree(folder / "sleeper", folder / f"sleeper-{route}")
        while (await session.command("pay", "--wallet", "sleeper", *self.terms))["code"]:
            await asyncio.sleep(RETRY_AFTER_S)
        session.journal.write("asleep", account=account)

    async def wake(self) -> None:
        await asyncio.gather(
            *(self._send_again(payment, number) for number, payment in enumerate(self.session.confirmed[:OLDEST])),
            *(
                self.session.command("pay", "--wallet", f"sleeper-{route}", *self.terms, *options, step="woken")
                for route, options in ROUTES.items()
            ),
        )

    async def _send_again(self, payment, gateway: int) -> None:
        """As protocol.md tells a wallet to: a refusal is no proof, and the archives have the proofs."""
        session = self.session
        session.journal.write("sent again", id=payment.id)
        for attempt in range(ATTEMPTS):
            answer = await session.submit(payment, gateway + attempt)
            if answer.status == 200:
                return
            if answer.body.get("code") == "overlaps":
                await session.look_up(payment, gateway % len(session.network.archives), by_latecomer=True)
                return
            await asyncio.sleep(RETRY_AFTER_S)
