"""Every run by name. Most make a record for the judge. The others are programs that give a verdict of their own."""

import os
import subprocess
import sys
import traceback
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from .. import heavy, local, machines, stories
from ..check import judge
from ..check.result import Result
from ..heavy.scenarios import SCENARIOS as HEAVY
from ..local.scenarios import SCENARIOS as LOCAL
from ..rig import PROGRAMS
from ..rig.packets import APART
from .table import ROOT

# A run makes this file once its network has ended.
RECORDED = "recorded"
OVERLOADS = {
    "courier-timers-starve": "D40",
    "garbage-from-validators": "B6",
    "outage-rebound": "B6 D40",
    "slow-quorum": "B6",
    "splitting-gateway": "B6 D39",
    "stand-alone-rebound": "B6 D40",
    "two-hung-gateways": "B6",
}


@dataclass
class Program:
    promises: str
    command: str
    # How its last line begins if the promises held, and if they were broken.
    verdicts: tuple[str, str] = ("", "")

    def run(self, name: str) -> Result:
        environment = os.environ | {"TALLYLINE_BIN": str(PROGRAMS), "TALLYLINE_PROGRAM": str(PROGRAMS / "tallyline")}
        argv = [sys.executable if word == "python3" else word for word in self.command.split()]
        done = subprocess.run(argv, text=True, env=environment, capture_output=True)
        print(done.stdout, done.stderr)
        ends = [text.strip().rpartition("\n")[2] for text in (done.stdout, done.stderr)]
        said = next((end for end in ends if end.startswith(self.verdicts)), " ".join(ends))
        result = Result(name, self.promises.split(), summary=f"`{self.command}` said: {said}")
        if not said.startswith(self.verdicts[bool(done.returncode)]):
            result.flaw = said
        elif done.returncode:
            result.fail(result.tried, said)
        return result


RECORDS: dict[str, Callable[..., object]] = {
    **{f"heavy/{name}": partial(heavy.run, it) for name, it in HEAVY.items()},
    **{f"local/{name}": partial(local.run, it) for name, it in LOCAL.items()},
    **{f"beside/{name}": partial(machines.run, it) for name, it in machines.SCENARIOS.items()},
    **{f"stories/{name}": partial(stories.run, it) for name, it in stories.STORIES.items()},
    **{f"open-bugs/{name}": partial(stories.run, it) for name, it in stories.OPEN_BUGS.items()},
}
OTHERS = {
    f"overload/{it}": Program(OVERLOADS[it], f"python3 -B bench/overload/{it}.py", ("ok", "BUG")) for it in OVERLOADS
}
OTHERS["migrate/format-1"] = Program("E6 D58", "python3 -B -m unittest upgrade.test_upgrade", ("OK", "FAILED"))
OTHERS["typescript/sdk-timed"] = Program("B6 D39", "npm run test:timed --workspace sdk/typescript")
EVERY = [*RECORDS, *OTHERS]
# These judge no time, so several share the cores.
UNTIMED = [f"stories/{name}" for name, story in stories.STORIES.items() if not story.is_timed]
IN_CI = [name for name in UNTIMED if stories.STORIES[name.partition("/")[2]].is_in_ci]
SHAPE_PACKETS = {f"stories/{name}" for name, story in stories.STORIES.items() if story.shapes_packets}
SHAPE_PACKETS |= {f"heavy/{name}" for name, scenario in HEAVY.items() if scenario.is_apart}


def start(
    name: str, folder: Path, scale: float = 1, cores: Sequence[int] = (), is_apart: bool = False
) -> subprocess.Popen[bytes]:
    """In a process of its own, which leaves its result in `folder`."""
    argv = ["taskset", "-c", ",".join(map(str, cores))] * bool(cores) + APART * (is_apart or name in SHAPE_PACKETS)
    argv += [sys.executable, "-B", "-m", __package__, name, str(folder), str(scale)]
    with (folder / "output.txt").open("w") as output:
        return subprocess.Popen(argv, cwd=ROOT, process_group=0, stdin=subprocess.DEVNULL, stdout=output, stderr=output)


def result(name: str, folder: Path) -> Result:
    if not (folder / "result.json").exists():
        Result(name, flaw=f"it ended with no result: {(folder / 'output.txt').read_text()[-200:]}").save(folder)
    return Result.load(folder / "result.json")


def run(name: str, folder: Path, scale: float) -> Result:
    scaled = {"scale": scale} if name.startswith("heavy/") else {}
    try:
        if name in OTHERS:
            return OTHERS[name].run(name)
        RECORDS[name](folder / "record", PROGRAMS, **scaled)
        # The judge may need one core for minutes, and needs no clock, so the next run may begin.
        os.nice(0 if name in UNTIMED else 19)
        (folder / RECORDED).touch()
        found = judge(folder / "record", name)
        found.scale = scaled.get("scale", 1)
        return found
    except Exception as error:
        traceback.print_exc()
        return Result(name, flaw=repr(error))
