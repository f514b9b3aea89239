"""Evidence that a validator broke the rules (protocol.md, section 8)."""

from typing import NamedTuple

from .log import Record, Seal, Stamp
from .network import Network
from .payment import Payment
from .proof import decode_vote
from .signatures import MerklePath, digest, holds
from .wire import Decoder, decode, require

EVIDENCE = 2


class Signed(NamedTuple):
    """A seal or a vote that holds, with as much as is known of it."""

    validator: int
    sequence: int
    timestamp: int
    seal: Seal | None
    stamps: tuple[Stamp, ...] = ()
    payment: Payment | None = None
    position: int = 0
    is_logged: bool = True
    # Whether the payment has the very signature that was in the bundle.
    is_as_voted: bool = True

    @property
    def round(self) -> int:
        return self.stamps[0].ballot.round

    @property
    def first_yes(self) -> int:
        return self.stamps[0].ballot.first_yes(self.position, self.timestamp)


def convicted(network: Network, file: bytes) -> int:
    """The validator that this file proves guilty."""
    require(file[:37] == b"TLY1" + network.id + bytes([EVIDENCE]), "not_a_proof")
    return decode(file[37:], lambda d: _guilty(network, d))


def _guilty(network: Network, d: Decoder) -> int:
    def forks(one: Signed, other: Signed) -> bool:
        sealed_apart = one.seal and other.seal and one.seal.hash(network) != other.seal.hash(network)
        return one.sequence == other.sequence and (one.timestamp != other.timestamp or sealed_apart)

    def place(vote: Signed) -> tuple:
        return vote.sequence, vote.timestamp, vote.stamps, vote.position

    def is_forged(vote: Signed, bank: int, key: bytes) -> bool:
        payment = vote.payment
        hashed = payment.allowance.hash(network, payment.payer)
        is_its_key = payment.payer.bank == bank and payment.allowance.term == 0
        return is_its_key and not holds(key, b"tl/allowance", hashed, payment.allowance.signature)

    offences = [
        ([_seal_or_vote] * 2, forks),
        ([_seal] * 2, lambda a, b: b.sequence == a.sequence + 1 and b.seal.previous != a.seal.hash(network)),
        ([_seal_or_vote] * 2, lambda a, b: a.sequence < b.sequence and a.timestamp > b.timestamp),
        (
            [_payment_vote] * 2,
            lambda a, b: a.payment.id == b.payment.id and a.round == b.round == 0 and place(a) != place(b),
        ),
        ([_payment_vote] * 2, lambda a, b: a.round == b.round and a.payment.is_rival(b.payment)),
        ([_payment_vote], lambda a: a.is_as_voted and not a.payment.is_valid(network)),
        ([_record, _logged_vote], lambda a, b: a.sequence == b.sequence and b.stamps[0] not in a.stamps),
        ([_payment_vote], lambda a: is_forged(a, *_amendment(network, d))),
        ([_payment_vote, _payment_no], lambda a, b: a.payment.id == b.payment.id and a.round == b.round),
        ([_payment_vote] * 2, lambda a, b: a.payment.id == b.payment.id and a.first_yes != b.first_yes),
    ]
    require((kind := d.integer()) < len(offences), "malformed")
    parts, contradict = offences[kind]
    items = [part(network, d) for part in parts]
    require(len({item.validator for item in items}) == 1 and contradict(*items), "no_contradiction")
    return items[0].validator


def _amendment(network: Network, d: Decoder) -> tuple[int, bytes]:
    """The bank and the key of one that a quorum has signed."""

    def fields(d: Decoder) -> list:
        head = [d.raw(32), d.integer(16), d.integer(), d.integer(1), d.raw(32)]
        return [*head, d.sized(256), d.optional(lambda d: d.sized(256))]

    (id, bank, _version, _suspended, key, *_), content = d.with_bytes(fields)
    signatures, hashed = dict(d.list(lambda d: (d.integer(32), d.raw(64)))), digest(b"tl/amendment", content)
    signers = {signer % 65_536 for signer in signatures}
    good = all(network.is_signed(v, b"tl/amendment", hashed, signature) for v, signature in signatures.items())
    require(id == network.id and good and len(signers) >= network.quorum.alpha, "no_contradiction")
    return bank, key


def _seal(network: Network, d: Decoder) -> Signed:
    seal = Seal.decode(d)
    require(seal.validator < network.quorum.n and seal.holds(network), "bad_signature")
    return Signed(*seal[:3], seal)


def _record(network: Network, d: Decoder) -> Signed:
    record = Record.decode(d)
    require(record.seal.validator < network.quorum.n and record.holds(network), "bad_signature")
    return Signed(*record.seal[:3], record.seal, tuple(record.stamps))


def _vote(network: Network, d: Decoder, bundle: bytes | None = None) -> Signed:
    validator, vote, seal = decode_vote(network, bundle or d.raw(32), d)
    return Signed(validator, vote.sequence, vote.timestamp, seal, (vote.stamp,), is_logged=vote.is_logged)


def _logged_vote(network: Network, d: Decoder) -> Signed:
    vote = _vote(network, d)
    require(vote.is_logged, "no_contradiction")
    return vote


def _seal_or_vote(network: Network, d: Decoder) -> Signed:
    return _logged_vote(network, d) if d.integer(1) else _seal(network, d)


def _payment_vote(network: Network, d: Decoder, is_yes: bool = True) -> Signed:
    payment = Payment.decode(network, d)
    signature_hash, path = payment.signature if payment.is_old else d.raw(64), MerklePath.decode(d)
    vote = _vote(network, d, path.root(payment.leaf(signature_hash)))
    ballot = vote.stamps[0].ballot
    require(vote.is_logged and ballot.says_yes(path.index) if is_yes else ballot.says_no(path.index), "excluded")
    return vote._replace(payment=payment, position=path.index, is_as_voted=signature_hash == payment.signature_hash)


def _payment_no(network: Network, d: Decoder) -> Signed:
    return _payment_vote(network, d, is_yes=False)
