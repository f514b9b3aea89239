"""What the tests of the upgrade share: a copy of the sample, and ways to use it."""

import json
import re
import shutil
import unittest
from pathlib import Path

from upgrade import sample
from upgrade.devnet import Devnet, Json

FACTS = sample.facts()
ACCOUNTS = FACTS["accounts"]
NETWORK = ("--network", "network.toml")
SETTLE = ("settle", *NETWORK, "--statements", "books")


def ids_in(request: Json) -> list[str]:
    return [it["id"] for it in request["payments"]]


class Case(unittest.TestCase):
    net: Devnet

    def setUp(self) -> None:
        self.net = sample.copy()
        self.addCleanup(shutil.rmtree, self.net.folder)

    def upgrade_and_start(self) -> None:
        self.net.run("migrate", "--dir", ".")
        self.enterContext(self.net.running())

    def upgrade(self, *nodes: str, more: tuple[str, ...] = ()) -> list[Json]:
        reports = [self.net.run("migrate", "--config", f"config/{node}.toml", *more)[-1] for node in nodes]
        self.net.start_nodes([self.net.folder / f"config/{node}.toml" for node in nodes])
        return reports

    def balance(self, name: str) -> tuple[int, int]:
        shown = self.net.wallet(name, "wallet", "balance")[-1]
        return shown["spendable"], shown["in_flight"]

    def pay(self, name: str, amount: int, reference: str, expect: int = 0) -> Json:
        bill = ("--to", ACCOUNTS["bob"], "--amount", amount, "--reference", reference)
        return self.net.wallet(name, "pay", *bill, expect=expect)[-1]

    def request(self, label: str, *more: object, name: str = "bob") -> Json:
        return self.net.wallet(name, "request", "--amount", 500, "--reference", label, *more)[-1]

    def payment_of(self, label: str, *more: object) -> str:
        """The only payment of a request that is paid."""
        answer = self.request(label, *more)
        self.assertEqual((answer["state"], len(ids_in(answer))), ("paid", 1))
        return ids_in(answer)[0]

    def from_key(self, name: str) -> str:
        wallets = self.net.folder / "wallets"
        (wallets / f"{name}-key").mkdir()
        shutil.copy(wallets / name / "key.toml", wallets / f"{name}-key")
        return f"{name}-key"

    def from_backup(self, name: str) -> str:
        """A backup that has the first third of the wallet's log, and no till."""
        log = self.net.folder / f"wallets/{name}-backup/log"
        shutil.copytree(
            sample.original() / "wallets" / name, log.parent, ignore=shutil.ignore_patterns("till", "*.owed")
        )
        for path in log.glob("*.log"):
            path.write_bytes(path.read_bytes()[: path.stat().st_size // 3])
        self.net.wallet(f"{name}-backup", "migrate")
        return f"{name}-backup"

    def undecided(self, bank: int) -> list[Json]:
        lines = (self.net.folder / f"config/bank-{bank}.undecided.jsonl").read_text().splitlines()
        return [json.loads(line) for line in lines]

    def assert_nothing_is_destroyed(self, folder: Path) -> None:
        kept = {(re.sub(r"/format-1/", "/", name), data) for name, data in sample.files(folder).items()}
        # A wallet's notes of what it has offered the archives are renumbered in place.
        is_precious = re.compile(r"wallets(?!/[^/]*/forwarded-)|mirrors|data/bank|books|keys").match
        lost = [
            name
            for name, data in sample.files(sample.original()).items()
            if is_precious(name) and (name, data) not in kept
        ]
        self.assertEqual(lost, [])

    def assert_balances_are_as_they_were(self) -> None:
        for name, before in FACTS["balances"].items():
            self.assertEqual(self.balance(name), (before["spendable"], 0), name)
