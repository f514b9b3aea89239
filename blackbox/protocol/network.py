"""The network file (protocol.md, section 3)."""

import tomllib
from dataclasses import dataclass, field
from pathlib import Path

from .bounds import Quorum
from .signatures import digest, holds
from .wire import integer, require, sized

# In a record, the network file with the amendments that have been made since.
AMENDED = "amended.toml"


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
    longest_deadline_us: int = 3600 * 10**6
    # By signer, which is a validator's index plus 65,536 times the term.
    later_keys: dict[int, bytes] = field(default_factory=dict)
    retirements: dict[int, int] = field(default_factory=dict)
    # By bank and term.
    later_bank_keys: dict[tuple[int, int], bytes] = field(default_factory=dict)

    def is_signed(self, signer: int, label: bytes, hashed: bytes, signature: bytes) -> bool:
        key = self.validator_keys[signer] if signer < self.quorum.n else self.later_keys.get(signer)
        return key is not None and holds(key, label, hashed, signature)

    def is_retired(self, signer: int, date: int) -> bool:
        return any(it > signer and (it - signer) % 65_536 == 0 and at <= date for it, at in self.retirements.items())

    def amend(self, signed: dict) -> None:
        """Takes an amendment in JSON, if it is about keys."""
        amendment, holder, needed = signed["amendment"], None, self.quorum.alpha
        key = bytes.fromhex(amendment["key"])
        if bank := amendment.get("bank_key"):
            subject = b"".join(
                map(integer, (1 << 16 | bank["bank"], bank["term"], bank["replaces"], bank["old_until"]))
            )
        elif it := amendment.get("validator_key"):
            tag, address = (5, sized(it["address"].encode())) if it.get("address") else (2, b"")
            subject = (
                integer(tag << 16 | it["validator"]) + integer(it["term"]) + bytes.fromhex(it["link_key"]) + address
            )
            holder = (it["term"] - 1) << 16 | it["validator"]
        elif it := amendment.get("retirement"):
            subject = b"".join(map(integer, (3 << 16 | it["validator"], it["term"], it["from"])))
            holder, needed = it["term"] << 16 | it["validator"], 1
        else:
            return
        url = b"\0" if amendment.get("http") is None else b"\1" + sized(amendment["http"].encode())
        hashed = digest(b"tl/amendment", self.id + subject + b"\1\0" + key + sized(amendment["name"].encode()) + url)
        by = {each.get("term", 0) << 16 | each["validator"]: each["signature"] for each in signed["signatures"]}
        require(
            all(self.is_signed(who, b"tl/amendment", hashed, bytes.fromhex(by[who])) for who in by), "bad_signature"
        )
        require(holder is None or holder in by, "not_by_holder")
        require(len({who % 65_536 for who in by}) >= needed, "too_few_signatures")
        if holder is None:
            self.later_bank_keys.setdefault((bank["bank"], bank["term"]), key)
        elif "retirement" in amendment:
            self.retirements.setdefault(holder, it["from"])
        else:
            self.later_keys.setdefault(holder + 65_536, key)

    def learn(self, path: Path) -> None:
        """Takes the amendments of that network file, if there is one."""
        for signed in tomllib.loads(path.read_text()).get("amendments", []) if path.exists() else ():
            self.amend(signed)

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
        seconds = file.get("times", {}).get("longest_deadline_s", 3600)
        content += b"" if seconds == 3600 and "outflow" not in file else integer(seconds)
        if outflow := file.get("outflow"):
            own = [it[field] for it in outflow.get("banks", []) for field in ("bank", "an_hour")]
            content += b"".join(map(integer, (outflow["an_hour"], len(own) // 2, *own)))
        archives = [bytes.fromhex(archive["link_key"]) for archive in file.get("archives", [])]
        currency = file.get("currency", {}).get("code", "XTS")
        id, is_closed = digest(b"tl/network", content), file.get("closed", False)
        network = Network(id, quorum, *keys, *urls, len(keys[1]), archives, currency, is_closed, seconds * 10**6)
        network.learn(path)
        return network
