"""The processes of a local network, and what can be done to them from outside. Every fault goes in the journal."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
import tomllib
import urllib.error
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from ..journal import OVERTIME_S, SECOND, Journal, now
from ..processes import Pid
from ..protocol.network import Network
from ..record.auditor import become_auditor

PATIENCE_S = 60
BACK_WITHIN_S = 30
AWAITS_RECEIPTS = re.compile("it answers questions, but has yet to copy the receipts of ([^;]+);")
QUOTED_LINES = 20
PROGRAMS = Path(os.environ.get("PROGRAMS", "target/release")).resolve()


class NotSetUp(Exception):
    """A run did not get as far as its case, so it shows nothing."""


@dataclass
class Node:
    role: str
    index: int
    pid: Pid
    argv: list[str]
    data: str
    http: str

    def __post_init__(self) -> None:
        self.pid = Pid(self.pid)

    def __str__(self) -> str:
        return f"{self.role}-{self.index}"

    def settings(self) -> dict:
        return tomllib.loads(Path(self.argv[-1]).read_text())

    def is_ready(self) -> bool:
        return self.role == "reader" or is_ready(self.http)

    def awaited_archives(self) -> list[str]:
        """The archives that it names, if it answers questions and lacks only their receipts."""
        try:
            with urllib.request.urlopen(f"{self.http}/ready", timeout=1):
                return []
        except urllib.error.HTTPError as refusal:
            with refusal, contextlib.suppress(OSError):
                if named := AWAITS_RECEIPTS.search(refusal.read().decode()):
                    return named[1].split(", ")
        except OSError:
            pass
        return []

    def _states(self) -> set[str]:
        threads = list(Path(f"/proc/{self.pid}/task").iterdir())
        return {(thread / "stat").read_text().rpartition(")")[2].split()[0] for thread in threads}

    def is_frozen(self) -> bool:
        with contextlib.suppress(OSError):
            return self._states() == {"T"}
        return False

    def is_alive(self) -> bool:
        return self.pid.is_alive()


def is_ready(url: str) -> bool:
    try:
        with urllib.request.urlopen(f"{url}/ready", timeout=1):
            return True
    except OSError:
        return False


def wait_until(condition, patience_s: float = PATIENCE_S, step_s: float = 0.05) -> bool:
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(step_s)
    return True


#: Devnets claim ports among themselves in blocks of this many, by holding the UDP port at each block's start.
PORT_BLOCK = 64
_claims: list[contextlib.ExitStack] = []


def free_ports(count: int) -> int:
    """The first of `count` free ports, below those that outgoing connections take.

    They stay claimed until this process ends, or another network could take them before their nodes have started.
    """
    while True:
        base = random.SystemRandom().randrange(10_240, 32_000 - count, PORT_BLOCK)
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for block in range(base, base + count, PORT_BLOCK):
                held.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", block))
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            _claims.append(held.pop_all())
            return base


class Rig:
    def __init__(self, folder: Path, programs: Path, journal: Journal, is_closed: bool = False):
        self.folder = folder
        self.network = folder / "network.toml"
        self.tallyline, self.lab = programs / "tallyline", programs / "tallyline-lab"
        self.older = Path(os.environ.get("OLDER_PROGRAMS", programs)).resolve() / "tallyline"
        self.journal, self.is_closed = journal, is_closed
        self.nodes: dict[str, Node] = {}
        # By node, the line through which others reach it, where a scenario has laid one.
        self.lines: dict = {}
        self.retired: set[str] = set()
        self.environment = dict(os.environ)
        # The lab's hosts, where they run nodes. And by address, how a command is run on a machine that has a namespace.
        self.hosts: list[subprocess.Popen] = []
        self.entrances: dict[str, list[str]] = {}
        self.has_ended = False
        # Whether faults strike while the operators work, so that they may have to publish an amendment again.
        self.may_lack_a_quorum = False
        self._children: list[subprocess.Popen] = []
        # By id, the processes that should run until the rig kills them, and their names.
        self._kept: dict[int, tuple[str, subprocess.Popen]] = {}

    def __enter__(self) -> "Rig":
        return self

    def __exit__(self, *_) -> None:
        self._note_exits(list(self._kept))
        self._quote_the_devnets_dead()
        self.has_ended = True
        for child in self._children:
            child.terminate()
            child.send_signal(signal.SIGCONT)
        for child in self._children:
            try:
                child.wait(10)
            except subprocess.TimeoutExpired:
                child.kill()
            for pipe in filter(None, (child.stdin, child.stdout)):
                pipe.close()
        for log in self.folder.glob("logs/*.log"):
            with log.open(errors="replace") as lines:
                for line in (line for line in lines if "panicked" in line):
                    self.journal.write("panic", name=log.stem, said=line[:300])
        for disks in ("data", "mirrors"):
            shutil.rmtree(self.folder / disks, ignore_errors=True)

    def spawn(self, name: str, argv: list, **streams) -> subprocess.Popen:
        if self.has_ended:  # A client's thread has outlived the run.
            raise SystemExit
        logs = self.folder / "logs"
        with ((logs if logs.exists() else self.folder.parent) / f"{name}.log").open("a") as log:
            options = {"stdout": log, "stderr": log, "env": self.environment} | streams
            self._children.append(child := subprocess.Popen(list(map(str, argv)), **options))
        return child

    def keep_running(self, name: str, argv: list, **streams) -> subprocess.Popen:
        child = self.spawn(name, argv, **streams)
        self._kept[child.pid] = name, child
        return child

    def _note_exits(self, pids: list[int]) -> None:
        for name, child in filter(None, (self._kept.pop(pid, None) for pid in pids)):
            if child.poll() is not None:
                self.journal.write("exit", name=name, code=child.returncode, said=self.last_words(name))
                self._quote(name, child.returncode)

    def _quote_the_devnets_dead(self) -> None:
        """Only the devnet learns how its own children ended. SIGKILL is how the rig ends them."""
        if (log := self.folder.parent / "devnet.log").exists():
            for name, status in re.findall(r"(\S+) ended with (?!signal: 9 |exit status: 0)([^.;]+)", log.read_text()):
                self._quote(name, status)

    def _quote(self, name: str, status: object) -> None:
        """Prints the end of a log, since the folder may be a temporary one."""
        lines = (self.folder / "logs" / f"{name}.log").read_text(errors="replace").splitlines()[-QUOTED_LINES:]
        print(f"{name} ended with {status}; its last words were:", *lines, sep="\n", file=sys.stderr)

    def last_words(self, name: str) -> str:
        return ((self.folder / "logs" / f"{name}.log").read_text(errors="replace").splitlines() or [""])[-1][-300:]

    def is_back(self, node: Node) -> bool:
        """It is ready, or is an archive that answers questions and waits only for dead or frozen archives."""
        if node.is_ready():
            return True
        awaited = [self.nodes.get(name) for name in node.awaited_archives()] if node.role == "archive" else []
        return bool(awaited) and all(it and (not it.is_alive() or it.is_frozen()) for it in awaited)

    def not_ready(self) -> list[str]:
        return [name for name, node in self.nodes.items() if not node.is_ready()]

    def load(self, name: str, *options) -> subprocess.Popen:
        """Starts the lab's load, whose report becomes part of the record."""
        with (self.folder.parent / f"{name}.json").open("w") as report:
            return self.spawn(name, [self.lab, "load", *options, "--json"], stdout=report)

    def start_devnet(self, validators: int, program: Path | None = None, options: tuple[str, ...] = ()) -> None:
        shape = ["--validators", validators, *options, *["--private"] * self.is_closed]
        self.spawn("devnet", [program or self.tallyline, "devnet", "--dir", self.folder, *shape])
        manifest = self.folder / "devnet.json"
        if not wait_until(manifest.exists):
            raise NotSetUp(f"the devnet did not start: see {self.folder.parent}/devnet.log")
        self.become_auditor()
        for entry in json.loads(manifest.read_text())["nodes"]:
            node = Node(**{field: entry[field] for field in Node.__annotations__})
            self.nodes[str(node)] = node
        # No bank has opened the background load's accounts, and their pay-backs would go on after the recording.
        banks = self.named("bank")
        self.kill(banks)
        for config in (Path(bank.argv[-1]) for bank in banks):
            config.write_text("pay_back = false\n" + config.read_text())
        self.start(banks)
        if not wait_until(lambda: all(bank.is_ready() for bank in banks)):
            raise NotSetUp(f"a bank did not start again: see {self.folder}/logs")

    def become_auditor(self) -> None:
        self.environment |= become_auditor(Network.load(self.network), self.folder / "keys")

    def named(self, role: str, *indexes: int) -> list[Node]:
        return [node for node in self.nodes.values() if node.role == role and (not indexes or node.index in indexes)]

    @contextlib.contextmanager
    def fault(self, kind: str, nodes: list[Node], **notes):
        """A fault lasts from before its first act until all of its nodes say that they are ready again."""
        start = now()
        yield
        returned = now()
        self._await_return(nodes, kind, BACK_WITHIN_S)
        self.note_fault(kind, nodes, start, returned, **notes)

    def note_fault(self, kind: str, nodes: list[Node], start: int, returned: int, **notes) -> None:
        """It ends now. `returned` is when its nodes were started again, or thawed."""
        self.journal.write(
            "fault", kind=kind, nodes=list(map(str, nodes)), start=start, end=now(), returned=returned, **notes
        )

    def _await_return(self, nodes: list[Node], kind: str, allowed_s: float) -> None:
        def missing() -> list[str]:
            return [str(node) for node in nodes if str(node) not in self.retired and not self.is_back(node)]

        due = now() + int(allowed_s * SECOND)
        if not (awaited := missing()):
            return
        if wait_until(lambda: not missing(), allowed_s + OVERTIME_S):
            self.journal.note_if_overdue(f"the return of {awaited} after {kind}", due)
        else:
            self.journal.write("not back", nodes=missing(), kind=kind)

    def stay_away(self, nodes: list[Node], seconds: float) -> None:
        """Waits, and records a time in which these nodes certainly received nothing."""
        time.sleep(0.1)
        start = now()
        time.sleep(seconds)
        self.journal.write("away", nodes=list(map(str, nodes)), start=start, end=now())

    def signal(self, nodes: list[Node], number: int) -> None:
        for node in nodes:
            if node.is_alive():
                node.pid.signal(number)

    def kill(self, nodes: list[Node]) -> None:
        self._note_exits([node.pid for node in nodes])
        self.signal(nodes, signal.SIGKILL)
        wait_until(lambda: not any(node.is_alive() for node in nodes), step_s=0.005)

    def exit_code(self, node: Node) -> int | None:
        """Of a node that the rig itself started, once it has ended."""
        return next(child.poll() for child in reversed(self._children) if child.pid == node.pid)

    def start(self, nodes: list[Node], config: Path | None = None, **options) -> None:
        for node in nodes:
            with contextlib.ExitStack() as files:
                argv, output = node.argv[:-1] + [config] if config else node.argv, {}
                if node.role == "reader":  # Each of its lives has a file in the record.
                    life = len(list(self.folder.parent.glob(f"{node}.*.jsonl")))
                    output["stdout"] = files.enter_context((self.folder.parent / f"{node}.{life}.jsonl").open("w"))
                node.pid = Pid(self.keep_running(str(node), argv, **options, **output).pid)

    def snapshot(self, nodes: list[Node]) -> None:
        with self.fault("snapshot", nodes):
            self.copy_at_one_instant(nodes, [Path(node.data) for node in nodes])

    def copy_at_one_instant(self, nodes: list[Node], folders: list[Path]) -> None:
        self.signal(nodes, signal.SIGSTOP)
        time.sleep(0.05)
        for folder in folders:
            shutil.copytree(folder, f"{folder}.old")
        self.signal(nodes, signal.SIGCONT)

    def roll_back(self, nodes: list[Node]) -> None:
        for node in nodes:
            shutil.rmtree(node.data)
            os.rename(f"{node.data}.old", node.data)

    def wipe(self, nodes: list[Node]) -> None:
        for node in nodes:
            shutil.rmtree(node.data)
            os.mkdir(node.data)

    def edited_config(self, node: Node, edits: dict[str, str], network_edits: dict[str, str] | None = None) -> Path:
        """A copy of a node's config, and of the network file as that node sees it, with some text replaced."""
        config = self.folder / "config" / f"{node}-edited.toml"
        network = self.folder / f"network-of-{node}.toml"
        _copy_edited(self.network, network, network_edits or {})
        _copy_edited(Path(node.argv[-1]), config, edits | {"network.toml": network.name})
        return config

    def reconfigure(self, nodes: list[Node], table: str, settings: dict, edits=None, network_edits=None) -> None:
        """Starts them again, and from now on, with one more table and some edits in their config."""
        self.kill(nodes)
        for node in nodes:
            config = self.edited_config(node, edits or {}, network_edits)
            with config.open("a") as file:
                file.write(f"\n[{table}]\n" + "".join(f"{key} = {value}\n" for key, value in settings.items()))
            node.argv[-1] = str(config)
        self.start(nodes)
        if not wait_until(lambda: all(node.is_ready() for node in self.nodes.values())):
            raise NotSetUp(f"a node did not take {settings}: see {self.folder}/logs")

    def note_who_is_not_ready(self) -> None:
        self._await_return(list(self.nodes.values()), "the end", 0)


def _copy_edited(source: Path, target: Path, edits: dict[str, str]) -> None:
    text = source.read_text()
    for old, new in edits.items():
        text = text.replace(old, new)
    target.write_text(text)
