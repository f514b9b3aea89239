"""Runs a network on this machine, under load and faults, around a recording."""

import fcntl
import subprocess
import sys
from pathlib import Path

from ..journal import Journal
from ..rig import Rig
from ..rig.privacy import look_for_secrets
from .scenarios import Scenario

# Its customers insist for ever, so a bank that never comes back would hang the run.
HUNG_AFTER_S = 420


def run(scenario: Scenario, folder: Path, programs: Path, seed: int = 1) -> None:
    """Leaves the record in `folder`, with the nodes' own logs under `net`."""
    folder.mkdir(parents=True)
    with Rig(folder / "net", programs, Journal(folder / "faults.jsonl"), scenario.is_closed) as rig:
        rig.journal.write("tries", promises=scenario.tries)
        scenario.start(rig)
        shared = ["--network", rig.network, "--seconds", scenario.seconds, "--seed", seed]
        record = [sys.executable, "-m", "blackbox", "record", *shared, "--out", folder, "--bin", programs]
        record += ["--until-told", *(f"--also={extra}" for extra in scenario.extras)]
        record += [f"--suspect={validator}" for validator in scenario.suspects]
        recorder = rig.spawn("record", record, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not recorder.stdout.readline():
            raise RuntimeError(f"the recording did not start: see {rig.folder}/logs/record.log")
        load = rig.load("background", *shared, "--rate", scenario.background_rate, "--mischief-percent", 5)
        scenario.faults(rig)
        load.wait(scenario.seconds + HUNG_AFTER_S)
        recorder.stdin.close()
        recorder.wait(scenario.seconds + HUNG_AFTER_S)
        rig.note_who_is_not_ready()
        scenario.afterwards(rig)
        look_for_secrets(rig)


def build_sdk() -> None:
    """The recorder imports the TypeScript SDK as any other program would, so it has to be installed and built.

    Other runs may be loading it. So a current installation is left alone, and the build writes only what has changed.
    """
    root = Path(__file__).resolve().parents[2]
    sdk, npm = root / "sdk" / "typescript", ["npm", "--silent"]
    with (sdk / "package.json").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        installed = root / "node_modules" / ".package-lock.json"
        if not installed.exists() or installed.stat().st_mtime < (root / "package-lock.json").stat().st_mtime:
            subprocess.run([*npm, "ci", "--ignore-scripts"], cwd=root, check=True)
        subprocess.run([*npm, "run", "build", "--workspace", "sdk/typescript"], cwd=root, check=True)
