"""Receipts, and proofs of death and of releases (protocol.md, section 8). Only verifying makes one."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from .account import Account
from .ballot import Ballot
from .log import Seal, Stamp, decode_gap
from .network import Network
from .payment import Payment
from .signatures import MerklePath, digest, merkle_root
from .wire import Decoder, decode, integer, require

RECEIPT, DEATH, RELEASE, PACKED = 0, 1, 5, 4
SIGNED, SEALED, UNLOGGED = range(3)
MOST_STAMPS = 1024


class Vote(NamedTuple):
    sequence: int
    # Of the seal.
    timestamp: int
    stamp: Stamp
    # What bounds use. It is earlier than the seal only in a later round.
    first_yes: int = 0
    is_logged: bool = True
    signer: int = 0

    @property
    def round(self) -> int:
        return self.stamp.ballot.round


@dataclass
class Endorsement:
    payment: Payment
    votes: dict[int, Vote]

    @property
    def round(self) -> int:
        return next((vote.round for vote in self.votes.values()), 0)


@dataclass
class Death:
    payment: Payment
    rivals: list[Endorsement]
    noes: dict[int, Vote]

    @property
    def against(self) -> list[tuple[int, Vote]]:
        return [*self.noes.items(), *(cast for rival in self.rivals for cast in rival.votes.items())]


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
        return _release(network, d.list(lambda d: _void(network, d)))
    if kind != DEATH:
        receipt = decode_endorsement(network, d) if kind == RECEIPT else _packed(network, d)
        retired = sum(network.is_retired(vote.signer, receipt.payment.issued_at) for vote in receipt.votes.values())
        require(retired <= network.quorum.beta, "retired_keys")
        require(len(receipt.votes) >= network.quorum.alpha, "too_few_votes")
        return receipt
    return _proved(network, _death(network, _valid_payment(network, d), d))


def _death(network: Network, payment: Payment, d: Decoder) -> Death:
    rivals = d.list(lambda d: decode_endorsement(network, d))
    return Death(
        payment, rivals, {} if payment.is_old else _parts(network, payment, d, decode_vote, is_yes=False).votes
    )


def _proved(network: Network, death: Death) -> Death:
    quorum, against = network.quorum, death.against
    require(len(against) <= quorum.n, "too_many_votes")
    require(all(rival.votes for rival in death.rivals), "no_votes")
    require(all(rival.payment.is_rival(death.payment) for rival in death.rivals), "not_a_rival")
    require(len({vote.round for _, vote in against}) <= 1, "wrong_round")
    require(len(dict(against)) >= (quorum.support if death.payment.is_old else quorum.alpha), "too_few_votes")
    return death


def _void(network: Network, d: Decoder) -> Endorsement:
    """Yeses of round 0 for a cancel, or for a payment that is proved dead."""
    endorsement = decode_endorsement(network, d)
    death = _death(network, endorsement.payment, d)
    require(not endorsement.payment.is_old, "old_format")
    require(endorsement.round == 0, "wrong_round")
    if death.against or not endorsement.payment.is_cancel:
        _proved(network, death)
    return endorsement


def _valid_payment(network: Network, d: Decoder) -> Payment:
    payment = Payment.decode(network, d)
    require(payment.is_valid(network), "invalid_payment")
    return payment


def _release(network: Network, endorsements: list[Endorsement]) -> Release:
    """Point by point, as the rule is written. The checker's payments are small."""
    require(len(endorsements) <= max(network.quorum.n, 256), "too_many_votes")
    require(len(endorsements) > 0 and all(e.votes for e in endorsements), "no_votes")
    require(len({e.payment.payer for e in endorsements}) == 1, "several_payers")
    alpha, voters = network.quorum.alpha, defaultdict[int, set[int]](set)
    for endorsement in endorsements:
        for point in range(endorsement.payment.offset, endorsement.payment.end):
            voters[point].update(endorsement.votes)
    points = {point for point in voters if len(voters[point]) >= alpha}
    require(points, "nothing_to_release")
    return Release(endorsements[0].payment.payer, points)


def _packed(network: Network, d: Decoder) -> Endorsement:
    payment, earliest, leaves = _valid_payment(network, d), d.integer(), d.list(lambda d: d.raw(32))
    require(leaves == sorted(set(leaves)), "bad_packing")
    used: set[int] = set()

    def vote(network: Network, bundle: bytes, d: Decoder) -> tuple[int, Vote]:
        numbers = signer, sequence, timestamp = d.integer(32), d.integer(), earliest + d.integer()
        validator = signer % 65_536
        stamp, previous, gap = Stamp(bundle, Ballot.decode(d)), d.raw(32), decode_gap(d)
        before, after = d.list(Decoder.integer), d.list(Decoder.integer)
        used.update(before, after)
        require(validator < network.quorum.n, "unknown_validator")
        require(timestamp < 2**64 and len(before + after) < MOST_STAMPS, "bad_packing")
        require(max(used, default=-1) < len(leaves), "bad_packing")
        root = merkle_root([*(leaves[i] for i in before), stamp.leaf(), *(leaves[i] for i in after)])
        require(Seal.by(*numbers, previous, root, gap, d.raw(64)).holds(network), "bad_signature")
        return validator, Vote(sequence, timestamp, stamp, signer=signer)

    receipt = _parts(network, payment, d, vote)
    require(len(used) == len(leaves), "bad_packing")
    return receipt


def decode_endorsement(network: Network, d: Decoder) -> Endorsement:
    return _parts(network, _valid_payment(network, d), d, decode_vote)


def _parts(network: Network, payment: Payment, d: Decoder, next_vote: Callable, is_yes: bool = True) -> Endorsement:
    votes = {}
    for _part in range(d.integer()):
        signature_hash, path, count = d.raw(64), MerklePath.decode(d), d.integer()
        require(count, "no_votes")
        bundle = path.root(payment.leaf(signature_hash))
        for _ in range(count):
            validator, vote, *_ = next_vote(network, bundle, d)
            require(validator not in votes, "repeated_validator")
            ballot = vote.stamp.ballot
            require(
                vote.is_logged and ballot.says_yes(path.index) if is_yes else ballot.says_no(path.index), "excluded"
            )
            votes[validator] = vote._replace(first_yes=ballot.first_yes(path.index, vote.timestamp))
    require(len({vote.round for vote in votes.values()}) <= 1, "wrong_round")
    return Endorsement(payment, votes)


def decode_vote(network: Network, bundle: bytes, d: Decoder) -> tuple[int, Vote, Seal | None]:
    numbers = signer, sequence, timestamp = d.integer(32), d.integer(), d.integer()
    validator = signer % 65_536
    require(validator < network.quorum.n, "unknown_validator")
    stamp, seal = Stamp(bundle, Ballot.decode(d)), None
    require((form := d.integer()) in (SIGNED, SEALED, UNLOGGED), "malformed")
    require(form != UNLOGGED or stamp.ballot.round == 0, "wrong_round")
    if form == SEALED:
        previous, gap, path = d.raw(32), decode_gap(d), MerklePath.decode(d)
        seal = Seal.by(*numbers, previous, path.root(stamp.leaf()), gap, d.raw(64))
        good = seal.holds(network)
    else:
        label = b"tl/vote" if form == SIGNED else b"tl/no"
        hashed = digest(label, network.id + b"".join(map(integer, numbers)) + stamp.leaf())
        good = network.is_signed(signer, label, hashed, d.raw(64))
    require(good, "bad_signature")
    return validator, Vote(sequence, timestamp, stamp, is_logged=form != UNLOGGED, signer=signer), seal
