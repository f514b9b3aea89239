"""What each run showed of each promise, and the table of them all."""

import json
import re
import textwrap
from dataclasses import asdict, dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PROMISES = re.findall(r"^\| ([BDE]\d+) \|", (ROOT / "docs" / "promise-list.md").read_text(), re.MULTILINE)
# The row of a finding that is of no promise in the list.
OTHER = "other"
BEYOND = {
    "B12": "it needs many machines: see bench/",
    "E5": "`cargo xtask test` tries every route and link of a closed network",
    "E6": "`cargo xtask test` migrates what format 1 stored",
    "D49": "`cargo xtask test` runs the README's commands",
}
NAMES_SHOWN = 4
# Marks a finding about time alone, which a busy machine can cause.
LATE = "late: "


@dataclass
class Result:
    name: str
    # The promises that this run put to the test.
    tried: list[str] = field(default_factory=list)
    broken: dict[str, list[str]] = field(default_factory=dict)
    # Why the run could not be carried out as planned. It then shows nothing to hold, but its findings count.
    flaw: str | None = None
    # The share of its rate at which it ran.
    scale: float = 1

    def fail(self, promises, finding: str, is_late: bool = False) -> None:
        finding = LATE * is_late + finding
        for promise in promises or [OTHER]:
            self.broken.setdefault(promise, []).append(finding)

    def save(self, folder: Path) -> None:
        (folder / "result.json").write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def load(file: Path) -> "Result":
        return Result(**json.loads(file.read_text()))

    def line(self) -> str:
        verdicts = [f"BROKEN {' '.join(self.broken)}"] * bool(self.broken) + ["NOT CARRIED OUT"] * bool(self.flaw)
        return f"{self.name}: {', '.join(verdicts) or 'ok'}"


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
