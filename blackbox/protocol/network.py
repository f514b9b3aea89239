"""The network file (protocol.md, section 3)."""

import tomllib
from dataclasses import dataclass
from pathlib import Path

from .bounds import Quorum
from .signatures import digest
from .wire import integer, sized


@dataclass
class Network:
    id: bytes
    quorum: Quorum
    validator_keys: list[bytes]
    bank_keys: list[bytes]
    # The base URLs of their HTTP APIs.
    validators: list[str | None]
    banks: list[str | None]
    gateways: list[str]
    archives: list[str]
    founders: int
    archive_keys: list[bytes]
    currency: str
    is_closed: bool

    def add_bank(self, key: bytes) -> int:
        self.bank_keys.append(key)
        return len(self.bank_keys) - 1

    @staticmethod
    def load(path: Path) -> "Network":
        file = tomllib.loads(path.read_text())
        keys = [[bytes.fromhex(member["key"]) for member in file[role]] for role in ("validators", "banks")]
        roles = ("validators", "banks", "gateways", "archives")
        urls = [[member.get("http") for member in file.get(role, [])] for role in roles]
        quorum = Quorum(len(keys[0]), file["byzantine"], file["omission"])
        content = sized(file["name"].encode()) + integer(quorum.beta) + integer(quorum.gamma)
        content += b"".join(integer(len(group)) + b"".join(group) for group in keys)
        archives = [bytes.fromhex(archive["link_key"]) for archive in file.get("archives", [])]
        currency = file.get("currency", {}).get("code", "XTS")
        id, is_closed = digest(b"tl/network", content), file.get("closed", False)
        return Network(id, quorum, *keys, *urls, len(keys[1]), archives, currency, is_closed)
