"""Faults made with signals, files and config alone. Each returns once its nodes are back."""

import signal
import socket
import time
import tomllib
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from ..journal import now
from .lying_archive import lying_archive
from .rig import Node, Rig, free_ports, wait_until


def kill(rig: Rig, nodes: list[Node], seconds: float, kind="kill", meanwhile=None) -> None:
    with rig.fault(kind, nodes):
        rig.kill(nodes)
        if meanwhile:
            meanwhile(nodes)
        rig.stay_away(nodes, seconds)
        rig.start(nodes)


def wipe(rig: Rig, nodes: list[Node]) -> None:
    kill(rig, nodes, 0.5, "empty disk", rig.wipe)


def roll_back(rig: Rig, nodes: list[Node]) -> None:
    kill(rig, nodes, 0.5, "old disk", rig.roll_back)


def pause(rig: Rig, nodes: list[Node], seconds: float) -> None:
    with rig.fault("pause", nodes):
        rig.signal(nodes, signal.SIGSTOP)
        rig.stay_away(nodes, seconds)
        rig.signal(nodes, signal.SIGCONT)


def _address(node: Node) -> str:
    return tomllib.loads(Path(node.argv[-1]).read_text())["listen"]


def _restart(rig: Rig, node: Node, config: Path | None = None) -> None:
    rig.kill([node])
    rig.start([node], config)


def split_gateways(rig: Rig, seconds: float) -> None:
    """Each gateway reaches only its own half of the validators, so that rival payments split the vote."""
    gateways, validators = rig.named("gateway"), rig.named("validator")
    with rig.fault("gateways cut off from half of the validators", gateways):
        for gateway in gateways:
            hidden = {_address(v): f"127.0.0.1:{1 + v.index}" for v in validators if v.index % 2 == gateway.index % 2}
            _restart(rig, gateway, rig.edited_config(gateway, {}, hidden))
        time.sleep(seconds)
        for gateway in gateways:
            _restart(rig, gateway)


def second_copy(rig: Rig, validator: Node, gateway: Node, seconds: float) -> None:
    """A copy with the same key and witness starts elsewhere, and one gateway sends to it instead."""
    port = free_ports(2)
    address, http = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    twin = replace(validator, http=f"http://{http}", data=f"{validator.data}.old")
    moved = {_address(validator): address}
    edits = moved | {validator.http.removeprefix("http://"): http, f"data/{validator}": f"data/{validator}.old"}
    rig.snapshot([validator])
    with rig.fault("second copy", [validator, gateway]):
        _restart(rig, gateway, rig.edited_config(gateway, {}, moved))
        rig.start([twin], rig.edited_config(validator, edits))
        time.sleep(seconds)
        wait_until(lambda: not (validator.is_alive() and twin.is_alive()), 10)
        rig.journal.write("twins", alive=validator.is_alive() + twin.is_alive())
        rig.kill([twin])
        _restart(rig, gateway)
        if not validator.is_alive():
            rig.start([validator])


def roll_back_both(rig: Rig, validator: Node, witness: Node) -> None:
    """The archives hold newer seals, so the validator must stop for good. Trying again must not help."""
    pair, start = [validator, witness], now()
    rig.retired.add(str(validator))
    rig.kill(pair)
    rig.roll_back(pair)
    rig.start([witness])
    for _ in range(2):
        rig.start([validator])
        rig.journal.write(
            "both disks", nodes=[str(validator)], stopped=wait_until(lambda: not validator.is_alive(), 10)
        )
        rig.kill([validator])
    rig.journal.write("fault", kind="both disks rolled back", nodes=[str(validator)], start=start, end=None)


def watch_for_absences(rig: Rig, seconds: float) -> None:
    """For faults that someone else carries out: a validator is away while its HTTP port refuses connections."""
    urls = [urlsplit(validator["http"]) for validator in tomllib.loads(rig.network.read_text())["validators"]]
    refused: dict[int, list[int]] = {}
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        time.sleep(0.05)
        for index, url in enumerate(urls):
            asked = now()
            try:
                socket.create_connection((url.hostname, url.port)).close()
            except (ConnectionRefusedError, ConnectionResetError):
                refused.setdefault(index, [now(), 0])[1] = asked
                continue
            start, end = refused.pop(index, (0, 0))
            if start < end:
                rig.journal.write("away", nodes=[f"validator-{index}"], start=start, end=end)


def lie_to_bank(rig: Rig, bank: Node, archive: Node) -> None:
    """From now on, restarts included, one archive that this bank follows repeats, spoils and misdirects its feed."""
    with rig.fault("lying archive", [bank]):
        bank.argv[-1] = str(rig.edited_config(bank, {}, {archive.http: lying_archive(archive.http)}))
        _restart(rig, bank)
