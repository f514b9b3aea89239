"""A bank's word for how much an account may spend (protocol.md, section 4)."""

from typing import Any, NamedTuple

from .account import Account
from .network import Network
from .signatures import SecretKey, digest, holds
from .wire import Decoder, integer, optional


class Allowance(NamedTuple):
    limit: int
    floor: int = 0
    signer: bytes | None = None
    generation: int = 0
    term: int = 0
    signature: bytes = b""
    # Of format 1, which has only a limit.
    is_old: bool = False

    @staticmethod
    def decode(d: Decoder) -> "Allowance":
        return Allowance(
            d.integer(), d.integer(), d.optional(lambda d: d.raw(32)), d.integer(), d.integer(16), d.raw(64)
        )

    @staticmethod
    def from_json(fields: dict[str, Any]) -> "Allowance":
        """As a bank's answer or a statement writes it."""
        limit, floor, generation, term = (int(fields[name]) for name in ("limit", "floor", "generation", "term"))
        signer = bytes.fromhex(fields["signer"]) if fields.get("signer") else None
        return Allowance(limit, floor, signer, generation, term, bytes.fromhex(fields["signature"]))

    def encode(self) -> bytes:
        return self._grant() + self.signature

    def hash(self, network: Network, account: Account) -> bytes:
        return digest(b"tl/allowance", network.id + account.encode() + self._grant())

    def signed(self, network: Network, bank: SecretKey, account: Account) -> "Allowance":
        return self._replace(signature=bank.sign(b"tl/allowance", self.hash(network, account)))

    def holds(self, network: Network, account: Account) -> bool:
        key = network.later_bank_keys.get((account.bank, self.term)) if self.term else network.bank_keys[account.bank]
        return key is not None and holds(key, b"tl/allowance", self.hash(network, account), self.signature)

    def _grant(self) -> bytes:
        rest = integer(self.floor) + optional(self.signer) + integer(self.generation) + integer(self.term)
        return integer(self.limit) + (b"" if self.is_old else rest)
