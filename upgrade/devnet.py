"""A devnet that is run by the program of any version, and used only as that version's documents say."""

import json
import os
import re
import signal
import subprocess
import sys
import time
import tomllib
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

from blackbox.processes import Pid

Json = dict[str, Any]
T = TypeVar("T")
PATIENCE_S = 120


def until(what: str, attempt: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.2)
    return found


def ask(url: str, method: str = "GET", body: Json | None = None, token: str = "") -> Json | None:
    """The answer, if it is a success."""
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers, method=method)
    try:
        with urllib.request.urlopen(request, timeout=20) as answer:
            is_json = "json" in answer.headers.get("Content-Type", "")
            return dict(json.load(answer)) if is_json else {"text": answer.read().decode()}
    except (urllib.error.URLError, ConnectionError, TimeoutError):
        return None


class Devnet:
    def __init__(self, program: Path, folder: Path, base_port: int | None) -> None:
        self.program = program
        self.folder = folder
        self.options = ["--base-port", str(base_port)] if base_port else []
        self.nodes: list[Json] = []
        self.started: list[subprocess.Popen[bytes]] = []

    @contextmanager
    def running(self) -> Iterator[None]:
        manifest = self.folder / "devnet.json"
        try:
            self._start([str(self.program), "devnet", "--dir", str(self.folder), *self.options])
            until("the devnet is ready", manifest.exists)
            self.nodes = json.loads(manifest.read_text())["nodes"]
            yield
        finally:
            self.stop()

    def start_nodes(self, configs: list[Path]) -> None:
        """Starts nodes as their operators would, and waits until they are ready. Each file is named after its role."""
        for config in configs:
            role = config.stem.split("-")[0]
            argv = [str(self.program), role, "--config", str(config)]
            http = "http://" + tomllib.loads(config.read_text())["http"]["listen"]
            self.nodes.append({"role": role, "argv": argv, "http": http, "pid": self._start(argv)})
        until("the nodes are ready", lambda: all(ask(f"{node['http']}/ready") for node in self.nodes))

    def stop(self) -> None:
        for process in self.started:
            process.terminate()
        for process in self.started:
            process.wait()
        self._quote_the_dead()
        self.nodes, self.started = [], []

    def _quote_the_dead(self) -> None:
        """Prints the status and last words of each process that failed, since the folder will be removed."""
        log, meant = self.folder / "nodes.log", (0, -signal.SIGKILL, -signal.SIGTERM)
        dead: list[tuple[object, object, Path]] = [
            (it.args, it.returncode, log) for it in self.started if it.returncode not in meant
        ]
        said = log.read_text() if self.started else ""
        for name, status in re.findall(r"(\S+) ended with (?!signal: 9 |exit status: 0)([^.;]+)\. Its", said):
            dead.append((name, status, self.folder / "logs" / f"{name}.log"))
        for name, status, file in dead:
            print(f"{name} ended with {status}:", *file.read_text().splitlines()[-20:], sep="\n", file=sys.stderr)

    @contextmanager
    def without(self, nodes: list[Json]) -> Iterator[None]:
        """Kills these nodes, and afterwards starts them again."""
        self.kill(nodes)
        yield
        self.restart(nodes)

    def kill(self, nodes: list[Json]) -> None:
        """Returns once they have freed their ports and locks, which may be after they have stopped answering."""
        pids = [Pid(node["pid"]) for node in nodes]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        until("the nodes are gone", lambda: not any(pid.is_alive() for pid in pids))

    def terminate(self, node: Json) -> None:
        """Stops a node that `start_nodes` or `restart` began."""
        [process] = [it for it in self.started if it.pid == node["pid"]]
        process.terminate()
        if process.wait(PATIENCE_S) != 0:
            raise RuntimeError(f"{node['argv']} ended with {process.returncode}")

    def restart(self, nodes: list[Json]) -> None:
        for node in nodes:
            node["pid"] = self._start(node["argv"])
        validators = [node for node in nodes if node["role"] == "validator"]
        until("the validators are ready", lambda: all(ask(f"{node['http']}/ready") for node in validators))

    def of(self, role: str) -> list[Json]:
        return [node for node in self.nodes if node["role"] == role]

    def run(self, *words: object, expect: int = 0) -> list[Json]:
        """Runs `tallyline WORDS --json` in the devnet's folder, and returns the lines that it prints."""
        line = [str(word) for word in (self.program, *words, "--json")]
        ran = subprocess.run(line, cwd=self.folder, capture_output=True, text=True, timeout=PATIENCE_S)
        if ran.returncode != expect:
            raise RuntimeError(f"{' '.join(line)} ended with {ran.returncode}: {ran.stdout}{ran.stderr}")
        return [json.loads(printed) for printed in ran.stdout.splitlines()]

    def wallet(self, name: str, *words: object, expect: int = 0) -> list[Json]:
        return self.run(*words, "--network", "network.toml", "--wallet", f"wallets/{name}", expect=expect)

    def ask_bank(self, bank: int, path: str, method: str = "GET", body: Json | None = None) -> Json:
        """Asks as the bank's operator, until it answers."""
        token = (self.folder / f"keys/bank-{bank}.token").read_text().strip()
        url = f"{self.of('bank')[bank]['http']}/v1/{path}"
        return until(f"the bank takes {path}", lambda: ask(url, method, body, token))

    def order(self, bank: int, path: str, body: Json | None = None, method: str = "PUT") -> Json:
        return self.ask_bank(bank, f"accounts/{path}", method, body)

    def _start(self, argv: list[str]) -> int:
        with (self.folder / "nodes.log").open("a") as log:
            self.started.append(subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=log))
        return self.started[-1].pid
