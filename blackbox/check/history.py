"""A record, read and verified. The checks see only this."""

import base64
import contextlib
import itertools
import json
import math
from collections import defaultdict
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from .. import journal
from ..journal import LIES, SECOND, indexes
from ..protocol import evidence, proof
from ..protocol.bounds import Timing
from ..protocol.log import Export
from ..protocol.network import AMENDED, Network
from ..protocol.payment import Payment
from ..protocol.wire import Refused, decode
from .ledger import Ledger

# The host's validators restart for these, and it does not say when they are back.
RESTARTS = {"kill", "power_loss", "old_disk", "empty_disk"}
RESTART_S = 2
# What the documents add to P4: a witness counts for its validator, a gateway must work, and the load must fit.
EXCUSES = ("witness", "gateway", "overload")


@dataclass
class Fault:
    kind: str
    nodes: list[str]
    start: int
    end: float
    offset: int = 0  # of a clock
    # When its nodes were started again, or thawed.
    returned: int = 0


class History:
    """The record of a light run, with the whole log. Each subclass is a kind of record that has less."""

    def __init__(self, folder: Path):
        self.network = Network.load(folder / "network.toml")
        self.network.learn(folder / AMENDED)
        self.quorum = self.network.quorum
        self.events: dict[str, list[dict]] = defaultdict(list)
        for event in journal.read(folder / "clients.jsonl") + journal.read(folder / "faults.jsonl"):
            if "payment" in event:
                event["payment"] = decode(base64.b64decode(event["payment"]), lambda d: Payment.decode(self.network, d))
            self.events[event["event"]].append(event)
        for event in self.events["prolonged"]:
            self.events["started"][0] |= {"planned": self.events["started"][0]["until"], "until": event["until"]}
        for event in self.events["newcomer"]:
            self.network.add_bank(bytes.fromhex(event["key"]))
        self.till = journal.read(folder / "till.jsonl")
        self.stall = journal.read(folder / "stall.jsonl")
        self.blinkered = journal.read(folder / "blinkered.jsonl")
        self.markets = {e["account"]: journal.read(folder / f"{e['name']}.jsonl") for e in self.events["market"]}
        self.audit = journal.read(folder / "audit.jsonl")
        self.evidence = {
            str(file.relative_to(folder)): file.read_bytes() for file in folder.glob("evidence/**/*.evidence")
        }
        self.background = [r for file in sorted(folder.glob("background*.json")) for r in journal.read(file) or [None]]
        self.statements = [json.loads(file.read_text()) for file in sorted(folder.glob("books/statement-*.json"))]
        self.export = Export([[] for _ in range(self.quorum.n)], {})
        self._read_logs(folder)

    def _read_logs(self, folder: Path) -> None:
        self.readers = {file.stem: journal.read(file) for file in sorted(folder.glob("reader-*.jsonl"))}
        if self.statements:
            self.export = Export.load(self.network, folder / "books" / "log")

    @cached_property
    def readers(self) -> dict[str, list[dict]]:
        return {}

    def declared(self) -> list[str]:
        """The promises that its scenario or story was written for."""
        return [promise for event in self.events["tries"] for promise in event["promises"].split()]

    def flaw(self) -> str | None:
        """Why the run was not carried out as planned, if no check says so."""
        return None

    def commands(self, step: str) -> list[dict]:
        return [command for command in self.events["command"] if command.get("step") == step]

    def has(self, extra: str) -> bool:
        return extra in self.events["started"][0]["extras"]

    def verified(self, file: str | None):
        """What a proof file in base64 proves, if anything."""
        with contextlib.suppress(Refused):
            return proof.verify(self.network, base64.b64decode(file or ""))

    def convicted(self, file: bytes) -> int | None:
        with contextlib.suppress(Refused):
            return evidence.convicted(self.network, file)

    @cached_property
    def ledger(self) -> Ledger:
        return Ledger(self.network, self.export)

    @cached_property
    def answers(self) -> list[dict]:
        """Those of gateways and archives. One that carried a proof gains `proof`, or else `refused`."""
        answers = self.events["answer"] + self.events["lookup"]
        for answer in answers:
            if file := answer["body"].get("receipt") or answer["body"].get("proof"):
                try:
                    answer["proof"] = proof.verify(self.network, base64.b64decode(file))
                except Refused as error:
                    answer["refused"] = str(error)
        return answers

    def proofs(self, kind: type) -> list:
        return [answer["proof"] for answer in self.answers if isinstance(answer.get("proof"), kind)]

    @cached_property
    def confirmed(self) -> dict[str, Payment]:
        """Every payment for which the checker has itself seen a quorum of votes."""
        return self.ledger.confirmed | {r.payment.id: r.payment for r in self.proofs(proof.Endorsement)}

    @cached_property
    def pay_backs(self) -> dict[str, list[Payment]]:
        """The confirmed ones, by the id of the original."""
        found = defaultdict(list)
        for payment in (payment for payment in self.confirmed.values() if payment.pays_back):
            found[payment.pays_back.id].append(payment)
        return found

    @cached_property
    def timings(self) -> dict[str, list[tuple[str, Timing]]]:
        """For each payment, every timestamp and range that anyone reported for it as confirmed, and who did."""
        timings = defaultdict(list)
        for receipt in self.proofs(proof.Endorsement):
            votes = {validator: vote.first_yes for validator, vote in receipt.votes.items()}
            timings[receipt.payment.id].append(("receipts", self.quorum.timing(votes)))
        reports = [
            (name, e)
            for name, events in self.readers.items()
            for e in events
            if e["event"] in ("confirmed", "narrowed")
        ]
        reports += [("blinkered", event) for event in self.blinkered if event["event"] in ("confirmed", "narrowed")]
        states = [(f"archive-{lookup['archive']}", lookup["body"]) for lookup in self.events["lookup"]]
        states += [("audit", row) for row in self.audit]
        states += [("wallet", line) for c in self.events["command"] if "bill" in c for line in c["lines"]]
        reports += [(name, state) for name, state in states if state.get("state") == "confirmed" and "min" in state]
        for name, report in reports:
            timings[report["id"]].append((name, Timing.of(report)))
        return dict(timings)

    @cached_property
    def faults(self) -> list[Fault]:
        faults = [
            Fault(
                e["kind"],
                e["nodes"],
                e["start"],
                e["end"] or math.inf,
                e.get("offset_ms", 0) * 1000,
                e.get("returned", 0),
            )
            for e in self.events["fault"]
        ]
        for schedule in self.events["schedule"]:
            for fault in schedule["faults"]:
                start = schedule["zero"] + fault["at_s"] * SECOND
                seconds = fault["for_s"] + (RESTART_S if fault["kind"] in RESTARTS else 0)
                nodes = [f"validator-{index}" for index in fault["validators"]]
                faults.append(
                    Fault(fault["kind"], nodes, start, start + seconds * SECOND, fault.get("offset_ms", 0) * 1000)
                )
        return faults

    def outages(self, *excuses: str) -> list[tuple[int, float]]:
        """The times with more than f validators out, and with whichever of `EXCUSES` are asked for."""
        found = [(f.start, f.end) for f in self.faults if f.kind == "overload" and "overload" in excuses]
        out = [fault for fault in self.faults if fault.kind != "skew"]
        for start, end in itertools.pairwise(sorted({edge for f in self.faults for edge in (f.start, f.end)})):
            nodes = [node for fault in out if fault.start <= start < fault.end for node in fault.nodes]
            too_many = len(indexes(nodes, "validator", *{"witness"} & {*excuses})) > self.quorum.beta
            if too_many or ("gateway" in excuses and len(indexes(nodes, "gateway")) == len(self.network.gateways)):
                found.append((start, end))
        return sorted(found)

    def validators_in(self, *kinds: str) -> set[int]:
        return {v for fault in self.faults if fault.kind in kinds for v in indexes(fault.nodes, "validator")}

    @cached_property
    def liars(self) -> set[int]:
        return self.validators_in(*LIES)

    @cached_property
    def honest(self) -> list[int]:
        return [validator for validator in range(self.quorum.n) if validator not in self.liars]

    @cached_property
    def unreliable(self) -> set[int]:
        """Validators that may have given a vote which is in no log."""
        return self.liars | self.validators_in("both disks rolled back")

    def must_converge(self, id: str) -> bool:
        """Whether every reader can confirm this payment: from honest logs, or since an archive has its receipt."""
        return self.honest_logs_suffice(id) or id in self._archived

    @cached_property
    def _archived(self) -> set[str]:
        return {event["id"] for event in self.events["handed in"] + self.events["archived"]}

    def honest_logs_suffice(self, id: str) -> bool:
        unopposed = set(range(self.quorum.n)) - self.ledger.against[id]
        return any(
            len(it - self.unreliable) >= self.quorum.alpha for it in (unopposed, *self.ledger.yeses[id].values())
        )

    def start(self, reader: str) -> int:
        return stated(self.readers[reader], "start")

    def answers_for(self, start: int, id: str) -> bool:
        """Whether a reader with this start must list the payment: no honest validator had stamped it by then."""
        return all(at > start for v, at in self.ledger.votes.get(id, {}).items() if v not in self.unreliable)


def stated(events: list[dict], what: str) -> int:
    """The last start or horizon that a reader has stated."""
    return max((event["timestamp"] for event in events if event["event"] == what), default=0)
