"""What the checks have found in a record, and what they share."""

import math
from collections import Counter, defaultdict

from ...journal import SECOND
from ...protocol.account import TREASURY, Account
from ..record import Record
from ..rig import LIES, indexes

SERVICES = ("archive", "bank", "gateway")
TREASURIES = {str(Account(bank, TREASURY)) for bank in (0, 1)}
BACK_WITHIN = 10 * SECOND


def steal(samples: list[dict]) -> int:
    (first, all_first), (last, all_last) = samples[0]["stolen"], samples[-1]["stolen"]
    return round(100 * (last - first) / max(1, all_last - all_first))


class Verdict:
    """`broken` has the cases for each (promise, what), and `looked` says how many were looked at."""

    def __init__(self, record: Record):
        self.r, self.net, self.events, self.zero = record, record.net, record.events, record.zero
        self.quorum = record.network.quorum
        self.broken, self.looked, self.figures = defaultdict(list), Counter(), {}
        self.liars = {v for f in self.net.faults if f.kind in LIES for v in indexes(f.nodes, "validator")}
        self.liars |= {record.scenario.forger} - {None}
        # For each payment: its least and greatest timestamp, and its greatest minimum and least maximum.
        self.timing: dict[str, list] = {}
        self.receipts: set[str] = set()
        # Who has called each payment dead.
        self.dead: dict[str, str] = {}
        # The payer, offset and amount of each payment that the load sent as one half of a double spend.
        self.double_spends: dict[str, tuple] = {}
        # When each of the load's payments was due, and its deadline.
        self.lives: dict[str, tuple[int, int]] = {}
        # When its payer had its receipt, or its proof of death.
        self.got: dict[str, int] = {}
        self.died: dict[str, int] = {}
        # The honest payments whose deadlines passed in an outage.
        self.expired: set[str] = set()
        self.in_later_rounds: set[str] = set()
        # How far an honest clock may be from the true time.
        self.skew = max([0] + [abs(f.more["offset_ms"]) * 1000 for f in self.net.faults if f.kind == "skew"]) + 1000
        self.outages = self.times_with(lambda out: len(indexes(out, "validator", "witness")) > self.quorum.beta)
        self.no_archive = self.times_with(lambda out: len(indexes(out, "archive")) == len(record.network.archives))

    def fail(self, promise: str, what: str, cases) -> None:
        if cases := list(cases):
            self.broken[promise, what] += cases

    def when(self, time: float) -> str:
        return f"{(time - self.zero) / SECOND:.2f} s"

    def times_with(self, condition) -> list[tuple[int, int]]:
        edges = sorted({edge for _, _, start, _, back in self.net.away for edge in (start, back)})
        # A validator waits for its witness. An archive that waits for another is still up.
        is_out = lambda name, kind: kind not in ("skew", "lag") and (kind != "waits" or not name.startswith(SERVICES))
        out = lambda time: {n for n, kind, start, _, back in self.net.away if start <= time < back and is_out(n, kind)}
        return [(start, end) for start, end in zip(edges, edges[1:]) if condition(out(start))]

    def is_timed(self, due: int, outages=None) -> bool:
        return not any(start - SECOND <= due <= end for start, end in (self.outages if outages is None else outages))

    def drained(self, outages: list[tuple[int, int]]) -> int:
        """X29. A backlog gets 6 s, and twice the outage's length, since only the spare capacity drains it."""
        lasted = sum(end - start for start, end in outages)
        return max(end for _, end in outages) + 6 * SECOND + 2 * lasted if outages else 0

    def dated(self, id: str, timestamp: int, low: int, high) -> None:
        high = math.inf if high is None else high
        if (known := self.timing.get(id)) is None:
            self.timing[id] = [timestamp, timestamp, low, high]
        else:
            known[:] = min(known[0], timestamp), max(known[1], timestamp), max(known[2], low), min(known[3], high)

    def fail_late(self, promise: str, what: str, waits: list[tuple[int, int]]) -> None:
        """Slowest first, with how busy the machine was."""
        for number, (took, due) in enumerate(sorted(waits, reverse=True)):
            near = (
                [m for m in self.events["machine"] if due - SECOND < m["at"] < due + 2 * SECOND] if number < 3 else []
            )
            machine = (
                f"; load average {max(m['load'] for m in near):.0f}, "
                f"recorder up to {max(m['late'] for m in near) // 1000} ms late, {steal(near)}% stolen"
                if near
                else ""
            )
            self.fail(promise, what, [f"{took / 1000:.0f} ms, due at {self.when(due)}{machine}"])
        if waits:
            self.figures[f"{promise} {what}, by second due"] = dict(
                sorted(Counter(int(due - self.zero) // SECOND for _, due in waits).items())
            )

    def text(self) -> str:
        lines = ["  looked at: " + ", ".join(f"{what} {count}" for what, count in self.looked.items())]
        lines += [f"  {what}: {figure}" for what, figure in self.figures.items()]
        for (promise, what), cases in sorted(self.broken.items()):
            lines += [f"  BROKEN {promise} {what}: {len(cases)}", *(f"      {str(case)[:420]}" for case in cases[:3])]
        return "\n".join(lines)
