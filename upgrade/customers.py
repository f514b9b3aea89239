"""Wallets that pay one another without a pause, and a record of what each should own."""

import json
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from upgrade.devnet import Devnet

DEPOSIT = 1_000_000


class Customers:
    """Each pays one file of bills after another, and repeats it until it is paid, whatever is down. Holding its
    lock in `away` keeps it from its wallet."""

    def __init__(self, net: Devnet, count: int) -> None:
        self.net = net
        self.rows = 1
        self.paid = 0
        self.names = [f"customer-{number}" for number in range(count)]
        self.banks = {name: number % 2 for number, name in enumerate(self.names)}
        self.accounts = {
            name: str(net.wallet(name, "wallet", "create", "--bank", bank)[-1]["account"])
            for name, bank in self.banks.items()
        }
        self.owned = dict.fromkeys(self.names, DEPOSIT)
        self.away = {name: threading.Lock() for name in self.names}
        self._lock = threading.Lock()
        for name, bank in self.banks.items():
            net.order(bank, self.accounts[name])
            net.order(bank, f"{self.accounts[name]}/deposits/first", {"amount": str(DEPOSIT)})

    @contextmanager
    def paying(self) -> Iterator[None]:
        """It ends once every bill that was begun is paid."""
        stop = threading.Event()
        threads = [threading.Thread(target=self._pay, args=(name, stop), daemon=True) for name in self.names]
        for thread in threads:
            thread.start()
        yield
        stop.set()
        for thread in threads:
            thread.join()

    def move(self, name: str, amount: int) -> None:
        with self._lock:
            self.owned[name] += amount

    def _pay(self, name: str, stop: threading.Event) -> None:
        while not stop.is_set():
            others = [it for it in self.names if it != name]
            bills = [
                (random.choice(others), random.randint(1, 9), f"bill {random.randbytes(8).hex()}")
                for _ in range(self.rows)
            ]
            begun_at = time.time_ns() // 1000
            while not self._try(name, bills, begun_at):
                time.sleep(0.2)
            for payee, amount, _ in bills:
                self.move(name, -amount)
                self.move(payee, amount)
            with self._lock:
                self.paid += len(bills)

    def _try(self, name: str, bills: list[tuple[str, int, str]], begun_at: int) -> bool:
        rows = [(self.accounts[payee], str(amount), reference) for payee, amount, reference in bills]
        what = ["--to", rows[0][0], "--amount", rows[0][1], "--reference", rows[0][2]]
        if len(rows) > 1:
            what = ["--batch", f"{name}.csv", "--new-since", str(begun_at)]
            lines = ["address,amount_minor,reference", *map(",".join, rows)]
            (self.net.folder / what[1]).write_text("\n".join(lines) + "\n")
        line = [str(self.net.program), "pay", "--network", "network.toml", "--wallet", f"wallets/{name}", *what]
        with self.away[name]:
            ran = subprocess.run([*line, "--timeout-s", "10"], cwd=self.net.folder, capture_output=True, text=True)
        if ran.returncode != 0:
            with (self.net.folder / "refusals.jsonl").open("a") as file:
                file.write(json.dumps([name, ran.stderr[-300:]]) + "\n")
        return ran.returncode == 0
