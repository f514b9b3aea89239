"""What the scripts beside it share, on top of rig.py and record_wire.py. It needs `cryptography`, and PROJECT for the black box's links."""
import asyncio, base64, contextlib, fcntl, glob, itertools, random
from rig import *
import record_wire as wire

sys.path.insert(0, str(Path(os.environ["PROJECT"]).resolve()))
from blackbox.record.impostors.link import Link

now, b64, flag = lambda: time.time_ns() // 1000, lambda it: base64.b64encode(it).decode(), lambda it: f"--{it}" in sys.argv


def meanwhile(work, *arguments):
    (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
    return thread


class Core(Net):
    """A network of any size, formed as docs/operations.md says. Its banks run only if `banks_run`."""

    def __init__(self, n=6, archives=3, gateways=2, banks=2, options=("--open",), banks_run=False, delivery=0):
        counts, self.ports = {"witness": n, "validator": n, "archive": archives, "gateway": gateways, "bank": banks, "delivery": delivery}, itertools.count(BASE, 2)
        self.file, self.all = DIR / "network.toml", []
        for index in range(max(counts.values())):
            home, roles = DIR / f"m{index:02}", [role for role in counts if index < counts[role]]
            words = [word for role in roles for word in (f"--{role}", f"127.0.0.1:{next(self.ports)}")]
            must("member", "init", "--dir", home, "--name", home.name, "--data", "data", *words, *["--one-disk"] * ("bank" in roles))
            self.all += [Node(role, index, home) for role in roles]
        must("network", "assemble", "--outflow-an-hour", "none", "--name", "check", "--currency", "EUR", "--out", self.file, *options, *sorted(DIR.glob("m??/public.toml")))
        [shutil.copy(self.file, it) for it in DIR.glob("m??")]
        self.witnesses, self.validators, self.archives, self.gateways, self.banks, self.deliveries = ([it for it in self.all if it.role == role] for role in counts)
        self.all = [it for it in self.all if banks_run or it.role != "bank"]
        [it.config.write_text(it.config.read_text().replace("[http]\n", "[http]\nrequests_per_second = 0\n")) for it in self.all]
        self.entries, self.wire = tomllib.loads(self.file.read_text()), wire.Network(self.file)
        self.bank_seeds = [bytes.fromhex(tomllib.loads((it.home / "bank.key").read_text())["signing"]) for it in self.banks]
        self.place = ["--network", self.file, "--json", *["--keys", DIR / "m00/auditor.key"] * ("--open" not in options)]

    def prune_soon(self, more=""):
        for validator, witness in zip(self.validators, self.witnesses):
            validator.set(retention_s=2), witness.set(segment_kib=64)
            validator.config.write_text(validator.config.read_text() + "\n[tuning]\nsegment_kib = 64\ncheckpoint_cycle_kib = 128\n" + more)

    def post(self, payment, node=None, timeout=8):
        return call((node or self.gateways[0]).http + "/v1/payments", "POST", {"payment": b64(self.bytes(payment))}, timeout=timeout)

    def bytes(self, payment):
        return payment.terms(self.wire) + payment.signature

    def id(self, payment):
        return payment.id(self.wire).hex()

    def bundle(self, payments):
        """The message that submits them to a validator."""
        leaves = [wire.H("tl/leaf/pay", it.id(self.wire), wire.H("tl/signature", it.signature), bytes(32)) for it in payments]
        body = wire.enc(len(payments), *map(self.bytes, payments))
        return wire.enc(1, wire.root(leaves), len(body), body)

    async def greet(self, index):
        link = await Link.to(self.entries["validators"][index]["address"])
        link.send(b"\0" + self.wire.id + b"\0\0\0")
        await link.receive()
        return link

    def give(self, payments, indexes):
        """As a wallet does that has no gateway, or a gateway that dies in mid-broadcast."""

        async def one(index):
            (link := await self.greet(index)).send(self.bundle(payments))
            return (await link.receive(), link.close())[0]

        async def every():
            return await asyncio.gather(*map(one, indexes))

        return asyncio.run(every())

    def audit(self, *more):
        ran = Ran("audit", *self.place, "--jsonl", rows := DIR / f"rows-{now()}", *more)
        return ran, {it["id"]: it for it in map(json.loads, rows.read_text().splitlines())} if ran.code == 0 else {}

    def settle(self, books, *more):
        return Ran("settle", *self.place, "--statements", DIR / books, *more)


class Payer:
    """An account whose allowance is signed here, with its bank's key."""

    def __init__(self, net, bank=0):
        self.net, self.bank, self.seed, self.spent, self.allowances = net, bank, os.urandom(32), 0, {}
        self.account = wire.address(bank, wire.public(self.seed))

    def sign(self, to, offset, amount, known=None, lifetime=None, run=None, generation=0, floor=0, reference=b"", ahead=0):
        w, date = self.net.wire, now() + int(ahead * 1e6)
        it = wire.Payment(self.account, to.account, offset, amount, offset if known is None else known, date, reference, date + (int(lifetime * 1e6) if lifetime else w.longest), run, os.urandom(16), wire.Allowance(1 << 40, floor, None, generation, 0, b""), b"")
        if (generation, floor) not in self.allowances:
            digest = wire.H("tl/allowance", w.id, *wire.account(self.account), it.grant())
            self.allowances[generation, floor] = it.allowance._replace(signature=wire.Ed25519PrivateKey.from_private_bytes(self.net.bank_seeds[self.bank]).sign(wire.label("tl/allowance", digest)))
        return it._replace(allowance=self.allowances[generation, floor]).signed(w, self.seed)

    def next(self, to, amount=100, **more):
        self.spent += amount
        return self.sign(to, self.spent - amount, amount, **more)

    def pay(self, to, amount=100, node=None):
        need(until(lambda it=(payment := self.next(to, amount)): self.net.post(it, node)[0] == 200, 20), "a payment failed")
        return self.net.id(payment)


class Follower:
    def __init__(self, net, *more, name="reader", prefix=()):
        self.events, self.name, self.log = [], name, DIR / f"{name}-{now()}.log"
        self.kid = spawn([*prefix, T, "follow", *net.place, *more], stdout=subprocess.PIPE, stderr=self.log.open("w"))
        self.reading = meanwhile(lambda: [self.events.append(json.loads(it)) for it in self.kid.stdout if it.endswith("\n")])

    def ids(self, *kinds):
        return {it["id"] for it in list(self.events) if it["event"] in kinds}

    def past_perfect(self):
        return next((it["timestamp"] for it in reversed(list(self.events)) if it["event"] == "past_perfect"), 0)

    def stop(self):
        self.kid.kill(), self.reading.join()
        return self


def wrong_clock(offset):
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]


class Disk:
    """An ext4 disk of its own, kept in memory. It needs a mount namespace, as run.py gives."""

    def __init__(self, folder, mib=512):
        if not (DIR / "images").exists():
            (DIR / "images").mkdir(), subprocess.run(["mount", "-t", "tmpfs", "images", DIR / "images"], check=True)
        self.folder, self.image = folder, Path(tempfile.mktemp(dir=DIR / "images"))
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", self.image, f"{mib}M"], check=True, stdout=subprocess.DEVNULL)
        folder.mkdir(parents=True, exist_ok=True), self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.folder], check=True)

    def fail(self):
        """From now on it gives errors, and all that was not synced is lost."""
        fcntl.ioctl(handle := os.open(self.folder, os.O_RDONLY), 0x8004587D, (2).to_bytes(4, sys.byteorder)), os.close(handle)

    def remount(self):
        need(until(lambda: subprocess.run(["umount", self.folder], stderr=subprocess.DEVNULL).returncode == 0, 10), "busy"), self.mount()

    def fill(self, leave=0):
        with open(self.folder / "lost+found/filler", "wb") as file:
            size = 0
            for step in (1 << 24, 1 << 18, 4096):
                with contextlib.suppress(OSError):
                    while shutil.disk_usage(self.folder).free - step >= leave:
                        os.posix_fallocate(file.fileno(), size, step)
                        size += step

    def free(self):
        (self.folder / "lost+found/filler").unlink(missing_ok=True)


def amend(net, draft, signers=None):
    copies = {it: draft.with_name(f"{draft.stem}-{it.index}.json") for it in signers or net.validators}
    [must("amendment", "sign", "--config", it.config, draft, "--out", copy) for it, copy in copies.items()]
    must("amendment", "publish", "--network", net.file, *copies.values())


def change_key(net, node):
    """As docs/operations.md says."""
    must("amendment", "new-key", "--config", node.config, "--out", draft := DIR / f"key-{now()}.json")
    amend(net, draft, [it for it in net.validators if it is not node])
    (node.home / "validator.key.next").rename(node.home / "validator.key")
    node.stop(signal.SIGTERM), node.start()
    need(until(node.ready, 60), node.why())


def slow_answers(port, target, seconds):
    """A line on which what comes back waits for `seconds()`."""
    listener = socket.create_server(("127.0.0.1", port))

    def carry(source, sink, delay):
        def send():
            with contextlib.suppress(OSError):
                for due, data in iter(line.get, None):
                    time.sleep(max(0, due - time.time())), sink.sendall(data)
                sink.shutdown(socket.SHUT_RDWR)

        line = queue.Queue()
        meanwhile(send)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.time() + delay(), data))
        line.put(None)

    def serve():
        while near := listener.accept()[0]:
            with contextlib.suppress(OSError):
                far = socket.create_connection(("127.0.0.1", int(target.rpartition(":")[2])))
                meanwhile(carry, near, far, lambda: 0), meanwhile(carry, far, near, seconds)

    meanwhile(serve)
    return f"127.0.0.1:{port}"
