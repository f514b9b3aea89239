"""The heavy judge sees each of these false claims, and passes the true one. No network runs here."""

import unittest
from collections import defaultdict
from types import SimpleNamespace as Fake

from ..heavy.judge import Verdict, claims, logs, payments
from ..protocol.bounds import Quorum
from ..protocol.log import Seal
from ..protocol.signatures import merkle_root


def broken(check, events: dict | None = None, **gathered) -> list[str]:
    record = Fake(net=Fake(faults=[], away=[]), events=defaultdict(list, events or {}), zero=0)
    record.network, record.scenario = Fake(quorum=Quorum(6, 1, 0)), Fake(forger=None)
    record.accounts = {"shopper": "alice"}
    seen = Verdict(record)
    vars(seen).update({"due": {}, "log": {"a": ("alice", "bob", 0, 5)}} | gathered)
    check(seen)
    return [promise for promise, _ in seen.broken]


class Claims(unittest.TestCase):
    def test_rivals_that_no_audit_confirms(self):
        halves = {"a": (1, 0, 5), "b": (1, 4, 5)}
        self.assertEqual(broken(claims.outcomes, double_spends=halves, timing={"a": [], "b": []}), ["D1"])
        self.assertEqual(broken(claims.outcomes, double_spends=halves, timing={"a": []}), [])

    def test_dead_for_one_and_confirmed_for_another(self):
        answer = {"archive": [{"body": {"id": "a", "state": "dead"}}]}
        self.assertEqual(broken(claims.outcomes, dead={"a": "reader-0"}, timing={"a": []}), ["D6"])
        self.assertEqual(broken(claims.outcomes, answer, due={"a": 0}), ["D6"])
        self.assertEqual(broken(claims.outcomes, answer, dead={"a": "reader-0"}, timing={"b": []}), [])

    def test_a_bill_that_another_payment_answers(self):
        for payee, amount, expected in (("bob", "5", []), ("bob", "6", ["D6"]), ("carol", "5", ["D6"])):
            pay = {"arguments": ["pay", "--to", payee, "--amount", amount], "code": 0, "wallet": "shopper"}
            self.assertEqual(broken(claims.wallets, {"command": [pay | {"lines": [{"id": "a"}]}]}), expected)

    def test_a_taking_of_another_amount(self):
        for amount, expected in ((5, []), (6, ["D32"])):
            taking = {"id": "a", "payer": "alice", "payee": "bob", "amount": amount}
            self.assertEqual(broken(claims.wallets, {"taking": [taking]}), expected)

    def test_a_limit_above_its_parts(self):
        for limit, expected in (("6", []), ("7", ["D27"])):
            body = {"limit": limit, "deposited": "1", "received": "2", "released": "3"}
            self.assertEqual(broken(claims.limits, {"bank": [{"account": "alice", "at": 0, "body": body}]}), expected)

    def test_a_receipt_from_the_future(self):
        for timestamp, expected in ((10_000, []), (20_000, ["B16"])):
            line = {"state": "confirmed", "id": "a", "timestamp": timestamp, "min": 0, "max": None}
            self.assertEqual(broken(payments.read_own, {"command": [{"at": 10_000, "lines": [line]}]}), expected)

    def test_stamps_in_a_gap(self):
        for gap, count in (((10, 20), 0), ((9, 20), 1)):
            seals = [Seal(0, 0, 10, b"", b"some", None, b""), Seal(0, 1, 20, b"", merkle_root([]), gap, b"")]
            self.assertEqual(len(logs.stamped_in_gaps(seals)), count)
