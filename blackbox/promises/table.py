"""What each run showed of each promise, and the table of them all."""

import re
import textwrap
from pathlib import Path

from ..check.result import LATE, OTHER, Result

ROOT = Path(__file__).resolve().parents[2]
WORDS = dict(re.findall(r"^\| ([BDE]\d+) \| (.*) \|$", (ROOT / "docs" / "promise-list.md").read_text(), re.MULTILINE))
PROMISES = list(WORDS)
BEYOND = {
    "B12": "it needs many machines: see blackbox/README.md",
    "D49": "`cargo xtask test --all` runs the README's commands",
}
NAMES_SHOWN = 4


def _some(names: list[str]) -> str:
    names = list(dict.fromkeys(names))
    return ", ".join(names[:NAMES_SHOWN]) + f" and {len(names) - NAMES_SHOWN} more" * (len(names) > NAMES_SHOWN)


def row(promise: str, results: list[Result]) -> tuple[str, str]:
    """One run that broke a promise outweighs any number that kept it."""
    if broke := [result for result in results if promise in result.broken]:
        worse = [r.name for r in broke if not all(text.startswith(LATE) for text in r.broken[promise])]
        late = [result.name for result in broke if result.name not in worse]
        return "BROKEN", "; ".join(filter(None, [_some(worse), late and f"only late in {_some(late)}"]))
    if kept := [result.name for result in results if promise in result.tried and not result.flaw]:
        return "held", _some(kept)
    return "not checked", BEYOND.get(promise, "")


def table(results: list[Result]) -> str:
    lines = []
    for result in (result for result in results if result.broken or result.flaw):
        lines.append(result.line())
        findings = dict.fromkeys(finding for found in result.broken.values() for finding in found)
        lines += [f"    {textwrap.shorten(text, 330)}" for text in (*findings, result.flaw) if text]
    rows = {promise: row(promise, results) for promise in PROMISES}
    counts = [state for state, _ in rows.values()]
    if any(OTHER in result.broken for result in results):
        rows[OTHER] = row(OTHER, results)
    lines += ["", "| Promise | Result | Runs |", "|---|---|---|"]
    lines += [f"| {promise:5} | {state:11} | {runs} |" for promise, (state, runs) in rows.items()]
    totals = ", ".join(f"{counts.count(state)} {state}" for state in ("held", "BROKEN", "not checked"))
    if scaled := [result.scale for result in results if result.scale < 1]:
        totals += f"; {len(scaled)} runs had less than their full rate, down to {min(scaled):.0%}"
    flawed = sum(bool(result.flaw) for result in results)
    return "\n".join([*lines, "", f"{totals}; of {len(results)} runs, {flawed} could not be carried out"])


def details(results: list[Result]) -> str:
    """For each promise, the checks that could have broken it and the runs that tried it. Then what each run did."""
    lines = ["# What was tried", ""]
    for promise, words in WORDS.items():
        own, (state, why) = [it for it in results if promise in (*it.tried, *it.broken)], row(promise, results)
        checks = sorted({check.replace("_", " ") for it in own for check in it.checks.get(promise, [])})
        lines += [f"## {promise}: {state}", "", words, ""]
        lines += [f"- **{it.name}:** {text}" for it in own for text in it.broken.get(promise, [])]
        lines += [f"- Checks: {'; '.join(checks)}."] * bool(checks)
        names = dict.fromkeys(it.name + " (not carried out)" * bool(it.flaw) for it in own)
        lines += [f"- Runs: {', '.join(names) or 'none; ' + (why or 'see --list')}.", ""]
    return "\n".join([*lines, "# The runs", "", *(f"- {it.line()}. {it.summary}" for it in results), ""])
