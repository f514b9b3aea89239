"""The three kinds of run: a heavy scenario, a scenario of `local`, and a bug's script."""

import json
import os
import subprocess
import sys
import tomllib
import traceback
from dataclasses import replace
from pathlib import Path

from .. import heavy, local
from ..check import judge
from ..heavy.rig import PROGRAMS
from ..heavy.scenarios import SCENARIOS as HEAVY
from ..local.scenarios import SCENARIOS as LOCAL
from . import of_heavy, of_local
from .results import ROOT, Result

RECORDED = "recorded"
REPRODUCTIONS = ROOT / "reproductions"
SCRIPTS = [
    f"{file.parent.name}/{file.stem}"
    for file in sorted(REPRODUCTIONS.glob("*/*.py"))
    if file.stem not in ("lines", "rig", "small")
]
EVERY = [*(f"heavy/{name}" for name in HEAVY), *(f"local/{name}" for name in LOCAL), *SCRIPTS]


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


def _script(name: str, folder: Path, scale: float) -> Result:
    area, script = name.split("/")
    promises = tomllib.loads((REPRODUCTIONS / "promises.toml").read_text()).get(area, {}).get(script, "").split()
    argv = [sys.executable, REPRODUCTIONS / "run", "--logs", folder, name]
    said = subprocess.run(argv, capture_output=True, text=True, env=os.environ | {"SCALE": str(scale)})
    line, result = (said.stdout or said.stderr).partition("\n")[0], Result(name, promises)
    # Only those that run a heavy scenario read $SCALE.
    result.scale = scale if "reproduce(" in (REPRODUCTIONS / f"{name}.py").read_text() else 1
    if line.startswith("BUG"):
        result.fail(promises, line.partition(": ")[2])
    elif line.startswith("SKIP"):
        result.tried = []
    elif not line.startswith("ok"):
        result.flaw = line or "it said nothing"
    return result


def run(name: str, folder: Path, scale: float) -> Result:
    try:
        return {"heavy": _heavy, "local": _local}.get(name.partition("/")[0], _script)(name, folder, scale)
    except Exception as error:
        traceback.print_exc()
        return Result(name, flaw=repr(error))
