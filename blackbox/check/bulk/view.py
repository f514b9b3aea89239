"""The record of a heavy run. Its log is too long to verify in Python, so the last audit stands for it.

The large files are read in passing, once each, and only what the checks compare is kept.
"""

import bisect
import csv
import json
import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

from ...journal import LIES, SECOND, indexes
from ...protocol.account import TREASURY, Account
from ...protocol.log import Seal
from ...protocol.payment import Payment
from ...protocol.proof import Endorsement
from ...protocol.wire import Decoder, frames
from ..history import History

Event = dict[str, Any]
Spans = list[tuple[int, float]]
HONEST = {"pay", "hedge", "resend"}
SERVICES = ("archive", "bank", "gateway")


@dataclass
class Lines:
    """Whole lines of JSON. Each gains `end`, its place in the file."""

    files: list[Path]

    def __iter__(self) -> Iterator[Event]:
        for file in self.files:
            with file.open("rb") as lines:
                end = 0
                for line in (line for line in lines if line.endswith(b"\n")):
                    event = json.loads(line)
                    event["end"] = end = end + len(line)
                    yield event


@dataclass
class Rows:
    files: list[Path]

    def __iter__(self) -> Iterator[Event]:
        for file in self.files:
            with file.open() as lines:
                yield from csv.DictReader(lines)


class Terms(NamedTuple):
    payer: str
    payee: str
    offset: int
    amount: int


@dataclass
class Fleet:
    """What the load's payers sent and got, by id."""

    # When each honest payment was due, but for those whose deadlines passed in an outage.
    due: dict[str, int] = field(default_factory=dict)
    expired: set[str] = field(default_factory=set)
    # When each payment of any kind was due, and its deadline.
    lives: dict[str, tuple[int, int]] = field(default_factory=dict)
    # When its payer had its receipt, or its proof of death.
    got: dict[str, int] = field(default_factory=dict)
    died: dict[str, int] = field(default_factory=dict)
    double_spends: dict[str, Terms] = field(default_factory=dict)
    hopeless: set[str] = field(default_factory=set)
    in_later_rounds: set[str] = field(default_factory=set)


@dataclass
class Audited:
    confirmed: dict[str, Terms] = field(default_factory=dict)
    # The state and the votes of each other payment.
    others: dict[str, tuple[str, str]] = field(default_factory=dict)
    in_later_rounds: set[str] = field(default_factory=set)


@dataclass
class Listing:
    """What a reader printed in one life."""

    start: int = 0
    past_perfect: int = 0
    went_back: bool = False
    # Its past-perfect time when it first listed each payment, and the first range of each that it confirmed.
    listed: dict[str, int] = field(default_factory=dict)
    first: dict[str, tuple[int, float]] = field(default_factory=dict)
    widened: dict[str, tuple[int, float]] = field(default_factory=dict)
    relisted: dict[str, str] = field(default_factory=dict)
    dead: set[str] = field(default_factory=set)
    # Each of the load's payments that it confirmed over a second after it was due, and how long after.
    slow: dict[str, int] = field(default_factory=dict)
    # Its gaps and accusations.
    notices: list[Event] = field(default_factory=list)


class Bulk(History):
    def _read_logs(self, folder: Path) -> None:
        started, self.gathered = self.events["started"][0], self.events["finished"][0]
        self.scenario, self.zero, self.until = started["scenario"], started["at"], started["until"]
        self.accounts: dict[str, str] = self.gathered["accounts"]
        self.treasuries = {str(Account(bank, TREASURY)) for bank in range(self.scenario["banks"])}
        self.fleet_lines: Iterable[Event] = Lines(list(folder.glob("fleet/fleet-*.jsonl")))
        self.audit_rows: Iterable[Event] = Rows(list(folder.glob("audit.csv")))
        self.reader_lines: dict[str, Iterable[Event]] = {it.stem: Lines([it]) for it in folder.glob("reader-*.jsonl")}
        files = {v: folder / "books" / "log" / "logs" / f"{v}.bin" for v in self.honest}
        self.logs = {v: list(frames(file.read_bytes())) if file.exists() else [] for v, file in files.items()}

    def flaw(self) -> str | None:
        scenario, events = self.scenario, self.events
        if scenario["shops"] and not events["order"] or scenario["snapshots"] and not events["rolled back"]:
            return "no request was opened, or no snapshot was put back"
        if scenario["forger"] is not None and not events["hidden"]:
            return "no vote was split"
        if any(not event["count"] for event in events["packets lost"]):
            return "no packet was lost"
        return next((event["error"] for event in events["recorder broke"]), None)

    # Faults and times.

    @cached_property
    def liars(self) -> set[int]:
        return self.validators_in(*LIES) | {self.scenario["forger"]} - {None}

    @cached_property
    def skew(self) -> int:
        """How far an honest clock may be from the true time."""
        return max([0, *(abs(fault.offset) for fault in self.faults if fault.kind == "skew")]) + 1000

    def times_with(self, condition: Callable[[list[str]], bool]) -> Spans:
        """When the nodes that are out meet it. A validator waits for its witness, but a service that waits is up."""
        edges = sorted({int(edge) for fault in self.faults for edge in (fault.start, fault.end)})
        counted = [fault for fault in self.faults if fault.kind not in ("skew", "lag")]
        counted = [fault for fault in counted if fault.kind != "waits" or not fault.nodes[0].startswith(SERVICES)]
        spans = zip(edges, edges[1:])
        return [(a, b) for a, b in spans if condition([it.nodes[0] for it in counted if it.start <= a < it.end])]

    @cached_property
    def no_quorum(self) -> Spans:
        return self.times_with(lambda out: len(indexes(out, "validator", "witness")) > self.quorum.beta)

    @cached_property
    def no_archive(self) -> Spans:
        return self.times_with(lambda out: len(indexes(out, "archive")) == len(self.network.archives))

    def is_timed(self, due: float, stalls: Spans | None = None) -> bool:
        return not any(start - SECOND <= due <= end for start, end in (self.no_quorum if stalls is None else stalls))

    def when(self, time: float) -> str:
        return f"{(time - self.zero) / SECOND:.2f} s"

    # What each observer said of payments.

    @cached_property
    def _ranges(self) -> dict[str, list[float]]:
        return {}

    def _dated(self, id: str, timestamp: int, low: int, high: float | None) -> None:
        high = math.inf if high is None else high
        if (known := self._ranges.get(id)) is None:
            self._ranges[id] = [timestamp, timestamp, low, high]
        else:
            known[:] = min(known[0], timestamp), max(known[1], timestamp), max(known[2], low), min(known[3], high)

    @cached_property
    def ranges(self) -> dict[str, list[float]]:
        """Of each payment that anyone confirms: the least and greatest timestamp, greatest minimum, least maximum."""
        _ = self.fleet, self.own_receipts, self.audited, self.listings
        return self._ranges

    @cached_property
    def fleet(self) -> Fleet:
        it = Fleet()
        for event in self.fleet_lines:
            id, kind = event.get("id", ""), event["event"]
            if event.get("round"):
                it.in_later_rounds.add(id)
            if kind == "death":
                it.died.setdefault(id, event["at_us"])
            elif kind == "receipt":
                it.got.setdefault(id, event["at_us"])
                self._dated(id, event["timestamp"], event["min"], event["max"])
            elif kind == "sent":
                it.lives.setdefault(id, (event["due_us"], event["deadline_us"]))
                if event["kind"] in HONEST:
                    it.due.setdefault(id, event["due_us"])
                elif event["kind"] == "double_spend":
                    it.double_spends[id] = Terms(event["payer"], "", event["offset"], event["amount"])
                else:
                    it.hopeless.add(id)
        overdue = (id for id in it.died.keys() & it.due.keys() if it.died[id] > it.lives[id][1])
        it.expired = {id for id in overdue if not self.is_timed(it.due[id])}
        for id in it.expired:
            del it.due[id]
        return it

    @cached_property
    def own(self) -> list[tuple[Event, Endorsement | None]]:
        """The recorder's own payments, each with its receipt if it got one that holds."""
        proofs = ((event, self.verified(event["proof"])) for event in self.events["own"])
        return [(e, it if isinstance(it, Endorsement) and it.payment.id == e["id"] else None) for e, it in proofs]

    @cached_property
    def own_receipts(self) -> list[tuple[str, int, int]]:
        """The id and timestamp of each that the recorder or its wallets got, and when they got it."""
        found = []
        for event, receipt in self.own:
            if receipt:
                timing = self.quorum.timing({v: vote.first_yes for v, vote in receipt.votes.items()})
                found.append((vars(timing) | {"id": event["id"]}, event["at"]))
        for command in self.events["command"]:
            found += [(it, command["at"]) for it in command["lines"] if it.get("state") == "confirmed" and "min" in it]
        for line, _ in found:
            self._dated(line["id"], line["timestamp"], line["min"], line["max"])
        return [(line["id"], line["timestamp"], at) for line, at in found]

    @cached_property
    def audited(self) -> Audited:
        it = Audited()
        for row in self.audit_rows:
            id = row["id"]
            if row["round"] not in ("", "0"):
                it.in_later_rounds.add(id)
            if row["state"] == "confirmed":
                it.confirmed[id] = Terms(row["payer"], row["payee"], int(row["offset"]), int(row["amount"]))
                self._dated(id, int(row["timestamp"]), int(row["min"]), int(row["max"]) if row["max"] else None)
            else:
                it.others[id] = row["state"], row["votes"]
        return it

    @property
    def log(self) -> dict[str, Terms]:
        return self.audited.confirmed

    @cached_property
    def listings(self) -> dict[str, Listing]:
        return {name: self._listing(name) for name in sorted(self.reader_lines)}

    def last_lives(self) -> dict[str, Listing]:
        return dict({name.partition(".")[0]: (name, it) for name, it in self.listings.items()}.values())

    @cached_property
    def readers(self) -> dict[str, list[Event]]:
        return {name: listing.notices for name, listing in self.listings.items()}

    def _listing(self, name: str) -> Listing:
        it, due = Listing(), self.fleet.due
        times, sizes = zip(*self.gathered["sizes"].get(name) or [(0, 0)])
        for event in self.reader_lines[name]:
            kind, id = event["event"], event.get("id", "")
            if id:
                it.listed.setdefault(id, it.past_perfect)
            if kind in ("confirmed", "narrowed"):
                low, high = event["min"], math.inf if event["max"] is None else event["max"]
                self._dated(id, event["timestamp"], low, high)
                if id not in it.first:
                    it.first[id] = low, high
                    # It was not yet in the file at this time.
                    shown = times[max(0, bisect.bisect_left(sizes, event["end"]) - 1)]
                    if shown - due.get(id, math.inf) > SECOND:
                        it.slow[id] = shown - due[id]
                elif low < it.first[id][0] or high > it.first[id][1]:
                    it.widened.setdefault(id, (low, high))
            elif id in it.first:
                it.relisted.setdefault(id, kind)
            elif kind == "past_perfect":
                it.went_back |= event["timestamp"] < it.past_perfect
                it.past_perfect = event["timestamp"]
            elif kind == "start":
                it.start = event["timestamp"]
            elif kind in ("gap", "evidence"):
                it.notices.append(event)
            elif kind == "dead":
                it.dead.add(id)
        return it

    @cached_property
    def cheats(self) -> set[str]:
        own = {event["id"] for event in self.events["own"] if event["kind"] in ("rival", "hidden")}
        return own | self.fleet.double_spends.keys()

    @cached_property
    def final(self) -> set[str]:
        """What everyone must confirm. X16: only a cheat's payment may rest on a receipt alone."""
        receipts = self.fleet.got.keys() | {id for id, *_ in self.own_receipts}
        return (receipts | self.log.keys()) - (self.cheats if self.liars else set())

    @cached_property
    def seals(self) -> dict[int, list[Seal]]:
        return {v: [Seal.decode(Decoder(frame)) for frame in log] for v, log in self.logs.items()}

    # Money.

    @cached_property
    def settled(self) -> dict[str, Terms]:
        """The log, and what the statements settle by receipt."""
        receipts = (receipt for statement in self.statements for receipt in statement["receipts"])
        payments = (Payment.from_json(self.network, receipt["payment"]) for receipt in receipts)
        return self.log | {it.id: Terms(str(it.payer), str(it.payee), it.offset, it.amount) for it in payments}

    @cached_property
    def totals(self) -> dict[str, Counter[str]]:
        """By account. What was deposited is what the recorder ordered, or else what the lab's whole scheme did."""
        deposited, received, spent, own = Counter[str](), Counter[str](), Counter[str](), set(self.accounts.values())
        for event in self.events["deposit"]:
            deposited[event["account"]] += event["amount"]
        for payer, payee, _, amount in (terms for terms in self.settled.values() if terms.payer != terms.payee):
            if payer not in self.treasuries:
                received[payee] += amount
                spent[payer] += amount
            elif self.scenario["tills"] and payee not in own:
                deposited[payee] += amount
        return {"deposited": deposited, "received": received, "spent": spent}

    def balance(self, account: str) -> int:
        return self.totals["deposited"][account] + self.totals["received"][account] - self.totals["spent"][account]
