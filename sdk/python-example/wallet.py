"""Pays one bill, by section 9 of docs/protocol.md.

This wallet saves nothing. Each run is a new device, which learns the account's past from the archives. It still pays no
bill twice, since validators confirm a payment only if its signer knew every lower one.
"""

import argparse
import json
import os
import random
import sys
import time
import tomllib
from base64 import b64decode, b64encode
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import quote, urlencode
from urllib.request import Request, urlopen

from amendments import amend
from formats import HOUR, Account, Allowance, Invalid, Network, Payment, Reader, digest, public_key, require, sign
from proofs import Confirmed, Dead, Range, Released, merged, verify

REPLACED = "The bank has given this account another key."


class Refused(Exception):
    """The wallet will not sign, or has stopped waiting."""


def call(url: str, bearer: str = "", /, **body: bytes | str | int) -> Any:
    """Returns a server's JSON, which may be a problem document. With a body, the request is a POST."""
    data = json.dumps(body, default=lambda value: b64encode(value).decode()).encode() if body else None
    request = Request(url, data, {"Content-Type": "application/json"})
    if bearer:
        request.add_unredirected_header("Authorization", f"Bearer {bearer}")
    try:
        with urlopen(request, timeout=3) as answer:
            return json.load(answer)
    except HTTPError as problem:
        return json.load(problem)


@contextmanager
def untrusted(url: str) -> Iterator[None]:
    """A server that is down, or that lies, only makes the wallet ask another."""
    try:
        yield
    except (OSError, HTTPException, ValueError, LookupError, TypeError, AttributeError, Invalid) as error:
        print(f"{url}: {error!r}", file=sys.stderr)


def now() -> int:
    return time.time_ns() // 1000


def pays_back(back: Payment, original: Payment, name: bytes) -> bool:
    """A bank's treasury pays back from its account for orders."""
    payee = original.payee
    if payee.key == b"tallyline treasury".ljust(32, b"\0"):
        payee = Account(payee.bank, b"tallyline orders".ljust(32, b"\0"))
    return (back.payer, back.payee) == (payee, original.payer) and back.reference[:-2] == b"\xff" + name


class Wallet:
    def __init__(self, network: Network, key_file: Path, timeout_s: float) -> None:
        key = tomllib.loads(key_file.read_text(encoding="utf-8-sig"))
        self.network, self.seed = network, bytes.fromhex(key["secret"])
        self.account = (
            Account.parse(key["account"]) if "account" in key else Account(key["bank"], public_key(self.seed))
        )
        self.account_pass = ""
        self.give_up_at = time.monotonic() + timeout_s
        self.payments: dict[bytes, Payment] = {}
        self.proofs: dict[bytes, Confirmed | Dead] = {}
        self.settled: list[Range] = []
        self.released: list[Range] = []
        self.given_back = 0
        self.may_lack_credits = False
        self.cancels: dict[Range, Payment] = {}
        self.copies: dict[bytes, int] = {}
        self.steps = 0

    @property
    def known(self) -> int:
        return self.settled[0][1] if self.settled and self.settled[0][0] == 0 else 0

    def pay(self, payee: Account, amount: int, reference: bytes, deadline: int) -> Confirmed | Dead:
        """Returns the bill's receipt, or the last payment's proof of death once it is too late for another."""
        death, deaths, fresh = None, 0, False
        self.learn_keys()
        while True:
            allowance = self.catch_up(fresh)
            receipts = (proof for proof in self.proofs.values() if isinstance(proof, Confirmed))
            earlier = [it for it in receipts if (it.payment.payee, it.payment.reference) == (payee, reference)]
            for proof in sorted(earlier, key=lambda it: it.payment.amount != amount):
                while (is_back := self.has_gone_back(proof.payment)) is None:
                    self.pause(0.5, "the archives to show whether this bill's payment has gone back")
                if proof.payment.amount != amount and not is_back:
                    raise Refused(f"This bill has been paid already, with {proof.payment.amount}.")
                if not is_back:
                    return proof
            if any(it.payment.amount == amount for it in earlier):
                raise Refused("This bill's payment was paid back in full. If it is still due, give it a new reference.")
            if death and deadline - now() < 1_000_000:
                return death
            if self.known + amount > allowance.limit:
                if self.given_back < sum(end - start for start, end in self.released):
                    self.pause(0.1, "the bank to give back what was cancelled")
                    continue
                if not fresh:
                    fresh = True
                    continue
                if self.may_lack_credits:
                    self.pause(0.5, "the bank, which may lack some of the account's money")
                    continue
                raise Refused(f"The account can spend only {max(0, allowance.limit - self.known)} now.")
            ending = self.finish(self.sign(allowance, payee, (self.known, self.known + amount), reference, deadline))
            if isinstance(ending, Confirmed):
                return ending
            death, deaths = ending, deaths + 1
            self.pause(min(1, 0.025 * 2**deaths), "another device")

    def catch_up(self, fresh: bool = False) -> Allowance:
        """Ends every open payment and settles the line below it, so that the next payment has no rival."""
        while True:
            allowance = self.allowance(fresh)
            if sum(self.read_line(url) for url in self.network.urls["archives"]):
                for payment in list(self.payments.values()):
                    if not payment.is_cancel and payment.end > self.known:
                        self.finish(payment)
                edges = {self.known}.union(*self.settled, *((p.offset, p.end) for p in self.payments.values()))
                if self.known >= max(allowance.floor, *edges):
                    return allowance
                for start, end in pairwise(sorted(edges)):
                    if allowance.floor <= start <= allowance.limit and not any(a <= start < b for a, b in self.settled):
                        self.cancel(allowance, (start, min(end, allowance.limit + 1)))
                        if end > allowance.limit + 1:
                            self.count_step()
            self.pause(0.1, f"an archive's proof of the point {self.known}")

    def count_step(self) -> None:
        """The bank cancels what a daily limit puts out of reach, all at once, but only while the line stands still."""
        self.steps += 1
        if self.steps % 16 == 0:
            time.sleep(1)

    def has_gone_back(self, original: Payment) -> bool | None:
        """Whether all of a payment has gone back. Receipts show a yes, and only most archives' fresh lists a no."""
        name, archives, whole = original.id(self.network), self.network.urls["archives"], 0
        amounts: dict[bytes, int] = {}
        for url in archives:
            with untrusted(url):
                query, is_whole = {"pays_back": name.hex(), "limit": "500", "fresh": "true"}, True
                for _ in range(100):
                    page = self.ask(f"{url}/v1/payments?{urlencode(query)}")
                    is_whole &= page["fresh"] is True and (page["horizon"] or -1) < original.issued_at
                    for entry in page["payments"]:
                        given = self.ask(f"{url}/v1/payments/{entry['id']}/receipt")["proof"]
                        proof = verify(self.network, b64decode(given))
                        if isinstance(proof, Confirmed) and pays_back(proof.payment, original, name):
                            amounts[proof.payment.id(self.network)] = proof.payment.amount
                    if page["next"] is None:
                        whole += is_whole
                        break
                    query["cursor"] = page["next"]
        if sum(amounts.values()) >= original.amount:
            return True
        return False if 2 * whole > len(archives) else None

    def allowance(self, fresh: bool = False) -> Allowance:
        """A fresh one waits for the bank to poll the archives. Only such a one is a reason to refuse."""
        url = self.network.urls["banks"][self.account.bank]
        while True:
            with untrusted(url):
                answer = self.ask(f"{url}/v1/accounts/{self.account}?fresh={str(fresh).lower()}")
                require("limit" in answer, answer.get("code"))
                if int(answer.get("paid_before") or 0) or answer.get("unsettled"):
                    raise Refused("This account has paid in format 1. This wallet cannot read which bills those were.")
                limit, floor, generation, term = (int(answer[key]) for key in ("limit", "floor", "generation", "term"))
                signer = bytes.fromhex(answer["signer"]) if answer.get("signer") else None
                allowance = Allowance(limit, floor, signer, generation, term, bytes.fromhex(answer["signature"]))
                allowance.check(self.network, self.account)
                if (signer or self.account.key) != public_key(self.seed):
                    if not fresh:
                        return self.allowance(True)
                    raise Refused(REPLACED)
                self.given_back = int(answer["released"])
                self.may_lack_credits = answer.get("horizon") is not None and not answer.get("horizon_spares_credits")
                return allowance
            self.pause(1, "the bank")

    def ask(self, url: str, **body: bytes) -> Any:
        """Calls the bank or an archive, and gets a pass from the bank if a closed network wants one."""
        answer = call(url, self.account_pass, **body)
        if answer.get("code") != "pass_needed":
            return answer
        # This wallet has no terminals, so any key will do for applying.
        seed, date = os.urandom(32), now()
        issued = call(
            f"{self.network.urls['banks'][self.account.bank]}/v1/accounts/{self.account}/pass",
            key=public_key(seed).hex(),
            warrant=sign(self.seed, "tl/warrant", digest("tl/warrant", *self.account, public_key(seed))).hex(),
            time=date,
            signature=sign(seed, "tl/apply", digest("tl/apply", self.network.id, *self.account, date)).hex(),
        )
        if issued.get("code") == "not_the_signer":
            raise Refused(REPLACED)
        require("pass" in issued, issued.get("code"))
        self.account_pass = issued["pass"]
        return call(url, self.account_pass, **body)

    def read_line(self, url: str) -> bool:
        """Learns the account's payments from one archive, and says whether it came to the end of them."""
        base = f"{url}/v1/accounts/{self.account}"
        with untrusted(url):
            while True:
                known, page = self.known, self.ask(f"{base}/settled?from={self.known}")
                for proof in page["proofs"]:
                    self.take(proof)
                if not page["more"] or self.known == known:
                    break
            query = {"direction": "outgoing", "above": self.known}
            for _ in range(100):
                page = self.ask(f"{base}/payments?{urlencode(query)}")
                for entry in page["payments"]:
                    with untrusted(url):
                        payment = Reader(b64decode(entry["payment"])).whole(Payment.read)
                        payment.check(self.network)
                        if payment.payer == self.account and entry["votes"] and payment.offset < 2**63:
                            self.payments[payment.id(self.network)] = payment
                if page["next"] is None:
                    return True
                query["cursor"] = page["next"]
        return False

    def take(self, encoded: str) -> None:
        """Verifies a proof, and learns from it if it is about this account's line."""
        proof = verify(self.network, b64decode(encoded))
        if isinstance(proof, Released):
            require(proof.payer == self.account, "another account's release")
            self.released = merged(self.released + [points for points in proof.points if points[0] < 2**63])
            self.settled = merged(self.settled + self.released)
            return
        payment = proof.payment
        require(payment.payer == self.account and payment.offset < 2**63, "another line's proof")
        self.proofs[payment.id(self.network)] = proof
        if isinstance(proof, Confirmed):
            self.settled = merged([*self.settled, (payment.offset, payment.end)])
            if payment.is_cancel:
                self.released = merged([*self.released, (payment.offset, payment.end)])

    def sign(self, allowance: Allowance, payee: Account, points: Range, reference: bytes, deadline: int) -> Payment:
        (start, end), date = points, min(now(), deadline)
        claim = self.network.id[:4], self.account, payee, start, end - start, self.known
        deadline = min(deadline, date + self.network.longest_deadline)
        payment = Payment(*claim, date, reference, deadline, None, os.urandom(16), allowance)
        return replace(payment, signature=sign(self.seed, "tl/payment", payment.id(self.network)))

    def cancel(self, allowance: Allowance, points: Range) -> None:
        if points not in self.cancels or self.cancels[points].deadline < now():
            self.cancels[points] = self.sign(allowance, self.account, points, b"", now() + HOUR)
        self.send(self.cancels[points])

    def send(self, payment: Payment) -> None:
        """Sends one copy to the next gateway, and hands any receipt in at every archive."""
        copy = self.copies[payment.salt] = self.copies.get(payment.salt, -1) + 1
        gateways, attempt = self.network.urls["gateways"], ("first", "retry", "backlog")[min(copy, 2)]
        with untrusted(url := gateways[(payment.salt[0] + copy) % len(gateways)]):
            answer = call(f"{url}/v1/payments?attempt={attempt}", payment=payment.terms() + payment.signature)
            if proof := answer.get("receipt") or answer.get("proof"):
                self.take(proof)
            for archive in self.network.urls["archives"] if "receipt" in answer else []:
                with untrusted(archive):
                    self.ask(f"{archive}/v1/receipts", proof=b64decode(proof))

    def finish(self, payment: Payment) -> Confirmed | Dead:
        """Sends a payment, and asks the archives about it, until it has a proof. No refusal counts as one."""
        name, started = payment.id(self.network), time.monotonic()
        while name not in self.proofs:
            self.send(payment)
            for url in self.network.urls["archives"]:
                if name not in self.proofs:
                    with untrusted(url):
                        body = payment.terms() + payment.signature
                        if proof := self.ask(f"{url}/v1/payments/lookup?wait_ms=300", payment=body).get("proof"):
                            self.take(proof)
            if name not in self.proofs:
                age = time.monotonic() - started
                self.pause(min(4, max(0.075, age / 8)), f"the payment {name.hex()}, which may still go through")
        return self.proofs[name]

    def pause(self, seconds: float, awaited: str) -> None:
        if time.monotonic() > self.give_up_at:
            raise Refused(f"Timed out waiting for {awaited}. It is safe to run the same command again.")
        time.sleep(seconds * random.uniform(0.5, 1))
        self.learn_keys()

    def learn_keys(self) -> None:
        for url in self.network.urls["archives"]:
            with untrusted(url):
                listed = call(f"{url}/v1/amendments")
                for topic in (each["topic"] for each in (listed["held"] if "held" in listed else listed)):
                    amend(self.network, call(f"{url}/v1/amendments/{quote(topic)}"))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", type=Path, required=True, help="the network file")
    parser.add_argument("--key", type=Path, required=True, help="a wallet's key.toml")
    parser.add_argument("--to", required=True, help="the payee's address")
    parser.add_argument("--amount", type=int, required=True, help="in minor units")
    parser.add_argument("--reference", type=str.encode, required=True, help="names the bill, in 1 to 90 bytes")
    parser.add_argument("--within-s", type=int, default=3600, help="the payment's deadline")
    parser.add_argument("--timeout-s", type=float, default=60, help="how long to wait for a proof")
    parser.add_argument("--proof", type=Path, help="write the receipt, or the proof of death, to this file")
    args = parser.parse_args()
    try:
        wallet, payee = Wallet(Network(args.network), args.key, args.timeout_s), Account.parse(args.to.strip().lower())
        if args.amount <= 0 or not 0 < len(args.reference) <= 90 or payee == wallet.account:
            raise Refused("A bill needs an amount above zero, a reference of 1 to 90 bytes, and another payee.")
        if args.proof and args.proof.is_file() and args.proof.read_bytes()[:3] not in (b"", b"TLY"):
            raise Refused(f"{args.proof} is no proof, so it is not replaced. Name another file.")
        ending = wallet.pay(payee, args.amount, args.reference, now() + args.within_s * 1_000_000)
    except Invalid as rule:
        sys.exit(f"The address is {rule}.")
    except (Refused, OSError, tomllib.TOMLDecodeError) as error:
        sys.exit(str(error))
    print(type(ending).__name__.lower(), ending.payment.id(wallet.network).hex())
    if args.proof:
        args.proof.write_bytes(ending.file)
    return int(isinstance(ending, Dead))


if __name__ == "__main__":
    sys.exit(main())
