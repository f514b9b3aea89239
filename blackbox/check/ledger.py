"""The log at a cut, worked out from signed records by the definitions and nothing cleverer."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from ..protocol.bounds import Timing
from ..protocol.log import Export, Seal
from ..protocol.network import Network
from ..protocol.payment import Payment


def stamped(export: Export, validator: int, length: int | None = None) -> Iterator[tuple[Seal, Payment]]:
    for seal, stamps in export.logs[validator][:length]:
        for stamp in stamps:
            is_lost = (validator, seal.sequence, stamp.bundle) in export.losses
            body = [] if is_lost else export.bodies.get(stamp.bundle, [])
            yield from ((seal, payment) for index, payment in enumerate(body) if stamp.covers(index))


def rival_pairs(payments: Iterable[Payment]) -> Iterator[tuple[Payment, Payment]]:
    reaching: list[Payment] = []
    for payment in sorted(payments, key=lambda payment: (payment.payer, payment.offset)):
        reaching = [other for other in reaching if other.payer == payment.payer and other.end > payment.offset]
        yield from ((other, payment) for other in reaching if other.is_rival(payment))
        reaching.append(payment)


class Ledger:
    def __init__(self, network: Network, export: Export, lengths: list[int] | None = None):
        self.quorum = network.quorum
        lengths = lengths or [len(log) for log in export.logs]
        self.heads = [log[length - 1].seal.timestamp if length else 0 for log, length in zip(export.logs, lengths)]
        self.losses = [loss for loss in export.losses.values() if loss.sequence < lengths[loss.validator]]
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
        for validator, length in enumerate(lengths):
            for seal, payment in stamped(export, validator, length):
                if payment.id in valid:
                    self.payments[payment.id] = valid[payment.id]
                    self.votes[payment.id].setdefault(validator, seal.timestamp)
        self.confirmed = {id: p for id, p in self.payments.items() if len(self.votes[id]) >= self.quorum.alpha}
        self.against: dict[str, set[int]] = defaultdict(set)
        for one, other in rival_pairs(self.payments.values()):
            self.against[one.id].update(self.votes[other.id])
            self.against[other.id].update(self.votes[one.id])

    def timing(self, id: str) -> Timing:
        heads = list(self.heads)
        for loss in self.losses:
            if id in loss.ids:
                heads[loss.validator] = min(heads[loss.validator], loss.timestamp)
        return self.quorum.timing(self.votes[id], heads)

    def is_dead(self, id: str) -> bool:
        return len(self.against[id]) >= self.quorum.fatal
