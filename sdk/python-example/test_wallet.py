"""Tries the example on the golden vectors, and on a devnet beside the Rust wallet."""

import base64
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest.mock import patch
from urllib.request import Request, urlopen

from amendments import amend
from formats import HOUR, Account, Allowance, Invalid, Network, Payment, Reader, holds
from proofs import Confirmed, Dead, Released, merged, verify
from wallet import Refused, Wallet, now

HERE = Path(__file__).resolve().parent
VECTORS = HERE.parents[1] / "vectors"
TALLYLINE = Path(os.environ.get("TALLYLINE_BIN", HERE.parents[1] / "target/debug")) / "tallyline"


def payment(text):
    return Reader(bytes.fromhex(text)).whole(Payment.read)


class Vectors(unittest.TestCase):
    network = Network(VECTORS / "network.toml")

    def agree(self, file, judge):
        judged = 0
        for case in map(json.loads, (VECTORS / f"{file}.jsonl").read_text().splitlines()):
            try:
                found = judge(case)
            except Invalid as rule:
                found = {"error": str(rule)}
            if found.get("error") not in ("evidence", "old_format"):
                expected = case["expect"] if isinstance(case.get("expect"), dict) else case
                with self.subTest(case["name"]):
                    self.assertEqual(found, {key: expected.get(key) for key in found})
                judged += 1
        self.assertGreater(judged, 5)

    def test_signatures(self):
        def judge(case):
            signature, key, digest = (bytes.fromhex(case[name]) for name in ("signature", "key", "digest"))
            return {"holds": holds(signature, key, case["label"], digest)}

        self.agree("signatures", judge)

    def test_new_keys(self):
        network = Network(VECTORS / "network.toml")
        for line in (VECTORS / "new-keys.jsonl").read_text().splitlines():
            amend(network, json.loads(line)["signed"])
        self.agree("new-key-proofs", lambda case: {"holds": bool(verify(network, bytes.fromhex(case["bytes"])))})

    def test_addresses(self):
        self.agree("addresses", lambda case: {"key": Account.parse(case["address"]).key.hex()})

    def test_payments(self):
        def judge(case):
            payment(case["bytes"]).check(self.network)
            return {"id": payment(case["bytes"]).id(self.network).hex()}

        self.agree("payments", judge)
        self.agree("rivals", lambda case: {"expect": payment(case["first"]).is_rival_of(payment(case["second"]))})

    def test_proofs(self):
        def judge(case):
            proof = verify(self.network, bytes.fromhex(case["bytes"]))
            if isinstance(proof, Released):
                return {"account": str(proof.payer), "points": [{"start": a, "end": b} for a, b in proof.points]}
            return {"verdict": type(proof).__name__.lower(), "id": proof.payment.id(self.network).hex()}

        for file in ("proofs", "packed", "releases"):
            self.agree(file, judge)


class Offline(unittest.TestCase):
    def setUp(self):
        self.key = Path(self.enterContext(tempfile.TemporaryDirectory())) / "key.toml"
        self.key.write_text(f'bank = 0\nsecret = "{"07" * 32}"')

    def test_cancelling_in_steps_leaves_the_bank_time_to_clear_the_line(self):
        wallet, rests = Wallet(Vectors.network, self.key, 0), []
        wallet.settled = [(400, 401)]
        wallet.allowance = lambda _: Allowance(wallet.known + 9, 0, None, 1, 0, b"")
        wallet.cancel = lambda _, points: setattr(wallet, "settled", merged([*wallet.settled, points]))
        wallet.read_line = wallet.pause = lambda *_: True
        with patch.dict(wallet.network.urls, archives=["archive"]):
            with patch("time.sleep", lambda seconds: rests.append((wallet.known, seconds))):
                wallet.catch_up()
        self.assertEqual(rests, [(160, 1), (320, 1)])

    def test_only_fresh_and_whole_lists_show_that_a_payment_has_not_gone_back(self):
        wallet = Wallet(Vectors.network, self.key, 0)
        paid = payment(json.loads((VECTORS / "payments.jsonl").read_text().splitlines()[0])["bytes"])
        sound = {"payments": [], "next": None, "horizon": None, "fresh": True}
        for lack in ({"fresh": False}, {"horizon": paid.issued_at}, {"next": "more"}):
            for lacking, expected in (("a", False), ("ab", None)):
                wallet.ask = lambda url, lack=lack, lacking=lacking: sound | (lack if url[0] in lacking else {})
                with patch.dict(wallet.network.urls, archives=["a", "b", "c"]):
                    self.assertIs(wallet.has_gone_back(paid), expected)

    def test_an_account_that_has_paid_in_format_1_signs_nothing(self):
        for past in ({"paid_before": "1"}, {"paid_before": "0", "unsettled": [{"held": True}]}):
            wallet = Wallet(Vectors.network, self.key, 0)
            with patch("wallet.call", return_value={"limit": "9"} | past):
                self.assertRaisesRegex(Refused, "format 1", wallet.pay, wallet.account, 1, b"rent", now() + HOUR)


class Devnet(unittest.TestCase):
    options = ()

    def setUp(self):
        self.dir = Path(self.enterContext(tempfile.TemporaryDirectory())) / "net"
        devnet = self.enterContext(
            subprocess.Popen([TALLYLINE, "devnet", "--dir", self.dir, *self.options], stdout=subprocess.DEVNULL)
        )
        self.addCleanup(devnet.terminate)
        while not (self.dir / "devnet.json").exists():
            self.assertIsNone(devnet.poll())
            time.sleep(0.1)
        self.network = Network(self.dir / "network.toml")
        self.bob = self.device("bob").account

    def device(self, name="alice"):
        return Wallet(self.network, self.dir / f"wallets/{name}/key.toml", 120)

    def run_program(self, *words):
        done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stdout + done.stderr)
        return done.stdout

    def order(self, what, **fields):
        token = (self.dir / "keys/bank-0.token").read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        url = f"{self.network.urls['banks'][0]}/v1/accounts/{self.device().account}/{what}"
        urlopen(Request(url, json.dumps(fields).encode(), headers, method="PUT")).close()

    def rust_pays(self, amount, reference):
        bill = "--to", self.bob, "--amount", amount, "--reference", reference, "--timeout-s", 120
        return json.loads(self.run_program(TALLYLINE, "pay", "--dir", self.dir, "--from", "alice", "--json", *bill))[
            "id"
        ]

    def python_pays(self, amount, reference):
        ending = self.device().pay(self.bob, amount, reference.encode(), now() + HOUR)
        self.assertIsInstance(ending, Confirmed)
        return ending.payment.id(self.network).hex()

    def assert_paid(self, bills):
        """Exactly these bills are on Alice's line, and her bank gives back the rest of what she has claimed."""
        wallet = self.device()
        while wallet.catch_up().limit - wallet.known != 1_000_000 - sum(amount for amount, _ in bills):
            wallet.pause(0.2, "the balance")
        paid = [proof.payment for proof in wallet.proofs.values() if isinstance(proof, Confirmed)]
        self.assertCountEqual([(p.amount, p.reference.decode()) for p in paid if not p.is_cancel], bills)

    def test_a_bill_can_be_corrected_once_it_has_been_paid_back(self):
        wrong = self.python_pays(9, "rent")
        self.run_program(TALLYLINE, "refund", "--dir", self.dir, "--name", "bob", "--payment", wrong)
        self.assertRaisesRegex(Refused, "paid back in full", self.python_pays, 9, "rent")
        self.assertNotEqual(self.python_pays(2, "rent"), wrong)
        self.assertRaisesRegex(Refused, "paid already, with 2", self.python_pays, 9, "rent")

    def test_a_bill_is_paid_once_by_either_wallet(self):
        network, receipt = self.dir / "network.toml", self.dir / "rent.receipt"
        bill = "--network", network, "--amount", 100, "--reference", "rent"
        wallet = sys.executable, HERE / "wallet.py", "--key", self.dir / "wallets/alice/key.toml"
        _, paid = self.run_program(*wallet, "--to", self.bob, *bill, "--proof", receipt).split()
        self.run_program(TALLYLINE, "verify", "--payee", self.bob, *bill, receipt)
        self.assertEqual([self.python_pays(100, "rent"), self.rust_pays(100, "rent")], [paid, paid])
        self.assertEqual(self.rust_pays(7, "gas"), self.python_pays(7, "gas"))
        self.assertRaisesRegex(Refused, "paid already", self.python_pays, 8, "gas")
        self.assertRaises(Invalid, self.device("bob").take, base64.b64encode(receipt.read_bytes()))
        self.assert_paid([(100, "rent"), (7, "gas")])

    def test_a_late_payment_and_a_stale_device_get_proofs_of_death(self):
        self.assertIsInstance(self.device().pay(self.bob, 5, b"late", now() - 60_000_000), Dead)
        stale = self.device()
        allowance = stale.catch_up()
        paid = self.rust_pays(100, "rent")
        for points in ((0, 100), (50, 150), (100, 200)):
            self.assertIsInstance(stale.finish(stale.sign(allowance, self.bob, points, b"rent", now() + HOUR)), Dead)
        self.assertEqual(stale.pay(self.bob, 100, b"rent", now() + HOUR).payment.id(self.network).hex(), paid)
        self.assert_paid([(100, "rent")])

    def test_a_new_key_pays_from_the_old_account(self):
        paid, alice = self.python_pays(100, "rent"), self.device().account
        key = self.run_program(TALLYLINE, "wallet", "create", "--dir", self.dir, "--name", "new", "--account", alice)
        self.order("signer?replaces=1", key=key.split()[0])
        rent, gas = (self.device("new").pay(self.bob, *bill, now() + HOUR) for bill in ((100, b"rent"), (7, b"gas")))
        self.assertEqual((rent.payment.id(self.network).hex(), type(gas), gas.payment.payer), (paid, Confirmed, alice))
        self.assertRaisesRegex(Refused, "another key", self.python_pays, 1, "tea")

    def test_a_gap_that_ends_beyond_a_daily_limit_is_cancelled(self):
        wallet = self.device()
        wallet.finish(wallet.sign(wallet.catch_up(), self.bob, (50_000, 50_001), b"sofa", now() + HOUR))
        self.order("daily-limit?replaces=1", amount="20")
        wallet = self.device()
        self.assertIsInstance(wallet.pay(self.bob, 3, b"tea", now() + HOUR), Confirmed)
        for cancel in wallet.cancels.values():
            cancel.check(self.network)

    def test_races_with_the_rust_wallet(self):
        nodes = json.loads((self.dir / "devnet.json").read_text())["nodes"]
        validators = [node["pid"] for node in nodes if node["role"] == "validator"]
        bills = set()
        with ThreadPoolExecutor() as pool:
            for turn in range(8):
                ours, theirs = (10 + turn, f"a{turn}"), (10 + turn, f"a{turn}") if turn % 2 else (13, f"b{turn}")
                # Frozen validators find both payments waiting when they wake, and take them in any order.
                for pid in validators:
                    os.kill(pid, signal.SIGSTOP)
                python, rust = pool.submit(self.python_pays, *ours), pool.submit(self.rust_pays, *theirs)
                time.sleep(0.5)
                for pid in validators:
                    os.kill(pid, signal.SIGCONT)
                self.assertEqual(python.result() == rust.result(), ours == theirs)
                bills |= {ours, theirs}
        self.assert_paid(bills)


class ClosedDevnet(Devnet):
    options = ("--private",)
