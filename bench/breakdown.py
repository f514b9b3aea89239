#!/usr/bin/env python3
"""Where a run's time went: each stage of a payment, what the machines did, and why the slowest nodes were slowest.

judge.py puts these figures in a run's report. This prints them as Markdown tables:

    bench/breakdown.py results/174501-frozen/report.json
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from counters import grown, quantile_ms

Json = dict[str, Any]
SLOWEST_SHOWN = 3


def spread(values: Iterable[float]) -> list[float]:
    """The value that half do not exceed, the one that nine tenths do not, and the greatest."""
    ranked = sorted(values)
    return [round(ranked[round(share * (len(ranked) - 1))], 2) for share in (0.5, 0.9, 1)]


def gather(folder: Path, machines: Json) -> Json:
    """From the unpacked results of one run, and each machine's notes."""
    used = {path.stem: json.loads(path.read_text()) for path in folder.glob("*.usage")}
    hosts = {node: host for host, notes in machines.items() for node in notes["nodes"]}
    return {"stages": stages(folder, hosts, used), "roles": roles(used)}


def stages(folder: Path, hosts: dict[str, str], used: Json) -> Json:
    """For each timed stage: its quantiles, the spread of the nodes' means, and the slowest nodes' machines."""
    nodes = {path.stem: grown(path) for path in folder.glob("*.metrics")}
    everyone = sum(nodes.values(), Counter[str]())

    def machine_of(node: str) -> Json:
        return {name: round(value, 1) for name, value in used.get(hosts.get(node, ""), {}).get("machine", {}).items()}

    def describe(stage: str) -> Json:
        total, count = f"{stage}_seconds_sum", f"{stage}_seconds_count"
        means = {node: round(1000 * it[total] / it[count], 1) for node, it in nodes.items() if it[count]}
        slowest = [
            {"node": node, "mean_ms": means[node], "machine": machine_of(node)}
            # A validator waits for its witness, so that machine may be the cause.
            | ({"witness": machine_of(node.replace("validator", "witness"))} if stage == "validator_witness" else {})
            for node in sorted(means, key=lambda node: -means[node])[:SLOWEST_SHOWN]
        ]
        quantiles = {f"p{percent}_ms": quantile_ms(everyone, stage, percent / 100) for percent in (50, 99)}
        return {**quantiles, "nodes_mean_ms": spread(means.values()), "slowest": slowest}

    timed = sorted(name.removesuffix("_seconds_count") for name in everyone if name.endswith("_seconds_count"))
    return {stage: describe(stage) for stage in timed}


def roles(used: Json) -> Json:
    """For each role, the spread of every figure over the machines that it ran on."""
    seen: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    busiest: dict[str, Counter[str]] = defaultdict(Counter)
    for host in used.values():
        for role, own in host["roles"].items():
            cores, thread = own["busiest_thread"]
            busiest[role][thread] += 1
            for name, value in (own | host["machine"] | {"busiest_thread": cores}).items():
                seen[role][name].append(value)
    return {
        role: {name: spread(values) for name, values in figures.items()}
        | {"machines": busiest[role].total(), "thread": busiest[role].most_common(1)[0][0]}
        for role, figures in sorted(seen.items())
    }


def table(heading: list[str], rows: Iterable[list[Any]]) -> str:
    def cell(value: Any) -> str:
        return (
            " / ".join(f"{it:.3g}" if it < 100 else f"{it:.0f}" for it in value)
            if isinstance(value, list)
            else str(value)
        )

    return "\n".join(f"| {' | '.join(map(cell, row))} |" for row in [heading, ["---"] * len(heading), *rows])


def why(slow: Json) -> str:
    def state(machine: Json) -> str:
        return ", ".join(f"{machine.get(f'{kind}_percent', 0):.0f}% {kind}" for kind in ("stolen", "idle", "disk_busy"))

    witness = f"; its witness's: {state(slow['witness'])}" if "witness" in slow else ""
    return f"{slow['node']} ({state(slow['machine'])}{witness})"


def markdown(breakdown: Json) -> str:
    timed = table(
        ["Stage, ms", "p50", "p99", "Nodes' means: half / 90% / last", "The last, and its machine"],
        (
            [name, it["p50_ms"], it["p99_ms"], it["nodes_mean_ms"], why(it["slowest"][0])]
            for name, it in breakdown["stages"].items()
        ),
    )
    columns = [name for name in next(iter(breakdown["roles"].values()), {})]
    used = table(
        ["Role (half / 90% / most)", *(name.replace("_", " ") for name in columns)],
        ([role, *(it[name] for name in columns)] for role, it in breakdown["roles"].items()),
    )
    return f"{timed}\n\n{used}"


if __name__ == "__main__":
    print(markdown(json.loads(Path(sys.argv[1]).read_text())["breakdown"]))
