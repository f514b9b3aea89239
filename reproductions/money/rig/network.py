"""A network that is formed as docs/operations.md says, with every node a process, and disks that can be put back."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

from blackbox.local.rig import free_ports
from blackbox.protocol.network import Network

TALLYLINE = Path(os.environ.get("PROGRAMS", "target/release")).resolve() / "tallyline"
ROLES = {"witness": 6, "validator": 6, "archive": 3, "gateway": 2, "bank": 2}
CHILDREN, BROKEN, BEGAN = [], [], time.monotonic()
FOLDER = Path(tempfile.mkdtemp(prefix="tallyline-money-"))
STORY = (FOLDER / "story.log").open("w", buffering=1)


class Bug(Exception):
    """A promise was broken."""


def main(story) -> None:
    """`story()` raises Bug, or returns what it saw."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        last, code = f"ok: {story()}", 0
    except Bug as bug:
        last, code = f"BUG: {bug}", 1
    except BaseException as error:
        traceback.print_exc()
        last, code = f"the set-up broke: {error!r}", 2
    if BROKEN:
        last, code = f"the set-up broke: {BROKEN[0]!r}", 2
    BROKEN.append("the run is over")
    for child in CHILDREN:
        child.kill()
    time.sleep(0.3)
    if keep := os.environ.get("KEEP"):
        subprocess.run(["cp", "-aT", FOLDER, keep])
    shutil.rmtree(FOLDER, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)


def note(what: str) -> None:
    STORY.write(f"{time.monotonic() - BEGAN:7.2f} {time.time():.3f} {what}\n")


def begin(work, *arguments) -> threading.Thread:
    """A thread whose failure spoils the run."""

    def guarded():
        try:
            work(*arguments)
        except Exception as error:
            BROKEN or traceback.print_exc()
            BROKEN.append(error)

    thread = threading.Thread(target=guarded, daemon=True)
    thread.start()
    return thread


def together(work, items) -> None:
    for thread in [begin(work, item) for item in items]:
        thread.join()


def spawn(argv: list, **options) -> subprocess.Popen:
    if BROKEN:
        raise RuntimeError(BROKEN[0])
    CHILDREN.append(child := subprocess.Popen(list(map(str, argv)), text=True, **options))
    return child


def tallyline(*words, timeout_s: float = 120) -> subprocess.CompletedProcess:
    done = subprocess.run([TALLYLINE, *map(str, words)], capture_output=True, text=True, timeout=timeout_s)
    note(f"tallyline {' '.join(map(str, words))}: exit {done.returncode} {done.stderr.strip()[-400:]}")
    return done


def must(*words) -> str:
    if (done := tallyline(*words)).returncode:
        raise RuntimeError(f"tallyline {words[0]}: {done.stderr.strip()}")
    return done.stdout


def until(holds, seconds: float, step_s: float = 0.1):
    deadline = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < deadline:
        time.sleep(step_s)
    return answer


def expect(holds, what: str, seconds: float = 400) -> None:
    """What a document says will happen."""
    if not until(holds, seconds):
        raise Bug(f"it never happened that {what}")
    note(f"SEEN {what}")


def call(method: str, url: str, body=None, token: str | None = None, timeout_s: float = 5) -> tuple[int, dict]:
    """The status is 0 if there was no answer."""
    host, _, path = url.removeprefix("http://").partition("/")
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    with contextlib.closing(http.client.HTTPConnection(host, timeout=timeout_s)) as connection:
        try:
            connection.request(method, "/" + path, body and json.dumps(body), headers)
            answer = connection.getresponse()
            content = answer.read()
            return answer.status, json.loads(content) if content[:1] in (b"{", b"[") else {"text": content.decode()}
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}


@contextlib.contextmanager
def frozen(processes):
    """Their files are then as a crash would leave them."""

    def is_still(process) -> bool:
        with contextlib.suppress(OSError):
            tasks = Path(f"/proc/{process.pid}/task").iterdir()
            return all((task / "stat").read_text().rpartition(")")[2].split()[0] in "TZX" for task in tasks)
        return process.poll() is not None

    for process in processes:
        process.send_signal(signal.SIGSTOP)
    until(lambda: all(map(is_still, processes)), 10, 0.002)
    try:
        yield
    finally:
        for process in processes:
            process.send_signal(signal.SIGCONT)


class Snapshot:
    """Of some folders. Hard links keep the very files, so that putting them back leaves no sign, as with a disk's snapshot."""

    def __init__(self, *folders: Path):
        self.folders, self.links, self.files = folders, Path(tempfile.mkdtemp(dir=FOLDER, prefix="snapshot-")), {}
        self.name = self.links.name
        self.inner = [path for folder in folders for path in folder.rglob("*") if path.is_dir()]
        for number, path in enumerate(path for folder in folders for path in folder.rglob("*") if path.is_file()):
            os.link(path, link := self.links / str(number))
            self.files[path] = link, path.read_bytes()

    def put_back(self, silently: bool = True) -> None:
        """Otherwise as new files, as from a backup."""
        empty(*self.folders)
        for folder in self.inner:
            folder.mkdir(parents=True, exist_ok=True)
        for path, (link, content) in self.files.items():
            os.link(link, path) if silently else path.touch(link.stat().st_mode)
            path.write_bytes(content)


def empty(*folders: Path) -> None:
    for folder in folders:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir(parents=True)


def flip(file: Path, at: int) -> None:
    """One bit, in place."""
    note(f"byte {at} of {file} is damaged")
    with file.open("r+b") as handle:
        os.pwrite(handle.fileno(), bytes([os.pread(handle.fileno(), 1, at)[0] ^ 1]), at)


class Node:
    def __init__(self, role: str, index: int, home: Path):
        self.role, self.index, self.home, self.name = role, index, home, f"{role}-{index}"
        self.config, self.log, self.process = home / f"{role}.toml", home / f"{role}.log", None
        settings = tomllib.loads(self.config.read_text())
        self.http, self.data = "http://" + settings["http"]["listen"], home / settings["data"]
        self.mirror = home / settings["mirror"] if role == "bank" else None
        self.read_to, self.crashes = 0, []

    def configure(self, **settings) -> None:
        """Sets keys, or takes out those that are None."""
        kept = [line for line in self.config.read_text().splitlines() if line.partition(" =")[0] not in settings]
        new = [f"{key} = {json.dumps(value)}" for key, value in settings.items() if value is not None]
        self.config.write_text("\n".join(new + kept) + "\n")

    def start(self, **environment) -> "Node":
        note(f"{self.name} starts")
        with self.log.open("a") as log:
            self.read_to = log.tell()
            self.process = spawn([TALLYLINE, self.role, "--config", self.config], stdout=log, stderr=log, env=os.environ | environment)
        return self

    def stop(self, number: int = signal.SIGKILL) -> int | None:
        """Returns its exit code. One that had ended unasked has crashed."""
        process, self.process = self.process, None
        if process and process.poll() is not None:
            self.crashes.append(f"{self.name} stopped by itself, with {process.returncode}: {self.said()[-300:].strip()}")
        if process:
            note(f"{self.name} is stopped")
            process.send_signal(number)
            return process.wait()

    def has_ended(self) -> bool:
        """For a stop that is expected."""
        if self.process and self.process.poll() is not None:
            self.process = None
        return not self.process

    def said(self) -> str:
        """Since it was last started."""
        return self.log.read_bytes()[self.read_to :].decode(errors="replace")

    def is_ready(self) -> bool:
        return call("GET", f"{self.http}/ready", timeout_s=2)[0] == 200

    def expect_ready(self) -> None:
        expect(self.is_ready, f"{self.name} is ready")

    def expect_to_say(self, words: str) -> None:
        expect(lambda: words in self.said(), f"{self.name} logs `{words}`")

    def metric(self, name: str) -> float | None:
        lines = call("GET", f"{self.http}/metrics")[1].get("text", "").splitlines()
        return next((float(line.split()[-1]) for line in lines if line.split()[0] == f"tallyline_{name}"), None)


class Net:
    """Six members. Each runs a validator and a witness, and the first few an archive, a gateway and a bank."""

    def __init__(self):
        self.file, self.nodes, self.views = FOLDER / "network.toml", {role: [] for role in ROLES}, 0
        base = free_ports(12 * 7)
        self.ports = iter(range(base, base + 12 * 7, 2))
        homes = [self.join(index, [role for role, count in ROLES.items() if index < count]) for index in range(6)]
        must("network", "assemble", "--name", "money", "--currency", "EUR", "--out", self.file, *(it / "public.toml" for it in homes))
        for home in homes:
            shutil.copy(self.file, home)
            must("member", "check", "--dir", home)
        self.witnesses, self.validators, self.archives, self.gateways, self.banks = self.nodes.values()
        self.network, self.entries = Network.load(self.file), tomllib.loads(self.file.read_text())

    def join(self, index: int, roles: list[str]) -> Path:
        home = FOLDER / f"member-{index}"
        options = [word for role in roles for word in (f"--{role}", f"127.0.0.1:{next(self.ports)}")]
        # Programs from before there was such an option can be tried too.
        if "bank" in roles and "--one-disk" in must("member", "init", "--help"):
            options.append("--one-disk")
        must("member", "init", "--dir", home, "--name", home.name, "--data", "data", *options)
        for role in roles:
            self.nodes[role].append(Node(role, len(self.nodes[role]), home))
        return home

    def all(self) -> list[Node]:
        return [node for nodes in self.nodes.values() for node in nodes]

    def start(self) -> "Net":
        for node in self.witnesses + self.validators:
            must(node.role, "--config", node.config, "--create-log")
        for node in self.all():
            node.start()
        if not until(lambda: all(node.is_ready() for node in self.all()), 90):
            raise RuntimeError(f"not ready: {[node.name for node in self.all() if not node.is_ready()]}")
        return self

    def shorten_retention(self, seconds: int) -> "Net":
        """Before the start. Validators then prune within a run, and leave the archives with the only copies."""
        for validator, witness in zip(self.validators, self.witnesses):
            validator.configure(retention_s=seconds, **{"tuning.checkpoint_cycle_kib": 64, "tuning.segment_kib": 32})
            witness.configure(segment_kib=32)
        return self

    def outlast_retention(self) -> None:
        """Waits until no validator has anything that it has now."""
        files = [file for validator in self.validators for file in validator.data.glob("*.log")]
        expect(lambda: not any(file.exists() for file in files), "the validators have pruned")

    def view(self, changes: dict[str, str]) -> Path:
        """A network file with some addresses changed, which leaves the network's id as it is."""
        text, self.views = self.file.read_text(), self.views + 1
        for old, new in changes.items():
            text = text.replace(f'"{old}"', f'"{new}"')
        (path := FOLDER / f"view-{self.views}.toml").write_text(text)
        return path
