"""Faults made with signals, files, config and load alone. Each returns once its nodes are back."""

import asyncio
import json
import resource
import signal
import socket
import subprocess
import time
import tomllib
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from ..journal import SECOND, now
from ..nowhere import nowhere
from ..protocol.signatures import SecretKey
from ..record.gibberish import say
from ..record.http import gauge, text
from . import Node, Rig, free_ports, wait_until
from .lying_archive import lying_archive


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
    return node.settings()["listen"]


def _restart(rig: Rig, node: Node, config: Path | None = None) -> None:
    rig.kill([node])
    rig.start([node], config)


def split_gateways(rig: Rig, seconds: float) -> None:
    """Each gateway reaches only its own half of the validators, so that rival payments split the vote."""
    gateways, validators = rig.named("gateway"), rig.named("validator")
    with rig.fault("gateways cut off from half of the validators", gateways):
        for gateway in gateways:
            hidden = {_address(v): nowhere(v.index) for v in validators if v.index % 2 == gateway.index % 2}
            _restart(rig, gateway, rig.edited_config(gateway, {}, hidden))
        time.sleep(seconds)
        for gateway in gateways:
            _restart(rig, gateway)


def cut_from_gateways(rig: Rig, validator: Node, seconds: float) -> None:
    """Readers still reach it, and every receipt needs the votes of all the others."""
    gateways = rig.named("gateway")
    with rig.fault("cut off from the gateways", [validator]):
        for gateway in gateways:
            with rig.fault("restart", [gateway]):
                _restart(rig, gateway, rig.edited_config(gateway, {}, {_address(validator): nowhere()}))
        time.sleep(seconds)
        for gateway in gateways:
            with rig.fault("restart", [gateway]):
                _restart(rig, gateway)


def stop_and_start(rig: Rig, node: Node, meanwhile=None) -> None:
    """By SIGTERM, and back on the programs under test, whatever it ran before."""
    with rig.fault("SIGTERM", [node]):
        rig.signal([node], signal.SIGTERM)
        wait_until(lambda: not node.is_alive(), 10)
        rig.journal.write("terminated", nodes=[str(node)], code=rig.exit_code(node))
        rig.kill([node])
        if meanwhile:
            meanwhile(node)
        node.argv[0] = str(rig.tallyline)
        rig.start([node])


def pin_another_witness(rig: Rig, validator: Node, seconds: float) -> None:
    """The validator expects another key than its witness has, and so must wait and sign nothing."""
    config = rig.edited_config(validator, {validator.settings()["witness"]["link_key"]: SecretKey().public.hex()})
    with rig.fault("another witness's key", [validator]):
        _restart(rig, validator, config)
        rig.stay_away([validator], seconds)
        answer = asyncio.run(text(f"{validator.http}/ready"))
        rig.journal.write("other witness", nodes=[str(validator)], answer=answer)
        _restart(rig, validator)


def call_witness(rig: Rig, witness: Node) -> None:
    """With no key, with a stranger's, and with the link key of another validator."""
    other = tomllib.loads((rig.folder / "keys" / f"validator-{witness.index ^ 1}.key").read_text())
    keys = {"no": None, "a stranger's": SecretKey(), "another validator's": SecretKey(bytes.fromhex(other["link"]))}
    for whose, key in keys.items():
        heard = asyncio.run(say(_address(witness), b"", key))
        rig.journal.write("witness called", nodes=[str(witness)], whose=whose, **heard)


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
    rig.retired.update(map(str, pair))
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


def fail_writes(rig: Rig, node: Node) -> None:
    """Under load, its writes begin to fail. It must stop by itself, and lose no vote that it gave out."""
    with rig.fault("failing disk", [node]):
        rig.kill([node])
        rig.start([node], restore_signals=False)  # It inherits Python's deafness to SIGXFSZ, and so sees the error.
        wait_until(node.is_ready)
        time.sleep(0.5)
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (1, 1))
        rig.journal.write("failing disk", nodes=[str(node)], stopped=wait_until(lambda: not node.is_alive(), 10))
        _restart(rig, node)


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


def ration(rig: Rig, capacity: int, memory_s: int) -> None:
    """Gives validators the same small capacity on any machine: they take the gateways for strangers, who have a quota.

    Each then sheds different bundles, as validators that are short of CPU do.
    """
    gateways = tomllib.loads(rig.network.read_text())["gateways"]
    unknown = {gateway["link_key"]: SecretKey().public.hex() for gateway in gateways}
    tuning = {"stranger_payments_per_s": capacity, "recent_payments": capacity * memory_s}
    rig.reconfigure(rig.named("validator"), "tuning", tuning, network_edits=unknown)
    rig.journal.write("short memory")


def overload(rig: Rig, capacity: int, seconds: int) -> None:
    """A crowd asks for twice the capacity. The fault lasts until the last of them is answered or gives up.

    First comes half of the capacity, which excuses nothing, and so shows that the capacity is there.
    """
    rig.load("background-half", "--network", rig.network, "--rate", capacity // 2, "--seconds", 4, "--seed", 3).wait()
    start = int(time.time()) + 2
    options = ["--rate", 2 * capacity, "--seconds", seconds, "--start-at", start, "--patience-s", 2 * seconds]
    rig.load("background-crowd", "--network", rig.network, *options, "--seed", 2).wait()
    start *= SECOND
    rig.journal.write("overload", capacity=capacity, start=start, end=start + seconds * SECOND)
    rig.journal.write("fault", kind="overload", nodes=[], start=start, end=now())


def flood(rig: Rig, kinds: list[str], rate: int, seconds: int) -> None:
    """Each kind in turn, with a load of its own, whose payers it forges and replays."""
    for number, kind in enumerate(kinds):
        start, report = int(time.time() + 1.5), rig.folder / f"flood-{kind}.json"
        load = ["--rate", rate, "--seconds", seconds, "--seed", 10 + number, "--start-at", start]
        rig.load(f"background-{kind}", "--network", rig.network, *load)
        options = ["--dir", rig.folder, "--kind", kind, "--save", report, *(["--attackers", 32] * (kind == "deaf"))]
        code = rig.spawn("flood", [rig.lab, "flood", *options, *load]).wait()
        pressed = json.loads(report.read_text())["flooded"]["per_second"] if code == 0 else 0
        rig.journal.write("flood", kind=kind, start=start * SECOND, end=(start + seconds) * SECOND, per_second=pressed)


def leave_without_clients(rig: Rig, seconds: float) -> None:
    """Before any reader or load has started, so that the gateways and archives are all the clients that there are."""
    clients = rig.named("gateway") + rig.named("archive")
    rig.kill(clients)
    time.sleep(0.5)
    rig.stay_away(rig.named("validator"), seconds)
    rig.start(clients)
    wait_until(lambda: all(node.is_ready() for node in rig.nodes.values()))


def make_forgetful(rig: Rig, validators: list[Node], network_edits: dict[str, str] | None = None) -> None:
    """They remember their votes, and keep their logs, for only a few seconds."""
    tuning = {"recent_payments": 1500, "segment_kib": 128, "checkpoint_cycle_kib": 256}
    rig.reconfigure(validators, "tuning", tuning, {"retention_s = 60": "retention_s = 5"}, network_edits)
    rig.journal.write("short memory")


def note_what_is_pruned(rig: Rig, *indexes: int) -> None:
    for node in rig.named("validator", *indexes):
        first = asyncio.run(gauge(node.http, "tallyline_validator_first_sequence"))
        rig.journal.write("pruned", validator=node.index, first=first or 0)


def ask_for_status(rig: Rig, down: list[Node]) -> None:
    argv = [rig.tallyline, "status", "--network", rig.network, "--json"]
    done = subprocess.run(argv, capture_output=True, text=True)
    not_ready = [f"{node['role']}-{node['index']}" for node in json.loads(done.stdout)["nodes"] if not node["ready"]]
    rig.journal.write("health", down=list(map(str, down)), not_ready=not_ready, code=done.returncode)
