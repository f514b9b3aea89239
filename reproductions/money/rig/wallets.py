"""The Rust wallet and the SDK's, behind one interface. Either can be killed, and its folder changed, at any moment."""

import contextlib
import functools
import itertools
import json
import os
import queue
import subprocess
import threading
from pathlib import Path

from blackbox.local import build_sdk

from .network import FOLDER, TALLYLINE, Snapshot, begin, empty, frozen, must, note, spawn

PIPE = subprocess.PIPE


@functools.cache
def sdk_dist() -> str:
    """SDK names the `dist` of another build."""
    if not os.environ.get("SDK"):
        build_sdk()
    return Path(os.environ.get("SDK", "sdk/typescript/dist")).resolve().as_uri()


def json_lines(lines):
    """A process that is killed may leave half a line."""
    return (json.loads(line) for line in lines if line.startswith("{") and line.endswith("}\n"))


class Wallet:
    """`ask` gives an order and returns the last answer, which has an `error` if it failed. A shop's wallet also runs a till."""

    def __init__(self, name: str, bank: int, network: Path, is_shop: bool = False, has_mirror: bool = False):
        self.name, self.bank, self.network, self.is_shop = name, bank, network, is_shop
        self.folder, self.log = FOLDER / name, FOLDER / f"{name}.log"
        self.mirror = FOLDER / f"{name}-mirror" if has_mirror else None
        self.mirror and self.mirror.mkdir()
        self.account = json.loads(must("wallet", "create", *self.place(), "--bank", bank))["account"]
        self.key = (self.folder / "key.toml").read_bytes()
        # While the lock is held, no process starts.
        self.lock, self.processes, self.resident = threading.RLock(), [], None
        self.on_taking, self.on_answer = lambda taking: None, lambda answer: None
        self.has_run_till, self.crashes = False, []

    def place(self) -> list:
        return ["--network", self.network, "--wallet", self.folder, "--json"]

    def ask(self, order: str, patience_s: int = 3, **given) -> dict:
        self.wake()
        answer = self.carry_out(order, patience_s, given)
        note(f"{self.name} {order} {given}: { {key: it for key, it in answer.items() if key not in ('uri', 'payer', 'payee')} }")
        self.on_answer(answer)
        return answer

    def spawn(self, argv: list, **options) -> subprocess.Popen:
        with self.lock, self.log.open("a") as log:
            self.processes = [it for it in self.processes if it.poll() is None]
            self.processes.append(spawn(argv, **{"stdout": PIPE, "stderr": log} | options))
            return self.processes[-1]

    def wake(self) -> None:
        """Starts the process that stays, unless it runs."""
        with self.lock:
            if self.resident and self.resident.poll() is not None:
                self.crashes.append(
                    f"{self.name} stopped by itself, with {self.resident.returncode}: {self.log.read_text()[-300:].strip()}"
                )
                self.resident = None
            if not self.resident and (resident := self.start()):
                self.resident = resident
                begin(self.listen, resident)

    def listen(self, resident: subprocess.Popen) -> None:
        for line in json_lines(resident.stdout):
            self.has_run_till |= resident is self.resident
            if "ticket" in line:
                resident.tickets.pop(line.pop("ticket")).put(line)
            else:
                self.on_taking(line)

    @contextlib.contextmanager
    def killed(self):
        with self.lock:
            for process in self.processes:
                process.kill()
            for process in self.processes:
                process.wait()
            self.resident, self.has_run_till = None, False
            yield

    def snapshot(self, folder: Path) -> Snapshot:
        with self.lock, frozen(self.processes):
            return Snapshot(folder)

    def lose_all_but_the_key(self) -> None:
        empty(self.folder)
        (self.folder / "key.toml").touch(0o600)
        (self.folder / "key.toml").write_bytes(self.key)


class Rust(Wallet):
    def start(self) -> subprocess.Popen | None:
        if self.mirror:
            # The folder may have been lost, and only it names the mirror.
            self.carry_out("request", 3, {"label": "opening", "amount": 1, "expires_s": 1})
        return self.spawn([TALLYLINE, "wallet", "watch", *self.place()]) if self.is_shop else None

    def carry_out(self, order: str, patience_s: int, given: dict) -> dict:
        patience = f" --timeout-s {patience_s}"
        words = {
            "pay": "pay --to {to} --amount {amount} --reference {reference}" + patience,
            "pay_request": "pay --request {uri}" + patience,
            "refund": "refund --payment {payment} --amount {amount} --number {number}" + patience,
            "cancel": "wallet cancel {id}" + patience,
            "request": "request --reference {label} --amount {amount} --expires-in-s {expires_s}"
            + f" --mirror {self.mirror}" * bool(self.mirror),
            "balance": "wallet balance",
        }.get(order, f"wallet {order}" + patience)
        process = self.spawn([TALLYLINE, *words.format(**given).split(), *self.place()], stderr=PIPE)
        try:
            out, error = process.communicate(timeout=3 * patience_s + 20)
        except subprocess.TimeoutExpired:
            process.kill()
            out, error = process.communicate()
        if "panicked" in error:
            self.crashes.append(f"{self.name} {order}: {error[-300:]}")
        answer = [{}, *json_lines(out.splitlines(keepends=True))][-1]
        return answer | ({"error": f"exit {process.returncode}: {error.strip()[-300:]}"} if process.returncode else {})


class Sdk(Wallet):
    numbers = itertools.count()

    def start(self) -> subprocess.Popen:
        program = [Path(__file__).with_name("sdk.mjs"), sdk_dist(), self.network, self.folder, "shop" if self.is_shop else "payer"]
        resident = self.spawn(["node", *program, *[self.mirror] * bool(self.mirror)], stdin=PIPE, bufsize=1)
        resident.tickets = {}
        return resident

    def carry_out(self, order: str, patience_s: int, given: dict) -> dict:
        answers, ticket = queue.Queue(), next(self.numbers)
        with self.lock, contextlib.suppress(OSError):
            if resident := self.resident:
                resident.tickets[ticket] = answers
                resident.stdin.write(json.dumps({"ticket": ticket, "order": order, "patience_s": patience_s, **given}) + "\n")
        for _ in range(10 * (3 * patience_s + 20)):
            with contextlib.suppress(queue.Empty):
                return answers.get(timeout=0.1)
            if not resident or resident.poll() is not None:
                break
        return {"error": "no answer"}
