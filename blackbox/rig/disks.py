"""Disks that fill up or go bad."""

import asyncio
import contextlib
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import time
import tomllib
from pathlib import Path

from ..nowhere import nowhere
from ..protocol.body import decode_body
from ..protocol.network import Network
from ..protocol.wire import Decoder
from ..record.http import call, gauge
from . import Node, Rig, wait_until
from .pruning import receipts_of

OWN_DISK = "mount -t tmpfs -o size=4g tmpfs {} && echo mounted && exec sleep 600"
COMPLAINT = re.compile("cannot repair|is damaged")
PATIENCE_S = 10
FLIPS = 200


class SmallDisk:
    """A tmpfs over a node's `data`, in a mount namespace of its own, so that it needs no privilege."""

    def __init__(self, rig: Rig, node: Node):
        self.node = node
        argv = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", OWN_DISK.format(node.data)]
        self.holder = rig.spawn(f"disk-of-{node}", argv, stdout=subprocess.PIPE)
        if not self.holder.stdout.readline():
            raise RuntimeError(f"a full disk needs user namespaces: see {rig.folder}/logs/disk-of-{node}.log")
        self.inside = ["nsenter", f"--target={self.holder.pid}", "--user", "--mount", "--preserve-credentials"]
        self.folder = Path(f"/proc/{self.holder.pid}/root{node.data}")
        subprocess.run(["cp", "-a", f"{node.data}/.", self.folder], check=True)
        self.argv, node.argv = node.argv, self.inside + node.argv

    def _resize(self, size: int) -> None:
        subprocess.run([*self.inside, "mount", "-o", f"remount,size={size}", self.node.data], check=True)

    def fill(self) -> None:
        """To the last byte. Shrinking it first saves memory."""
        self._resize(shutil.disk_usage(self.folder).used + 2**24)
        with contextlib.suppress(OSError), open(self.folder / "ballast", "wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(2**16))

    def release_what_is_reserved(self) -> None:
        for file in filter(Path.is_file, self.folder.rglob("*")):
            os.truncate(file, file.stat().st_size)

    def make_room(self) -> None:
        os.unlink(self.folder / "ballast")
        self._resize(2**32)

    def leave(self) -> None:
        subprocess.run(["cp", "-a", f"{self.folder}/.", f"{self.node.data}.new"], check=True)
        shutil.rmtree(self.node.data)
        os.rename(f"{self.node.data}.new", self.node.data)
        self.node.argv = self.argv
        self.holder.terminate()


def _progress(rig: Rig, node: Node) -> float | None:
    """A figure that grows while the node takes on new payments. Heartbeats may go on in space that was reserved."""
    if node.role == "archive":
        return asyncio.run(call("GET", f"{node.http}/v1/status", timeout_s=1)).body.get("confirmed")
    return asyncio.run(gauge(rig.nodes[f"validator-{node.index}"].http, "tallyline_validator_stamps_total"))


def _has_stopped(rig: Rig, node: Node) -> bool:
    if node.role == "bank":
        return not node.is_ready()
    before = _progress(rig, node)
    time.sleep(1)
    return _progress(rig, node) in (before, None)


def fill(rig: Rig, nodes: list[Node]) -> None:
    """Under load. Afterwards they are killed, so that whatever they kept only in memory is lost."""
    with rig.fault("full disk", nodes):
        rig.kill(nodes)
        disks = [SmallDisk(rig, node) for node in nodes]
        rig.start(nodes)
        started = wait_until(lambda: all(node.is_ready() for node in nodes), PATIENCE_S)
        for disk in disks:
            if disk.node.role in ("archive", "bank"):  # They would take minutes to use up what they have reserved.
                rig.signal([disk.node], signal.SIGSTOP)
                wait_until(disk.node.is_frozen)
                disk.release_what_is_reserved()
            disk.fill()
            rig.signal([disk.node], signal.SIGCONT)
        for node in nodes:
            stopped = wait_until(lambda: _has_stopped(rig, node), PATIENCE_S)
            rig.journal.write("full disk", nodes=[str(node)], started=started, stopped=stopped, alive=node.is_alive())
        for disk in disks:
            disk.make_room()
        running = [node for node in nodes if node.is_alive()]
        if not wait_until(lambda: all(node.is_ready() or not node.is_alive() for node in running), PATIENCE_S):
            rig.journal.write("not back", nodes=list(map(str, running)), kind="room was made")
        rig.kill(nodes)
        for disk in disks:
            disk.leave()
        rig.start(nodes)


def _a_stamped_id(rig: Rig, validator: Node) -> bytes:
    """From about the middle of its log. A compact body starts with a zero, its count, and the network's prefix."""
    network = Network.load(rig.network)
    content = b"".join(file.read_bytes() for file in sorted(Path(validator.data).glob("*.log")))
    starts = re.compile(rb"\x00[\x01-\x7f]" + re.escape(network.id[:4])).finditer(content, len(content) // 2)
    payments = (payment for start in starts for payment in decode_body(network, Decoder(content[start.start() :])))
    return next(id for payment in payments if content.count(id := bytes.fromhex(payment.id)) == 1)


class Damage:
    """One bit of a payment's id in a node's log. Both copies have the id, and the validator's has the payment too."""

    def __init__(self, rig: Rig, node: Node, like: "Damage | None" = None):
        self.rig, self.node = rig, node
        self.bytes = like.bytes if like else _a_stamped_id(rig, rig.nodes[f"validator-{node.index}"])
        self.file = next(file for file in sorted(Path(node.data).glob("*.log")) if self.bytes in file.read_bytes())
        self.at = self.file.read_bytes().find(self.bytes)
        with self.file.open("r+b") as file:
            file.seek(self.at + 20)
            file.write(bytes([self.bytes[20] ^ 1]))

    def is_mended(self) -> bool:
        return any(self.bytes in file.read_bytes() for file in Path(self.node.data).glob("*.log*"))


def _read_until(rig: Rig, validator: Node, condition) -> bool:
    """A reader takes its whole log, and has nobody else to ask for the bodies."""
    validators = tomllib.loads(rig.network.read_text())["validators"]
    text = rig.network.read_text()
    for number, address in enumerate(re.findall(r'^address = "(.*)"', text, re.MULTILINE)):
        if address != validators[validator.index]["address"]:
            text = text.replace(f'"{address}"', f'"{nowhere(number)}"')
    (network := rig.folder / f"only-{validator}.toml").write_text(text)
    reader = rig.spawn("reader-of-damage", [rig.tallyline, "follow", "--network", network, "--summary", "--no-resend"])
    met = wait_until(condition, PATIENCE_S)
    reader.terminate()
    return met


def damage(rig: Rig, validator: Node, running: bool) -> None:
    """The witness's copy is good, so the entry must be mended: at the start, or once the scrubber finds it."""
    with rig.fault("damaged entry", [validator]):
        rig.kill([validator])
        if running:  # Afresh, or it would serve the entry from memory and never see the damage.
            rig.start([validator])
            wait_until(validator.is_ready, PATIENCE_S)
        hurt = Damage(rig, validator)
        if not running:
            rig.start([validator])
        mended = _read_until(rig, validator, hurt.is_mended)
        rig.journal.write("damage", nodes=[str(validator)], mendable=True, mended=mended, named=False)


def damage_beyond_repair(rig: Rig, validator: Node, witness: Node, wiped: bool) -> None:
    """The witness's entry is damaged, and the validator's either is too or is gone. Somebody must say so."""
    pair = [validator, witness]
    rig.retired.update(map(str, pair))
    rig.kill(pair)
    logs = {file: file.stat().st_size for file in (rig.folder / "logs" / f"{node}.log" for node in pair)}
    hurt = Damage(rig, witness)
    if wiped:
        rig.wipe([validator])
    else:
        Damage(rig, validator, like=hurt)
    rig.start(pair)

    def is_named() -> bool:
        return any(COMPLAINT.search(file.read_bytes()[size:].decode()) for file, size in logs.items())

    named = _read_until(rig, validator, is_named)
    rig.journal.write("damage", nodes=list(map(str, pair)), mendable=False, mended=hurt.is_mended(), named=named)
    rig.kill(pair)


def damage_what_is_derived(rig: Rig, archive: Node, bank: Node) -> None:
    """Every file of an index and of a bank's books. The archive must mend itself; the bank's operator has to help."""
    books = Path(bank.data) / "books"
    with rig.fault("damaged index", [archive, bank]):
        rig.kill([archive, bank])
        for file in filter(Path.is_file, [*Path(archive.data).glob("index/**/*"), *books.rglob("*")]):
            with file.open("r+b") as opened:
                if start := opened.read(2**16).rstrip(b"\0"):
                    opened.seek(len(start) // 2)
                    opened.write(bytes([start[len(start) // 2] ^ 1]))
        rig.start([archive, bank])
        wait_until(lambda: not bank.is_alive(), 2)
        rig.kill([bank])
        shutil.rmtree(books)
        rig.start([bank])


def damage_journals(rig: Rig) -> None:
    """Bits flip all through each archive's journal, and one loses its index too. Then both are asked for receipts."""
    archives, payments = rig.named("archive"), [receipt.payment for receipt in receipts_of(rig)]
    rig.kill(archives)
    for archive in archives:
        for file in Path(archive.data).glob("journal/*"):
            content = bytearray(file.read_bytes())
            written = len(content.rstrip(b"\0"))
            for at in range(written // 4, 3 * written // 4, written // FLIPS + 1):
                content[at] ^= 1
            file.write_bytes(content)
    shutil.rmtree(Path(archives[0].data) / "index")
    rig.start(archives)
    wait_until(lambda: all(archive.is_ready() or not archive.is_alive() for archive in archives), PATIENCE_S)
    for archive, payment in itertools.product(archives, payments[:: len(payments) // FLIPS + 1]):
        answer = asyncio.run(call("GET", f"{archive.http}/v1/payments/{payment.id}/receipt", timeout_s=1))
        rig.journal.write("from a damaged journal", nodes=[str(archive)], id=payment.id, **vars(answer))


def damage_the_only_copies(rig: Rig) -> None:
    """Validators have pruned, and then one bit flips in each archive's journal, at different places."""
    archives, validators = rig.named("archive"), rig.named("validator")

    def confirmed(archive: Node) -> int:
        return asyncio.run(call("GET", f"{archive.http}/v1/status", timeout_s=1)).body.get("confirmed", 0)

    def audited(archive: Node) -> int:
        argv = [rig.tallyline, "audit", "--network", rig.network, "--from", str(archive), "--json"]
        done = subprocess.run(argv, capture_output=True)
        return 0 if done.returncode else json.loads(done.stdout)["confirmed"]

    before, samples = list(map(confirmed, archives)), []
    rig.kill(archives + validators)  # Or they would serve from memory some of what they have pruned.
    for number, archive in enumerate(archives, 1):
        file = max(Path(archive.data).glob("journal/*.journal"))
        content = bytearray(file.read_bytes())
        tenth = len(content.rstrip(b"\0")) // 10
        content[number * tenth] ^= 1
        file.write_bytes(content)
        samples.append([bytes(content[n * tenth :][:1000]) for n in range(number + 1, 10)])
        shutil.rmtree(Path(archive.data) / "index")
    rig.start(validators + archives)
    wait_until(lambda: all(archive.is_ready() or not archive.is_alive() for archive in archives), PATIENCE_S)
    after, audits = list(map(confirmed, archives)), list(map(audited, archives))
    rig.kill(archives)
    for archive, had, has, audit, pieces in zip(archives, before, after, audits, samples):
        files = [file.read_bytes() for file in Path(archive.data).rglob("*") if file.is_file()]
        kept = all(any(piece in content for content in files) for piece in pieces)
        named = "damage" in (rig.folder / "logs" / f"{archive}.log").read_text()
        counts = {"had": had, "has": has, "audit": audit}
        rig.journal.write("only copy damaged", nodes=[str(archive)], kept=kept, named=named, **counts)


def snapshot(folder: Path) -> dict[Path, bytes | None]:
    paths = (path for path in sorted(folder.rglob("*")) if not path.is_socket())
    return {path: path.read_bytes() if path.is_file() else None for path in paths}


def roll_back(folder: Path, files: dict[Path, bytes | None]) -> None:
    """In place, so that the files keep their identity, as they do in a snapshot of a disk."""
    for path in sorted(set(folder.rglob("*")) - files.keys(), reverse=True):
        path.rmdir() if path.is_dir() else path.unlink()
    for path, content in files.items():
        path.mkdir(exist_ok=True) if content is None else path.write_bytes(content)
