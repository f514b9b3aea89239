"""Networks that the lab lays out: of any shape, on several machines, or with validators that its host can make lie."""

import json
import os
import select
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from ..processes import Pid
from . import PATIENCE_S, Node, NotSetUp, Rig, free_ports, packets, wait_until

PAIR = ("validator", "witness")


@dataclass(kw_only=True)
class Shape:
    gateways: int = 2
    archives: int = 3
    deliveries: int = 0
    banks: int = 2
    # For the lab's `--set`.
    settings: tuple[str, ...] = ()
    # Whether each node has a network namespace of its own, whose line can lose packets.
    is_apart: bool = False


def plan(rig: Rig, *options: Any) -> dict[str, str]:
    """Makes the network's folder, and returns each node's machine."""
    argv = [rig.lab, "plan", "--dir", rig.folder, *options, "--json"]
    done = subprocess.run(list(map(str, argv)), capture_output=True, text=True)
    if done.returncode:
        raise NotSetUp(done.stderr)
    rig.become_auditor()
    return {node: machine for machine, nodes in json.loads(done.stdout)["hosts"].items() for node in nodes}


def host(rig: Rig, machines: dict[str, str], schedule: Sequence[dict[str, Any]], *options: Any) -> None:
    """Has the lab run the machines of these nodes, and carry out their faults."""
    (file := rig.folder / "faults.json").write_text(json.dumps(schedule))
    for machine, node in {machine: node for node, machine in machines.items()}.items():
        argv = [*rig.entrances.get(machine, []), rig.lab, "host", "--dir", rig.folder, "--host", machine]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        rig.hosts.append(rig.keep_running("host", [*argv, "--faults", file, *options], **pipes))
        # Each host rewrites a file in the network's folder, which its nodes read as they start.
        log = rig.folder / "logs" / f"{node}.log"
        wait_until(lambda: log.exists() and log.stat().st_size)
    for said in (process.stdout for process in rig.hosts):
        if not (said and select.select([said], [], [], 10 * PATIENCE_S)[0] and said.readline()):
            raise NotSetUp(f"the lab's host did not start: {rig.last_words('host')}")


def start(rig: Rig, validators: int, shape: Shape, schedule: Sequence[dict[str, Any]] = ()) -> None:
    """With a schedule, the lab's host runs the validators and witnesses. The rig runs every other node."""
    counts = {"validator": validators, "witness": validators, "gateway": shape.gateways, "archive": shape.archives}
    counts |= {"bank": shape.banks} | ({"delivery": shape.deliveries} if shape.deliveries else {})
    services = [role for role in counts if role not in PAIR]
    places = {"validator": "127.0.0.1"} | dict.fromkeys(services, "127.0.0.2")
    if shape.is_apart:
        places = {role: f"{packets.PREFIX}.{group}.1..{count}" for group, (role, count) in enumerate(counts.items(), 1)}
    # No bank has opened the accounts that the lab pays, and all of this machine's clients have one address.
    always = ["bank.pay_back=false", *(f"{role}.http.requests_per_second=0" for role in services)]
    settings = {setting.partition("=")[0]: setting for setting in (*always, *shape.settings)}
    options = [f"--{name}={getattr(shape, name)}" for name in ("gateways", "archives", "deliveries", "banks")]
    options += [f"--on={role}={place}" for role, place in places.items()] + [f"--set={it}" for it in settings.values()]
    port = os.environ.get("BASE_PORT") or free_ports(3 * sum(counts.values()))
    machines = plan(rig, "--validators", validators, "--base-port", port, *options)
    if shape.is_apart:
        packets.connect(rig, sorted(machines.values()))

    for name, machine in sorted(machines.items(), reverse=True):
        (role, _, index), config = name.partition("-"), rig.folder / "config" / f"{name}.toml"
        if not shape.is_apart:
            config.write_text(config.read_text().replace("0.0.0.0", machine))
        argv = [*rig.entrances.get(machine, []), str(rig.tallyline), role, "--config", str(config)]
        node = rig.nodes[name] = Node(role, int(index), Pid(0), argv, f"{rig.folder}/data/{name}", "")
        node.http = f"http://{machine}:{node.settings()['http']['listen'].rpartition(':')[2]}"
        if role in PAIR and not schedule:
            subprocess.run([*argv, "--create-log"], capture_output=True, check=True, timeout=20)
        if not (role in PAIR and schedule):
            rig.start([node])
    if schedule:
        host(rig, {name: at for name, at in machines.items() if name.startswith(PAIR)}, schedule, "--kill-at-end")
    if not wait_until(lambda: not rig.not_ready()):
        raise NotSetUp(f"not ready: {rig.not_ready()}")
