"""What one stamp says of each payment of a bundle (protocol.md, section 6)."""

from typing import NamedTuple

from .wire import Decoder, integer, listed, require, sized

LONG_FORM = b"\0"
MOST_DATES = 128
MOST_PAYMENTS = 1024


def _bits(bitmap: bytes) -> int:
    return int.from_bytes(bitmap, "little")


class Ballot(NamedTuple):
    exclusions: bytes = b""
    round: int = 0
    noes: bytes = b""
    dates: tuple[tuple[int, int], ...] = ()

    @staticmethod
    def decode(d: Decoder) -> "Ballot":
        ballot = Ballot(d.sized(128))
        if ballot.exclusions == LONG_FORM:
            round, exclusions, noes = d.integer(32), d.sized(128), d.sized(128)
            ballot = Ballot(exclusions, round, noes, tuple(d.list(lambda d: (d.integer(16), d.integer()))))
            positions = [position for position, _ in ballot.dates]
            require(round or (noes and not positions), "malformed")
            require(positions == sorted(set(positions)) and len(positions) <= MOST_DATES, "malformed")
            require(max(positions, default=0) < MOST_PAYMENTS and not _bits(noes) & ~_bits(exclusions), "malformed")
        require(not ballot.exclusions.endswith(b"\0") and not ballot.noes.endswith(b"\0"), "malformed")
        return ballot

    def encode(self) -> bytes:
        if not self.round and not self.noes:
            return sized(self.exclusions)
        dates = listed([integer(position) + integer(time) for position, time in self.dates])
        return sized(LONG_FORM) + integer(self.round) + sized(self.exclusions) + sized(self.noes) + dates

    def says_yes(self, index: int) -> bool:
        return not _bits(self.exclusions) >> index & 1

    def says_no(self, index: int) -> bool:
        return bool(_bits(self.noes) >> index & 1)

    def first_yes(self, index: int, sealed_at: int) -> int:
        return next((time for position, time in reversed(self.dates) if position <= index), sealed_at)
