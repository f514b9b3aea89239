"""The kinds of run: a heavy scenario, a light one, a story, a record beside a load, and an overload in the lab."""

import json
import os
import subprocess
import sys
import traceback
from dataclasses import replace
from pathlib import Path

from .. import heavy, local, stories
from ..check import SLOW, judge
from ..check.beside import BESIDE
from ..heavy.rig import PROGRAMS
from ..heavy.scenarios import SCENARIOS as HEAVY
from ..local.scenarios import SCENARIOS as LOCAL
from ..tests import test_beside
from . import of_heavy, of_local
from .results import ROOT, Result

RECORDED = "recorded"
OVERLOAD = ROOT / "bench" / "overload"
OVERLOADS = {
    "courier-timers-starve": "D40",
    "garbage-from-validators": "B6",
    "outage-rebound": "B6 D40",
    "slow-quorum": "B6",
    "splitting-gateway": "B6 D39",
    "stand-alone-rebound": "B6 D40",
    "two-hung-gateways": "B6",
}
KINDS = {"heavy": HEAVY, "local": LOCAL, "beside": ["a-load"], "overload": OVERLOADS, "stories": stories.STORIES}
EVERY = [f"{kind}/{name}" for kind, names in KINDS.items() for name in names]
# These judge no time, so several share the cores.
UNTIMED = {f"stories/{name}" for name, story in stories.STORIES.items() if not story.is_timed}


def _heavy(name: str, folder: Path, scale: float) -> Result:
    verdict = heavy.run(HEAVY[name.partition("/")[2]], scale, folder / "record")
    print(verdict.text())
    return replace(of_heavy.result(name, verdict), scale=scale)


def _local(name: str, folder: Path, _scale: float) -> Result:
    record = folder / "record"
    local.run(LOCAL[name.partition("/")[2]], record, PROGRAMS, seed=1)
    # The judge needs one core for minutes, and no clock, so the next run may begin.
    os.nice(19)
    (folder / RECORDED).touch()
    judge(record)
    return of_local.result(name, json.loads((record / "verdict.json").read_text()))


def _told(name: str, promises: str, code: int, said: str) -> Result:
    """Of a program that exits with 1 if it saw them broken, and with more if it showed nothing."""
    print(said)
    result = Result(name, promises.split(), flaw=said if code not in (stories.HELD, stories.BROKEN) else None)
    if code == stories.BROKEN:
        result.fail(result.tried, said)
    return result


def _story(name: str, folder: Path, _scale: float) -> Result:
    story = name.partition("/")[2]
    return _told(name, stories.STORIES[story].promises, *stories.run(story, folder / "record", PROGRAMS))


def _overload(name: str, _folder: Path, _scale: float) -> Result:
    script = name.partition("/")[2]
    done = subprocess.run([sys.executable, "-B", OVERLOAD / f"{script}.py"], capture_output=True, text=True)
    said = (done.stdout or done.stderr).strip().rpartition("\n")[2]
    has_verdict = said.startswith(("ok", "BUG"))
    return _told(name, OVERLOADS[script], done.returncode if has_verdict else stories.NOT_SET_UP, said)


def _beside(name: str, folder: Path, _scale: float) -> Result:
    """The self-test's record, with the usual patience and the checks of time."""
    (record := folder / "record").mkdir()
    sample, result = test_beside.record(record, PROGRAMS, patience="overtime_s=0"), Result(name, ["B2", "B6"])
    for check, each in BESIDE.items():
        for finding in list(each.run(sample))[:1]:
            result.fail(result.tried, f"{check}: {finding}", each.failure == SLOW)
    return result


def run(name: str, folder: Path, scale: float) -> Result:
    kinds = {"heavy": _heavy, "local": _local, "beside": _beside, "overload": _overload, "stories": _story}
    try:
        return kinds[name.partition("/")[0]](name, folder, scale)
    except Exception as error:
        traceback.print_exc()
        return Result(name, flaw=repr(error))
