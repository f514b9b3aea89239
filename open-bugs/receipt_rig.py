"""A payment that is final only by a receipt that was handed in. Needs the `cryptography` package, and PROJECT for blackbox/."""

import asyncio
import base64

import core_rig as core
from archive_rig import *

sys.path.insert(0, os.environ["PROJECT"])
from blackbox.protocol.account import Account
from blackbox.protocol.allowance import Allowance
from blackbox.protocol.network import Network
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey
from blackbox.record.direct import bundle, greet, place, root, vote_in


class Hidden:
    """Validators 0 to 3 log a yes. Validator 4 gives a truly dated one, and keeps it out of its log. Validator 5 must be away."""

    def __init__(self, net):
        self.net, self.network, self.token = net, (network := Network.load(net.file)), member_pass(net)
        key, liar = SecretKey(), net.validators[4]
        bank = SecretKey(bytes.fromhex(tomllib.loads((net.banks[0].home / "bank.key").read_text())["signing"]))
        payer = Account(0, key.public)
        terms = dict(payer=payer, payee=Account(1, SecretKey().public), offset=0, amount=777, reference=b"rent")
        terms |= dict(issued_at=now(), allowance=Allowance(1000).signed(network, bank, payer))
        self.payment = payment = Payment.signed(network, key, **terms)
        # The liar's own process takes a cancel with a higher floor, so that its log never has a vote for the payment.
        terms |= dict(payee=payer, offset=500, amount=1, reference=b"", deadline=now() + 5_000_000)
        terms |= dict(allowance=Allowance(1000, floor=500).signed(network, bank, payer))
        self.votes_of([4], Payment.signed(network, key, **terms))
        votes, head = self.votes_of(range(4), payment), (liar.index, 1 << 30, now())
        digest = core.H("tl/vote", bytes(network.id), *head, core.H("tl/leaf/stamp", root(payment), 0))
        self.signature = core.signing_key(liar.home / "validator.key").sign(core.label("tl/vote", digest))
        self.receipt = core.enc(
            b"TLY1", network.id, 0, payment.encode(), 1, place(payment), 5, *votes, *head, 0, 0, self.signature
        )

    def votes_of(self, validators, payment):
        async def ask():
            links = [await greet(self.network, self.net.entries["validators"][it]["address"]) for it in validators]
            [link.send(b"\1" + bundle(payment)) for link in links]
            return [vote_in(self.network, payment, await link.receive()).encoded for link in links]

        return asyncio.run(ask())

    def hand_in(self, archive):
        body = {"proof": base64.b64encode(self.receipt).decode()}
        need((got := call(archive.http + "/v1/receipts", "POST", body, self.token, 20))[0] == 200, got)

    def at(self, archive):
        return call(f"{archive.http}/v1/payments/{self.payment.id}", token=self.token)[1]
