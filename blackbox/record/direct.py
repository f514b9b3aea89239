"""Links straight to the validators, by which the recorder chooses who sees which payment, and so splits their vote."""

import asyncio
import contextlib
import tomllib
from collections.abc import Iterable
from typing import NamedTuple

from ..protocol.network import Network
from ..protocol.payment import Payment
from ..protocol.proof import decode_vote
from ..protocol.signatures import SecretKey, merkle_root
from ..protocol.wire import Decoder, Refused, listed, sized
from .http import patience
from .impostors.link import Link
from .session import Session

ANSWER, VOTED = 1, 8
PATIENCE_S = 2


class Cast(NamedTuple):
    """A validator's vote on a payment that is alone in its bundle."""

    validator: int
    payment: Payment
    round: int
    is_yes: bool
    encoded: bytes


def root(payment: Payment) -> bytes:
    return bytes(merkle_root([payment.leaf(payment.signature_hash)]))


def bundle(payment: Payment) -> bytes:
    """Its root and its body, as messages carry them."""
    return root(payment) + sized(listed([payment.encode()]))


def place(payment: Payment) -> bytes:
    return payment.signature_hash + b"\0\1\0"


def vote_in(network: Network, payment: Payment, message: bytes) -> Cast | None:
    """The new vote in a validator's answer, if it has one that holds."""
    d = Decoder(message)
    with contextlib.suppress(Refused):
        if (kind := d.integer()) == VOTED:
            d.integer()
        if kind in (ANSWER, VOTED) and d.raw(32) == root(payment) and d.integer():
            (validator, vote, _), encoded = d.with_bytes(lambda d: decode_vote(network, root(payment), d))
            if vote.stamp.ballot.says_no(0) or vote.stamp.covers(0):
                return Cast(validator, payment, vote.round, vote.stamp.covers(0), encoded)
    return None


async def greet(network: Network, address: str, key: SecretKey | None = None) -> Link:
    link = await Link.to(address, key)
    link.send(b"\0" + network.id + b"\0\0\0")
    await link.receive()
    return link


class Direct:
    def __init__(self, session: Session, key: SecretKey | None = None) -> None:
        self.session, self._key = session, key
        self._addresses = [
            member["address"] for member in tomllib.loads(session.network_file.read_text())["validators"]
        ]
        self._links: dict[int, Link] = {}
        self._turns = [asyncio.Lock() for _ in self._addresses]

    async def ask(self, validator: int, payment: Payment, message: bytes) -> Cast | None:
        with contextlib.suppress(OSError, EOFError):
            async with patience(PATIENCE_S), self._turns[validator]:
                # A link that fails or is left in mid-answer is not used again.
                link = self._links.pop(validator, None)
                link = link or await greet(self.session.network, self._addresses[validator], self._key)
                try:
                    link.send(message)
                    answer = await link.receive()
                except BaseException:
                    link.close()
                    raise
                self._links[validator] = link
                return vote_in(self.session.network, payment, answer)
        return None

    async def offer(self, offers: Iterable[tuple[int, Payment]]) -> list[Cast]:
        assert not self.session.closed, "its votes could lie beyond the last cut"
        asks = (self.ask(validator, payment, b"\1" + bundle(payment)) for validator, payment in offers)
        return [cast for cast in await asyncio.gather(*asks) if cast]

    async def split(self, *payments: Payment | None) -> list[Cast]:
        """Each payment goes to its own random share of the validators, and to every liar. `None` has a share too."""
        chance, count = self.session.random, len(self._addresses)
        order = chance.sample(range(count), count)
        edges = [0, *sorted(chance.sample(range(1, count), len(payments) - 1)), count]
        shares = ({*order[low:high], *self.session.suspects} for low, high in zip(edges, edges[1:]))
        casts = await self.offer((v, payment) for payment, share in zip(payments, shares) if payment for v in share)
        self.session.on_split(casts)
        return casts
