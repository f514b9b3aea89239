"""The local runs. All but the smallest have 11 validators, so f = 2 and 9 make a quorum."""

import json
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass

from ..journal import SECOND
from . import faults
from .rig import Rig, free_ports

VALIDATORS = 11
# After more than f were down, the promise of 1 s holds again 5 s after their return. This leaves time to see it.
RECOVER_S = 7
HOST_HEAD_START_S = 10


@dataclass
class Scenario:
    seconds: int
    faults: Callable[[Rig], None]
    start: Callable[[Rig], None] = lambda rig: rig.start_devnet(VALIDATORS)


def crashes(rig: Rig) -> None:
    named = rig.named
    time.sleep(2)
    faults.kill(rig, named("validator", 0, 1) + named("gateway", 0), 3)
    faults.pause(rig, named("validator", 2, 3) + named("gateway", 1) + named("archive", 0), 3)
    faults.kill(rig, named("witness", 4) + named("bank") + named("archive", 1), 2)
    faults.pause(rig, named("witness", 5, 6) + named("bank", 1), 2)
    time.sleep(1)
    faults.kill(rig, named("validator", 0, 2, 4, 6, 8), 3, "kill more than f")
    time.sleep(RECOVER_S)
    faults.kill(rig, list(rig.nodes.values()), 1, "kill everything")
    time.sleep(RECOVER_S)
    faults.split_gateways(rig, 3)


def disks(rig: Rig) -> None:
    named = rig.named
    old = named("validator", 2) + named("witness", 3) + named("archive", 1) + named("bank", 1)
    time.sleep(3)
    rig.snapshot(old)
    rig.snapshot(named("validator", 10) + named("witness", 10))
    faults.lie_to_bank(rig, *named("bank", 0), *named("archive", 1))
    time.sleep(2)
    faults.wipe(rig, named("validator", 0) + named("witness", 1) + named("archive", 0))
    time.sleep(2)
    faults.roll_back(rig, old)
    time.sleep(2)
    faults.wipe(rig, named("witness", 0) + named("validator", 1) + named("bank"))
    time.sleep(1)
    faults.second_copy(rig, *named("validator", 5), *named("gateway", 1), 3)
    time.sleep(1)
    faults.wipe(rig, named("validator", *range(9)) + named("archive") + named("bank"))
    time.sleep(RECOVER_S)
    faults.roll_back_both(rig, *named("validator", 10), *named("witness", 10))
    faults.kill(rig, named("validator", 9), 2)


def one_crash(rig: Rig) -> None:
    time.sleep(1)
    faults.kill(rig, rig.named("validator", 0), 2)


def hosted(seconds: int, *schedule: dict) -> Scenario:
    """Faults that need `tallyline-lab host`: wrong clocks, cuts, power loss and liars."""

    def start(rig: Rig) -> None:
        places = [f"--on={role}=127.0.0.1" for role in ("validator", "gateway", "archive", "bank")]
        plan = [f"--validators={VALIDATORS}", "--archives=2", "--banks=2", f"--base-port={free_ports(100)}"]
        subprocess.run([rig.lab, "plan", "--dir", rig.folder, *plan, *places], check=True, capture_output=True)
        (rig.folder / "faults.json").write_text(json.dumps(schedule))
        zero = int(time.time()) + HOST_HEAD_START_S
        options = ["--host", "127.0.0.1", "--faults", rig.folder / "faults.json", "--start-at", zero]
        host = rig.spawn("host", [rig.lab, "host", "--dir", rig.folder, *options], stdout=subprocess.PIPE)
        if not host.stdout.readline():
            raise RuntimeError(f"the host did not start: see {rig.folder}/logs/host.log")
        rig.journal.write("schedule", zero=zero * SECOND, faults=schedule)
        time.sleep(max(0, zero - time.time()))

    return Scenario(seconds, lambda rig: faults.watch_for_absences(rig, seconds), start)


def _at(at_s: int, for_s: int, kind: str, *validators: int, **details) -> dict:
    return {"at_s": at_s, "for_s": for_s, "kind": kind, "validators": validators, **details}


SCENARIOS = {
    "crashes": Scenario(56, crashes),
    "disks": Scenario(64, disks),
    "clocks-and-cuts": hosted(
        50,
        _at(2, 4, "skew", 0, offset_ms=2000),
        _at(2, 4, "skew", 1, offset_ms=-2000),
        _at(9, 3, "cut", 2, 3),
        _at(15, 3, "slow", 4, delay_ms=1500),
        _at(15, 3, "slow_disk", 5, delay_ms=700),
        _at(21, 3, "skew", 6, offset_ms=3_600_000),
        _at(21, 3, "skew", 7, offset_ms=-3_600_000),
        _at(26, 3, "cut", 0, 2, 4, 6, 8),
        _at(38, 1, "power_loss", *range(VALIDATORS)),
    ),
    "liars": hosted(
        42,
        _at(2, 6, "backdate", 3, offset_ms=-5000),
        _at(2, 6, "postdate", 7, offset_ms=5000),
        _at(10, 6, "withhold", 3, 7),
        _at(18, 14, "equivocate", 3, 7),
        _at(26, 2, "kill", 0, 1),
    ),
}

# What the self-tests spoil.
SMALLEST = Scenario(9, one_crash, lambda rig: rig.start_devnet(6))
