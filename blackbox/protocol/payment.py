"""Payments (protocol.md, section 4)."""

import os
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

from .account import Account
from .network import Network
from .signatures import SecretKey, digest, holds, is_weak
from .wire import Decoder, integer, sized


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
    floor: int
    issued_at: int
    reference: bytes
    limit: int
    allowance: bytes
    signature: bytes

    @staticmethod
    def signed(network: Network, key: SecretKey, id_prefix: bytes = b"", **terms) -> "Payment":
        """With an `id_prefix`, it changes the reference until the id begins so."""
        unsigned = Payment(network.id, network.id[:4], signature=b"", **terms)
        reference, ending = unsigned.reference, integer(unsigned.limit) + unsigned.allowance
        beginning = network.id + unsigned._terms()[: -len(reference + ending)]
        while not digest(b"tl/payment", beginning + reference + ending).startswith(id_prefix):
            reference = os.urandom(len(reference))
        unsigned = replace(unsigned, reference=reference)
        return replace(unsigned, signature=key.sign(b"tl/payment", bytes.fromhex(unsigned.id)))

    @staticmethod
    def decode(network: Network, d: Decoder) -> "Payment":
        prefix = d.raw(4)
        accounts = [Account(d.integer(16), d.raw(32)) for _ in range(2)]
        numbers = [d.integer() for _ in range(4)]
        return Payment(network.id, prefix, *accounts, *numbers, d.sized(36), d.integer(), d.raw(64), d.raw(64))

    @staticmethod
    def from_json(network: Network, payment: dict) -> "Payment":
        """As a statement writes it."""
        terms, raw = payment["terms"], bytes.fromhex
        accounts = [Account.parse(terms[party]) for party in ("payer", "payee")]
        numbers = [int(terms[name]) for name in ("offset", "amount", "floor", "issued_at")]
        allowance = int(terms["allowance"]["limit"]), raw(terms["allowance"]["signature"])
        rest = raw(terms["reference"]), *allowance, raw(payment["signature"])
        return Payment(network.id, bytes(terms["network"]), *accounts, *numbers, *rest)

    def encode(self) -> bytes:
        return self._terms() + self.signature

    def _terms(self) -> bytes:
        numbers = b"".join(map(integer, (self.offset, self.amount, self.floor, self.issued_at)))
        parties = self.payer.encode() + self.payee.encode()
        return self.prefix + parties + numbers + sized(self.reference) + integer(self.limit) + self.allowance

    @cached_property
    def id(self) -> str:
        return digest(b"tl/payment", self.network_id + self._terms()).hex()

    @property
    def end(self) -> int:
        return self.offset + self.amount

    @property
    def pays_back(self) -> PayBack | None:
        if len(self.reference) == 35 and self.reference[0] == 0xFF:
            return PayBack(self.reference[1:33].hex(), int.from_bytes(self.reference[33:]))

    def leaf(self, signature: bytes) -> bytes:
        return digest(b"tl/leaf/pay", bytes.fromhex(self.id) + signature)

    def is_rival(self, other: "Payment") -> bool:
        shared = max(self.offset, other.offset) < min(self.end, other.end)
        return shared and self.payer == other.payer and self.id != other.id

    def is_valid(self, network: Network) -> bool:
        return (
            self.prefix == network.id[:4]
            and all(bank < 16_384 and not is_weak(key) for bank, key in (self.payer, self.payee))
            and self.floor <= self.offset < self.end <= self.limit + (self.payer == self.payee)
            and max(self.end, self.limit) < 2**64
            and holds(self.payer.key, b"tl/payment", bytes.fromhex(self.id), self.signature)
            and (
                self.payer.bank >= network.founders or allowance_holds(network, self.payer, self.limit, self.allowance)
            )
        )


def allowance_hash(network: Network, account: Account, limit: int) -> bytes:
    return digest(b"tl/allowance", network.id + account.encode() + integer(limit))


def allowance_holds(network: Network, account: Account, limit: int, signature: bytes) -> bool:
    return holds(network.bank_keys[account.bank], b"tl/allowance", allowance_hash(network, account, limit), signature)
