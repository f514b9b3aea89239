"""What the scripts about load share, beside rig.py and core_rig.py."""

import collections

from core_rig import *
from record_wire import account, address


class Customer(Payer):
    """Signs many payments under one allowance. Each is its id and its encoding."""

    def __init__(self, net, like=None):
        self.id, self.bank = (
            (like.id, like.bank) if like else (network_id(net), signing_key(net.banks[0].home / "bank.key"))
        )
        self.key, self.run, grant = Ed25519PrivateKey.generate(), os.urandom(16), enc(1 << 30, 0, 0, 1, 0)
        self.account, self.payee = (
            enc(0, public(self.key)),
            like.payee if like else enc(0, public(Ed25519PrivateKey.generate())),
        )
        self.allowance = grant + self.bank.sign(label("tl/allowance", H("tl/allowance", self.id, self.account, grant)))

    def sign(self, offset, known=None, lifetime_s=3600, amount=1, reference=b"", payee=None):
        date = now()
        terms = enc(
            self.id[:4],
            self.account,
            payee or self.payee,
            offset,
            amount,
            offset if known is None else known,
            date,
            37 + len(reference),
            reference,
            date + int(lifetime_s * 1e6),
            1,
            self.run,
            os.urandom(16),
            self.allowance,
        )
        id = H("tl/payment", date, H("tl/terms", self.id, terms))
        return id.hex(), terms + self.key.sign(label("tl/payment", id))

    def open(self, net):
        """Has the bank open and fund it, so that the allowance is one that the bank would give."""
        url, token = f"{net.banks[0].http}/v1/accounts/{address(0, public(self.key))}", net.banks[0].token
        need(
            until(
                lambda: (
                    call(url, "PUT", None, token)[0] == 200
                    and call(url + "/deposits/first", "PUT", {"amount": str(1 << 30)}, token)[0] == 200
                ),
                30,
            ),
            "no account",
        )
        return self


def beside(work, *arguments):
    (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
    return thread


def post(gateway, payments):
    link = http.client.HTTPConnection(gateway.http.removeprefix("http://"), timeout=20)
    try:
        link.request(
            "POST",
            "/v1/payments/batch",
            enc(len(payments), *(it for _, it in payments)),
            {"Content-Type": "application/octet-stream"},
        )
        link.getresponse().read()
    except OSError:
        pass


def split(net, pairs):
    """On a network that is `spread`: each town's gateway gets one payment of each pair, so the vote goes four to two."""
    return [beside(post, gateway, side) for gateway, side in zip(net.gateways, zip(*pairs))]
