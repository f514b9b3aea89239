"""What nodes and machines did in each second of a run with an outage. A whole run's means would hide where its recovery waits."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

ROLES = ("gateway", "validator")
BUNDLERS = 32
STAGES = ("request", "forward", "wait", "send", "answers", "path", "verify", "witness")
COUNTS = ("confirmed_payments", "parked_payments", "shed_payments", "moved_payments", "body_requests", "payments")
QUEUE = "waiting_payments"
WANTED = re.compile(
    rf"^tallyline_(?:{'|'.join(ROLES)})_((?:{'|'.join(STAGES)})_seconds_(?:sum|count)|(?:{'|'.join(COUNTS)})_total|{QUEUE}) (\S+)$",
    re.MULTILINE,
)


def chosen(metrics: bytes) -> dict[str, float]:
    """The figures that are kept of one reading of a node's /metrics."""
    return {name: float(value) for name, value in WANTED.findall(metrics.decode())}


def kind_of(node: str) -> str:
    role, index = node.split("-")
    return role if role != "gateway" else "bundler" if int(index) < BUNDLERS else "edge"


def changes(before: dict[str, Any], after: dict[str, Any]) -> Iterator[tuple[str, float]]:
    """One machine's figures for the second between two readings."""
    grown = {name: count - before["machine"][name] for name, count in after["machine"].items()}
    for kind in {*map(kind_of, after["nodes"]), *["wallets"] * after["pays"]}:
        yield f"{kind}_machine_busy_percent", 100 - 100 * grown["idle"] / max(1, grown["ticks"])
        yield f"{kind}_machine_stolen_percent", 100 * grown["stolen"] / max(1, grown["ticks"])
        yield from ((f"{kind}_machine_{name}", grown[name]) for name in ("dropped", "timeouts"))
    for node, new in after["nodes"].items():
        kind, old = kind_of(node), before["nodes"][node]
        grown = {name: new[name] - old[name] for name in new.keys() & old.keys() if new[name] >= old[name]}
        if QUEUE in new:
            yield f"{kind}_{QUEUE}", new[QUEUE]
        yield from ((f"{kind}_{name}", grown[f"{name}_total"]) for name in COUNTS if f"{name}_total" in grown)
        for stage in STAGES:
            if count := grown.get(f"{stage}_seconds_count"):
                yield f"{kind}_{stage}_ms", 1000 * grown.get(f"{stage}_seconds_sum", 0) / count


def by_second(folder: Path) -> dict[str, dict[str, list[int]]]:
    """For each figure and second: the median node's, the one that four fifths do not exceed (a quorum's), the most, and the sum of counts."""
    seen: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for path in folder.glob("*.series"):
        # The last line may have been cut short.
        for at_s, pair in enumerate(pairwise(map(json.loads, path.read_text().split("\n")[:-1]))):
            for name, value in changes(*pair):
                seen[name][at_s].append(value)
    figures = {}
    for name, seconds in sorted(seen.items()):
        rows = [sorted(seconds[at_s]) or [0] for at_s in range(max(seconds) + 1)]
        ranks = {"median": 0.5, "p80": 0.8, "most": 1}
        figures[name] = {rank: [round(row[int(share * (len(row) - 1))]) for row in rows] for rank, share in ranks.items()}
        if not name.endswith(("_ms", "_percent")):
            figures[name]["sum"] = [round(sum(row)) for row in rows]
    return figures
