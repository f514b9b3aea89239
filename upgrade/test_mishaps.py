"""Upgrades in which something is late, lost, out of date or done out of turn."""

import json
import re
import shutil
import subprocess
import urllib.request
from pathlib import Path

from upgrade import sample
from upgrade.case import ACCOUNTS, FACTS, NETWORK, Case
from upgrade.devnet import PATIENCE_S, Json, ask, until

BOOKS = ("--statements", "books")
BANK = ("migrate", "--config", "config/bank-0.toml")
DISKS = ("data/bank-0", "mirrors/bank-0")
OWED = "has not carried out the orders"


class Closed(Case):
    def path(self, name: str) -> Path:
        return self.net.folder / name

    def close(self, validators: int = 6) -> Json:
        self.addCleanup(self.net.stop)
        pairs = (f"{role}-{n}" for role in ("witness", "validator") for n in range(validators))
        self.upgrade("archive-0", "archive-1", "gateway-0", *pairs)
        return self.net.run("migrate", *NETWORK, *BOOKS)[-1]

    def start_bank(self, bank: int = 0) -> None:
        self.net.start_nodes([self.path(f"config/bank-{bank}.toml")])

    def lose(self, *folders: str) -> None:
        for folder in folders:
            shutil.rmtree(self.path(folder))

    def forget_the_orders(self, bank: int = 0) -> None:
        config = self.path(f"config/bank-{bank}.toml")
        config.write_text(re.sub(r"opening_orders.*\n", "", config.read_text()))

    def put_back(self, bank: int) -> None:
        self.forget_the_orders(bank)
        for folder in (f"data/bank-{bank}", f"mirrors/bank-{bank}"):
            self.lose(folder)
            shutil.copytree(sample.original() / folder, self.path(folder))

    def unmark(self) -> None:
        """Leaves the banks as the first release of format 2 upgraded them."""
        for path in [*self.net.folder.glob("*/bank-*/OPENING-*"), *self.net.folder.glob("config/*.closing.json")]:
            path.unlink()

    def refusal(self) -> str:
        line = [self.net.program, "bank", "--config", self.path("config/bank-0.toml")]
        return subprocess.run(list(map(str, line)), capture_output=True, text=True, timeout=PATIENCE_S).stderr

    def order(self, bank: int, order: Json) -> int:
        token = self.path(f"keys/bank-{bank}.token").read_text().strip()
        url = f"{self.net.of('bank')[bank]['http']}/v1/orders"
        request = urllib.request.Request(url, json.dumps(order).encode(), {"Authorization": f"Bearer {token}"})
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as answer:
            return int(json.load(answer)["status"])

    def sdk_pay(self, name: str, amount: int, reference: str, seconds: int = PATIENCE_S) -> str:
        line = ["node", sample.HERE / "sdk-pay.mjs", name, ACCOUNTS["bob"], amount, reference, seconds]
        return subprocess.check_output(list(map(str, line)), cwd=self.net.folder, text=True).strip()


class Banks(Closed):
    def test_a_bank_starts_only_with_its_own_opening_orders(self) -> None:
        self.close()
        self.net.run(*BANK, *BOOKS)
        config, orders = self.path("config/bank-0.toml"), self.path("config/bank-0.opening.jsonl")
        # A real bank has no `opening_deposits`.
        named, whole = config.read_text().split("[[opening_deposits]]")[0], orders.read_text()
        config.write_text(named)
        orders.write_text(whole.splitlines()[0])
        self.assertIn(OWED, self.refusal())
        orders.write_text(whole)
        self.forget_the_orders()
        self.assertIn(OWED, self.refusal())
        self.unmark()
        self.assertIn(OWED, self.refusal())
        self.lose(*DISKS)
        self.assertIn(OWED, self.refusal())
        config.write_text(named)
        self.start_bank()
        self.net.wallet("alice", "migrate")
        self.assertEqual(self.balance("alice"), (FACTS["balances"]["alice"]["spendable"], 0))

    def test_a_second_run_shows_the_same_closing_and_replaces_no_orders(self) -> None:
        digest, orders = self.close()["digest"], self.path("config/bank-0.opening.jsonl")
        self.assertEqual([self.net.run(*BANK, *BOOKS)[-1]["digest"] for _ in range(2)], [digest] * 2)
        first, closing = orders.read_text(), self.path("books/closing.json")
        closing.write_text(json.dumps(json.loads(closing.read_text()) | {"not_whole": [0, 1, 2, 3]}))
        self.net.run(*BANK, *BOOKS, expect=1)
        self.put_back(0)
        self.net.run(*BANK, *BOOKS, expect=1)
        self.assertEqual(orders.read_text(), first)

    def test_the_books_stand_in_for_the_journal(self) -> None:
        def orders(bank: int) -> list[Json]:
            self.net.run("migrate", "--config", f"config/bank-{bank}.toml", *BOOKS)
            path = self.path(f"config/bank-{bank}.opening.jsonl")
            lines = path.read_text().splitlines()
            path.unlink()
            return [json.loads(line) for line in lines] + self.undecided(bank)

        self.close()
        for bank in (0, 1):
            from_the_journal = orders(bank)
            self.put_back(bank)
            self.lose(f"data/bank-{bank}/orders", f"mirrors/bank-{bank}")
            self.assertEqual(orders(bank), from_the_journal)

    def test_what_would_stop_a_bank_shows_while_the_network_can_go_back(self) -> None:
        before = sample.files(self.net.folder)
        self.net.run(*BANK, "--check")
        self.assertEqual(sample.files(self.net.folder), before)
        self.lose(*DISKS)
        self.net.run(*BANK, "--check", expect=1)
        shutil.copytree(self.path("mirrors/bank-1"), self.path("mirrors/bank-0"))
        self.net.run(*BANK, "--check", expect=1)
        self.net.run("migrate", "--dir", ".", expect=1)
        self.assertEqual(list(self.net.folder.rglob("FORMAT-*")), [])

    def test_a_bank_that_has_lost_its_disks_is_upgraded_from_its_operators_records(self) -> None:
        self.close()
        self.lose(*DISKS)
        self.net.run(*BANK, *BOOKS, expect=1)
        # The records lack one account that has paid.
        alice, omitted = ACCOUNTS["alice"], ACCOUNTS["sdk-payer"]
        orders = [{"open": alice}, {"deposit": alice, "name": "opening", "amount": "1000000"}]
        self.path("orders.jsonl").write_text("\r\n".join(map(json.dumps, orders)), encoding="utf-8-sig")
        self.upgrade("bank-0", more=(*BOOKS, "--orders", "orders.jsonl"))
        self.net.wallet("alice", "migrate")
        self.assertEqual(self.balance("alice"), (FACTS["balances"]["alice"]["spendable"], 0))
        self.assertEqual(self.net.order(0, omitted)["paid_before"], "290")
        # What it had spent of its deposit cannot be spent again, even before the operator withdraws that.
        self.assertEqual(self.net.order(0, f"{omitted}/deposits/first", {"amount": "10000"})["limit"], "9760")
        after = self.net.order(0, f"{omitted}/withdrawals/format-1.overdrawn", {"amount": "240"})
        self.assertEqual((after["limit"], after["balance"]), ("10000", "9760"))
        # Another has never paid. What is sent to it waits, while a later payment to a stranger goes back.
        stranger = self.net.wallet("stranger", "wallet", "create", "--bank", 0)[-1]["account"]
        for payee, amount in ((ACCOUNTS["unsent"], 5), (stranger, 7)):
            self.net.wallet("alice", "pay", "--to", payee, "--amount", amount)
        self.assertEqual(until("one is back", lambda: int(self.net.order(0, alice)["received"])), 7)
        self.assertEqual(self.net.order(0, ACCOUNTS["unsent"])["balance"], "5")

    def test_an_account_that_is_opened_later_has_nothing_that_went_back(self) -> None:
        self.upgrade_and_start()
        account, payment = ACCOUNTS["unopened"], FACTS["to_unopened"]["id"]
        self.net.order(1, account)
        taking = self.net.wallet("unopened", "wallet", "watch", "--count", 1)[-1]
        self.assertEqual((taking["id"], taking["disposition"]), (payment, "doubtful"))
        deposit = {"deposit": account, "name": payment, "amount": "11"}
        self.assertEqual(until("the bank decides", lambda: {self.order(1, deposit)} - {503}), {409})


class Archives(Closed):
    def test_the_old_program_cannot_open_an_upgraded_journal(self) -> None:
        self.close()
        self.assert_the_old_program_is_kept_out()

    def test_nor_one_that_has_been_salvaged_since(self) -> None:
        self.close()
        with self.net.without(self.net.of("archive")[:1]):
            self.lose("data/archive-0/index")
            with self.path("data/archive-0/journal/0000000000000000.journal").open("r+b") as file:
                file.seek(3000)
                file.write(b"x" * 50)
        until("it is salvaged", self.path("data/archive-0/salvaged-1").exists)
        self.assert_the_old_program_is_kept_out()

    def assert_the_old_program_is_kept_out(self) -> None:
        journal = self.path("data/archive-0/journal")
        # This is the file that it opens first.
        last = max(int(path.stem, 16) for path in journal.glob("*.journal"))
        self.assertFalse((journal / f"{last:016x}.journal").exists())


class Wallets(Closed):
    def test_nothing_ends_a_payment_that_a_late_validator_could_confirm(self) -> None:
        self.close(validators=5)
        self.upgrade("bank-0", "bank-1", more=BOOKS)
        self.net.wallet("splits", "migrate")
        [held] = [it for it in self.undecided(0) if it["why"] == "held_back"]
        deposit = {"deposit": held["account"], "name": held["name"], "amount": held["amount"]}
        self.assertEqual(self.order(0, deposit), 503)
        self.assertEqual(self.balance("splits"), (9700, 300))

        # The first release of format 2 took that deposit.
        with self.net.without(self.net.of("bank")[:1]), self.path("config/bank-0.opening.jsonl").open("a") as file:
            file.write(json.dumps(deposit))
        self.assertEqual(self.net.order(0, held["account"])["balance"], "10000")
        bill = ("pay", "--to", ACCOUNTS["bob"], "--amount", 300, "--reference", "phone")
        for name in ("splits", self.from_key("splits")):
            self.net.wallet(name, *bill, "--timeout-s", 2, expect=1)
        self.assertRegex(self.sdk_pay("splits", 300, "phone", seconds=2), "^error")
        self.assertEqual(self.net.order(0, held["account"])["balance"], "10000")

        self.upgrade("witness-5", "validator-5")
        again = self.pay("splits", 300, "phone")["id"]
        self.assertEqual(self.sdk_pay("splits", 300, "phone"), again)
        self.assertEqual(self.balance("splits"), (9700, 0))

    def test_a_restored_wallet_pays_other_bills_while_a_validator_is_late(self) -> None:
        self.close(validators=5)
        self.upgrade("bank-0", more=BOOKS)
        paid = self.pay(self.from_key("splits"), 3, "coffee")["id"]
        self.assertEqual(self.sdk_pay("splits", 3, "coffee"), paid)

    def test_a_total_that_lacks_lost_history_lets_no_bill_be_paid_again(self) -> None:
        self.close()
        closing, orders = self.path("books/closing.json"), self.path("config/bank-0.opening.jsonl")
        closing.write_text(json.dumps(json.loads(closing.read_text()) | {"not_whole": list(range(6))}))
        self.net.run(*BANK, *BOOKS)
        self.unmark()
        orders.write_text(re.sub(r'"paid_before":"\d+"', '"paid_before":"0"', orders.read_text()))
        self.start_bank()
        sold = FACTS["requests"][0]
        self.assertEqual(self.pay(self.from_backup("alice"), 500, sold["reference"])["id"], sold["id"])
        self.assertEqual(self.sdk_pay("sdk-payer", 40, "sdk bill"), FACTS["sdk"]["bill"])
        account = ask(f"{self.net.of('bank')[0]['http']}/v1/accounts/{ACCOUNTS['alice']}") or {}
        self.assertTrue(account["lost_history_before"])

    def test_an_old_backup_may_be_copied_over_an_upgraded_wallet_and_till(self) -> None:
        self.upgrade_and_start()
        sale = self.net.wallet("alice", "pay", "--request", FACTS["requests"][2]["uri"])[-1]["id"]
        takings = self.net.wallet("bob", "wallet", "watch", "--count", 6)
        for name in ("alice", "bob"):
            shutil.copytree(sample.original() / "wallets" / name, self.path(f"wallets/{name}"), dirs_exist_ok=True)
            self.net.wallet(name, "migrate")
        self.assertEqual(self.net.wallet("alice", "pay", "--request", FACTS["requests"][2]["uri"])[-1]["id"], sale)
        self.assertEqual(self.net.wallet("bob", "wallet", "watch", "--count", 6), takings)
        self.assertEqual(self.payment_of("open"), sale)

    def test_a_request_that_the_old_program_left_in_an_upgraded_till_is_taken_in(self) -> None:
        [path] = self.net.folder.glob(f"wallets/bob/till/*/requests/{b'open'.hex()}.request")
        request = path.read_bytes()
        path.unlink()
        self.upgrade_and_start()
        # The old program reads this file before it opens a request.
        self.assertRaises(IsADirectoryError, path.parent.with_name("mirror").read_bytes)
        path.parent.mkdir()
        path.write_bytes(request)
        self.net.wallet("bob", "migrate")
        self.assertEqual(self.request("open")["uri"], FACTS["requests"][2]["uri"])
