"""Hashes, signatures and Merkle trees (protocol.md, sections 2 and 5)."""

import functools
import hashlib
import os
from dataclasses import dataclass

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from . import zip215
from .wire import Decoder, integer, require, sized

WEAK_KEYS = {
    bytes.fromhex(key)
    for key in (
        "00" * 32,
        "01" + "00" * 31,
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        *(first + "ff" * 30 + "7f" for first in ("ec", "ed", "ee")),
    )
}


def digest(label: bytes, data: bytes) -> bytes:
    return hashlib.sha256(sized(label) + data).digest()


def is_weak(key: bytes) -> bool:
    return key[:31] + bytes([key[31] & 0x7F]) in WEAK_KEYS


class SecretKey:
    def __init__(self, seed: bytes | None = None):
        self.seed = seed or os.urandom(32)
        self._key = Ed25519PrivateKey.from_private_bytes(self.seed)
        self.public = self._key.public_key().public_bytes_raw()

    def sign(self, label: bytes, hashed: bytes) -> bytes:
        return self._key.sign(sized(label) + hashed)

    def sign_oddly(self, label: bytes, hashed: bytes, commitment: bytes) -> bytes:
        """With an R of small order: ZIP 215 accepts that, and OpenSSL mostly does not. It gives the key away."""
        secret = int.from_bytes(hashlib.sha512(self.seed).digest()[:32], "little") & (2**254 - 8) | 2**254
        s = zip215.challenge(commitment, self.public, sized(label) + hashed) * secret % zip215.ORDER
        return commitment + s.to_bytes(32, "little")


@functools.cache
def holds(key: bytes, label: bytes, hashed: bytes, signature: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, sized(label) + hashed)
    except InvalidSignature:
        if not zip215.holds(key, sized(label) + hashed, signature):
            return False
    return not is_weak(key)


def merkle_root(leaves: list[bytes]) -> bytes:
    level = leaves or [bytes(32)]
    while len(level) > 1:
        pairs = [level[i : i + 2] for i in range(0, len(level), 2)]
        level = [digest(b"tl/node", b"".join(pair)) if len(pair) == 2 else pair[0] for pair in pairs]
    return digest(b"tl/root", integer(len(leaves)) + level[0])


@dataclass
class MerklePath:
    index: int
    count: int
    siblings: list[bytes]

    @staticmethod
    def decode(d: Decoder) -> "MerklePath":
        return MerklePath(d.integer(16), d.integer(16), d.list(lambda d: d.raw(32)))

    def root(self, leaf: bytes) -> bytes:
        require(self.index < self.count, "bad_path")
        hashed, position, width, siblings = leaf, self.index, self.count, list(self.siblings)
        while width > 1:
            if position % 2 or position + 1 < width:
                require(siblings, "bad_path")
                sibling = siblings.pop(0)
                hashed = digest(b"tl/node", sibling + hashed if position % 2 else hashed + sibling)
            position, width = position // 2, (width + 1) // 2
        require(not siblings, "bad_path")
        return digest(b"tl/root", integer(self.count) + hashed)
