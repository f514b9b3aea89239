"""Promise E6: all that format 1 stored opens whole, however often the upgrade is killed."""

import itertools
import json
import re
import shutil
import subprocess
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

from upgrade import sample
from upgrade.case import ACCOUNTS, FACTS, NETWORK, SETTLE, Case, ids_in
from upgrade.devnet import PATIENCE_S, Devnet, Json, ask, until


class Devnets(Case):
    def test_an_upgrade_that_is_killed_again_and_again_keeps_balances_and_history(self) -> None:
        self.net.wallet("alice", "wallet", "list", expect=1)
        kills = next(step for step in itertools.count(1) if sample.migrate_until(self.net, step))
        self.assertGreater(kills, 10)
        self.assert_nothing_is_destroyed(self.net.folder)
        self.assertEqual(self.net.run("migrate", "--dir", ".")[-1]["upgraded"], [])
        self.enterContext(self.net.running())
        self.assert_balances_are_as_they_were()
        for name in FACTS["balances"]:
            listed = [it | {"direction": "out"} for it in FACTS["lists"][name]]
            self.assertEqual(self.net.wallet(name, "wallet", "list"), listed)
        self.assertEqual(self.net.run("verify", *NETWORK, "bill.receipt")[-1]["id"], FACTS["bill"]["id"])
        for archive in self.net.of("archive"):
            history = ask(f"{archive['http']}/v1/accounts/{ACCOUNTS['alice']}/payments") or {}
            self.assertEqual(
                [it["id"] for it in reversed(history["payments"])], [it["id"] for it in FACTS["lists"]["alice"]]
            )

        # A deposit that is repeated under its old name adds nothing.
        self.net.order(0, f"{ACCOUNTS['cancels']}/deposits/first", {"amount": str(FACTS["deposit"])})
        self.assert_balances_are_as_they_were()

        self.pay("alice", 5, "after")
        statement = self.net.run(*SETTLE)[-1]
        self.assertEqual(statement["previous"], FACTS["statements"][-1]["hash"])
        self.assertEqual([it["net"] for it in statement["positions"]], [-5, 5])
        self.net.run(*SETTLE, "--check")
        self.net.run(*SETTLE, "--check", "--from", "archive-1")
        before = self.net.run("audit", *NETWORK, "--cut", "cut.json", "--from", "validators")[-1]
        for count in ("confirmed", "pending", "contested", "dead", "past_perfect"):
            self.assertEqual(before[count], FACTS["audit"][count])
        # An audit follows each log link by link, from its first seal.
        audit = self.net.run("audit", *NETWORK)[-1]
        self.assertEqual((audit["evidence"], audit["cut_short"], audit["holes"]), (0, [], []))

        # Validators replay logs of both formats, and still know what they have voted for since.
        with self.net.without(self.net.of("validator")):
            pass
        self.assertEqual(self.pay(self.from_backup("alice"), 5, "after")["id"], self.pay("alice", 5, "after")["id"])

    def test_a_kill_at_any_step_after_the_closing_changes_nothing(self) -> None:
        def outcome(net: Devnet) -> set[tuple[str, bytes | int]]:
            """The banks' orders, and the sizes of other files, since a log has a random salt."""
            is_upgraded = re.compile(
                r"wallets(?!/[^/]*/(forwarded-|\.tmp))|mirrors|data/bank|config/bank.*jsonl|FORMAT"
            ).match
            has_a_random_name = re.compile(r"\.(fingerprint|run|manifest)$").search
            files = sample.files(net.folder)
            names = (name for name in files if is_upgraded(name) and not has_a_random_name(name))
            return {(name, files[name] if name.startswith("config") else len(files[name])) for name in names}

        def is_killed_at(step: int) -> bool:
            net = sample.copy()
            shutil.copytree(self.net.folder / "closing", net.folder / "closing")
            has_ended = sample.migrate_until(net, step)
            net.run("migrate", "--dir", ".")
            self.assertEqual(outcome(net), expected, f"step {step}")
            self.assert_nothing_is_destroyed(net.folder)
            shutil.rmtree(net.folder)
            return not has_ended

        self.net.run("migrate", "--dir", ".")
        expected, steps = outcome(self.net), 0
        with ThreadPoolExecutor(4) as pool:
            while all(list(pool.map(is_killed_at, range(steps + 1, steps + 21)))):
                steps += 20
        self.assertGreater(steps, 100)

    def test_statements_and_events_add_up_across_the_upgrade(self) -> None:
        read = self.net.ask_bank

        def changes(statement: Json) -> dict[str, int]:
            found = {it["id"]: int(it["change"]) for it in statement["lines"]}
            self.assertEqual(int(statement["opening_balance"]) + sum(found.values()), int(statement["closing_balance"]))
            return found

        upgraded = time.time_ns() // 1000
        self.upgrade_and_start()
        after = self.pay("alice", 5, "after")["id"]
        for bank, name, sign in ((0, "alice", -1), (1, "bob", 1)):
            path, balance = f"accounts/{ACCOUNTS[name]}/statement", FACTS["balances"][name]["spendable"]
            old, new = read(bank, f"{path}?to={upgraded}"), read(bank, f"{path}?from={upgraded}")
            self.assertEqual((int(old["opening_balance"]), int(old["closing_balance"])), (1_000_000, balance))
            self.assertEqual(changes(old)[FACTS["bill"]["id"]], sign * 1000)
            self.assertEqual((int(new["opening_balance"]), changes(new)), (balance, {after: sign * 5}))

            whole, events = read(bank, "statement"), read(bank, "events")["events"]
            balances = sum(int(it["balance"]) for it in read(bank, "accounts")["accounts"])
            self.assertEqual(int(whole["closing_balance"]), balances)
            self.assertEqual(int(whole["opening_balance"]) + sum(int(it["change"]) for it in whole["lines"]), balances)
            self.assertEqual(sum(int(it["amount"]) * (it["credit"] - it["debit"]) for it in events), balances)
            self.assertEqual([it["uncounted"] for it in events if it["id"] == FACTS["bill"]["id"]], ["before_upgrade"])

    def test_no_wallet_pays_a_bill_or_a_refund_again(self) -> None:
        self.upgrade_and_start()
        for name in (self.from_key("alice"), self.from_backup("alice"), "alice"):
            sold = FACTS["requests"][0]
            self.assertEqual(self.net.wallet(name, "pay", "--request", sold["uri"])[-1]["id"], sold["id"])
            self.assertEqual(self.pay(name, 1000, "Miete März")["id"], FACTS["bill"]["id"])
        refund = ("refund", "--payment", FACTS["bill"]["id"], "--amount")
        for name in (self.from_key("bob"), self.from_backup("bob"), "bob"):
            self.assertEqual(self.net.wallet(name, *refund, 200, "--number", 2)[-1]["id"], FACTS["refunds"][1]["id"])
            self.net.wallet(name, *refund, 701, expect=1)
            self.net.wallet(name, "refund", "--payment", FACTS["late"]["id"], "--amount", 1, "--number", 1, expect=1)
        self.assert_balances_are_as_they_were()
        self.assertEqual(self.net.wallet("bob", *refund, 700)[-1]["number"], 3)

    def test_a_wallet_that_lacks_old_receipts_signs_nothing(self) -> None:
        self.upgrade_and_start()
        name, sold = self.from_backup("alice"), FACTS["requests"][0]
        with self.net.without(self.net.of("archive")):
            bill = ("--to", ACCOUNTS["bob"], "--amount", 500, "--reference", sold["reference"])
            self.net.wallet(name, "pay", *bill, "--timeout-s", 2, expect=1)
            # One that has them all needs no archive.
            self.pay("alice", 1, "meanwhile")
        self.assertEqual(self.pay(name, 500, sold["reference"])["id"], sold["id"])

    def checked_request(self, label: str, name: str = "bob") -> Json:
        """Asks until the archives answer in time."""
        answers = []

        def is_checked() -> bool:
            answers.append(self.request(label, name=name))
            return answers[-1]["holdup"] is None

        until("the till is not behind", is_checked)
        return answers[-1]

    def test_a_till_keeps_its_takings_and_requests(self) -> None:
        self.upgrade_and_start()
        for before in FACTS["requests"]:
            now = self.checked_request(before["label"])
            now["id"] = next(iter(ids_in(now)), None)
            self.assertEqual(now, now | before)
        sold, expired, unpaid = FACTS["requests"]
        paid = self.net.wallet("cancels", "pay", "--request", unpaid["uri"])[-1]
        self.assertEqual(self.payment_of("open", "--wait"), paid["id"])
        for amount, request in ((500, unpaid), (500, sold), (500, expired)):
            self.pay("unsent", amount, request["reference"])
        self.pay("waits", 499, sold["reference"])
        takings = self.net.wallet("bob", "wallet", "watch", "--count", 10)
        self.assertEqual(takings[:4], [now | before for now, before in zip(takings, FACTS["takings"], strict=False)])
        self.assertCountEqual(
            [it["disposition"] for it in takings[5:]], ["paid", "duplicate", "duplicate", "late", "wrong_amount"]
        )

        def all_else_is_back() -> bool:
            self.net.wallet("bob", "wallet", "watch", "--count", 10)
            return self.balance("unsent") == self.balance("waits") == (FACTS["deposit"], 0)

        until("the till has paid back", all_else_is_back)
        self.assertEqual(self.balance("bob"), (FACTS["balances"]["bob"]["spendable"] + 500, 0))

    def test_a_till_that_had_not_heard_how_its_requests_ended_finds_out(self) -> None:
        for before in FACTS["requests"][:2]:
            [path] = self.net.folder.glob(f"wallets/bob/till/*/requests/{before['label'].encode().hex()}.request")
            # The end takes the last 36 bytes before the checksum.
            still_open = path.read_bytes()[:-40] + b"\0"
            path.write_bytes(still_open + zlib.crc32(still_open).to_bytes(4, "big"))
        self.upgrade_and_start()
        for before in FACTS["requests"][:2]:
            self.assertEqual(self.request(before["label"])["state"], before["state"])

    def test_a_till_that_lacks_its_old_requests_finds_which_were_paid(self) -> None:
        self.upgrade_and_start()
        name, sold, brief = self.from_key("bob"), FACTS["requests"][0], ("--expires-in-s", 1, "--wait")
        again = self.request("sold", name=name)
        self.assertEqual((again["state"], ids_in(again)), ("paid", [sold["id"]]))
        # This order's one payment was late, and went back.
        lapsed = self.net.wallet(name, "request", "--amount", 500, "--reference", "expired", *brief, expect=1)
        self.assertEqual(lapsed[-1]["state"], "expired")
        self.net.wallet("unsent", "pay", "--request", again["uri"])

        def it_is_back() -> bool:
            self.net.wallet(name, "wallet", "watch", "--count", 6)
            return self.balance("unsent") == (FACTS["deposit"], 0)

        until("the till has paid back the second payment", it_is_back)

    def test_a_request_that_is_paid_after_the_upgrade_is_one_sale_at_every_till(self) -> None:
        self.upgrade_and_start()
        paid = self.net.wallet("cancels", "pay", "--request", FACTS["requests"][2]["uri"])[-1]
        other = self.from_key("bob")
        until("the other till knows", lambda: ids_in(self.request("open", name=other)) == [paid["id"]])
        second = self.net.wallet("unsent", "pay", "--request", self.request("open", name=other)["uri"])[-1]
        for name in ("bob", other):
            takings = self.net.wallet(name, "wallet", "watch", "--count", 7)
            self.assertEqual([it["disposition"] for it in takings if it["id"] == second["id"]], ["duplicate"])
        until("the second payment is back", lambda: self.balance("unsent") == (FACTS["deposit"], 0))
        self.assertEqual(self.balance("bob"), (FACTS["balances"]["bob"]["spendable"] + 500, 0))

    def end_the_open_requests_time(self) -> None:
        [path] = self.net.folder.glob(f"wallets/bob/till/*/requests/{b'open'.hex()}.request")
        # Its expiry takes the eight bytes before the empty list of payments, the empty end and the checksum.
        saved = path.read_bytes()
        over = saved[:-14] + b"\x80" * 7 + b"\x02" + saved[-6:-4]
        path.write_bytes(over + zlib.crc32(over).to_bytes(4, "big"))

    def test_a_till_from_the_key_agrees_with_the_one_that_was_upgraded(self) -> None:
        self.end_the_open_requests_time()
        self.upgrade_and_start()
        until("it has expired", lambda: self.request("open")["state"] == "expired")
        sold, _, unpaid = FACTS["requests"]
        self.pay("unsent", 500, unpaid["reference"])
        other = self.from_key("bob")
        until("the other till knows", lambda: self.request("sold", name=other)["state"] == "paid")
        takings = self.net.wallet(other, "wallet", "watch", "--count", 6)
        self.assertEqual([it["disposition"] for it in takings if it["id"] == sold["id"]], ["paid"])
        self.assertEqual(self.checked_request("open", other)["state"], "open")

    def test_a_late_payment_before_any_expiry_is_marked_is_the_sale_at_every_till(self) -> None:
        self.end_the_open_requests_time()
        self.upgrade_and_start()
        late = self.pay("unsent", 500, FACTS["requests"][2]["reference"])
        self.assertEqual(self.net.wallet("bob", "wallet", "watch", "--count", 6)[-1]["disposition"], "doubtful")
        self.assertEqual(self.payment_of("open"), late["id"])
        self.assertEqual(self.net.wallet("bob", "wallet", "watch", "--count", 6)[-1]["disposition"], "paid")
        other = self.from_key("bob")
        until("the other till knows", lambda: ids_in(self.request("open", name=other)) == [late["id"]])

    def test_lost_disks_are_made_good_from_their_copies(self) -> None:
        for lost in ("data/bank-0", "mirrors/bank-1", "data/validator-1", "data/witness-2", "data/archive-0"):
            shutil.rmtree(self.net.folder / lost)
        self.upgrade_and_start()
        self.assert_balances_are_as_they_were()

    def test_payments_that_had_not_ended_lapse_or_are_held_back(self) -> None:
        self.upgrade_and_start()
        lapsed, held_back = FACTS["pending"]["id"], FACTS["split"][0]["id"]

        def states() -> list[list[str]]:
            self.net.run("audit", *NETWORK, "--jsonl", "log.jsonl")
            rows = {it["id"]: it for it in map(json.loads, (self.net.folder / "log.jsonl").read_text().splitlines())}
            servers = [f"{archive['http']}/v1/payments" for archive in self.net.of("archive")]
            shown = ([rows[id], *(ask(f"{url}/{id}") or {} for url in servers)] for id in (lapsed, held_back))
            return [sorted({str(it.get("state")) for it in each}) for each in shown]

        until("audits and archives tell them apart", lambda: states() == [["lapsed"], ["contested"]])
        for name, reference in (("waits", "pending"), ("unsent", "unsent")):
            self.pay(name, 300, reference)
            self.assertEqual([it["state"] for it in self.net.wallet(name, "wallet", "list")], ["dead", "confirmed"])
            self.assertEqual(self.balance(name), (9700, 0))
        for name in ("splits", "splits-tablet", self.from_key("splits")):
            self.assertIn(FACTS["split"][0]["id"], json.dumps(self.pay(name, 300, "phone", expect=1)))
            self.assertEqual(self.balance(name), (9700, 300))
        [held], [awaited] = self.undecided(0), self.undecided(1)
        self.assertEqual((held["why"], awaited["why"]), ("held_back", "may_be_paid"))
        self.net.order(0, f"{held['account']}/deposits/{held['name']}", {"amount": held["amount"]})
        self.assertEqual(self.pay("splits", 300, "phone")["id"], self.pay("splits-tablet", 300, "phone")["id"])
        self.assertEqual(self.balance("splits"), (9700, 0))

    def test_the_sdk_opens_its_old_journals(self) -> None:
        self.upgrade_and_start()
        subprocess.run(["node", sample.HERE / "sdk-check.mjs"], cwd=self.net.folder, check=True, timeout=PATIENCE_S)


class Members(Case):
    """The steps of docs/operations.md, with one validator that is late."""

    def test_each_upgrades_its_own_and_a_third_archive_is_added(self) -> None:
        self.addCleanup(self.net.stop)
        close = ("migrate", *NETWORK, "--statements", "books")
        self.net.run(*close, expect=1)
        self.upgrade("archive-0", "archive-1", *(f"{role}-{n}" for role in ("witness", "validator") for n in range(5)))
        self.net.run("migrate", "--config", "config/bank-0.toml", "--statements", "books", expect=2)
        closed = self.net.run(*close)[-1]
        self.assertEqual((closed["closing"]["statement"], closed["closing"]["not_whole"]), (2, [5]))
        self.net.run(*SETTLE, "--check")

        # Bank 1 is late too, and its customer is paid meanwhile.
        self.assertEqual(self.upgrade("bank-0", "gateway-0", more=close[-2:])[0]["digest"], closed["digest"])
        for name in ("alice", "bob", "waits"):
            self.net.wallet(name, "migrate")
        self.pay("alice", 5, "after")
        self.net.run(*SETTLE)
        self.assertEqual(self.net.run(*close)[-1], closed)
        self.upgrade("bank-1", more=close[-2:])
        until("bob has it", lambda: self.balance("bob") == (FACTS["balances"]["bob"]["spendable"] + 5, 0))
        # Its three yeses, a liar's and one in the late log would have made a receipt.
        self.assertEqual(self.balance("waits"), (9700, 300))
        self.upgrade("witness-5", "validator-5")

        host = f"127.0.0.1:{int(self.net.options[1]) + sample.PORTS - 3}"
        self.net.run("member", "init", "--dir", "third", "--name", "third", "--data", "data", "--archive", host)
        with (self.net.folder / "network.toml").open("a") as file:
            file.write((self.net.folder / "third/public.toml").read_text())
        shutil.copy(self.net.folder / "network.toml", self.net.folder / "third")
        self.net.stop()
        self.net.start_nodes([*self.net.folder.glob("config/*.toml"), self.net.folder / "third/archive.toml"])
        self.net.run(*SETTLE, "--check", "--from", "archive-2")
        self.net.kill(self.net.of("archive")[:1])
        brief = ("request", "--amount", 5, "--reference", "brief", "--expires-in-s", 1, "--wait")
        self.assertEqual(self.net.wallet("bob", *brief, expect=1)[-1]["state"], "expired")
        self.assertEqual(self.net.run("audit", *NETWORK)[-1]["evidence"], 0)
