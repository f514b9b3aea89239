"""A true receipt taken apart, so that it can be put together wrongly, as a file or for a link."""

import base64
from dataclasses import dataclass, replace
from typing import NamedTuple

from ...journal import now
from ...protocol.ballot import Ballot
from ...protocol.log import Stamp
from ...protocol.network import Network
from ...protocol.payment import Payment
from ...protocol.proof import DEATH, RECEIPT, decode_vote
from ...protocol.signatures import MerklePath, SecretKey, digest
from ...protocol.wire import Decoder, decode, integer, listed, sized
from ..direct import place, root


def signed_yes(network: Network, key: SecretKey, signer: int, sequence: int, payment: Payment) -> bytes:
    """For a payment that is alone in its bundle."""
    numbers, leaf = integer(signer) + integer(sequence) + integer(now()), Stamp(root(payment), Ballot()).leaf()
    return numbers + b"\0\0" + key.sign(b"tl/vote", digest(b"tl/vote", network.id + numbers + leaf))


def receipt_of(network: Network, payment: Payment, yeses: list[bytes]) -> bytes:
    return b"TLY1" + network.id + integer(RECEIPT) + payment.encode() + listed([place(payment) + listed(yeses)])


class Part(NamedTuple):
    place: bytes
    bundle: bytes
    votes: list[bytes]


@dataclass
class Pieces:
    network: Network
    payment: Payment
    parts: list[Part]

    @staticmethod
    def of(network: Network, receipt: str) -> "Pieces":
        def part(d: Decoder, payment: Payment) -> Part:
            (signature, path), place = d.with_bytes(lambda d: (d.raw(64), MerklePath.decode(d)))
            bundle = path.root(payment.leaf(signature))
            return Part(place, bundle, d.list(lambda d: d.with_bytes(lambda d: decode_vote(network, bundle, d))[1]))

        def whole(d: Decoder) -> Pieces:
            payment = Payment.decode(network, d)
            return Pieces(network, payment, d.list(lambda d: part(d, payment)))

        return decode(base64.b64decode(receipt)[37:], whole)

    def _with_votes(self, votes: list[bytes]) -> "Pieces":
        return replace(self, parts=[self.parts[0]._replace(votes=votes)])

    def one_vote_short(self) -> "Pieces":
        return self._with_votes(self.parts[0].votes[: self.network.quorum.alpha - 1])

    def one_voter_many_times(self) -> "Pieces":
        return self._with_votes(self.parts[0].votes[:1] * self.network.quorum.n)

    def one_vote_forged(self) -> "Pieces":
        first, *rest = self.parts[0].votes[: self.network.quorum.alpha]
        return self._with_votes([first[:-20] + bytes([first[-20] ^ 1]) + first[-19:], *rest])

    def claiming(self, payment: Payment) -> "Pieces":
        """Another payment, over the same votes."""
        return replace(self, payment=payment)

    def _endorsement(self) -> bytes:
        return self.payment.encode() + listed([part.place + listed(part.votes) for part in self.parts])

    def _file(self, kind: int, content: bytes) -> str:
        return base64.b64encode(b"TLY1" + self.network.id + integer(kind) + content).decode()

    def receipt(self) -> str:
        return self._file(RECEIPT, self._endorsement())

    def as_the_death_of(self, payment: Payment) -> str:
        return self._file(DEATH, payment.encode() + listed([self._endorsement()]) + listed([]))

    def _certificates(self) -> bytes:
        return listed([part.bundle + listed(part.votes) for part in self.parts])

    def _places(self) -> bytes:
        return listed([integer(number) + part.place for number, part in enumerate(self.parts)])

    def batch(self) -> bytes:
        return self._certificates() + listed([bytes.fromhex(self.payment.id) + self._places()])

    def parcel(self) -> bytes:
        return sized(self._certificates()) + listed([sized(self.payment.encode() + self._places())])
