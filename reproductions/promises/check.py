"""Runs scenarios under load, and judges each against the promises. From the project's root:

    python3 reproductions/promises/check.py [--keep FOLDER] [NAME ...]

It needs ten free cores and 6 GB under TMPDIR. SCALE=0.5 halves every rate; choose one at which `control` passes.
"""

import argparse
import os
import shutil
import sys
import tempfile
import time
import traceback
from dataclasses import replace
from pathlib import Path

from judge import Verdict
from record import Record, Scenario
from rig import Net, SetUpBroke
from scenarios import SCENARIOS


def run(scenario: Scenario, keep: Path | None = None) -> Verdict:
    scenario = replace(scenario, rate=int(scenario.rate * float(os.environ.get("SCALE", 1))))
    with tempfile.TemporaryDirectory(prefix="promises-") as folder:
        sizes = scenario.validators, scenario.gateways, scenario.archives
        try:
            with Net(Path(folder), *sizes, scenario.settings, scenario.faults) as net:
                record = Record(net, scenario)
                record.record()
                return Verdict(record)
        finally:
            if keep:
                shutil.rmtree(keep, ignore_errors=True)
                shutil.copytree(folder, keep, ignore=shutil.ignore_patterns("data", "log", "index"))


def reproduce(scenario: Scenario, *wanted: str) -> None:
    """Exits with 1 if a finding begins with one of `wanted`, with 2 if the set-up broke, and otherwise with 0."""
    try:
        verdict = run(scenario)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(verdict.text())
    found = {f"{promise} {what}": cases for (promise, what), cases in verdict.broken.items()}
    found = [f"{name}: {len(cases)}, such as {str(cases[0])[:200]}" for name, cases in found.items() if name.startswith(wanted)]
    print("BUG: " + "; ".join(found) if found else f"ok: no case of {', '.join(wanted)}")
    sys.exit(1 if found else 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", help=" ".join(SCENARIOS))
    parser.add_argument("--keep", type=Path, help="keep each record, with the nodes' logs, in this folder")
    options, failed = parser.parse_args(), False
    for name in options.names or SCENARIOS:
        began = time.monotonic()
        try:
            verdict = run(SCENARIOS[name], options.keep and options.keep / name)
            text, failed = verdict.text(), failed or bool(verdict.broken)
        except SetUpBroke as error:
            text, failed = f"  the set-up broke: {error}", True
        print(f"{name} ({time.monotonic() - began:.0f} s, ended {time.strftime('%H:%M')})\n{text}", flush=True)
    sys.exit(failed)
