"""The operator's procedures of docs/operations.md, on top of rig.py. OLDER_PROGRAMS is the folder of the previous release."""

import rig
from rig import *

NEW = rig.T


def release(which):
    """From now on, commands and nodes are those of the "old" or the "new" release."""
    rig.T = NEW if which == "new" else str(Path(os.environ["OLDER_PROGRAMS"]).resolve() / "tallyline")


def say(*words):
    print(f"{time.strftime('%M:%S')}", *words, flush=True)


def ready(*nodes, seconds=60):
    need(
        until(lambda: all(it.ready() for it in nodes), seconds),
        f"not ready: {[it.why() for it in nodes if not it.ready()]}",
    )


def restart(*nodes):
    for node in nodes:
        node.stop(signal.SIGTERM), node.start(), ready(node)


def status(net, file=None):
    return Ran("status", "--network", file or net.file, "--json")


def address(bank, key):
    """Bech32m, as docs/protocol.md has it."""
    letters, bits = "qpzry9x8gf2tvdw0s3jn54khce6mua7l", "".join(f"{it:08b}" for it in bank.to_bytes(2, "big") + key)
    data, check = [int(bits[at : at + 5].ljust(5, "0"), 2) for at in range(0, len(bits), 5)], 1
    for value in [3, 3, 0, 20, 12, *data, 0, 0, 0, 0, 0, 0]:
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ value
        for at, it in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= it * (top >> at & 1)
    return "tl1" + "".join(letters[it] for it in data + [(check ^ 0x2BC830A3) >> 5 * (5 - at) & 31 for at in range(6)])


class Upgrade:
    """The six steps of "From format 1"."""

    def __init__(self, net):
        self.net, self.books = net, DIR / "books"

    def stop(self, wait=10):
        [it.stop(signal.SIGTERM) for it in self.net.gateways if it.lives()]
        time.sleep(wait)
        [it.stop(signal.SIGTERM) for it in reversed(self.net.all) if it.lives()]
        release("new")
        return self

    def nodes(self, but=()):
        net = self.net
        nodes = [it for it in net.archives + net.witnesses + net.validators if it not in but]
        [must("migrate", "--config", it.config) for it in nodes]
        [it.start() for it in nodes + net.gateways]
        ready(*nodes, *net.gateways)
        return self

    def close(self, *options):
        self.digest = must("migrate", "--network", self.net.file, "--statements", self.books, "--json", *options).last[
            "digest"
        ]
        return self

    def bank(self, bank, start=True):
        must("settle", "--network", self.net.file, "--statements", self.books, "--check")
        need(
            must("migrate", "--config", bank.config, "--statements", self.books, "--json").last["digest"]
            == self.digest,
            "another digest",
        )
        if start:
            ready(bank.start())
        return self

    def undecided(self, bank):
        return [json.loads(it) for it in (bank.home / "bank.undecided.jsonl").read_text().splitlines()]

    def wallets(self, *wallets):
        [must("migrate", *it.place()) for it in wallets]
        return self

    def all(self, *wallets):
        self.stop().nodes().close()
        [self.bank(it) for it in self.net.banks]
        return self.wallets(*wallets)


def publish(net, draft, signers=None):
    copies = []
    for node in signers or net.validators:
        copies.append(draft.with_suffix(f".{node.index}.json"))
        must("amendment", "sign", "--config", node.config, draft, "--out", copies[-1])
    return must("amendment", "publish", "--network", net.file, *copies, "--json")


def amend(net, *options, signers=None):
    draft = DIR / f"draft-{time.time_ns()}.json"
    must("amendment", "propose", "--network", net.file, *options, "--out", draft)
    return publish(net, draft, signers)


def new_validator_key(net, node):
    draft = DIR / f"draft-{time.time_ns()}.json"
    must("amendment", "new-key", "--config", node.config, "--out", draft)
    publish(net, draft, [it for it in net.validators if it is not node])
    (node.home / "validator.key.next").rename(node.home / "validator.key")
    restart(node)


def new_bank_key(net, bank, overlap_s, index=None):
    amend(
        net,
        "--bank-key",
        bank.index if index is None else index,
        "--new-keys",
        bank.home / "new.key",
        "--overlap-s",
        overlap_s,
    )
    (bank.home / "new.key").rename(bank.home / "bank.key")
    restart(bank)


def add(net, role, name, port, start=True):
    """A new member with one node, listed by an amendment. A bank is also resumed."""
    home, others = DIR / name, {"bank": net.banks, "archive": net.archives, "gateway": net.gateways}.get(role, [])
    must(
        "member",
        "init",
        "--dir",
        home,
        "--name",
        name,
        "--data",
        "data",
        f"--{role}",
        f"127.0.0.1:{port}",
        *["--one-disk"] * (role == "bank"),
    )
    amend(net, "--add", home / "public.toml", *["--role", role] * (role != "bank"))
    if role == "bank":
        amend(net, "--resume", len(others))
    shutil.copy(net.file, home)
    must("amendment", "fetch", "--network", home / "network.toml")
    others.append(node := Node(role, len(others), home)), net.all.append(node)
    if start:
        ready(node.start())
    return node


def pruning_soon(net):
    """Before the start. Validators then keep only what the archives lack."""
    [it.set(**{"retention_s": 1, "tuning.segment_kib": 64, "tuning.checkpoint_cycle_kib": 64}) for it in net.validators]
    [it.set(segment_kib=64) for it in net.witnesses]
    return net


def lose_history(net):
    """Validators prune all that there is so far. Every archive then loses its disk, and skips, as "Lost history" says."""
    payer, payee, oldest = (
        Wallet(net, "filler", 1, 10000),
        Wallet(net, "filled", 1),
        [it.files()[-1] for it in net.validators],
    )
    for number in range(2000):
        if not any(it.exists() for it in oldest):
            break
        payer.paid(payee, 1, f"filling-{number}")
    for archive in net.archives:
        archive.stop(), empty(archive.data), archive.set(skip_lost_history=True)
    ready(*[it.start() for it in net.archives]), time.sleep(3)
    [it.set(skip_lost_history=False) for it in net.archives]


def snapshot(node: Node) -> dict[Path, bytes]:
    return {it: it.read_bytes() for it in node.data.rglob("*") if it.is_file()}


def roll_back(node: Node, old: dict[Path, bytes]) -> None:
    """As a snapshot of the disk would: each file keeps its identity, since the old bytes are written in place."""
    new = snapshot(node)
    [it.unlink() for it in new.keys() - old.keys()]
    [it.write_bytes(data) for it, data in old.items() if new.get(it) != data]
