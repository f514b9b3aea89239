"""The operators add a bank, suspend it and resume it, while disks are lost and rival drafts go round."""

import json
import shutil
import subprocess
import time

from ..journal import now
from ..record.newcomer import NEWCOMER
from ..rig import Node, Rig, faults, free_ports

INDEX = 2


def _run(rig: Rig, *arguments) -> subprocess.CompletedProcess:
    argv = [rig.tallyline, *map(str, arguments)]
    return subprocess.run(
        argv, cwd=rig.folder, capture_output=True, text=True, check=arguments[1] in ("init", "propose")
    )


def _propose(rig: Rig, name: str, *options) -> str:
    _run(rig, "amendment", "propose", "--network", rig.network, *options, "--out", f"{name}.json")
    return name


def _sign(rig: Rig, draft: str, *indexes: int, **notes) -> None:
    for validator in rig.named("validator", *indexes):
        copy = rig.folder / f"{draft}-{validator.index}.json"
        done = _run(rig, "amendment", "sign", "--config", validator.argv[-1], f"{draft}.json", "--out", copy)
        signed = json.loads(copy.read_text()) if copy.exists() else None
        rig.journal.write("signed", validator=validator.index, draft=draft, signed=signed, error=done.stderr, **notes)


def _publish(rig: Rig, draft: str) -> None:
    asked, copies = now(), sorted(rig.folder.glob(f"{draft}-*.json"))
    done = _run(rig, "amendment", "publish", "--network", rig.network, *copies)
    amendment = json.loads(copies[0].read_text())["amendment"]
    rig.journal.write("published", asked=asked, amendment=amendment, copies=len(copies), code=done.returncode)


def _lose_each_disk_in_turn(rig: Rig, *indexes: int) -> None:
    for role in ("validator", "witness"):
        faults.wipe(rig, rig.named(role, *indexes))


def prepare(rig: Rig) -> None:
    for name in (NEWCOMER, "rival"):
        place = ["--bank", f"127.0.0.1:{free_ports(1)}", "--data", f"../data/{name}", "--one-disk"]
        _run(rig, "member", "init", "--dir", name, "--name", name, *place)


def _add(rig: Rig) -> Node:
    """Two validators sign for another key. Neither side may change its mind, whatever it has lost."""
    join = _propose(rig, "join", "--add", f"{NEWCOMER}/public.toml")
    rival = _propose(rig, "rival", "--add", "rival/public.toml", "--version", 2)
    _sign(rig, rival, 9, 10)
    _sign(rig, join, *range(8))
    _publish(rig, join)  # one short
    _lose_each_disk_in_turn(rig, 0, 9)
    _sign(rig, rival, 0, forbidden=True)
    _sign(rig, join, 9, forbidden=True)
    _sign(rig, join, 8)
    faults.kill(rig, rig.named("validator", 10), 0, meanwhile=lambda _: _publish(rig, join))
    # A bank joins suspended.
    admit = _propose(rig, "admit", "--resume", INDEX, "--version", 3)
    _sign(rig, admit, *range(9))
    _publish(rig, admit)
    folder = rig.folder / NEWCOMER
    shutil.copy(rig.network, folder / "next.toml")
    _run(rig, "amendment", "fetch", "--network", folder / "next.toml")
    (folder / "next.toml").rename(folder / "network.toml")
    argv = [str(rig.tallyline), "bank", "--config", str(folder / "bank.toml")]
    bank = rig.nodes[f"bank-{INDEX}"] = Node("bank", INDEX, 0, argv, f"{rig.folder}/data/{NEWCOMER}/bank", "")
    bank.http = f"http://{bank.settings()['http']['listen']}"
    with rig.fault("first start", [bank]):
        rig.start([bank])
    return bank


def _suspend(rig: Rig) -> None:
    """With no archive to remind them, every validator then loses its disk, and every witness after it."""
    suspend = _propose(rig, "suspend", "--suspend", INDEX, "--version", 4)
    _sign(rig, suspend)
    faults.kill(rig, rig.named("validator", 1), 0, meanwhile=lambda _: _publish(rig, suspend))
    time.sleep(2)
    archives = rig.named("archive")
    with rig.fault("kill", archives):
        rig.kill(archives)
        _lose_each_disk_in_turn(rig)
        faults.kill(rig, rig.named("validator") + rig.named("gateway"), 0.5)
        time.sleep(2)
        rig.start(archives)
    _sign(rig, _propose(rig, "same-version", "--resume", INDEX, "--version", 4), 2, forbidden=True)
    _sign(rig, _propose(rig, "last-version", "--resume", INDEX, "--version", 2**32 - 1), 3, forbidden=True)


def run(rig: Rig, recover_s: float) -> None:
    time.sleep(2)
    bank = _add(rig)
    time.sleep(3)
    faults.kill(rig, [bank], 1)
    time.sleep(2)
    _suspend(rig)
    faults.wipe(rig, [bank])
    time.sleep(recover_s)
    _sign(rig, _propose(rig, "resume", "--resume", INDEX))
    _publish(rig, "resume")
    _publish(rig, "suspend")  # which is out of date
    time.sleep(3)
    faults.wipe(rig, [bank] + rig.named("validator", 4, 5) + rig.named("archive", 0))
    time.sleep(3)
    faults.kill(rig, [bank], 0.5, "empty disk", lambda _: shutil.rmtree(f"{bank.data}-mirror"))
