"""A validator at its limit on holes, which the quorum comes to need. It is after the last cut, with a load of its own.

Two accounts are stuck in turn, each with only one party that can help. A wallet cancels the settled points of the
holes. The archives confirm an abandoned payment in a later round, and a reader must then confirm it too.
"""

import asyncio
import base64
import contextlib
import time

from .. import journal
from ..protocol.payment import Payment
from ..record import new_session
from ..record.customer import Customer
from ..record.http import call
from ..record.purse import FUNDS, Purse
from ..record.session import Session
from ..rig import Rig, wait_until

MOST_HOLES, MADE = 32, 48
PATIENCE_S, LOAD_S = 15, 20


def run(rig: Rig) -> None:
    rig.reconfigure(rig.named("validator", 5), "tuning", {"most_holes": MOST_HOLES})
    session = new_session(rig.network, rig.folder / "keys", rig.folder.parent / "hole-fills", str(rig.tallyline), 1)
    load = rig.load("background-hole-fills", "--network", rig.network, "--rate", 300, "--seconds", LOAD_S, "--seed", 2)
    asyncio.run(_Stuck(rig, session).run())
    load.wait()


async def _eventually(ask):
    deadline = time.monotonic() + PATIENCE_S
    while not (answer := await ask()) and time.monotonic() < deadline:
        await asyncio.sleep(0.1)
    return answer


class _Stuck:
    def __init__(self, rig: Rig, session: Session):
        self.rig, self.session = rig, session
        self.purses = {name: Purse(session, name, sdk=False) for name in ("wallet", "archive")}
        self.seen = session.folder / "reader.jsonl"
        self.payee = Customer(session).account
        (self.holed,), self.archives = rig.named("validator", 5), rig.named("archive")

    async def run(self) -> None:
        rig = self.rig
        await asyncio.gather(*(purse.open() for purse in self.purses.values()))
        with self.seen.open("w") as out:
            argv = [rig.tallyline, "follow", "--network", rig.network, "--payee", self.payee, "--json"]
            reader = rig.spawn("payees-reader", argv, stdout=out)
        async with self._unseen():
            await self._pay_every_other_point(0)
        await self._pay_every_other_point(1)
        async with self._unseen():  # Restoring may send the payments again, which would fill the holes.
            await asyncio.sleep(1)
            await self.purses["wallet"].wallet("restore")
        rig.kill(rig.named("validator", 0) + self.archives)
        await self._by_the_wallet()
        await self._by_the_archives()
        reader.terminate()
        rig.start(rig.named("validator", 0))

    @contextlib.asynccontextmanager
    async def _unseen(self):
        self.rig.kill([self.holed])
        yield
        await asyncio.sleep(3)  # The gateways drop what they held for it.
        self.rig.start([self.holed])
        wait_until(self.holed.is_ready)
        await asyncio.sleep(2)

    async def _pay_every_other_point(self, first: int) -> None:
        for point in range(first, 2 * MADE, 2):
            payments = [purse.owner.sign(self.payee, point, 1) for purse in self.purses.values()]
            await asyncio.gather(*map(self.session.deliver, payments))

    async def _by_the_wallet(self) -> None:
        purse, file = self.purses["wallet"], self.session.folder / "wallet.receipt"
        # A cancel far away meets the same refusal, and is no rival of the wallet's payment.
        refused = await self._is_refused(purse.owner.sign(purse.owner.account, FUNDS - 1, 1))
        await purse.pay(self.payee, 1, "stuck", PATIENCE_S)
        (id,) = [line["id"] for line in (await purse.wallet("list"))["lines"] if line["reference"] == b"stuck".hex()]
        await purse.wallet("proof", id, file)
        receipt = base64.b64encode(file.read_bytes()).decode() if file.exists() else None
        self.rig.journal.write("hole_fill", by="wallet", id=id, refused=refused, receipt=receipt)

    async def _is_refused(self, payment: Payment) -> bool:
        return (await self.session.submit(payment, 0)).body.get("code") == "too_many_holes"

    async def _by_the_archives(self) -> None:
        payment = self.purses["archive"].owner.sign(self.payee, 2 * MADE, 1)
        refused = await self._is_refused(payment)
        self.rig.start(self.archives)

        async def receipt() -> str | None:
            return (await call("GET", f"{self.archives[0].http}/v1/payments/{payment.id}/receipt")).body.get("proof")

        async def is_read() -> bool:
            return any(e["event"] == "confirmed" and e["id"] == payment.id for e in journal.read(self.seen))

        found = await _eventually(receipt)
        self.rig.journal.write("hole_fill", by="archive", id=payment.id, refused=refused, receipt=found)
        found = found if await _eventually(is_read) else None
        self.rig.journal.write("hole_fill", by="reader", id=payment.id, refused=refused, receipt=found)
