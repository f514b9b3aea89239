"""The judge. It holds a record of any kind to docs/promise-list.md, and needs no running network."""

import json
from collections import defaultdict
from pathlib import Path

from .. import journal
from . import (  # noqa: F401 (their checks)
    amendments,
    auditing,
    backups,
    beside,
    bulk,
    clocks,
    delivery,
    devices,
    disks,
    endings,
    finality,
    gaps,
    holes,
    keys,
    latecomers,
    light,
    liveness,
    manners,
    money,
    orders,
    overload,
    paybacks,
    privacy,
    receipts,
    told,
    validators,
    wallets,
)
from .exemptions import EXEMPTIONS, unearned
from .history import History
from .registry import CHECKS, SLOW, checks_of
from .result import Result

EXAMPLES = 3
# A finding of one of these means that the run was not carried out as planned.
WHOLENESS = ("everything_comes_back_and_the_recording_ends", "the_recording_is_whole")
# For each kind of record, which promises it puts to the test, and its figures.
KINDS = {
    History: (light.tried, light.figures),
    bulk.Bulk: (bulk.tried, bulk.figures),
    beside.Sample: (beside.tried, beside.figures),
    told.Told: (told.Told.declared, told.figures),
}
EXCUSABLE = (History, beside.Sample)
COUNTED = {
    "sent": "payments sent",
    "confirmed_in_log": "in the log",
    "proofs": "proofs verified",
    "packets_lost": "packets lost",
}


def read(folder: Path) -> History:
    """A record's files tell its kind."""
    if (folder / "fleet").exists():
        return bulk.Bulk(folder)
    if not (folder / "clients.jsonl").exists():
        return beside.Sample(folder)
    is_story = any(event["event"] == "story" for event in journal.read(folder / "faults.jsonl"))
    return told.Told(folder) if is_story else History(folder)


def judge(folder: Path, name: str | None = None) -> Result:
    """Prints a verdict, and saves all of it in the record."""
    h = read(folder)
    checks, (tried, figures) = checks_of(type(h)), (each(h) for each in KINDS[type(h)])
    findings = {check: list(it.run(h)) for check, it in checks.items()}
    excused = {exemption: list(cases(h)) for exemption, cases in EXEMPTIONS.items() if type(h) in EXCUSABLE}
    (folder / "verdict.json").write_text(json.dumps(figures | {"findings": findings, "excused": excused}, indent=1))

    result = weigh(name or folder.name, tried, findings, excused)
    result.flaw, result.summary = h.flaw() or result.flaw, _summary(h, figures)
    lines = [f"{result.name}: {sum(not found for found in findings.values())} of {len(checks)} checks pass"]
    lines.append("  " + ", ".join(f"{figure} {value}" for figure, value in figures.items()))
    for check, found in findings.items():
        if found:
            lines.append(
                f"  {' '.join([checks[check].failure.upper(), *checks[check].promises[:1], check])}: {len(found)}"
            )
            lines += [f"      {finding[:600]}" for finding in found[:EXAMPLES]]
    lines += [f"  excused {it}: {len(cases)}, such as: {cases[0]}" for it, cases in excused.items() if cases]
    print("\n".join(lines + [f"  NOT CARRIED OUT: {result.flaw}"] * bool(result.flaw)), flush=True)
    return result


def weigh(name: str, tried: list[str], findings: dict[str, list[str]], excused: dict[str, list[str]]) -> Result:
    """Which promises these findings break."""
    result = Result(name, tried)
    for check, found in findings.items():
        named = CHECKS[check].promises or tried
        promises = named[:1] + [promise for promise in named[1:] if promise in tried]
        for promise in promises:
            result.checks.setdefault(promise, []).append(check)
        if found:
            result.fail(promises, f"{check}: {len(found)}, such as {found[0]}", CHECKS[check].failure == SLOW)
            result.flaw = "the recording is not whole" if check in WHOLENESS else result.flaw
    for promise, what, cases in unearned(excused):
        if cases:
            result.fail([promise], f"{what}: {len(cases)}, such as {cases[0]}")
    return result


def _summary(h: History, figures: dict) -> str:
    struck = defaultdict(set)
    for fault in (fault for fault in h.faults if fault.kind != "waits"):
        struck[fault.kind.replace("_", " ")] |= {node.partition("-")[0] for node in fault.nodes}
    parts = [f"{h.quorum.n} validators", *(f"{figures[key]:,} {it}" for key, it in COUNTED.items() if figures.get(key))]
    parts += [f"{kind} ({', '.join(sorted(roles))})".removesuffix(" ()") for kind, roles in struck.items()]
    return "; ".join(parts + [event["said"] for event in h.events["told"]])
