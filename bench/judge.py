#!/usr/bin/env python3
"""Checks the results that machines.py gathered for a run, writes its report.json, and prints it in brief.

    bench/judge.py target/release results/174501-frozen
"""

import json
import math
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from scenarios import AT_S, RIVAL_AFTER_S


def judge(run, programs):
    with tempfile.TemporaryDirectory() as folder:
        folder = Path(folder)
        for packed in run.glob("*.tar.zst"):
            subprocess.run(["tar", "-xf", packed, "-C", folder], check=False)
        command = [programs / "tallyline-lab", "merge", folder, "--history", folder, "--json"]
        merged = subprocess.run(command, capture_output=True, text=True, check=False)
        if not merged.stdout:
            return f"{run.name}: NO REPORT: {merged.stderr}"
        report = json.loads(merged.stdout)
        machines = {path.stem: json.loads(path.read_text()) for path in sorted(folder.glob("*.notes"))}
        scenario = [notes.pop("scenario") for notes in machines.values()][0]
        if f"--rival-after-s={RIVAL_AFTER_S}" in scenario["load"]:
            report["late_rivals"] = late_rivals(folder, report, scenario)
    # A reader or a machine whose results are missing would take what it saw with it.
    is_whole = not any(key.startswith("missing") for notes in machines.values() for key in notes)
    is_whole &= report["check"]["readers"] == len(report["readers"]) > 0
    passed = merged.returncode == 0 and is_whole
    report.update(scenario=scenario, machines=machines, passed=passed)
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


def ms(*values):
    """A report writes an infinite latency as null."""
    return "/".join("inf" if value is None else f"{value:.0f}" for value in values)


def brief(name, report):
    check, machines, seconds = report["check"], report["machines"], report["seconds"]
    slow = [second["at_s"] for second in seconds if (second["max_ms"] or math.inf) > 1000]
    busiest = sorted(machines, key=lambda host: -machines[host].get("busy", 0))[:6]
    usual = {"nodes", "busy", "stolen"}
    odd = {host: {key: notes[key] for key in notes.keys() - usual} for host, notes in machines.items()}
    findings = {
        "over 1 s": slow and f"{report['over_1s']}, due in seconds {slow[0]} to {slow[-1]}",
        "broken": check["examples"],
        "unconverged": check["unconverged"] and f"{check['unconverged']}, {check['unconverged_rivals']} of them rivals",
        "evidence": check["evidence"],
        "crashed": report["crashed"],
        "late rivals": report.get("late_rivals"),
        "flood": report["flood"],
        "notes": [(host, notes) for host, notes in odd.items() if notes][:3],
    }
    parts = [
        f"{name}: {'checks pass' if report['passed'] else 'CHECKS FAIL'};"
        f" p50/p99/p99.9/max {ms(*(report[f'{key}_ms'] for key in ('p50', 'p99', 'p999', 'max')))};"
        f" {report['honest_confirmed']} of {report['honest']}, {report['from_archives']} from archives;"
        f" violations {report['violations']}; census {check['census']}",
        f"payee p99 {ms(*(reader['payee']['p99_ms'] for reader in report['readers']))};"
        f" lag p99 {ms(*(reader['past_perfect_lag']['p99_ms'] for reader in report['readers']))};"
        f" generator late p99/max {ms(report['fleet_lateness']['p99_ms'], report['fleet_lateness']['max_ms'])};"
        f" hedges/retries/busy {report['hedges']}/{report['retries']}/{report['busy']};"
        f" archives {[(archive['confirmed'], archive['after_load_ms']) for archive in report['archives']]}",
        f"p99 by second {ms(*(second['p99_ms'] for second in seconds))}",
        f"p99 by shard {ms(*report['shard_p99_ms'])}; most cores {report['busiest_cores']}",
        "busiest " + " ".join(f"{host}={machines[host].get('busy')}" for host in busiest),
        *(f"{label}: {found}" for label, found in findings.items() if found),
    ]
    return "\n  ".join(parts)


if __name__ == "__main__":
    for gathered in sys.argv[2:]:
        print(judge(Path(gathered), Path(sys.argv[1])))
