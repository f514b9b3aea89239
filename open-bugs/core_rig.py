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


class Members(Net):
    """Net, with any number of members, archives and gateways."""

    def __init__(self, members=6, archives=3, gateways=2, banks=1):
        self.form(iter(range(BASE, BASE + 80, 2)), members=members, archive=archives, gateway=gateways, bank=banks)


def amend(net, draft, signers=None):
    """Has the validators sign a draft, and publishes it."""
    copies = [draft.with_name(f"{draft.stem}-{it.index}.json") for it in signers or net.validators]
    for node, copy in zip(signers or net.validators, copies):
        must("amendment", "sign", "--config", node.config, draft, "--out", copy)
    return must("amendment", "publish", "--network", net.file, *copies)


def publish_new_key(net, node):
    """The first line of "Changing keys" in docs/operations.md."""
    must("amendment", "new-key", "--config", node.config, "--out", draft := DIR / f"key-{node.index}-{now()}.json")
    return amend(net, draft, [it for it in net.validators if it is not node])


def move_new_key(node):
    (node.home / "validator.key.next").rename(node.home / "validator.key")


def library(name, source):
    (DIR / f"{name}.c").write_text(source)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", DIR / f"{name}.so", DIR / f"{name}.c", "-ldl"], check=True)
    return DIR / f"{name}.so"


CLOCK = """#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *by;
__attribute__((constructor)) static void start(void) { by = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SHIFT"), O_RDONLY), 0); }
int clock_gettime(clockid_t c, struct timespec *t) {
  if (!by || (c != CLOCK_REALTIME && c != CLOCK_MONOTONIC)) return syscall(SYS_clock_gettime, c, t);
  long shift; /* Read again if the shift changed meanwhile, so that a pause just here cannot turn the uptime back. */
  do { shift = by[c == CLOCK_MONOTONIC]; syscall(SYS_clock_gettime, c, t); } while (shift != by[c == CLOCK_MONOTONIC]);
  t->tv_sec += shift;
  return 0;
}
"""


class Clock:
    """A wall clock and an uptime that can be shifted. `node.start(clock.prefix)` runs a node on it."""

    def __init__(self, name, seconds=0):
        self.file = DIR / f"clock-{name}"
        self.file.touch(), self.set(seconds)
        self.prefix = [
            "env",
            f"LD_PRELOAD={DIR / 'clock.so' if (DIR / 'clock.so').exists() else library('clock', CLOCK)}",
            f"CLOCK_SHIFT={self.file}",
        ]

    def set(self, seconds, uptime=0):
        with self.file.open("r+b") as file:
            file.write(b"".join(it.to_bytes(8, sys.byteorder, signed=True) for it in (seconds, uptime)))


def metric(node, name):
    lines = call(node.http + "/metrics")[1].get("text", "").splitlines()
    return next((float(it.split()[-1]) for it in lines if it.startswith(f"tallyline_{name}")), None)


def records(path):
    """Each record of a log's file: its number, how far the log was synced before it, where it starts, and the sizes of its three parts."""
    data, at, out = path.read_bytes(), 0, []
    while at + 48 <= len(data):
        number = lambda start, size: int.from_bytes(data[at + start : at + start + size], "little")
        sizes = [number(20 + 8 * i, 4) for i in range(3)]
        out.append((number(0, 8), number(8, 8), at, sizes))
        at += 48 + sum(sizes)
    return out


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
