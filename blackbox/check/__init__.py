"""Judges a record against each promise."""

import json
from collections import Counter
from pathlib import Path

from . import (  # noqa: F401 (their checks)
    amendments,
    auditing,
    backups,
    beside,
    clocks,
    delivery,
    devices,
    disks,
    endings,
    finality,
    gaps,
    holes,
    latecomers,
    liveness,
    manners,
    money,
    orders,
    overload,
    paybacks,
    privacy,
    receipts,
    validators,
    wallets,
)
from .exemptions import EXEMPTIONS
from .history import History
from .registry import CHECKS, SLOW, STUCK, WRONG

EXAMPLES = 3


def judge(folder: Path) -> bool:
    """Prints a verdict, saves all of it in the record, and says whether every promise was kept."""
    is_whole = (folder / "clients.jsonl").exists()
    history, checks = (History(folder), CHECKS) if is_whole else (beside.Sample(folder), beside.BESIDE)
    findings = {name: list(check.run(history)) for name, check in checks.items()}
    figures = (_figures if is_whole else beside.figures)(history)
    for failure in (WRONG, STUCK, SLOW):
        figures[failure] = sum(len(found) for name, found in findings.items() if checks[name].failure == failure)
    excused = {name: list(cases(history)) for name, cases in EXEMPTIONS.items()}
    (folder / "verdict.json").write_text(json.dumps(figures | {"findings": findings, "excused": excused}, indent=1))
    lines = [f"{folder.name}: {sum(not found for found in findings.values())} of {len(checks)} checks pass"]
    lines.append("  " + ", ".join(f"{name} {value}" for name, value in figures.items()))
    for name, found in findings.items():
        if found:
            lines.append(f"  {checks[name].failure.upper()} {checks[name].promise} {name}: {len(found)}")
            lines += [f"      {finding}" for finding in found[:EXAMPLES]]
    lines += [f"  excused {name}: {len(cases)}, such as: {cases[0]}" for name, cases in excused.items() if cases]
    print("\n".join(lines), flush=True)
    return not any(findings.values())


def sum_up(folders: list[Path]) -> None:
    """Prints the totals of these records' verdicts."""
    files = [folder / "verdict.json" for folder in folders]
    verdicts = {file.parent.name: json.loads(file.read_text()) for file in files if file.exists()}
    failed = [f.name for f in folders if f.name not in verdicts or any(verdicts[f.name]["findings"].values())]
    print(f"{len(folders) - len(failed)} of {len(folders)} records pass every check. Failed: {failed}")
    totals = ("sent", "proofs", "timed", WRONG, STUCK, SLOW)
    print("  " + ", ".join(f"{name} {sum(verdict[name] for verdict in verdicts.values())}" for name in totals))
    for name in EXEMPTIONS:
        counts = +Counter({record: len(verdict["excused"][name]) for record, verdict in verdicts.items()})
        print(f"  excused {name}: {counts.total()}", *(f"{record}={n}" for record, n in counts.most_common(4)))


def _figures(h: History) -> dict:
    outages = liveness.outages(h)

    def met_no_outage(due: int) -> bool:
        return not any(start - liveness.LIMIT <= due <= end for start, end in outages)

    timed = sorted(latency for sent, latency in liveness.latencies(h) if met_no_outage(sent["due"]))
    commands = [took for command, took in wallets.timed(h) if met_no_outage(command["asked"])]
    return {
        "sent": len(h.events["sent"]),
        "confirmed_in_log": len(h.ledger.confirmed),
        "dead_in_log": sum(map(h.ledger.is_dead, h.ledger.payments)),
        "proofs": sum("proof" in answer for answer in h.answers),
        "seals": sum(map(len, h.export.logs)),
        "statements": len(h.statements),
        "accused": sorted(validators.accused(h)),
        "handed_in_needlessly": sum(map(h.honest_logs_suffice, {event["id"] for event in h.events["handed in"]})),
        "shed": sum(answer["body"].get("code") == "busy" for answer in h.events["answer"]),
        "timed": len(timed),
        "median_ms": round(timed[len(timed) // 2] / 1000, 0) if timed else None,
        "slowest_ms": round(timed[-1] / 1000, 0) if timed else None,
        "wallets_slowest_ms": max(commands) // 1000 if commands else None,
        "in_later_rounds": len(ends := endings.times_to_end(h)),
        "their_median_and_slowest_ms": [took // 1000 for took in ends[len(ends) // 2 :][:1] + ends[-1:]],
        "load_average": round(max((load["average"] for load in h.events["load"]), default=0)),
    }
