"""Runs a network on this machine under thousands of payments a second and faults, around a recording."""

import json
import shutil
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

from ..journal import Journal
from ..rig import Rig, planned, schedule
from .record import Record, Scenario
from .scenarios import SCENARIOS

SCALES = (0.05, 0.1, 0.15, 0.25, 0.35, 0.5, 0.7, 1)
# The scenarios' readers, wallets and auditors share the cores with the load.
HEADROOM = 1.25


def run(scenario: Scenario, folder: Path, programs: Path, scale: float = 1) -> None:
    """Leaves the record in `folder`, with the nodes' own logs under `net`."""
    scenario = replace(scenario, rate=int(scenario.rate * scale))
    folder.mkdir(parents=True)
    with Rig(folder / "net", programs, Journal(folder / "faults.jsonl")) as rig:
        planned.start(rig, scenario.validators, scenario, schedule.for_the_host(scenario.faults))
        Record(rig, scenario).record()
    shutil.rmtree(folder / "books" / "index", ignore_errors=True)


def scale_that_fits(programs: Path) -> float:
    """Raises the load on the network of `control`, with no fault, for as long as its p99 stays under 300 ms."""
    control, fits = SCENARIOS["control"], SCALES[0]
    with tempfile.TemporaryDirectory(prefix="blackbox-") as folder:
        with Rig(Path(folder, "net"), programs, Journal(Path(folder, "faults.jsonl"))) as rig:
            planned.start(rig, control.validators, control)
            for scale in SCALES[1:]:
                rate = int(control.rate * scale * HEADROOM)
                load = [rig.lab, "load", "--network", rig.network, "--rate", rate, "--seconds", 4, "--patience-s", 3]
                said = rig.spawn("load", [*load, "--no-check", "--json"], stdout=subprocess.PIPE).communicate()[0]
                report = json.loads(said.splitlines()[-1])
                print(f"With no fault, p99 is {report['p99_ms']} ms at {rate} a second", flush=True)
                if report["honest_confirmed"] < report["honest"] or report["over_1s"] or report["p99_ms"] > 300:
                    break
                fits = scale
    return fits
