"""Payments (protocol.md, section 4)."""

import os
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any, NamedTuple

from .account import Account
from .allowance import Allowance
from .network import Network
from .signatures import SecretKey, digest, holds, is_weak
from .wire import Decoder, integer, optional, sized

# Format 2 adds this to the length of the reference.
FORMAT_2 = 37
LONGEST_LIFE_US = 3600 * 10**6


class PayBack(NamedTuple):
    id: str
    number: int


def pay_back_reference(id: str, number: int) -> bytes:
    return b"\xff" + bytes.fromhex(id) + number.to_bytes(2)


@dataclass(frozen=True)
class Payment:
    network_id: bytes  # of the network that it is judged in; not encoded
    prefix: bytes
    payer: Account
    payee: Account
    offset: int
    amount: int
    known: int  # in format 1, the floor
    issued_at: int
    reference: bytes
    deadline: int
    run: bytes | None
    salt: bytes
    allowance: Allowance
    signature: bytes

    @staticmethod
    def signed(network: Network, key: SecretKey, id_prefix: bytes = b"", **terms: Any) -> "Payment":
        """Unless told, it is alone in its run, knows all below it, and lives an hour. With an `id_prefix`, it changes
        the salt until the id begins so."""
        terms = {"known": terms["offset"], "deadline": terms["issued_at"] + LONGEST_LIFE_US, "run": None} | terms
        unsigned = Payment(network.id, network.id[:4], **{"salt": os.urandom(16), "signature": b""} | terms)
        # Encoding the terms anew for each salt would hold up the recorder.
        before, salt, after = (network.id + unsigned._terms()).rpartition(unsigned.salt)
        date = integer(unsigned.issued_at)
        while not digest(b"tl/payment", date + digest(b"tl/terms", before + salt + after)).startswith(id_prefix):
            salt = os.urandom(16)
        unsigned = replace(unsigned, salt=salt)
        return replace(unsigned, signature=key.sign(b"tl/payment", bytes.fromhex(unsigned.id)))

    @staticmethod
    def decode(network: Network, d: Decoder) -> "Payment":
        parties = d.raw(4), Account(d.integer(16), d.raw(32)), Account(d.integer(16), d.raw(32))
        numbers, length = (d.integer(), d.integer(), d.integer(), d.integer()), d.integer(7)
        if length < FORMAT_2:
            reference, allowance = d.raw(length), Allowance(d.integer(), signature=d.raw(64), is_old=True)
            return Payment(network.id, *parties, *numbers, reference, 2**64 - 1, None, b"", allowance, d.raw(64))
        rest = d.raw(length - FORMAT_2), d.integer(), d.optional(lambda d: d.raw(16)), d.raw(16), Allowance.decode(d)
        return Payment(network.id, *parties, *numbers, *rest, d.raw(64))

    @staticmethod
    def from_json(network: Network, payment: dict[str, Any]) -> "Payment":
        """As a statement writes it."""
        terms, raw = payment["terms"], bytes.fromhex
        parties = bytes(terms["network"]), Account.parse(terms["payer"]), Account.parse(terms["payee"])
        numbers = int(terms["offset"]), int(terms["amount"]), int(terms["known"]), int(terms["issued_at"])
        rest = raw(terms["reference"]), int(terms["deadline"]), terms["run"] and raw(terms["run"]), raw(terms["salt"])
        allowance = Allowance.from_json(terms["allowance"])
        return Payment(network.id, *parties, *numbers, *rest, allowance, raw(payment["signature"]))

    def encode(self) -> bytes:
        return self._terms() + self.signature

    def _terms(self) -> bytes:
        numbers = b"".join(map(integer, (self.offset, self.amount, self.known, self.issued_at)))
        start = self.prefix + self.payer.encode() + self.payee.encode() + numbers
        if self.is_old:
            return start + sized(self.reference) + self.allowance.encode()
        reference = bytes([FORMAT_2 + len(self.reference)]) + self.reference
        return start + reference + integer(self.deadline) + optional(self.run) + self.salt + self.allowance.encode()

    @cached_property
    def id(self) -> str:
        terms = self.network_id + self._terms()
        return digest(
            b"tl/payment", terms if self.is_old else integer(self.issued_at) + digest(b"tl/terms", terms)
        ).hex()

    @property
    def is_old(self) -> bool:
        return self.allowance.is_old

    @property
    def is_cancel(self) -> bool:
        return self.payer == self.payee

    @property
    def limit(self) -> int:
        return self.allowance.limit

    @property
    def signature_hash(self) -> bytes:
        return self.signature if self.is_old else digest(b"tl/signature", self.signature) + bytes(32)

    @property
    def end(self) -> int:
        return self.offset + self.amount

    @property
    def pays_back(self) -> PayBack | None:
        if len(self.reference) == 35 and self.reference[0] == 0xFF:
            return PayBack(self.reference[1:33].hex(), int.from_bytes(self.reference[33:]))

    def leaf(self, signature_hash: bytes) -> bytes:
        return digest(b"tl/leaf/pay", bytes.fromhex(self.id) + signature_hash)

    def overlaps(self, other: "Payment") -> bool:
        return max(self.offset, other.offset) < min(self.end, other.end) and self._shares_a_line(other)

    def is_rival(self, other: "Payment") -> bool:
        if self.is_old or self.is_cancel or other.is_cancel or (self.run and self.run == other.run):
            return self.overlaps(other)
        return self.overlaps(other) or (
            self.end > other.known and other.end > self.known and self._shares_a_line(other)
        )

    def _shares_a_line(self, other: "Payment") -> bool:
        return self.payer == other.payer and self.is_old == other.is_old and self.id != other.id

    def is_valid(self, network: Network) -> bool:
        """A judge asks this of each payment once for every validator, so the answer is kept."""
        if network.id not in self._verdicts:
            self._verdicts[network.id] = self._is_valid(network)
        return self._verdicts[network.id]

    @cached_property
    def _verdicts(self) -> dict[bytes, bool]:
        return {}

    def _is_valid(self, network: Network) -> bool:
        allowance = self.allowance
        floor = self.known if self.is_old else allowance.floor
        return (
            self.prefix == network.id[:4]
            and all(bank < 16_384 and not is_weak(key) for bank, key in (self.payer, self.payee))
            and floor <= self.offset < self.end <= self.limit + self.is_cancel
            and max(self.end, self.limit) < 2**64
            and (self.is_cancel or floor <= self.known <= self.offset)
            and (self.is_old or self.issued_at <= self.deadline <= self.issued_at + network.longest_deadline_us)
            and holds(allowance.signer or self.payer.key, b"tl/payment", bytes.fromhex(self.id), self.signature)
            and (self.payer.bank >= network.founders or allowance.term > 0 or allowance.holds(network, self.payer))
        )
