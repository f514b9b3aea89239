"""The checker's own reading of the protocol agrees with the golden vectors."""

import unittest
from pathlib import Path

from .. import journal
from ..protocol import evidence, proof, signatures
from ..protocol.account import Account
from ..protocol.bounds import Quorum, Timing
from ..protocol.network import Network
from ..protocol.wire import Refused

VECTORS = Path(__file__).parents[2] / "vectors"


def cases(name: str) -> list[dict]:
    return journal.json_lines((VECTORS / name).read_text())


class Vectors(unittest.TestCase):
    def test_addresses(self):
        for case in cases("addresses.jsonl"):
            with self.subTest(case["name"]):
                if "error" in (expect := case["expect"]):
                    self.assertRaises(Refused, Account.parse, case["address"])
                else:
                    self.assertEqual(Account.parse(case["address"]), (expect["bank"], bytes.fromhex(expect["key"])))

    def test_bounds(self):
        for case in cases("bounds.jsonl"):
            quorum, expect = Quorum(len(case["votes"]), case["byzantine"], case["omission"]), case["expect"]
            votes = {validator: time for validator, time in enumerate(case["votes"]) if time is not None}
            self.assertEqual(
                quorum.timing(votes, case["heads"]), Timing.of(expect | {"timestamp": expect["confirmed"]})
            )
            self.assertEqual(quorum.past_perfect(case["heads"]), expect["past_perfect"])

    def test_proofs(self):
        network = Network.load(VECTORS / "network.toml")
        for case in cases("proofs.jsonl") + cases("packed.jsonl"):
            file = bytes.fromhex(case["bytes"])
            with self.subTest(case["name"]):
                if "error" in case["expect"]:
                    self.assertRaises(Refused, proof.verify, network, file)
                    self.assertRaises(Refused, evidence.convicted, network, file)
                elif "offence" in case["expect"]:
                    self.assertEqual(evidence.convicted(network, file), case["expect"]["validator"])
                else:
                    self.assertEqual(proof.verify(network, file).payment.id, case["expect"]["id"])

    def test_signatures(self):
        for case in cases("signatures.jsonl"):
            key, hashed, signature = (bytes.fromhex(case[field]) for field in ("key", "digest", "signature"))
            with self.subTest(case["name"]):
                self.assertEqual(signatures.holds(key, case["label"].encode(), hashed, signature), case["holds"])
