"""What the scripts about validators and witnesses share, beside rig.py."""

import base64
import hashlib

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from rig import *


def enc(*values):
    out = bytearray()
    for it in values:
        if isinstance(it, int):
            while it > 127:
                out.append(it & 127 | 128)
                it >>= 7
            out.append(it)
        else:
            out += it
    return bytes(out)


label = lambda name, data: bytes([len(name)]) + name.encode() + data
H = lambda name, *values: hashlib.sha256(label(name, enc(*values))).digest()
public = lambda key: key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)
now = lambda: time.time_ns() // 1000


def signing_key(path):
    return Ed25519PrivateKey.from_private_bytes(bytes.fromhex(tomllib.loads(path.read_text())["signing"]))


def network_id(net):
    it = net.entries
    keys = [enc(len(it[role]), *(bytes.fromhex(x["key"]) for x in it[role])) for role in ("validators", "banks")]
    return H("tl/network", len(it["name"]), it["name"].encode(), it["byzantine"], it["omission"], *keys)


def amend(net, draft, signers=None):
    """Has the validators sign a draft, and publishes it."""
    copies = [draft.with_name(f"{draft.stem}-{it.index}.json") for it in signers or net.validators]
    for node, copy in zip(signers or net.validators, copies):
        must("amendment", "sign", "--config", node.config, draft, "--out", copy)
    return must("amendment", "publish", "--network", net.file, *copies)


class Payer:
    """An account of bank 0 whose payments are signed here, under allowances that are signed with that bank's key."""

    def __init__(self, net, fits=lambda key: True):
        self.id, self.bank = network_id(net), signing_key(net.banks[0].home / "bank.key")
        self.key = next(it for it in iter(Ed25519PrivateKey.generate, None) if fits(public(it)))
        self.account, self.payee = enc(0, public(self.key)), enc(0, public(Ed25519PrivateKey.generate()))

    def sign(self, offset, amount, known=None, floor=0, lifetime_s=3600, is_cancel=False):
        """Returns the id, and the body of a request."""
        grant, date = enc(1 << 40, floor, 0, 1, 0), now()
        allowance = grant + self.bank.sign(label("tl/allowance", H("tl/allowance", self.id, self.account, grant)))
        terms = enc(
            self.id[:4],
            self.account,
            self.account if is_cancel else self.payee,
            offset,
            amount,
            offset if known is None else known,
            date,
            37,
            date + int(lifetime_s * 1e6),
            0,
            os.urandom(16),
            allowance,
        )
        id = H("tl/payment", date, H("tl/terms", self.id, terms))
        return id.hex(), {"payment": base64.b64encode(terms + self.key.sign(label("tl/payment", id))).decode()}
