"""A payment that is final only by a receipt that was handed in, and what `settle --until` makes of it. Needs PROJECT, for blackbox/."""

import asyncio

from core_rig import *
from ops_rig import ready
from record_wire import climb

sys.path.insert(0, os.environ["PROJECT"])
from blackbox.protocol.account import Account
from blackbox.protocol.allowance import Allowance
from blackbox.protocol.network import Network
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey
from blackbox.record.direct import bundle, greet, place, root, vote_in


class Hidden:
    """Bank 0 pays 777. Validators 0 to 3 log a yes, validator 4 keeps its own out of its log, and validator 5 is stopped."""

    def __init__(self, net):
        self.net, self.network, self.keys = net, Network.load(net.file), ["--keys", DIR / "m0/auditor.key"]
        self.token = must("pass", "--network", net.file, *self.keys, "--json").last["pass"]
        [it.stop(signal.SIGTERM) for it in (*net.banks, net.validators[5])]  # The banks have not opened these accounts.

    def pay(self):
        bank = SecretKey(bytes.fromhex(tomllib.loads((self.net.banks[0].home / "bank.key").read_text())["signing"]))
        payer = Account(0, (key := SecretKey()).public)

        def signed(offset, **terms):
            terms["allowance"] = Allowance(1000, floor=offset).signed(self.network, bank, payer)
            return Payment.signed(self.network, key, payer=payer, offset=offset, issued_at=now(), **terms)

        self.payment = signed(0, payee=Account(1, SecretKey().public), amount=777, reference=b"rent")
        # The liar's own process takes a cancel with a higher floor, so that its log never has a vote for the payment.
        self.votes_of([4], signed(500, payee=payer, amount=1, reference=b"", deadline=now() + 5_000_000))
        self.votes = self.votes_of(range(4), self.payment)

    def votes_of(self, validators, payment):
        async def ask():
            links = [await greet(self.network, self.net.entries["validators"][it]["address"]) for it in validators]
            [link.send(b"\1" + bundle(payment)) for link in links]
            return [vote_in(self.network, payment, await link.receive()).encoded for link in links]

        return asyncio.run(ask())

    def receipt(self):
        """The four logged votes, and one that the liar signs now. Its path is long, so an archive that picks the shortest leaves it out."""
        head, payment, id, other = (4, 1 << 30, now()), self.payment, bytes(self.network.id), bytes(32)
        stamps = climb(H("tl/leaf/stamp", root(payment), 0), (0, 16, [other] * 4))
        digest = H("tl/seal", id, *head, other, stamps, 0)
        signature = signing_key(self.net.validators[4].home / "validator.key").sign(label("tl/seal", digest))
        vote = enc(*head, 0, 1, other, 0, 0, 16, 4, other * 4, signature)
        return enc(b"TLY1", id, 0, payment.encode(), 1, place(payment), 5, *self.votes, vote)

    def hand_in(self, receipt):
        for archive in self.net.archives:
            body = {"proof": base64.b64encode(receipt).decode()}
            need((got := call(archive.http + "/v1/receipts", "POST", body, self.token, 20))[0] == 200, got)

    def vote_late(self):
        ready(self.net.validators[5].start()), self.votes_of([5], self.payment)
        votes = lambda it: call(f"{it.http}/v1/payments/{self.payment.id}", token=self.token)[1].get("votes")
        need(until(lambda: all(votes(it) == 6 for it in self.net.archives), 30), "no late vote")

    def owed(self, cut_off):
        """What bank 0 pays in new books."""
        words = "--statements", DIR / f"books-{now()}", "--until", cut_off, *self.keys, "--json"
        return must("settle", "--network", self.net.file, *words).last["positions"][0]["paid"]


def next_second():
    """A cut-off, which is 3 s old on return."""
    second = int(time.time()) + 1
    time.sleep(second + 3 - time.time())
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(second))
