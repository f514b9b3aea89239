"""Runs a network on this machine under thousands of payments a second and faults, and judges it by promise."""

import json
import shutil
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path

from .judge import Verdict, judge
from .record import Record, Scenario
from .rig import LAB, Net
from .scenarios import SCENARIOS

SCALES = (0.05, 0.1, 0.15, 0.25, 0.35, 0.5, 0.7, 1)
# The scenarios' readers, wallets and auditors share the cores with the load.
HEADROOM = 1.25


def run(scenario: Scenario, scale: float = 1, keep: Path | None = None) -> Verdict:
    """`keep` is given the record and the nodes' logs, unless every promise was kept."""
    scenario, verdict = replace(scenario, rate=int(scenario.rate * scale)), None
    with tempfile.TemporaryDirectory(prefix="blackbox-") as folder:
        sizes = scenario.validators, scenario.gateways, scenario.archives
        try:
            with Net(Path(folder), *sizes, scenario.settings, scenario.faults, scenario.deliveries) as net:
                record = Record(net, scenario)
                record.record()
                return (verdict := judge(record))
        finally:
            if keep and (not verdict or verdict.broken or record.flaws):
                shutil.copytree(folder, keep, ignore=shutil.ignore_patterns("data", "log", "index", "*.lock"))


def scale_that_fits() -> float:
    """Raises the load on the network of `control`, with no fault, for as long as its p99 stays under 300 ms."""
    control, fits = SCENARIOS["control"], SCALES[0]
    with tempfile.TemporaryDirectory(prefix="blackbox-") as folder:
        with Net(Path(folder), control.validators, control.gateways) as net:
            for scale in SCALES[1:]:
                rate = int(control.rate * scale * HEADROOM)
                load = [LAB, "load", "--network", net.file, "--rate", rate, "--seconds", 4, "--patience-s", 3]
                said = net.spawn("load", [*load, "--no-check", "--json"], stdout=subprocess.PIPE).communicate()[0]
                report = json.loads(said.splitlines()[-1])
                print(f"With no fault, p99 is {report['p99_ms']} ms at {rate} a second", flush=True)
                if report["honest_confirmed"] < report["honest"] or report["over_1s"] or report["p99_ms"] > 300:
                    break
                fits = scale
    return fits
