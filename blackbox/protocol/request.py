"""Requests' references, and the archives' statements that one has expired (protocol.md, section 9)."""

import hashlib
import re
from typing import NamedTuple

from .account import Account
from .log import Seal
from .network import Network
from .payment import Payment
from .signatures import digest, holds
from .wire import Decoder, decode, integer, require, sized

LETTERS = b"abcdefghijklmnopqrstuvwxyz234567"
REFERENCE = re.compile(rb"(.{1,40})\.(0|[1-9][0-9]*)\.([1-9][0-9]*)\.[a-z2-7]{20}", re.DOTALL)


def _letters(content: bytes) -> bytes:
    return bytes(LETTERS[byte % 32] for byte in content)


def secret_of(seed: bytes) -> bytes:
    return digest(b"tl/request", seed)


def stem_of(label: bytes) -> bytes:
    return label if len(label) <= 40 else _letters(hashlib.sha256(label).digest())


class Named(NamedTuple):
    """What a request's reference says."""

    stem: bytes
    expires_at: int
    lifetime_s: int

    @staticmethod
    def parse(reference: bytes) -> "Named | None":
        match = REFERENCE.fullmatch(reference)
        return Named(match[1], int(match[2]), int(match[3])) if match else None

    def reference(self, secret: bytes, payee: Account, amount: int) -> bytes:
        dates = integer(self.expires_at) + integer(self.lifetime_s)
        priced, unpriced = (
            digest(b"tl/nonce", secret + payee.encode() + integer(it) + sized(self.stem) + dates) for it in (amount, 0)
        )
        nonce = priced[:13] + unpriced[13:20]
        return b"%s.%d.%d.%s" % (self.stem, self.expires_at, self.lifetime_s, _letters(nonce))

    def dates_fit(self, payment: Payment) -> bool:
        return self.expires_at - self.lifetime_s * 10**6 <= payment.issued_at <= payment.deadline <= self.expires_at


def fit(secret: bytes, payee: Account, payment: Payment) -> str:
    named = Named.parse(payment.reference)
    is_to_payee = payment.payee == payee != payment.payer
    expected = named.reference(secret, payee, payment.amount) if named else b""
    if not (named and is_to_payee and expected[-7:] == payment.reference[-7:]):
        return "unrelated"
    if expected != payment.reference:
        return "wrong_amount"
    return "right" if named.dates_fit(payment) else "wrong_dates"


def says_expired(network: Network, payee: Account, amount: int, reference: bytes, statement: bytes) -> int:
    """The archive that has signed, in `statement`, that this request has expired."""
    request, named = payee.encode() + integer(amount) + sized(reference), Named.parse(reference)

    def signer(d: Decoder) -> int:
        require(d.raw(len(request)) == request, "other_request")
        (heads, encoded), key, signature = d.with_bytes(lambda d: d.list(Seal.decode)), d.raw(32), d.raw(64)
        require(key in network.archive_keys, "unknown_archive")
        require(holds(key, b"tl/expiry", digest(b"tl/expiry", network.id + request + encoded), signature), "forged")
        has_quorum = len({head.validator for head in heads}) == len(heads) >= network.quorum.alpha
        require(has_quorum or not heads, "too_few_votes")
        require(all(head.validator < network.quorum.n and head.holds(network) for head in heads), "bad_signature")
        require(named and all(head.timestamp > named.expires_at for head in heads), "early")
        return network.archive_keys.index(key)

    return int(decode(statement, signer))
