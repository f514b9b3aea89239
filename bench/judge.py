#!/usr/bin/env python3
"""Checks the results that machines.py gathered for a run, writes its report.json, and prints it on one line.

    bench/judge.py target/release results/174501-frozen
"""

import json
import math
import subprocess
import sys
import tempfile
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path

import breakdown
from counters import grown, quantile_ms
from phases import phases
from scenarios import AT_S, EARLY_S, RIVAL_AFTER_S
from series import by_second

GATEWAY_LEGS = ["request", "queue", "screen", "forward", "wait", "pack", "send", "answers", "check", "reply"]


def lab(programs, *arguments):
    return subprocess.run([programs / "tallyline-lab", *arguments, "--json"], capture_output=True, text=True, check=False)


def judge(run, programs):
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        for packed in run.glob("*.tar.zst"):
            subprocess.run(["tar", "-xf", packed, "-C", folder], check=False)
        machines = {path.stem: json.loads(path.read_text()) for path in sorted(folder.glob("*.notes"))}
        scenario = [notes.pop("scenario") for notes in machines.values()][0]
        ends = [notes["missing_the_end"] for notes in machines.values() if "missing_the_end" in notes]
        if ends and not any(folder.glob("load-*.json")):
            return f"{run.name}: NO REPORT: {ends[0]}"
        merged = lab(programs, "merge", folder, "--partial", *([] if scenario["record"] else ["--history", folder]))
        if not merged.stdout:
            return f"{run.name}: NO REPORT: {merged.stderr}"
        report = json.loads(merged.stdout)
        holds = merged.returncode == 0
        if scenario["record"]:
            checked = lab(programs, "check", folder, "--others-paid")
            report["check"], holds = json.loads(checked.stdout), holds and checked.returncode == 0
            report["violations"] = report["check"]["violations"]
        if f"--rival-after-s={RIVAL_AFTER_S}" in scenario["load"]:
            report["late_rivals"] = late_rivals(folder, report, scenario)
        report["phases"] = phases(folder, report["start"] // 10**6, scenario["seconds"], scenario["faults"])
        report["stages_ms"], report["counters"] = metrics(folder)
        report["by_second"] = by_second(folder)
        report["stages_p99_ms"], report["slowest_nodes"] = tails(folder)
        report["breakdown"] = breakdown.gather(folder, machines)
        report["readers_slow_until_s"] = [slow_until(path, report) for path in sorted(folder.glob("watch-*.json"))]
    report["bytes_per_payment"] = bytes_per_payment(machines, report["honest_confirmed"])
    report.update(recovery(report, scenario))
    # A reader or a machine whose results are missing would take what it saw with it.
    is_whole = not any(key.startswith("missing") for notes in machines.values() for key in notes)
    is_whole &= report["check"]["readers"] == len(report["readers"]) == scenario["readers"]
    is_whole &= len(machines) == scenario["hosts"]
    is_whole &= len(report["shard_p99_ms"]) == scenario["shards"]
    is_whole &= not scenario["banks"] or report.get("books") is not None
    passed = holds and is_whole
    report.update(scenario=scenario, machines=machines, whole=is_whole, passed=passed)
    (run / "report.json").write_text(json.dumps(report, separators=(",", ":")) + "\n")
    return brief(run.name, report)


def lines(folder, pattern, event):
    for path in folder.glob(pattern):
        with open(path) as file:
            yield from (json.loads(line) for line in file if f'"event":"{event}"' in line)


def late_rivals(folder, report, scenario):
    """How much the checker had to go on: the rivals sent after the faults, of payments confirmed before them,
    and how many of those payments every struck validator had stamped."""
    before_us = report["start"] + AT_S * 10**6
    receipts = {line["id"] for line in lines(folder, "fleet-*.jsonl", "receipt") if line["at_us"] < before_us}
    pairs = defaultdict(set)
    for line in lines(folder, "fleet-*.jsonl", "sent"):
        if line["kind"] == "double_spend":
            pairs[line["payer"], line["offset"]].add(line["id"])
    firsts = {first for pair in pairs.values() if len(pair) == 2 for first in pair & receipts}
    struck = {validator for fault in scenario["faults"] for validator in fault["validators"]}
    stamped = {line["id"] for line in lines(folder, "reader-*.jsonl", "voters") if struck <= set(line["validators"])}
    return {"sent": len(firsts), "first_stamped_by_all_struck": len(firsts & stamped)}


def tails(folder):
    """Each timed stage's p99, and the three nodes at which its mean was longest, with their means and p99s."""
    nodes = {path.stem: grown(path) for path in folder.glob("*.metrics")}
    sums, slowest = sum(nodes.values(), Counter()), {}
    for stage in sorted(name.removesuffix("_seconds_count") for name in sums if name.endswith("_seconds_count")):
        timed = {node: it for node, it in nodes.items() if it[f"{stage}_seconds_count"]}
        means = Counter({node: 1000 * it[f"{stage}_seconds_sum"] / it[f"{stage}_seconds_count"] for node, it in timed.items()})
        slowest[stage] = {node: [round(mean, 1), quantile_ms(timed[node], stage, 0.99)] for node, mean in means.most_common(3)}
    return {stage: quantile_ms(sums, stage, 0.99) for stage in slowest}, slowest


def metrics(folder):
    """The mean of every timed stage, and the sum of every counter, from the load's start, over the nodes that were running at the end."""
    sums = sum(map(grown, folder.glob("*.metrics")), Counter())
    stages = {
        name.replace("_seconds_sum", ""): round(1000 * total / sums[name.replace("_sum", "_count")], 1)
        for name, total in sorted(sums.items())
        if "_seconds_sum" in name and total
    }
    return stages, {name: round(total) for name, total in sorted(sums.items()) if "_seconds_" not in name and total}


def slow_until(path, report):
    """The end of the last second in which a payment was due that took this reader over a second."""
    seconds = json.loads(path.read_text())["watched"]["payee"]
    slow = [int(second) + 1 - report["start"] // 10**6 for second, waits in seconds.items() if waits["max_us"] > 10**6]
    return max(slow, default=0)


def bytes_per_payment(machines, payments):
    """What one node of each role sent and received. It falls short if connections were closed during the run."""
    by_role = defaultdict(list)
    for notes in machines.values():
        for node, counts in notes.pop("traffic", {}).items():
            by_role[node.split("-")[0]].append(counts)
    mean = lambda counts: round(sum(counts) / len(counts) / max(1, payments), 1)
    return {role: dict(zip(("sent", "received"), map(mean, zip(*nodes)))) for role, nodes in by_role.items()}


def recovery(report, scenario):
    """`slow_until_s`: from when every payment took under a second. `throughput`: receipts a second during the load,
    its first second aside. `drain`: how fast the backlog fell once a quorum was back, over the whole seconds that
    ended with over half a second's load still waiting, and the capacity that new payments left meanwhile."""
    seconds, completed = report["seconds"], report.get("completed", [])
    slow = [second["at_s"] + 1 for second in seconds if (second["max_ms"] or math.inf) > 1000]
    during = completed[1 : int(scenario["seconds"])]
    figures = {"slow_until_s": max(slow, default=0), "throughput": round(sum(during) / len(during)) if during else None}
    due = Counter({second["at_s"]: second["due"] for second in seconds})
    backlogs = accumulate(due[at] - done for at, done in enumerate(completed))
    back_s = scenario["quorum_at_s"]
    draining = [at for at, backlog in enumerate(backlogs) if at >= back_s > 0 and backlog > scenario["rate"] / 2]
    if draining:
        offered = sum(due[at] for at in draining) / len(draining)
        rate = sum(completed[at] for at in draining) / len(draining) - offered
        spare = round(scenario["capacity"] - offered) if scenario["capacity"] else None
        figures["drain"] = {"per_s": round(rate), "spare_per_s": spare, "for_s": len(draining)}
    return figures


def ms(*values):
    """A report writes an infinite latency as null."""
    return "/".join("inf" if value is None else f"{value:.0f}" for value in values)


def waits(phase):
    return ", ".join(f"{who} {ms(it['p50_ms'], it['p99_ms'])}" for who in ("payer", "till", "credit") if (it := phase.get(who)))


def share(part, whole):
    return f"{part}/s" + (f" ({part / whole:.0%} of {whole:.0f})" if whole and whole > 0 else "")


def brief(name, report):
    check, scenario, readers = report["check"], report["scenario"], report["readers"]
    cpu, drain, traffic = report["cpu_us_per_payment"], report.get("drain"), report["bytes_per_payment"]
    honest, slow_until_s, admitted = report["honest"], report["slow_until_s"], report.get("admitted_latency")
    ordinary = {"nodes", "busy", "stolen", "lost"}
    odd = [(host, {key: notes[key] for key in notes.keys() - ordinary}) for host, notes in report["machines"].items()]
    lacking = [honest - part["confirmed"] for part in readers + report["archives"]]
    most = lambda key: max(notes.get(key, 0) for notes in report["machines"].values())
    calm = f"{slow_until_s - scenario['calm_at_s']:+.0f} s from calm" if scenario["calm_at_s"] else ""
    never = slow_until_s > report["seconds"][-1]["at_s"] if report["seconds"] else False
    thawed_s = EARLY_S + scenario["reader_pause_s"]
    way = report.get("till_way", {}).get("all")
    parts = {
        "p50/p99/max": ms(report["p50_ms"], report["p99_ms"], report["max_ms"]),
        "payee p99": ms(*(reader["payee"]["p99_ms"] for reader in readers)),
        "till p99": scenario["banks"] and ms(report.get("till_p99_ms")),
        "till after votes/own threads p99": scenario["banks"]
        and ms(*(report.get(stage, {}).get("p99_ms") for stage in ("till_after_votes", "till_lateness"))),
        "till after payer p50/p99": way and ms(way["after_payer"]["p50_ms"], way["after_payer"]["p99_ms"]),
        "feed/check/page/till": way and ms(*(way[f"{leg}_ms"] for leg in ("feed", "check", "page", "till"))),
        "credit p99": scenario["banks"] and ms(report.get("credit_p99_ms")),
        **{f"{phase['from_s']}..{phase['to_s']} s p50/p99": waits(phase) for phase in report["phases"]},
        "TILLS DISAGREE": scenario["banks"] and not report.get("tills_agree"),
        "BOOKS DIFFER": report.get("books") and report["books"]["differences"][:3],
        "gateway mean/p99": ", ".join(
            f"{leg} {ms(report['stages_ms'][stage], report['stages_p99_ms'][stage])}"
            for leg in GATEWAY_LEGS
            if (stage := f"gateway_{leg}") in report["stages_ms"]
        ),
        "late p99": ms(report["fleet_lateness"]["p99_ms"]),
        "confirms": report["throughput"] and share(report["throughput"], scenario["capacity"]),
        "over 1 s": slow_until_s and f"{report['over_1s']} until {'the end' if never else f'{slow_until_s} s {calm}'}",
        "drains": drain and f"{share(drain['per_s'], drain['spare_per_s'])} for {drain['for_s']} s",
        "admitted p99/max": slow_until_s and admitted and ms(admitted["p99_ms"], admitted["max_ms"]),
        "reader level after": scenario["reader_pause_s"] and f"{max(report['readers_slow_until_s'], default=0) - thawed_s:.0f} s",
        "hedges/retries/busy": "/".join(str(report.get(count, "-")) for count in ("hedges", "retries", "busy")),
        "us v/w/g/r": "/".join(str(cpu.get(role)) for role in ("validator", "witness", "gateway", "reader")),
        "v+w bytes": round(sum(sum(traffic.get(role, {}).values()) for role in ("validator", "witness"))),
        "MiB v": ms(report["rss_mib"]["validator"]),
        "receipt": report["receipt_bytes"],
        "busiest/stolen": f"{most('busy')}/{most('stolen')}",
        "UNCONFIRMED": honest - report["honest_confirmed"],
        "READERS AND ARCHIVES LACK": any(count > 0 for count in lacking) and lacking,
        "UNCONVERGED": check["unconverged"],
        "VIOLATIONS": report["violations"] and f"{report['violations']} {str(check['examples'])[:300]}",
        "CRASHED": report["crashed"][:3],
        "PARTS MISSING": not report["whole"],
        "evidence against": len(check["evidence"]),
        "late rivals": report.get("late_rivals"),
        "flood": report["flood"],
        "notes": [(host, notes) for host, notes in odd if notes][:2],
    }
    verdict = "pass" if report["passed"] else "FAIL"
    figures = "; ".join(f"{label} {value}" for label, value in parts.items() if value)
    return f"{name[:6]} {scenario['text']}: {verdict}; {figures}"


if __name__ == "__main__":
    for gathered in sys.argv[2:]:
        print(judge(Path(gathered), Path(sys.argv[1])), flush=True)
