"""Receipts, and proofs of death and of releases (protocol.md, section 8). Only verifying makes one."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from .account import Account
from .log import Seal, Stamp, decode_exclusions, decode_gap
from .network import Network
from .payment import Payment
from .signatures import MerklePath, digest, holds, merkle_root
from .wire import Decoder, decode, integer, require

RECEIPT, DEATH, RELEASE, PACKED = 0, 1, 3, 4
MOST_STAMPS = 1024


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


@dataclass
class Release:
    payer: Account
    points: set[int]


def verify(network: Network, file: bytes) -> Endorsement | Death | Release:
    require(file[:4] == b"TLY1", "not_a_proof")
    require(file[4:36] == network.id, "wrong_network")
    return decode(file[36:], lambda d: _proof(network, d))


def _proof(network: Network, d: Decoder) -> Endorsement | Death | Release:
    kind = d.integer()
    require(kind in (RECEIPT, DEATH, RELEASE, PACKED), "malformed")
    if kind == RELEASE:
        return _release(network, d.list(lambda d: _endorsement(network, d)))
    if kind != DEATH:
        receipt = _endorsement(network, d) if kind == RECEIPT else _packed(network, d)
        require(len(receipt.votes) >= network.quorum.alpha, "too_few_votes")
        return receipt
    death = Death(_valid_payment(network, d), d.list(lambda d: _endorsement(network, d)))
    require(sum(len(rival.votes) for rival in death.rivals) <= network.quorum.n, "too_many_votes")
    require(all(rival.votes for rival in death.rivals), "no_votes")
    require(all(rival.payment.is_rival(death.payment) for rival in death.rivals), "not_a_rival")
    require(len({v for rival in death.rivals for v in rival.votes}) >= network.quorum.fatal, "too_few_votes")
    return death


def _valid_payment(network: Network, d: Decoder) -> Payment:
    payment = Payment.decode(network, d)
    require(payment.is_valid(network), "invalid_payment")
    return payment


def _release(network: Network, endorsements: list[Endorsement]) -> Release:
    """Point by point, as the rule is written. The checker's payments are small."""
    n = network.quorum.n
    require(sum(len(e.votes) for e in endorsements) <= n * (n + 1), "too_many_votes")
    require(len(endorsements) > 0 and all(e.votes for e in endorsements), "no_votes")
    require(len({e.payment.payer for e in endorsements}) == 1, "several_payers")
    fatal, voters = network.quorum.fatal, defaultdict(set)
    for endorsement in endorsements:
        payment = endorsement.payment
        against = {v for other in endorsements if other.payment.is_rival(payment) for v in other.votes}
        if payment.payee == payment.payer or len(against) >= fatal:
            for point in range(payment.offset, payment.end):
                voters[point].update(endorsement.votes)
    return Release(endorsements[0].payment.payer, {point for point in voters if len(voters[point]) >= fatal})


def _packed(network: Network, d: Decoder) -> Endorsement:
    payment, earliest, leaves = _valid_payment(network, d), d.integer(), d.list(lambda d: d.raw(32))
    require(leaves == sorted(set(leaves)), "bad_packing")
    used: set[int] = set()

    def vote(network: Network, bundle: bytes, d: Decoder) -> tuple[int, Vote]:
        numbers = validator, sequence, timestamp = d.integer(16), d.integer(), earliest + d.integer()
        stamp, previous, gap = Stamp(bundle, decode_exclusions(d)), d.raw(32), decode_gap(d)
        before, after = d.list(Decoder.integer), d.list(Decoder.integer)
        used.update(before, after)
        require(validator < network.quorum.n, "unknown_validator")
        require(timestamp < 2**64 and len(before + after) < MOST_STAMPS, "bad_packing")
        require(max(used, default=-1) < len(leaves), "bad_packing")
        root = merkle_root([*(leaves[i] for i in before), stamp.leaf(), *(leaves[i] for i in after)])
        require(Seal(*numbers, previous, root, gap, d.raw(64)).holds(network), "bad_signature")
        return validator, Vote(sequence, timestamp, stamp)

    receipt = _parts(network, payment, d, vote)
    require(len(used) == len(leaves), "bad_packing")
    return receipt


def _endorsement(network: Network, d: Decoder) -> Endorsement:
    return _parts(network, _valid_payment(network, d), d, decode_vote)


def _parts(network: Network, payment: Payment, d: Decoder, next_vote: Callable) -> Endorsement:
    votes = {}
    for _part in range(d.integer()):
        signature, path, count = d.raw(64), MerklePath.decode(d), d.integer()
        require(count, "no_votes")
        bundle = path.root(payment.leaf(signature))
        for _ in range(count):
            validator, vote, *_ = next_vote(network, bundle, d)
            require(validator not in votes, "repeated_validator")
            require(vote.stamp.covers(path.index), "excluded")
            votes[validator] = vote
    return Endorsement(payment, votes)


def decode_vote(network: Network, bundle: bytes, d: Decoder) -> tuple[int, Vote, Seal | None]:
    numbers = validator, sequence, timestamp = d.integer(16), d.integer(), d.integer()
    require(validator < network.quorum.n, "unknown_validator")
    stamp, seal = Stamp(bundle, decode_exclusions(d)), None
    if d.integer(1):
        previous, gap, path = d.raw(32), decode_gap(d), MerklePath.decode(d)
        seal = Seal(*numbers, previous, path.root(stamp.leaf()), gap, d.raw(64))
        good = seal.holds(network)
    else:
        hashed = digest(b"tl/vote", network.id + b"".join(map(integer, numbers)) + stamp.leaf())
        good = holds(network.validator_keys[validator], b"tl/vote", hashed, d.raw(64))
    require(good, "bad_signature")
    return validator, Vote(sequence, timestamp, stamp), seal
