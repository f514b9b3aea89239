"""A record beside bench/machines.py, whose machines are loopback addresses of this one."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .rig import free_ports

HOSTS = [f"127.0.0.{number}" for number in range(2, 7)]
LAYOUT = {"validators": 6, "groups": ["127.0.0.2..3"], "gateways": "127.0.0.2..3", "readers": "127.0.0.2"}
LAYOUT |= {"archives": "127.0.0.3", "recorders": "127.0.0.4..6"}


@dataclass
class Scenario:
    # As bench/scenarios.py reads it.
    text: str
    layout: dict[str, Any]
    faults: list[dict[str, Any]]


SCENARIOS = {
    "a-load": Scenario(
        "steady,rate=200,seconds=12,record=1",
        LAYOUT,
        [{"kind": "empty_disk", "validators": [0], "at_s": 2, "for_s": 3}],
    ),
    # The run at full size, made small.
    "promises": Scenario(
        "promises,rate=1000,banks=4,tills=200",
        LAYOUT
        | {"archives": "127.0.0.3..5", "banks": "127.0.0.2..3", "deliveries": "127.0.0.2..3", "books": "127.0.0.6"},
        [],
    ),
}


def run(scenario: Scenario, record: Path, programs: Path) -> None:
    """Leaves the record there, and the lab's results beside it."""
    folder = record.parent
    (folder / "layout.json").write_text(json.dumps(scenario.layout))
    (folder / "faults.json").write_text(json.dumps(scenario.faults))
    command = [sys.executable, "bench/machines.py", f"--layout={folder}/layout.json", f"--out={folder}"]
    command += [f"--programs={programs}", f"--port={free_ports(128)}", f"{scenario.text},faults={folder}/faults.json"]
    machines = [subprocess.Popen([*command, f"--host={host}", f"--work={folder / host}"]) for host in HOSTS]
    for machine in machines:
        machine.wait()
    record.symlink_to(next(folder.glob("*-record")))
