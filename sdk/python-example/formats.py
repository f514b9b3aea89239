"""Sections 1 to 4 of docs/protocol.md: the encoding, signatures, the network file and payments."""

import hashlib
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, Self, TypeVar

import ed25519_zebra as zip215  # type: ignore[import-untyped]
from bech32m import codecs as bech32  # type: ignore[import-untyped]

T = TypeVar("T")
HOUR = 3_600_000_000
ORDER_8 = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826
PRIME = 2**255 - 19
WEAK_KEYS = {0, 1, ORDER_8, PRIME - ORDER_8, PRIME - 1, PRIME, PRIME + 1}


class Invalid(Exception):
    """A rule is broken. The message is the protocol's name for it."""


def require(condition: object, rule: str) -> None:
    if not condition:
        raise Invalid(rule)


def enc(*values: int | bytes) -> bytes:
    """Writes integers as LEB128, and bytes as they are."""
    out = bytearray()
    for value in values:
        if isinstance(value, bytes):
            out += value
            continue
        while value >= 128:
            out.append(value & 127 | 128)
            value >>= 7
        out.append(value)
    return bytes(out)


def optional(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, count: int) -> bytes:
        self.at += count
        require(self.at <= len(self.data), "malformed")
        return self.data[self.at - count : self.at]

    def uint(self, bits: int = 64) -> int:
        value = 0
        for shift in range(0, bits, 7):
            byte = self.take(1)[0]
            value |= (byte & 127) << shift
            if byte < 128:
                require(value < 2**bits and (byte or not shift), "malformed")
                return value
        raise Invalid("malformed")

    def many(self, item: Callable[[Self], T]) -> list[T]:
        return [item(self) for _ in range(self.uint())]

    def maybe(self, size: int) -> bytes | None:
        return self.take(size) if self.uint(1) else None

    def whole(self, item: Callable[[Self], T]) -> T:
        value = item(self)
        require(self.at == len(self.data), "malformed")
        return value


def labelled(label: str, data: bytes) -> bytes:
    return enc(len(label), label.encode(), data)


def digest(label: str, *values: int | bytes) -> bytes:
    return hashlib.sha256(labelled(label, enc(*values))).digest()


def public_key(seed: bytes) -> bytes:
    return bytes(zip215.ed_public_from_secret(seed))


def sign(seed: bytes, label: str, hashed: bytes) -> bytes:
    return bytes(zip215.ed_sign(seed, labelled(label, hashed)))


def is_weak(key: bytes) -> bool:
    return int.from_bytes(key, "little") % 2**255 in WEAK_KEYS


def holds(signature: bytes, key: bytes, label: str, hashed: bytes) -> bool:
    return not is_weak(key) and bool(zip215.ed_verify(signature, labelled(label, hashed), key))


class Network:
    """A network file. It comes from someone whom the owner trusts, so it is not checked."""

    def __init__(self, path: Path) -> None:
        file = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        # Each one's keys, by term.
        self.validators = [{0: bytes.fromhex(each["key"])} for each in file["validators"]]
        self.banks = [{0: bytes.fromhex(each["key"])} for each in file["banks"]]
        # By validator and term: the earlier terms' keys gave no yes to a payment that was issued from then on.
        self.retirements: dict[tuple[int, int], int] = {}
        self.liars: int = file["byzantine"]
        self.quorum: int = len(self.validators) - file["byzantine"] - file["omission"]
        self.urls: dict[str, list[str]] = {
            role: [each.get("http", "").rstrip("/") for each in file.get(role, [])]
            for role in ("banks", "gateways", "archives")
        }
        name = file["name"].encode()
        keys = b"".join(enc(len(group), *(terms[0] for terms in group)) for group in (self.validators, self.banks))
        seconds: int = file.get("times", {}).get("longest_deadline_s", 3600)
        self.longest_deadline, setting = seconds * 1_000_000, b"" if seconds == 3600 else enc(seconds)
        if outflow := file.get("outflow"):
            own = [enc(each["bank"], each["an_hour"]) for each in outflow.get("banks", [])]
            setting = enc(seconds, outflow["an_hour"], len(own), *own)
        self.id = digest("tl/network", len(name), name, file["byzantine"], file["omission"], keys, setting)


class Account(NamedTuple):
    bank: int
    key: bytes

    @classmethod
    def parse(cls, address: str) -> Self:
        require(len(address) == 64 and address.startswith("tl1"), "malformed")
        try:
            prefix, groups, kind = bech32.bech32_decode(address)
        except bech32.DecodeError:
            raise Invalid("mistyped") from None
        require(kind == bech32.Encoding.BECH32M, "mistyped")
        require(prefix == "tl" and groups[-1] % 8 == 0, "malformed")
        raw = bytes(bech32.convertbits(groups, 5, 8))
        return cls(int.from_bytes(raw[:2]), raw[2:34])

    def __str__(self) -> str:
        groups = bech32.convertbits(self.bank.to_bytes(2) + self.key, 8, 5)
        return str(bech32.bech32_encode("tl", groups, bech32.Encoding.BECH32M))


class Allowance(NamedTuple):
    limit: int
    floor: int
    signer: bytes | None
    generation: int
    term: int
    signature: bytes

    def fields(self) -> bytes:
        return enc(self.limit, self.floor, optional(self.signer), self.generation, self.term)

    def check(self, network: Network, payer: Account) -> None:
        hashed = digest("tl/allowance", network.id, *payer, self.fields())
        keys = network.banks[payer.bank]
        require(self.term in keys, "unknown_term")
        require(holds(self.signature, keys[self.term], "tl/allowance", hashed), "forged_allowance")


@dataclass(frozen=True)
class Payment:
    network: bytes
    payer: Account
    payee: Account
    offset: int
    amount: int
    known: int
    issued_at: int
    reference: bytes
    deadline: int
    run: bytes | None
    salt: bytes
    allowance: Allowance
    signature: bytes = b""

    @classmethod
    def read(cls, r: Reader) -> Self:
        network, payer, payee = r.take(4), Account(r.uint(16), r.take(32)), Account(r.uint(16), r.take(32))
        numbers = r.uint(), r.uint(), r.uint(), r.uint()
        length = r.take(1)[0] - 37
        require(0 <= length <= 90, "old_format" if length < 0 else "malformed")
        rest = r.take(length), r.uint(), r.maybe(16), r.take(16)
        allowance = Allowance(r.uint(), r.uint(), r.maybe(32), r.uint(), r.uint(16), r.take(64))
        return cls(network, payer, payee, *numbers, *rest, allowance, r.take(64))

    def terms(self) -> bytes:
        start = enc(self.network, *self.payer, *self.payee, self.offset, self.amount, self.known, self.issued_at)
        rest = enc(37 + len(self.reference), self.reference, self.deadline, optional(self.run), self.salt)
        return start + rest + self.allowance.fields() + self.allowance.signature

    def id(self, network: Network) -> bytes:
        return digest("tl/payment", self.issued_at, digest("tl/terms", network.id, self.terms()))

    @property
    def end(self) -> int:
        return self.offset + self.amount

    @property
    def is_cancel(self) -> bool:
        return self.payer == self.payee

    def check(self, network: Network) -> None:
        allowance, signer = self.allowance, self.allowance.signer or self.payer.key
        require(self.network == network.id[:4], "wrong_network")
        for account in (self.payer, self.payee):
            require(account.bank < 16_384, "unknown_bank")
            require(not is_weak(account.key), "weak_key")
        require(not is_weak(signer), "weak_key")
        require(self.amount, "zero_amount")
        require(self.end < 2**64, "overflow")
        require(allowance.floor <= self.offset, "floor_above_offset")
        require(self.end <= allowance.limit + self.is_cancel, "unfunded")
        require(self.is_cancel or allowance.floor <= self.known <= self.offset, "known_out_of_range")
        require(self.issued_at <= self.deadline <= self.issued_at + network.longest_deadline, "bad_deadline")
        require(holds(self.signature, signer, "tl/payment", self.id(network)), "forged_payment")
        if self.payer.bank < len(network.banks) and allowance.term == 0:
            allowance.check(network, self.payer)

    def is_rival_of(self, other: Self) -> bool:
        if self.payer != other.payer or self.terms() == other.terms():
            return False
        overlap = self.offset < other.end and other.offset < self.end
        exempt = self.is_cancel or other.is_cancel or (self.run is not None and self.run == other.run)
        return overlap or (not exempt and self.end > other.known and other.end > self.known)
