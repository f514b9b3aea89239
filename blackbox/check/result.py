"""What one run showed of each promise."""

import json
from dataclasses import asdict, dataclass, field
from pathlib import Path

# The row of a finding that is of no promise in the list.
OTHER = "other"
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
    # What it did, in a line, and by promise the checks that could have broken it.
    summary: str = ""
    checks: dict[str, list[str]] = field(default_factory=dict)

    @property
    def is_good(self) -> bool:
        return not (self.broken or self.flaw)

    def fail(self, promises: list[str], finding: str, is_late: bool = False) -> None:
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
