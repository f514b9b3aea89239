"""Stamps, seals, and the exported folders that hold them (protocol.md, section 6, and auditing.md)."""

import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

from .ballot import Ballot
from .body import decode_body
from .network import Network
from .payment import Payment
from .signatures import digest, merkle_root
from .wire import Decoder, decode, frames, integer, listed


def decode_gap(d: Decoder) -> tuple[int, int] | None:
    return d.optional(lambda d: (d.integer(), d.integer()))


class Stamp(NamedTuple):
    bundle: bytes
    ballot: Ballot

    def leaf(self) -> bytes:
        return digest(b"tl/leaf/stamp", self.bundle + self.ballot.encode())

    def covers(self, index: int) -> bool:
        """Whether it says yes, in whatever round."""
        return self.ballot.says_yes(index)


class Seal(NamedTuple):
    validator: int
    sequence: int
    timestamp: int
    previous: bytes
    stamps: bytes
    gap: tuple[int, int] | None
    signature: bytes
    term: int = 0

    @staticmethod
    def by(signer: int, *rest: Any) -> "Seal":
        return Seal(signer % 65_536, *rest)._replace(term=signer >> 16)

    @staticmethod
    def decode(d: Decoder) -> "Seal":
        return Seal.by(d.integer(32), d.integer(), d.integer(), d.raw(32), d.raw(32), decode_gap(d), d.raw(64))

    def to_json(self) -> dict[str, Any]:
        """As a cut writes it."""
        header = self._asdict() | {"previous": self.previous.hex(), "stamps": self.stamps.hex()}
        header["gap"] = self.gap and dict(zip(("from", "to"), self.gap))
        return {"signature": header.pop("signature").hex(), "header": header}

    def hash(self, network: Network) -> bytes:
        numbers = b"".join(map(integer, (self.validator, self.sequence, self.timestamp)))
        gap = b"\1" + b"".join(map(integer, self.gap)) if self.gap else b"\0"
        return digest(b"tl/seal", network.id + numbers + self.previous + self.stamps + gap)

    def holds(self, network: Network) -> bool:
        return network.is_signed(self.term << 16 | self.validator, b"tl/seal", self.hash(network), self.signature)


class Record(NamedTuple):
    seal: Seal
    stamps: list[Stamp]

    @staticmethod
    def decode(d: Decoder) -> "Record":
        return Record(Seal.decode(d), d.list(lambda d: Stamp(d.raw(32), Ballot.decode(d))))

    def holds(self, network: Network) -> bool:
        return self.seal.stamps == merkle_root([stamp.leaf() for stamp in self.stamps]) and self.seal.holds(network)


class Loss(NamedTuple):
    """A validator's notice that it has lost a body."""

    validator: int
    sequence: int
    timestamp: int
    bundle: bytes
    ids: list[str]
    signature: bytes
    term: int = 0

    @staticmethod
    def of(notice: dict) -> "Loss":
        lost = notice["lost"] | {"bundle": bytes.fromhex(notice["lost"]["bundle"])}
        return Loss(**lost, signature=bytes.fromhex(notice["signature"]))

    def holds(self, network: Network) -> bool:
        signer = self.term << 16 | self.validator
        place = b"".join(map(integer, (signer, *self[1:3]))) + self.bundle
        signed = digest(b"tl/loss", network.id + place + listed([bytes.fromhex(id) for id in self.ids]))
        return network.is_signed(signer, b"tl/loss", signed, self.signature)


@dataclass
class Export:
    logs: list[list[Record]]
    # By the root that each really has, whatever the export calls it.
    bodies: dict[bytes, list[Payment]]
    # By validator, sequence number and bundle.
    losses: dict[tuple[int, int, bytes], Loss] = field(default_factory=dict)

    @staticmethod
    def load(network: Network, folder: Path) -> "Export":
        logs, cut = [], json.loads((folder / "export.json").read_text())["cut"]
        for validator, length in enumerate(cut_lengths(cut)):
            content = (folder / "logs" / f"{validator}.bin").read_bytes() if length else b""
            logs.append([decode(frame, Record.decode) for _, frame in zip(range(length), frames(content))])
        bodies = {}
        for frame in frames((folder / "bodies.bin").read_bytes()):
            payments = decode(frame[32:], lambda d: decode_body(network, d))
            bodies[merkle_root([payment.leaf(payment.signature_hash) for payment in payments])] = payments
        losses = [loss for loss in map(Loss.of, cut.get("losses", [])) if loss.holds(network)]
        return Export(logs, bodies, {(loss.validator, loss.sequence, loss.bundle): loss for loss in losses})


def cut_lengths(cut: dict) -> list[int]:
    """How many records of each validator's log lie under a cut."""
    return [head["header"]["sequence"] + 1 if head else 0 for head in cut["heads"]]
