"""The checker's own reading of the protocol agrees with the golden vectors."""

import unittest
from dataclasses import replace
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from .. import journal
from ..protocol import evidence, proof, request, signatures
from ..protocol.account import Account
from ..protocol.ballot import Ballot
from ..protocol.body import decode_body
from ..protocol.bounds import Quorum, Timing
from ..protocol.log import Stamp
from ..protocol.network import Network
from ..protocol.payment import Payment
from ..protocol.wire import Refused, decode

VECTORS = Path(__file__).parents[2] / "vectors"
NETWORK = Network.load(VECTORS / "network.toml")


def cases(name: str) -> list[dict]:
    return journal.json_lines((VECTORS / name).read_text())


def payment(text: str) -> Payment:
    return decode(bytes.fromhex(text), lambda d: Payment.decode(NETWORK, d))


def unless_refused(function, *arguments):
    try:
        return function(*arguments)
    except Refused:
        return None


class Vectors(unittest.TestCase):
    def test_payments(self):
        for case in cases("payments.jsonl") + cases("format-1/payments.jsonl"):
            it = unless_refused(payment, case["bytes"])
            self.assertEqual(it.id if it and it.is_valid(NETWORK) else None, case["expect"].get("id"), case["name"])

    def test_new_keys(self):
        network = Network.load(VECTORS / "network.toml")
        for case in cases("new-keys.jsonl"):
            network.amend(case["signed"])
        for case in cases("new-key-proofs.jsonl"):
            it = unless_refused(proof.verify, network, bytes.fromhex(case["bytes"]))
            self.assertEqual(it is not None, "holds" in case["expect"], case["name"])

    def test_bodies(self) -> None:
        for case in cases("bodies.jsonl"):
            it = unless_refused(decode, bytes.fromhex(case["bytes"]), lambda d: decode_body(NETWORK, d))
            self.assertEqual(it and [one.encode().hex() for one in it], case["expect"].get("payments"), case["name"])

    def test_rivals(self):
        for case in cases("rivals.jsonl"):
            self.assertEqual(payment(case["first"]).is_rival(payment(case["second"])), case["expect"], case["name"])

    def test_ballots(self):
        for case in cases("ballots.jsonl"):
            it = unless_refused(decode, bytes.fromhex(case["bytes"]), Ballot.decode)
            votes = it and [it.first_yes(i, 99) if it.says_yes(i) else "no" if it.says_no(i) else "-" for i in range(4)]
            self.assertEqual(votes and " ".join(map(str, votes)), case["expect"].get("votes"), case["name"])
            self.assertEqual(it and Stamp(bytes(32), it).leaf().hex(), case["expect"].get("leaf"))

    def test_requests(self):
        for case in cases("references.jsonl"):
            named = request.Named(request.stem_of(case["label"].encode()), case["expires_at"], case["lifetime_s"])
            secret, payee = request.secret_of(bytes.fromhex(case["seed"])), Account.parse(case["payee"])
            self.assertEqual(named.reference(secret, payee, int(case["amount"])).decode(), case["expect"])
        for case in cases("fits.jsonl"):
            fit = request.fit(bytes.fromhex(case["secret"]), Account.parse(case["payee"]), payment(case["payment"]))
            self.assertEqual(fit, case["expect"], case["name"])

    def test_expiries(self):
        for case in cases("expiries.jsonl"):
            network = replace(NETWORK, archive_keys=list(map(bytes.fromhex, case["archives"])))
            uri = urlsplit(case["uri"])
            query = dict(parse_qsl(uri.query))
            asked = network, Account.parse(uri.path), int(query["amount"]), query["reference"].encode()
            signers = [unless_refused(request.says_expired, *asked, bytes.fromhex(it)) for it in case["statements"]]
            self.assertEqual([it is not None for it in signers], [it == "ok" for it in case["expect"]["each"]])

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
        network, files = NETWORK, ("proofs", "packed", "releases", "format-1/proofs", "format-1/packed")
        for case in (case for name in files for case in cases(f"{name}.jsonl")):
            file = bytes.fromhex(case["bytes"])
            with self.subTest(case["name"]):
                if "error" in case["expect"]:
                    self.assertRaises(Refused, proof.verify, network, file)
                    self.assertRaises(Refused, evidence.convicted, network, file)
                elif "offence" in case["expect"]:
                    self.assertEqual(evidence.convicted(network, file), case["expect"]["validator"])
                elif "points" in case["expect"]:
                    points = {point for it in case["expect"]["points"] for point in range(it["start"], it["end"])}
                    self.assertEqual(proof.verify(network, file).points, points)
                else:
                    self.assertEqual(proof.verify(network, file).payment.id, case["expect"]["id"])

    def test_signatures(self):
        for case in cases("signatures.jsonl"):
            key, hashed, signature = (bytes.fromhex(case[field]) for field in ("key", "digest", "signature"))
            with self.subTest(case["name"]):
                self.assertEqual(signatures.holds(key, case["label"].encode(), hashed, signature), case["holds"])
