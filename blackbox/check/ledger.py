"""The log at a cut, worked out from signed records by the definitions and nothing cleverer."""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from typing import NamedTuple

from ..protocol.bounds import Timing
from ..protocol.log import Export, Seal
from ..protocol.network import Network
from ..protocol.payment import Payment


class Cast(NamedTuple):
    """One validator's logged vote on one payment."""

    seal: Seal
    payment: Payment
    round: int
    # None for a no.
    first_yes: int | None


def cast(export: Export, validator: int, length: int | None = None) -> Iterator[Cast]:
    for seal, stamps in export.logs[validator][:length]:
        for bundle, ballot in stamps:
            is_lost = (validator, seal.sequence, bundle) in export.losses
            for index, payment in enumerate([] if is_lost else export.bodies.get(bundle, [])):
                if ballot.says_yes(index):
                    yield Cast(seal, payment, ballot.round, ballot.first_yes(index, seal.timestamp))
                elif ballot.says_no(index):
                    yield Cast(seal, payment, ballot.round, None)


def stamped(export: Export, validator: int, length: int | None = None) -> Iterator[tuple[Seal, Payment]]:
    """Its yeses of round 0."""
    return (vote[:2] for vote in cast(export, validator, length) if vote.round == 0 and vote.first_yes is not None)


def rival_pairs(payments: Iterable[Payment]) -> Iterator[tuple[Payment, Payment]]:
    lines = defaultdict(list)
    for payment in sorted(payments, key=lambda payment: payment.end):
        lines[payment.payer].append(payment)
    for line in lines.values():
        is_one_run = len({payment.run or payment.id for payment in line if not payment.is_cancel}) <= 1
        for index, payment in enumerate(line):
            # Nothing that ends at or below this can be its rival.
            clear = payment.offset if is_one_run or payment.is_cancel else payment.known
            lower = line[bisect.bisect_right(line, clear, hi=index, key=lambda other: other.end) : index]
            yield from ((other, payment) for other in lower if other.is_rival(payment))


class Ledger:
    def __init__(self, network: Network, export: Export, lengths: list[int] | None = None):
        self.quorum = network.quorum
        lengths = lengths or [len(log) for log in export.logs]
        self.heads = [log[length - 1].seal.timestamp if length else 0 for log, length in zip(export.logs, lengths)]
        self.losses = [loss for loss in export.losses.values() if loss.sequence < lengths[loss.validator]]
        # Those that have a yes, and each validator's first.
        self.payments: dict[str, Payment] = {}
        self.votes: dict[str, dict[int, int]] = defaultdict(dict)
        # A payment is valid if any stamped bundle has a valid copy, and then the votes on forged copies count too.
        stamps = (
            (v, seal, stamp)
            for v, length in enumerate(lengths)
            for seal, stamps in export.logs[v][:length]
            for stamp in stamps
        )
        roots = {stamp.bundle for v, seal, stamp in stamps if (v, seal.sequence, stamp.bundle) not in export.losses}
        valid: dict[str, Payment] = {}
        for payment in (payment for root in roots for payment in export.bodies.get(root, [])):
            if payment.id not in valid and payment.is_valid(network):
                valid[payment.id] = payment
        # By payment and round. A yes for a rival counts as a no.
        self.yeses: dict[str, dict[int, set[int]]] = defaultdict(lambda: defaultdict(set))
        self.noes: dict[str, dict[int, set[int]]] = defaultdict(lambda: defaultdict(set))
        self.casts: dict[str, list[Cast]] = defaultdict(list)
        for validator, length in enumerate(lengths):
            for vote in (vote for vote in cast(export, validator, length) if vote.payment.id in valid):
                self.casts[id := vote.payment.id].append(vote)
                (self.noes if vote.first_yes is None else self.yeses)[id][vote.round].add(validator)
                if vote.first_yes is not None:
                    self.payments[id] = valid[id]
                    self.votes[id].setdefault(validator, vote.first_yes)
        self.confirmed = {id: p for id, p in self.payments.items() if self._deciding(self.yeses[id])}
        self.rivals: dict[str, list[str]] = defaultdict(list)
        for pair in rival_pairs(valid[id] for id in self.casts):
            for one, other in (pair, pair[::-1]):
                self.rivals[one.id].append(other.id)
                for round, voters in self.yeses[other.id].items():
                    self.noes[one.id][round] |= voters
        self.against: dict[str, set[int]] = defaultdict(set, {id: noes[0] for id, noes in self.noes.items()})
        self.listed = self.payments | {id: valid[id] for id in self.casts if self.is_dead(id)}

    def _deciding(self, rounds: dict[int, set[int]]) -> set[int]:
        """The voters of the lowest round that has a quorum."""
        return next((rounds[round] for round in sorted(rounds) if len(rounds[round]) >= self.quorum.alpha), set())

    def timing(self, id: str) -> Timing:
        heads = list(self.heads)
        for loss in self.losses:
            if id in loss.ids:
                heads[loss.validator] = min(heads[loss.validator], loss.timestamp)
        deciding = {validator: self.votes[id][validator] for validator in self._deciding(self.yeses[id])}
        timestamp = self.quorum.timing(deciding, heads).timestamp
        return replace(self.quorum.timing(self.votes[id], heads), timestamp=timestamp)

    def is_dead(self, id: str) -> bool:
        return bool(self._deciding(self.noes[id]))
