"""Receipts and proofs of death (protocol.md, section 8). Only verifying makes one."""

from dataclasses import dataclass
from typing import NamedTuple

from .log import Seal, Stamp, decode_exclusions, decode_gap
from .network import Network
from .payment import Payment
from .signatures import MerklePath, digest, holds
from .wire import Decoder, decode, integer, require

RECEIPT, DEATH = 0, 1


class Vote(NamedTuple):
    sequence: int
    timestamp: int
    stamp: Stamp


@dataclass
class Endorsement:
    payment: Payment
    votes: dict[int, Vote]


@dataclass
class Death:
    payment: Payment
    rivals: list[Endorsement]


def verify(network: Network, file: bytes) -> Endorsement | Death:
    require(file[:4] == b"TLY1", "not_a_proof")
    require(file[4:36] == network.id, "wrong_network")
    return decode(file[36:], lambda d: _proof(network, d))


def _proof(network: Network, d: Decoder) -> Endorsement | Death:
    kind = d.integer()
    require(kind in (RECEIPT, DEATH), "malformed")
    if kind == RECEIPT:
        receipt = _endorsement(network, d)
        require(len(receipt.votes) >= network.quorum.alpha, "too_few_votes")
        return receipt
    death = Death(_valid_payment(network, d), d.list(lambda d: _endorsement(network, d)))
    require(all(rival.votes for rival in death.rivals), "no_votes")
    require(all(rival.payment.is_rival(death.payment) for rival in death.rivals), "not_a_rival")
    require(len({v for rival in death.rivals for v in rival.votes}) >= network.quorum.fatal, "too_few_votes")
    return death


def _valid_payment(network: Network, d: Decoder) -> Payment:
    payment = Payment.decode(network, d)
    require(payment.is_valid(network), "invalid_payment")
    return payment


def _endorsement(network: Network, d: Decoder) -> Endorsement:
    payment, votes = _valid_payment(network, d), {}
    for _part in range(d.integer()):
        signature, path, count = d.raw(64), MerklePath.decode(d), d.integer()
        require(count, "no_votes")
        bundle = path.root(payment.leaf(signature))
        for _ in range(count):
            validator, vote = _vote(network, bundle, d)
            require(validator not in votes, "repeated_validator")
            require(vote.stamp.covers(path.index), "excluded")
            votes[validator] = vote
    return Endorsement(payment, votes)


def _vote(network: Network, bundle: bytes, d: Decoder) -> tuple[int, Vote]:
    numbers = validator, sequence, timestamp = d.integer(16), d.integer(), d.integer()
    require(validator < network.quorum.n, "unknown_validator")
    stamp, sealed = Stamp(bundle, decode_exclusions(d)), d.integer(1)
    if sealed:
        previous, gap, path = d.raw(32), decode_gap(d), MerklePath.decode(d)
        good = Seal(*numbers, previous, path.root(stamp.leaf()), gap, d.raw(64)).holds(network)
    else:
        hashed = digest(b"tl/vote", network.id + b"".join(map(integer, numbers)) + stamp.leaf())
        good = holds(network.validator_keys[validator], b"tl/vote", hashed, d.raw(64))
    require(good, "bad_signature")
    return validator, Vote(sequence, timestamp, stamp)
