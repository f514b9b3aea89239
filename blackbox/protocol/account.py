"""Accounts and their addresses (protocol.md, section 4). The checksum is worked out from BIP 350, with no library."""

from functools import cache
from typing import NamedTuple

from .wire import Refused, integer

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
GENERATOR = 0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3
BECH32M = 0x2BC830A3
TREASURY = b"tallyline treasury".ljust(32, b"\0")
PREFIX = [3, 3, 0, 20, 12]  # "tl", as the checksum takes it


def _groups(number: int, count: int) -> list[int]:
    return [number >> 5 * place & 31 for place in reversed(range(count))]


def _checksum(groups: list[int]) -> list[int]:
    residue = 1
    for group in PREFIX + groups + [0] * 6:
        top, residue = residue >> 25, (residue & 0x1FFFFFF) << 5 ^ group
        for bit, term in enumerate(GENERATOR):
            residue ^= term * (top >> bit & 1)
    return _groups(residue ^ BECH32M, 6)


@cache
def _address(bank: int, key: bytes) -> str:
    groups = _groups((bank << 256 | int.from_bytes(key)) << 3, 55)
    return "tl1" + "".join(ALPHABET[group] for group in groups + _checksum(groups))


class Account(NamedTuple):
    bank: int
    key: bytes

    @staticmethod
    def parse(address: str) -> "Account":
        number = 0
        for character in address[3:58]:
            number = number << 5 | ALPHABET.find(character) % 32
        account = Account(number >> 259, (number >> 3 & (1 << 256) - 1).to_bytes(32))
        if str(account) != address:
            raise Refused("malformed")
        return account

    @property
    def is_treasury(self) -> bool:
        return self.key == TREASURY

    def __str__(self) -> str:
        return _address(self.bank, self.key)

    def encode(self) -> bytes:
        return integer(self.bank) + self.key
