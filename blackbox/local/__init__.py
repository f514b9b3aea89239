"""Runs a network on this machine, under load and faults, around a recording."""

import shutil
import subprocess
import sys
from pathlib import Path

from ..journal import Journal
from .rig import Rig
from .scenarios import Scenario

BACKGROUND_RATE = 300


def run(scenario: Scenario, folder: Path, programs: Path, seed: int) -> None:
    """Leaves the record in `folder`, with the nodes' own logs under `net`."""
    folder.mkdir(parents=True)
    with Rig(folder / "net", programs, Journal(folder / "faults.jsonl")) as rig:
        scenario.start(rig)
        recorder = rig.spawn(
            "record",
            [
                sys.executable,
                "-m",
                "blackbox",
                "record",
                "--network",
                rig.network,
                "--out",
                folder,
                "--bin",
                programs,
                "--seconds",
                scenario.seconds,
                "--seed",
                seed,
            ],
            stdout=subprocess.PIPE,
        )
        if not recorder.stdout.readline():
            raise RuntimeError(f"the recording did not start: see {rig.folder}/logs/record.log")
        with (folder / "background.json").open("w") as report:
            rig.spawn(
                "load",
                [
                    rig.lab,
                    "load",
                    "--network",
                    rig.network,
                    "--rate",
                    BACKGROUND_RATE,
                    "--seconds",
                    scenario.seconds,
                    "--mischief-percent",
                    5,
                    "--seed",
                    seed,
                    "--json",
                ],
                stdout=report,
            )
        scenario.faults(rig)
        recorder.wait()
        rig.note_who_is_not_ready()
    shutil.rmtree(rig.folder / "data")
