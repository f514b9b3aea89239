"""Follows the procedures of docs/operations.md while customers pay, and counts the money. See README.md."""

import argparse
import json
import secrets
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from blackbox.protocol.account import Account

from upgrade.customers import DEPOSIT, Customers
from upgrade.devnet import Devnet, Json, ask, until

GUIDE = (Path(__file__).parent.parent / "docs/operations.md").read_text().splitlines()
ORDER = next(line for line in GUIDE if line.startswith("order()"))
NETWORK = ("--network", "network.toml")
SETTLE = ("settle", *NETWORK, "--statements", "books")


def idle_account() -> str:
    return str(Account(0, secrets.token_bytes(32)))


class Rehearsal:
    """The operator of bank 0, who also looks after the other nodes. `orders` are its own record."""

    def __init__(self, net: Devnet) -> None:
        self.net = net
        self.customers = Customers(net, 8)
        self.idle: dict[str, int] = {}
        self.orders: list[Json] = []
        for name in self.ours():
            self.note(self.customers.accounts[name], DEPOSIT)

    def ours(self) -> list[str]:
        return [name for name, bank in self.customers.banks.items() if bank == 0]

    def note(self, account: str, amount: int) -> None:
        self.orders += [{"open": account}, {"deposit": account, "name": "first", "amount": str(amount)}]

    @contextmanager
    def step(self, name: str) -> Iterator[None]:
        began, paid = time.monotonic(), self.customers.paid
        yield
        print(f"{name}: {time.monotonic() - began:.1f} s, {self.customers.paid - paid} payments", flush=True)

    def order(self, words: str) -> str:
        """Runs the guide's own `order`, again after a 503 or no answer."""
        token = self.net.folder / "keys/bank-0.token"
        shutil.copy(token, self.net.folder / "bank.token")
        shell = ["bash", "-c", f"BANK={self.net.of('bank')[0]['http']}; {ORDER}; order {words}"]

        def attempt() -> str | None:
            ran = subprocess.run(shell, cwd=self.net.folder, capture_output=True, text=True)
            if ran.returncode == 22 and "error: 503" not in ran.stderr:
                raise RuntimeError(f"order {words}: {ran.stdout}")
            return ran.stdout if ran.returncode == 0 else None

        return until(f"order {words} is answered", attempt)

    def change(self, method: str, account: str, what: str, body: Json | None = None) -> None:
        """Orders a change over the account's present generation."""
        generation = json.loads(self.order(f"GET accounts/{account}"))["generation"]
        self.order(f"{method} 'accounts/{account}/{what}?replaces={generation}' --json '{json.dumps(body or {})}'")

    def bulk(self, orders: list[Json]) -> None:
        while orders:
            (self.net.folder / "orders.jsonl").write_text("".join(json.dumps(it) + "\n" for it in orders))
            answers = [json.loads(it) for it in self.order("POST orders --data-binary @orders.jsonl").splitlines()]
            if refused := [it for it in answers if it["status"] not in (200, 503)]:
                raise RuntimeError(f"an order was refused: {refused[0]}")
            orders = [order for order, answer in zip(orders, answers, strict=True) if answer["status"] == 503]

    def wait(self, nodes: list[Json]) -> None:
        until("the nodes are ready", lambda: all(ask(f"{node['http']}/ready") for node in nodes))

    def lose(self, nodes: list[Json], *folders: str) -> None:
        with self.step(f"lose {', '.join(folders) or 'a process'}"):
            with self.net.without(nodes):
                for folder in folders:
                    shutil.rmtree(self.net.folder / folder)
            self.wait(nodes)

    def count(self) -> None:
        """Both banks' books must agree with the customers' and the operator's records, to the cent."""
        expected = self.idle | {self.customers.accounts[name]: it for name, it in self.customers.owned.items()}

        def differences() -> list[str]:
            shown: dict[str, int] = {}
            for index, bank in enumerate(self.net.of("bank")):
                token, after = (self.net.folder / f"keys/bank-{index}.token").read_text().strip(), ""
                while page := ask(f"{bank['http']}/v1/accounts?limit=10000{after}", token=token):
                    shown |= {it["account"]: int(it["balance"]) for it in page["accounts"]}
                    if not page.get("next"):
                        break
                    after = f"&after={page['next']}"
            return [f"{it}: {shown.get(it)}, not {owned}" for it, owned in expected.items() if shown.get(it) != owned]

        try:
            until("the books agree", lambda: not differences())
        except TimeoutError:
            raise RuntimeError(f"the books differ: {differences()[:10]}") from None
        self.count_at_the_wallets()
        print(
            f"{len(expected)} accounts own {sum(expected.values())}, after {self.customers.paid} payments", flush=True
        )

    def count_at_the_wallets(self) -> None:
        for name, owned in self.customers.owned.items():
            if (shown := self.net.wallet(name, "wallet", "balance")[-1])["spendable"] != owned:
                raise RuntimeError(f"{name} owns {owned}, but its wallet shows {shown}")

    def fill_format_1(self, accounts: int) -> None:
        def open_account(account: str) -> None:
            self.net.order(0, account)
            self.net.order(0, f"{account}/deposits/first", {"amount": "7"})

        self.idle = {idle_account(): 7 for _ in range(accounts)}
        with self.step("fill format 1"), ThreadPoolExecutor(32) as pool:
            list(pool.map(open_account, self.idle))
        for account in self.idle:
            self.note(account, 7)
        with self.customers.paying():
            time.sleep(20)
        self.net.run(*SETTLE)

    def upgrade(self, program: Path) -> None:
        """The customers' programs go on trying throughout. The large bank and one validator are late."""
        net = self.net

        def configs(*roles: str) -> list[Path]:
            return [path for role in roles for path in sorted(net.folder.glob(f"config/{role}-*.toml"))]

        with self.step("1. stop"):
            net.kill(net.of("gateway"))
            time.sleep(10)
            net.stop()
            net.program, net.nodes = program, []
            for config in configs("bank"):
                net.run("migrate", "--config", config, "--check")
        late = [configs("witness")[-1], configs("validator")[-1]]
        with self.step("2. upgrade archives, witnesses and validators"):
            self.upgrade_nodes([it for it in configs("archive", "witness", "validator", "gateway") if it not in late])
        with self.step("3. close format 1"):
            digest = net.run("migrate", *NETWORK, "--statements", "books")[-1]["digest"]
        with self.step("6. upgrade each wallet"):
            for name in self.customers.names:
                with self.customers.away[name]:
                    net.wallet(name, "migrate")
        for config in reversed(configs("bank")):
            with self.step(f"4. upgrade {config.stem}"):
                net.run(*SETTLE, "--check")
                if net.run("migrate", "--config", config, "--statements", "books")[-1]["digest"] != digest:
                    raise RuntimeError("a bank has another closing")
            with self.step("   its first start"):
                net.start_nodes([config])
            with self.step("   its customers pay"):
                time.sleep(10)
        with self.step("upgrade the late validator"):
            self.upgrade_nodes(late)
        net.nodes.sort(key=lambda node: node["argv"])
        with self.step("5. decide what is left"):
            net.run(*SETTLE)
            for bank in (0, 1):
                for line in (net.folder / f"config/bank-{bank}.undecided.jsonl").read_text().splitlines():
                    self.decide(bank, json.loads(line))

    def upgrade_nodes(self, configs: list[Path]) -> None:
        for config in configs:
            self.net.run("migrate", "--config", config)
        self.net.start_nodes(configs)

    def decide(self, bank: int, item: Json) -> None:
        def is_confirmed(id: str) -> bool:
            url = f"{self.net.of('archive')[0]['http']}/v1/payments/{id}"
            return bool(until("an archive answers", lambda: ask(url))["state"] == "confirmed")

        if item["why"] == ("may_be_paid" if any(map(is_confirmed, item["payments"])) else "held_back"):
            self.net.order(bank, f"{item['account']}/deposits/{item['name']}", {"amount": item["amount"]})

    def run_a_bank(self, accounts: int) -> None:
        bank, fresh = self.net.of("bank")[:1], [idle_account() for _ in range(accounts)]
        self.idle |= dict.fromkeys(fresh, 5000)
        for account in fresh:
            self.note(account, 5000)
        with self.step(f"open and fund {accounts} accounts, across a kill"):
            killer = threading.Timer(1, self.lose, [bank])
            killer.start()
            self.bulk(self.orders)
            killer.join()
        name, other = self.ours()[:2]
        account = f"accounts/{self.customers.accounts[name]}"
        with self.step("freeze, withdraw, limit and unfreeze a customer who pays"):
            self.order(f"PUT {account}/frozen")
            self.order(f"""PUT {account}/withdrawals/fee --json '{{"amount": "50"}}'""")
            self.customers.move(name, -50)
            self.change("PUT", self.customers.accounts[name], "daily-limit", {"amount": "5"})
            self.change("DELETE", self.customers.accounts[name], "daily-limit")
            self.change("DELETE", self.customers.accounts[name], "frozen")
        with self.step("close an account"):
            self.order(f"DELETE accounts/{fresh[0]}")
            self.order(f"""PUT accounts/{fresh[0]}/withdrawals/rest --json '{{"amount": "5000"}}'""")
            self.idle[fresh[0]] = 0
            self.orders = [it for it in self.orders if fresh[0] not in it.values()]
        with self.step("replace a stolen key"):
            address, wallets = self.customers.accounts[other], self.net.folder / "wallets"
            self.order(f"PUT accounts/{address}/frozen")
            key = self.net.wallet("new", "wallet", "create", "--account", address)[-1]["key"]
            self.change("PUT", address, "signer", {"key": key})
            with self.customers.away[other]:
                (wallets / other).rename(wallets / "stolen")
                (wallets / "new").rename(wallets / other)
            self.change("DELETE", address, "frozen")
            self.net.wallet("stolen", "pay", "--to", fresh[1], "--amount", 1, "--timeout-s", 5, expect=1)

    def lose_disks(self) -> None:
        net, bank = self.net, self.net.of("bank")[:1]
        # The file that notes the length is renamed with every write.
        shutil.copytree(net.folder / "mirrors/bank-0", net.folder / "backup", ignore=shutil.ignore_patterns("*.owed"))
        self.lose(bank, "data/bank-0")
        self.lose(bank, "mirrors/bank-0")
        self.lose(bank, "data/bank-0/books")
        self.lose(net.of("validator")[:1], "data/validator-0")
        self.lose(net.of("witness")[1:2], "data/witness-1")
        self.lose(net.of("archive")[:1], "data/archive-0")
        self.lose(net.of("archive")[1:2], "data/archive-1/index")
        self.lose(bank, "data/bank-0", "mirrors/bank-0")
        with self.step("restore the bank from a backup"):
            with net.without(bank):
                for folder in ("data/bank-0", "mirrors/bank-0"):
                    shutil.rmtree(net.folder / folder)
                (net.folder / "backup").rename(net.folder / "mirrors/bank-0")
            self.wait(bank)
        with self.step("repeat every opening and deposit"):
            self.bulk(self.orders)

    def restart_in_turn(self) -> None:
        with self.step("restart every node in turn"):
            for role in ("archive", "delivery", "bank", "gateway", "witness", "validator"):
                for node in self.net.of(role):
                    self.net.terminate(node)
                    self.net.restart([node])
                    self.wait([node])

    def lose_history(self) -> None:
        """Every archive's disk is lost, and one of the bank's. The bank's mirror has its books."""
        net, archives, bank = self.net, self.net.of("archive"), self.net.of("bank")[:1]
        net.run(*SETTLE)
        other = next(self.customers.accounts[name] for name, bank in self.customers.banks.items() if bank == 1)
        with self.step("validators prune"):
            for _ in range(200):
                frozen = net.order(1, f"{other}/frozen")
                net.order(1, f"{other}/frozen?replaces={frozen['generation']}", method="DELETE")
        with self.step("lose every archive and one of the bank's disks"), net.without(archives + bank):
            for folder in [*net.folder.glob("data/archive-*"), net.folder / "data/bank-0"]:
                shutil.rmtree(folder)
            self.configure("archive", "skip_lost_history = true")
        self.wait(archives + bank)
        with self.step("settle past the hole"):
            net.run(*SETTLE, "--skip-lost-history")

    def configure(self, role: str, lines: str) -> None:
        for path in self.net.folder.glob(f"config/{role}-*.toml"):
            path.write_text(f"{lines}\n{path.read_text()}".replace("retention_s = 60", "retention_s = 1"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="today's `tallyline`")
    parser.add_argument("format1", type=Path, help="the `tallyline` of fb2e9d43")
    parser.add_argument("out", type=Path, help="the folder to make")
    parser.add_argument("--validators", type=int, default=6)
    parser.add_argument("--old-accounts", type=int, default=6000, help="how many accounts format 1 opens")
    parser.add_argument("--accounts", type=int, default=20_000, help="how many more are opened afterwards")
    parser.add_argument("--base-port", type=int)
    arguments = parser.parse_args()
    arguments.out.mkdir()
    net = Devnet(arguments.format1.resolve(), arguments.out.resolve(), arguments.base_port)
    net.options += ["--validators", str(arguments.validators)]
    with net.running():
        it = Rehearsal(net)
        it.fill_format_1(arguments.old_accounts)
        with it.customers.paying():
            time.sleep(1)
            it.upgrade(arguments.program.resolve())
        it.count()
        it.customers.rows = 100
        with it.customers.paying():
            it.run_a_bank(arguments.accounts)
            it.lose_disks()
            it.configure("validator", "tuning.segment_kib = 64\ntuning.checkpoint_cycle_kib = 64")
            it.configure("witness", "segment_kib = 64")
            it.restart_in_turn()
        it.count()
        net.run(*SETTLE)
        net.run(*SETTLE, "--check")
        it.lose_history()
        with it.customers.paying():
            time.sleep(5)
        time.sleep(2)
        it.count_at_the_wallets()
        print(f"the wallets own what they should, after {it.customers.paid} payments")


if __name__ == "__main__":
    main()
