"""Promise E6: all that format 2 stored opens whole, with no migration."""

import shutil
import subprocess
import unittest

from blackbox.processes import Pid

from upgrade import sample
from upgrade.answers import TAKINGS, answers
from upgrade.case import NETWORK, SETTLE
from upgrade.devnet import PATIENCE_S, Json, ask, until

FACTS = sample.facts(2)
ACCOUNTS, DEPOSIT = FACTS["accounts"], int(FACTS["deposit"])
# This says how far a node has got, and so moves on.
OF_THE_MOMENT = {"caught_up_to"}


def without_news(now: object, before: object) -> object:
    """`now`, without the fields that later releases have added."""
    if isinstance(now, dict) and isinstance(before, dict):
        kept = {key: without_news(now[key], before[key]) for key in before.keys() & now.keys()}
        return kept | {key: before[key] for key in before.keys() & OF_THE_MOMENT}
    if isinstance(now, list) and isinstance(before, list) and len(now) == len(before):
        return [without_news(*pair) for pair in zip(now, before, strict=True)]
    return now


class Format2(unittest.TestCase):
    maxDiff = None

    def setUp(self) -> None:
        self.net = sample.copy(2)
        self.addCleanup(shutil.rmtree, self.net.folder)

    def pay(self, name: str, amount: int, reference: str, to: str = "bob") -> Json:
        bill = ("--to", ACCOUNTS[to], "--amount", amount, "--reference", reference)
        return self.net.wallet(name, "pay", *bill)[-1]

    def balance(self, name: str) -> int:
        return int(self.net.wallet(name, "wallet", "balance")[-1]["spendable"])

    def assert_answers_are_as_they_were(self) -> None:
        for question, now in answers(self.net, FACTS).items():
            with self.subTest(question):
                self.assertEqual(without_news(now, FACTS["answers"][question]), FACTS["answers"][question])

    def test_every_answer_stands_and_nothing_is_done_twice(self) -> None:
        net = self.net
        self.enterContext(net.running())
        self.assert_answers_are_as_they_were()
        sold = FACTS["requests"][0]
        self.assertEqual(net.wallet("alice", "pay", "--request", sold["uri"])[-1]["id"], sold["id"])
        self.assertEqual(self.pay("alice", 1000, "Miete März")["id"], FACTS["bill"]["id"])
        self.assertEqual(self.pay("new-key", 20, "first")["id"], FACTS["bill of rekeyed"]["id"])
        net.wallet("alice", "pay", "--batch", "wages.csv")
        refund = ("refund", "--payment", FACTS["bill"]["id"], "--amount")
        self.assertEqual(net.wallet("bob", *refund, 200, "--number", 2)[-1]["id"], FACTS["refunds"][1]["id"])
        net.wallet("bob", *refund, 701, expect=1)
        net.order(0, f"{ACCOUNTS['cancels']}/deposits/first", {"amount": str(DEPOSIT)})
        net.order(0, f"{ACCOUNTS['frozen']}/withdrawals/fee", {"amount": "50"})
        self.assert_answers_are_as_they_were()

    def test_orders_requests_logs_and_journals_carry_on(self) -> None:
        net = self.net
        self.enterContext(net.running())
        self.assertEqual(net.run("verify", *NETWORK, "bill.receipt")[-1]["id"], FACTS["bill"]["id"])
        self.assertEqual(net.run("audit", *NETWORK, "--cut", "cut.json")[-1]["digest"], FACTS["audit"]["digest"])

        for name, why in (("frozen", "frozen"), ("limited", "limit"), ("rekeyed", "key"), ("closed", "closed")):
            with self.assertRaisesRegex(RuntimeError, f"(?s)ended with 1: .*{why}"):
                self.pay(name, 101, "second")

        # However their payments ended, each bill is paid once.
        for name, reference in (("waits", "pending"), ("unsent", "unsent"), ("cancels", "called off")):
            self.pay(name, 300, reference, to="landlord")
            self.assertEqual(self.balance(name), DEPOSIT - 300)
        for name in ("splits", "splits-tablet"):
            for reference in ("phone", "tablet"):
                self.pay(name, 300, reference, to="landlord")
            self.assertEqual(self.balance(name), DEPOSIT - 600)

        unpaid = FACTS["requests"][2]["uri"]
        paid = net.wallet("alice", "pay", "--request", unpaid)[-1]
        sale = net.wallet("bob", "request", "--amount", 500, "--reference", "open", "--wait")[-1]
        self.assertEqual([it["id"] for it in sale["payments"]], [paid["id"]])
        net.wallet("cancels", "pay", "--request", unpaid)

        def it_is_back() -> bool:
            net.wallet("bob", "wallet", "watch", "--count", TAKINGS + 2)
            return self.balance("cancels") == DEPOSIT - 300

        until("the till has paid back the second payment", it_is_back)

        subprocess.run(["node", sample.HERE / "sdk-format2.mjs"], cwd=net.folder, check=True, timeout=PATIENCE_S)

        self.assertEqual(net.run(*SETTLE)[-1]["previous"], FACTS["statements"][-1]["hash"])
        net.run(*SETTLE, "--check")
        audit = net.run("audit", *NETWORK, "--from", "validators")[-1]
        self.assertEqual((audit["evidence"], audit["cut_short"], audit["holes"]), (0, [], []))

    def test_lost_disks_are_made_good_from_their_copies(self) -> None:
        for lost in ("data/bank-0", "mirrors/bank-1", "data/validator-0", "data/witness-2", "data/archive-0"):
            shutil.rmtree(self.net.folder / lost)
        self.enterContext(self.net.running())
        self.assert_answers_are_as_they_were()


class LaterFeatures(unittest.TestCase):
    """On what 71bb985d stored."""

    def setUp(self) -> None:
        self.net, self.facts = sample.copy("2b"), sample.facts("2b")
        self.addCleanup(shutil.rmtree, self.net.folder)
        self.enterContext(self.net.running())

    def test_a_bank_returns_only_what_was_not_refunded_before_the_upgrade(self) -> None:
        net, bob = self.net, self.facts["accounts"]["bob"]
        before, path = net.order(1, f"{bob}/frozen"), f"{bob}/returns/{self.facts['bill']['id']}"
        token = (net.folder / "keys/bank-1.token").read_text().strip()
        self.assertIsNone(ask(f"{net.of('bank')[1]['http']}/v1/accounts/{path}", "PUT", {"amount": "701"}, token))
        self.assertEqual(int(net.order(1, path, {"amount": "700"})["paid"]), int(before["paid"]) + 700)

    def test_a_seat_passes_on_with_its_stored_log(self) -> None:
        net, east = self.net, self.net.folder / "east"
        holder, port = net.of("validator")[0], int(net.options[1]) + sample.PORTS - 3
        places = ("--validator", f"127.0.0.1:{port}", "--witness", f"127.0.0.2:{port}", "--data", ".")
        net.run("member", "init", "--dir", east, "--name", "east", *places)
        net.run(
            "amendment", "hand-over", "--config", holder["argv"][-1], "--to", east / "public.toml", "--out", "draft"
        )
        for validator in net.of("validator"):
            net.run("amendment", "sign", "--config", validator["argv"][-1], "draft")
        net.run("amendment", "publish", *NETWORK, "draft")
        until("the holder has halted", lambda: not Pid(holder["pid"]).is_alive())
        shutil.copytree(holder["data"], east / "validator")
        net.run("amendment", "fetch", "--network", shutil.copy(net.folder / "network.toml", east))
        subprocess.run([net.program, "validator", "--config", east / "validator.toml", "--take-over"], check=True)
        net.nodes.remove(holder)
        net.start_nodes([east / "witness.toml", east / "validator.toml"])

        net.run("verify", *NETWORK, "bill.receipt")
        audit = net.run("audit", *NETWORK, "--cut", "cut.json", "--from", "validators")[-1]
        self.assertEqual(audit["digest"], self.facts["audit"]["digest"])
        # Every vote is now needed.
        net.kill(net.of("validator")[:1])
        net.wallet("alice", "pay", "--to", self.facts["accounts"]["bob"], "--amount", 1, "--reference", "by east")
