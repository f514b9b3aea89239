"""Real wallets and tills whose network files name impostors, and a payer who signs in ways that libraries differ on."""

import asyncio
import itertools
from dataclasses import replace

from ..journal import now
from ..protocol import zip215
from ..protocol.payment import Payment
from ..protocol.signatures import WEAK_KEYS
from .customer import Customer
from .impostors.archive import Archive
from .impostors.forgery import Pieces
from .impostors.gateways import TRICKS, Gateways
from .observers import Observers
from .purse import Purse
from .session import RETRY_AFTER_S, Session

PRICE = 9
# A wallet asks the archives after 2 s.
ALONE_WITH_LIARS_S = 3


class Deceived:
    def __init__(self, session: Session, observers: Observers, sdk: bool):
        self.session, self.observers, self.sdk = session, observers, sdk
        self.name = "sdk" if sdk else "cli"
        self.customer, self.market = Customer(session), Purse(session, "market", sdk)
        self.purses: list[Purse] = []
        # Every encoding of a point of small order.
        self.commitments = itertools.cycle(sorted(k[:31] + bytes([k[31] | top]) for k in WEAK_KEYS for top in (0, 128)))

    async def open(self) -> None:
        await asyncio.gather(self.customer.open(10**9), self.market.open())
        self.other = await self._paid(self._sale(Customer(self.session).account))
        self.takings = await self._false_takings()
        liar = await Archive(self.session, self.other, self.takings).open()
        rest = [{}] * (len(self.session.network.archives) - 1)
        # The liar comes first for the one, and last for the other.
        archives = [*rest, liar] if self.sdk else [liar, *rest]
        network = self.session.network_with(f"{self.name}-market", archives=archives)
        name = f"market-{self.name}"
        self.session.journal.write("market", name=name, account=self.market.account)
        await self.observers.follow(
            name, "wallet", "watch", "--wallet", self.market.name, network=network, sdk=self.sdk
        )

    def _sale(self, payee=None) -> Payment:
        return self.customer.sign(payee or self.market.owner.account, self.customer.claim(PRICE), PRICE)

    async def _until(self, payment: Payment, proof: str) -> str:
        for gateway in itertools.count():
            if found := (await self.session.submit(payment, gateway)).body.get(proof):
                return found
            # A closed network's gateways give no proof that shows a rival.
            if proof == "proof" and self.session.network.is_closed:
                if found := (await self.session.look_up(payment, 0)).body.get(proof):
                    return found
            await asyncio.sleep(RETRY_AFTER_S)

    async def _paid(self, payment: Payment) -> Pieces:
        self.session.announce(payment, "honest")
        return Pieces.of(self.session.network, await self._until(payment, "receipt"))

    async def _false_takings(self) -> dict[str, tuple[str, Pieces | str]]:
        """The first few are true proofs, so a till has no forgery to hang up on."""
        owner, dead, unsent = self.market.owner, self._sale(), self._sale()
        sale, own = await self._paid(self._sale()), await self._paid(owner.sign(owner.account, 0, PRICE))
        await self._paid(self.customer.sign(self.customer.account, dead.offset, PRICE))
        self.session.announce(dead, "hopeless")
        return {
            "a true sale": (sale.payment.id, sale),
            "the same again": (sale.payment.id, sale),
            "its own cancel": (own.payment.id, own),
            "the same under another id": (unsent.id, sale),
            "a payment to someone else": (self.other.payment.id, self.other),
            "a proof of death": (dead.id, await self._until(dead, "proof")),
            "another's votes": (unsent.id, sale.claiming(unsent)),
            "no votes": (unsent.id, replace(sale, payment=unsent, parts=[])),
        }

    async def run(self) -> None:
        await asyncio.gather(self.session.every(0.5, self._sell), self._outlast_one(), self._trust_nobody())

    async def _sell(self, _due: int) -> None:
        """With a signature that only ZIP 215 accepts, raced with the same sale under one that it refuses."""
        session, sale = self.session, self._sale()
        odd = self.customer.key.sign_oddly(b"tl/payment", bytes.fromhex(sale.id), next(self.commitments))
        too_large = (int.from_bytes(sale.signature[32:], "little") + zip215.ORDER).to_bytes(32, "little")
        good, bad = replace(sale, signature=odd), replace(sale, signature=sale.signature[:32] + too_large)
        session.announce(bad, "hopeless")
        session.announce(good, "honest")
        await asyncio.gather(session.submit(bad, 0), session.deliver(good))

    async def _behind_impostors(self, name: str, **roles) -> tuple[Purse, Gateways, dict]:
        purse, gateways = await Purse(self.session, name, self.sdk).open(), Gateways(self.session, self.other)
        self.purses.append(purse)
        entries = await gateways.open()
        network = self.session.network_with(f"{self.name}-{name}", validators=None, gateways=entries, **roles)
        return purse, gateways, {"network": network}

    async def _outlast_one(self) -> None:
        """One gateway works, so each payment has its second."""
        purse, gateways, route = await self._behind_impostors("one-liar")
        for number, gateways.trick in enumerate(itertools.cycle(TRICKS)):
            if number and not self.session.running():
                return
            # A wallet rightly pays through an archive if the recorder, which plays every gateway, is late.
            for again in ("", "-again", "-once-more"):
                bill = self.market.account, PRICE, f"bill-{number}{again}"
                await purse.insist(*bill, trick=gateways.trick, timed=True, owed=True, **route)
                if gateways.trick in gateways.played:
                    break
            await asyncio.sleep(0.2)

    async def _trust_nobody(self) -> None:
        """Every gateway and archive lies, so the wallet can learn nothing. Then it gets through to the true network."""

        async def suffer(number: int, trick: str) -> None:
            await asyncio.sleep(number / 2)
            archives = [await Archive(self.session, self.other, {}).open() for _ in self.session.network.archives]
            purse, gateways, route = await self._behind_impostors(f"all-liars-{number}", archives=archives)
            gateways.trick, gateways.both = trick, True
            bill = self.market.account, PRICE, "the bill"
            await purse.pay(*bill, ALONE_WITH_LIARS_S, trick=trick, hopeless=True, **route)
            due = now()
            while not gateways.tricksters:  # Its time may be up before it has reached them.
                await purse.pay(*bill, ALONE_WITH_LIARS_S, trick=trick, hopeless=True, **route)
                self.session.journal.note_if_overdue("a wallet's first request to a gateway", due)
            await purse.wallet("list", trick=trick, hopeless=True, **route)
            await purse.insist(*bill, owed=True)

        await asyncio.gather(*itertools.starmap(suffer, enumerate(TRICKS)))

    async def close(self) -> None:
        for purse in self.purses:
            await purse.close()
