"""A network of real processes on this machine, and the faults that can be done to it from outside."""

import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from ..check.history import indexes
from ..journal import LIES, now
from ..local.rig import free_ports, wait_until
from ..protocol.network import Network
from ..record.session import SDK_CLIENT

PROGRAMS = Path(os.environ.get("PROGRAMS", "target/release")).resolve()
TALLYLINE, LAB = str(PROGRAMS / "tallyline"), str(PROGRAMS / "tallyline-lab")
# Only `tallyline-lab host` can do these, so with any of them it runs the validators and witnesses.
HOSTED = LIES | {"power_loss", "cut", "slow", "slow_disk", "skew"}
ABSENT = {"kill", "pause", "empty_disk", "old_disk", "power_loss"}


class SetUpBroke(Exception):
    pass


def sleep_until(time_us: float) -> None:
    time.sleep(max(0, time_us - now()) / 1e6)


def call(method: str, url: str, body=None, token=None, timeout_s: float = 3) -> tuple[int, dict]:
    """The status is 0 if there was no answer."""
    host, _, path = url.removeprefix("http://").partition("/")
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    connection = http.client.HTTPConnection(host, timeout=timeout_s)
    try:
        connection.request(method, "/" + path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        content = answer.read()
        return answer.status, json.loads(content) if content[:1] in (b"{", b"[") else {"text": content.decode()}
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


def stolen() -> tuple[int, int]:
    """The ticks that a hypervisor has taken from this process's cores, and all their ticks."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [
        list(map(int, row[1:9])) for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in own
    ]
    return sum(row[7] for row in rows), sum(map(sum, rows))


def own_memory_mib(process: subprocess.Popen) -> int:
    """Without the files that it has mapped, which the kernel can take back. It is 0 once the process has ended."""
    with contextlib.suppress(OSError):
        if found := re.search(r"RssAnon:\s+(\d+) kB", Path(f"/proc/{process.pid}/status").read_text()):
            return int(found[1]) // 1024
    return 0


def snapshot(folder: Path) -> dict[Path, bytes | None]:
    paths = (path for path in sorted(folder.rglob("*")) if not path.is_socket())
    return {path: path.read_bytes() if path.is_file() else None for path in paths}


def roll_back(folder: Path, files: dict[Path, bytes | None]) -> None:
    """In place, so that the files keep their identity, as they do in a snapshot of a disk."""
    for path in sorted(set(folder.rglob("*")) - files.keys(), reverse=True):
        path.rmdir() if path.is_dir() else path.unlink()
    for path, content in files.items():
        path.mkdir(exist_ok=True) if content is None else path.write_bytes(content)


def nodes(role: str, indexes) -> list[str]:
    return [f"{role}-{index}" for index in indexes]


@dataclass
class Fault:
    at_s: float
    for_s: float
    kind: str
    nodes: list[str]
    more: dict = field(default_factory=dict)


class Net:
    """`away` has (node, kind, start, restarted, ready again) for every fault that was done."""

    def __init__(self, folder: Path, validators: int, gateways=2, archives=3, settings=(), faults=(), deliveries=0):
        self.folder, self.dir, self.faults = folder, folder / "net", list(faults)
        self.file = self.dir / "network.toml"
        self.hosted = any(fault.kind in HOSTED for fault in self.faults)
        self.argv, self.http, self.running, self.away, self.crashes = {}, {}, {}, [], []
        self.children, self.closed, self.story = [], False, []
        # When a node that the host was to kill at some time was first seen to be dead.
        self.gone: dict[tuple[str, int], int] = {}
        # Called with a bank that has lost both its folders, and when, once it has been started again.
        self.on_restore = lambda name, start: None
        ports = 3 * (2 * validators + gateways + archives + deliveries + 2)
        plan = [LAB, "plan", "--dir", self.dir, "--validators", validators, "--gateways", gateways, "--banks", 2]
        plan += ["--archives", archives, "--base-port", os.environ.get("BASE_PORT") or free_ports(ports)]
        services = ["gateway", "archive", "bank"] + ["delivery"] * bool(deliveries)
        plan += ["--deliveries", deliveries, "--on=validator=127.0.0.1", *(f"--on={it}=127.0.0.2" for it in services)]
        # No bank has opened the accounts that the lab pays, and all of this machine's clients have one address.
        always = ["bank.pay_back=false", *(f"{r}.http.requests_per_second=0" for r in services)]
        done = subprocess.run(
            [
                *map(str, plan),
                *(f"--set={s}" for s in dict((s.partition("=")[0], s) for s in (*always, *settings)).values()),
            ],
            capture_output=True,
        )
        if done.returncode:
            raise SetUpBroke(done.stderr.decode())
        for config in sorted((self.dir / "config").iterdir()):
            role = config.stem.rpartition("-")[0]
            host = "127.0.0.1" if role in ("validator", "witness") else "127.0.0.2"
            config.write_text(config.read_text().replace("0.0.0.0", host))
            self.argv[config.stem] = [TALLYLINE, role, "--config", config]
            self.http[config.stem] = "http://" + tomllib.loads(config.read_text())["http"]["listen"]
        self.network = Network.load(self.file)

    def __enter__(self) -> "Net":
        try:
            for name in sorted(self.http, reverse=True):
                if not self._is_hosts(name):
                    if indexes([name], "validator", "witness"):
                        subprocess.run([*self.argv[name], "--create-log"], capture_output=True, check=True, timeout=20)
                    self.start(name)
            if self.hosted:
                self._start_host()
            if not wait_until(lambda: all(map(self.is_ready, self.http)), 60):
                raise SetUpBroke(f"not ready: {[name for name in self.http if not self.is_ready(name)]}")
            if self.note_crashes():
                raise SetUpBroke(self.crashes[0])
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_) -> None:
        self.closed = True
        for child in self.children:
            if child.poll() is None:
                with contextlib.suppress(ProcessLookupError):
                    # The host ends its own nodes.
                    child.terminate() if child is self.running.get("host") else child.kill()
        for child in self.children:
            child.wait()

    def _is_hosts(self, name: str) -> bool:
        return self.hosted and bool(indexes([name], "validator", "witness"))

    def _start_host(self) -> None:
        schedule = []
        for fault in self.faults:
            whom = {
                f"{role}{s}": sorted(indexes(fault.nodes, role)) for role, s in (("validator", "s"), ("witness", "es"))
            }
            if any(whom.values()):
                schedule.append({"at_s": fault.at_s, "for_s": fault.for_s, "kind": fault.kind, **whom, **fault.more})
        (self.folder / "faults.json").write_text(json.dumps(schedule))
        argv = [
            LAB,
            "host",
            "--dir",
            self.dir,
            "--host=127.0.0.1",
            "--faults",
            self.folder / "faults.json",
            "--kill-at-end",
        ]
        self.running["host"] = self.spawn("host", argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not self.running["host"].stdout.readline():
            raise SetUpBroke("the lab's host did not start")

    def spawn(self, name: str, argv: list, **options) -> subprocess.Popen:
        if self.closed:
            raise SystemExit
        with (self.dir / "logs" / f"{name}.log").open("a") as log:
            child = subprocess.Popen(list(map(str, argv)), **{"stdout": log, "stderr": log} | options)
        self.children.append(child)
        return child

    def start(self, name: str) -> None:
        if name.startswith("reader"):
            number = len(list(self.folder.glob(f"{name}.*.jsonl")))
            with (self.folder / f"{name}.{number}.jsonl").open("w") as out:
                self.running[name] = self.spawn(name, self.argv[name], stdout=out)
        else:
            self.running[name] = self.spawn(name, self.argv[name])

    def add_reader(self, name: str, *options) -> None:
        self.argv[name] = [
            TALLYLINE,
            "follow",
            "--network",
            self.file,
            "--json",
            "--evidence",
            self.folder / "evidence",
            *options,
        ]

    def kill(self, names: list[str]) -> None:
        victims = {name: self.running.pop(name) for name in names if name in self.running}
        for name, process in victims.items():
            if process.poll() is not None:
                self.crashes.append(f"{name} exited with {process.returncode}: {self.last_words(name)}")
            process.kill()
        for process in victims.values():
            process.wait()

    def last_words(self, name: str) -> str:
        return ((self.dir / "logs" / f"{name}.log").read_text().splitlines() or [""])[-1][-300:]

    def signal(self, names: list[str], number: int) -> None:
        for name in names:
            self.running[name].send_signal(number)

    def is_ready(self, name: str) -> bool:
        return name not in self.http or call("GET", f"{self.http[name]}/ready", timeout_s=1)[0] == 200

    def data(self, name: str, which: str = "data") -> Path:
        return self.dir / which / name

    def command(self, *arguments, timeout_s: float = 60, nice=False, network=None, on_start=None, sdk=False) -> dict:
        """Runs `tallyline`, or the SDK in its place. At the timeout it is killed with no warning."""
        argv = ["env", "RAYON_NUM_THREADS=1", "nice"] * nice + (["node", SDK_CLIENT] if sdk else [TALLYLINE])
        argv += [*arguments, "--network", network or self.file, "--json"]
        asked, pipe = now(), subprocess.PIPE
        process = self.spawn("commands", argv, stdout=pipe, stderr=pipe, text=True, cwd=self.folder)
        on_start and on_start(process)
        try:
            out, error = process.communicate(timeout=timeout_s)
        except subprocess.TimeoutExpired:
            process.kill()
            out, error = process.communicate()
        lines = [json.loads(line) for line in out.splitlines() if line.startswith("{") and line.endswith("}")]
        result = {"arguments": list(map(str, arguments)), "code": process.returncode, "lines": lines}
        return result | {"error": error[-600:], "asked": asked, "at": now()}

    def carry_out_faults(self, zero: int) -> list[threading.Thread]:
        self.zero = zero
        if self.hosted:
            self.running["host"].stdin.write(f"{zero // 10**6}\n".encode())
            self.running["host"].stdin.flush()
        threads = [threading.Thread(target=self._carry_out, args=[fault], daemon=True) for fault in self.faults]
        for thread in threads:
            thread.start()
        return threads

    def _carry_out(self, fault: Fault) -> None:
        if fault.kind == "chaos":
            return self._chaos(fault)
        if fault.kind == "disks_in_turn":
            return self._disks_in_turn(fault)
        own, kind = [name for name in fault.nodes if not self._is_hosts(name)], fault.kind
        both = fault.more.get("folder") == "both"
        folders = [
            self.data(name, which)
            for name in own
            for which in (("data", "mirrors") if both else [fault.more.get("folder", "data")])
        ]
        if kind == "old_disk" and own:
            sleep_until(self.zero + fault.more["snapshot_at_s"] * 1e6)
            start = now()
            self.signal(own, signal.SIGSTOP)
            time.sleep(0.05)
            for folder in folders:
                shutil.copytree(folder, f"{folder}.old")
            self.signal(own, signal.SIGCONT)
            self.away += [(name, "snapshot", start, now(), now()) for name in own]
        sleep_until(self.zero + fault.at_s * 1e6)
        start = now()
        self.signal(own, signal.SIGSTOP) if kind == "pause" else self.kill(own)
        for folder in folders if kind in ("empty_disk", "old_disk") else ():
            shutil.rmtree(folder)
            os.rename(f"{folder}.old", folder) if kind == "old_disk" else folder.mkdir()
        if kind in ABSENT - {"pause"}:
            self._see_gone([name for name in fault.nodes if name not in own], start, start + fault.for_s * 1e6)
        sleep_until(start + fault.for_s * 1e6)
        end = now()
        for name in own:
            self.signal([name], signal.SIGCONT) if kind == "pause" else self.start(name)
            both and self.on_restore(name, start)
        waiting, deadline = set(fault.nodes), now() + 90 * 10**6
        while waiting and not self.closed:
            for name in sorted(waiting):
                if kind not in ABSENT or self.is_ready(name) or now() > deadline:
                    waiting.remove(name)
                    # One that is only a little slow is not out.
                    self.away.append(
                        (
                            name,
                            "lag"
                            if fault.more.get("delay_ms", fault.for_s * 1000 if kind == "pause" else 1000) <= 700
                            else kind,
                            start,
                            end,
                            now(),
                        )
                    )
            time.sleep(0.05)

    def _see_gone(self, names: list[str], start: int, until: float) -> None:
        """The lab's host kills one node at a time, which for dozens of them takes seconds."""
        while (alive := [name for name in names if (name, start) not in self.gone]) and now() < until:
            for address, name in ((urlsplit(self.http[name]), name) for name in alive):
                try:
                    socket.create_connection((address.hostname, address.port), 0.2).close()
                except ConnectionRefusedError:
                    self.gone[name, start] = now()
                except OSError:
                    pass
            time.sleep(0.02)

    def _disks_in_turn(self, fault: Fault) -> None:
        """Each disk is replaced as soon as the node before it is ready again."""
        sleep_until(self.zero + fault.at_s * 1e6)
        for name in itertools.cycle(fault.nodes):
            if now() > self.zero + (fault.at_s + fault.for_s) * 1e6 or not all(
                wait_until(lambda: self.is_ready(n), 90) for n in fault.nodes
            ):
                return
            self._carry_out(Fault((now() - self.zero) / 1e6, 0.1, "empty_disk", [name]))
            self.story.append(f"empty_disk {name}, ready at {(now() - self.zero) / 1e6:.2f}")
            time.sleep(fault.more.get("rest_s", 0))

    def _chaos(self, fault: Fault) -> None:
        """One fault after another, each as soon as these nodes are ready again, and often a crash in mid-recovery."""
        rng, group = random.Random(f"{fault.more['seed']} {fault.nodes}"), fault.nodes
        disks = [(name, folder) for name in group for folder in ("data", "mirrors") if self.data(name, folder).exists()]
        sleep_until(self.zero + fault.at_s * 1e6)
        while now() < self.zero + (fault.at_s + fault.for_s) * 1e6:
            (name, which), kind = (
                rng.choice(disks),
                rng.choice(fault.more.get("kinds", ["kill", "pause", "empty_disk", "old_disk"])),
            )
            folder, start = self.data(name, which), now()
            old = folder.with_suffix(".old")
            if kind == "pause" or (kind == "old_disk" and not old.exists()):
                self.signal([name], signal.SIGSTOP)
                time.sleep(rng.uniform(0.1, 3) if kind == "pause" else 0.05)
                if kind == "old_disk":
                    kind, _ = "snapshot", shutil.copytree(folder, old)
                end = now()
                self.signal([name], signal.SIGCONT)
            else:
                self.kill([name])
                if kind != "kill":
                    shutil.rmtree(folder)
                    old.rename(folder) if kind == "old_disk" else folder.mkdir()
                time.sleep(rng.choice([0, 0.3, 2.5]))
                end = now()
                self.start(name)
                while rng.random() < 0.5:
                    time.sleep(rng.uniform(0.01, 0.5))
                    self.kill([again := rng.choice(group)])
                    self.start(again)
                    self.away.append((again, "crash in recovery", start, start, now()))
            time.sleep(0.1)
            is_back = wait_until(lambda: all(map(self.is_ready, group)), 40)
            self.away += [(each, kind if each == name else "waits", start, end, now()) for each in group]
            self.story.append(
                f"{(start - self.zero) / 1e6:.2f} {kind} {folder.relative_to(self.dir)}, "
                f"ready at {(now() - self.zero) / 1e6:.2f}"
            )
            if not is_back:
                return
            time.sleep(rng.uniform(0, fault.more.get("rest_s", 1)))

    def note_crashes(self) -> list[str]:
        for name, process in list(self.running.items()):
            if process.poll() is not None:
                self.kill([name])
        for log in (self.dir / "logs").glob("*.log"):
            self.crashes += [f"{log.stem}: {line[:300]}" for line in log.read_text().splitlines() if "panicked" in line]
        return self.crashes
