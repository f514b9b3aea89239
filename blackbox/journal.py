"""The files of a record: JSON lines, each with the time at which it was written."""

import json
import threading
import time
import weakref
from pathlib import Path

SECOND = 1_000_000
# What overruns the time that it is allowed is waited for this much longer, to tell late from never.
OVERTIME_S = 120
LIES = {"backdate", "postdate", "equivocate", "withhold", "deny"}
ABSENT = {"kill", "pause", "empty_disk", "old_disk", "power_loss"}


def now() -> int:
    return time.time_ns() // 1000


def sleep_until(time_us: float) -> None:
    time.sleep(max(0, time_us - now()) / 1e6)


def indexes(nodes: list[str], *roles: str) -> set[int]:
    return {int(index) for role, _, index in (node.partition("-") for node in nodes) if role in roles}


def liars(schedule: list[dict]) -> set[int]:
    return {validator for fault in schedule if fault["kind"] in LIES for validator in fault["validators"]}


class Journal:
    def __init__(self, path: Path):
        self._file, self._turn = path.open("a", buffering=1), threading.Lock()
        weakref.finalize(self, self._file.close)

    def write(self, event: str, **fields) -> None:
        with self._turn:
            self._file.write(json.dumps({"event": event, "at": now(), **fields}) + "\n")

    def note_if_overdue(self, what: str, due: int) -> None:
        if now() > due:
            self.write("overdue", what=what, due=due)


def json_lines(text: str) -> list[dict]:
    """The whole lines of `text`. A program that was killed may have left half of one."""
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n") and line.strip()]


def read(path: Path) -> list[dict]:
    return json_lines(path.read_text()) if path.exists() else []
