"""A bad gateway with the first gateway's key, narrow lines, and wallets that run other programs. OLD_PROGRAMS has those of 2d09edc7."""
import collections, contextlib, resource
from functools import partial
from signing_rig import *
from blackbox.protocol.wire import decode, listed
from blackbox.record.impostors.link import Link

OLD = str(Path(os.environ.get("OLD_PROGRAMS", "old")) / "tallyline")


def view(net, name, swaps):
    text = net.file.read_text()
    for old, new in swaps.items():
        text = text.replace(old.removeprefix("http://") + '"', new + '"')
    (file := DIR / f"{name}.toml").write_text(text)
    return file


class Bad:
    """Plays `mode` on a link port and an HTTP port. It waits `stall` seconds before a handshake, and `late` before an answer."""
    FAIL = {"busy": b"\1" + integer(100), "overloaded": b"\1" + integer(60000), "no_quorum": b"\2", "overlaps": b"\3", "invalid": b"\0\7"}
    WEB = {"busy": (503, {"code": "busy", "retry_after_ms": 100}), "overloaded": (503, {"code": "busy", "retry_after_ms": 60000}), "no_quorum": (503, {"code": "no_quorum"}),
           "overlaps": (409, {"code": "overlaps"}), "invalid": (422, {"code": "invalid_payment", "reason": "forged_payment"})}

    def __init__(self, net):
        self.mode, self.stall, self.late, self.calls, self.network = "mute", 0, 0, 0, Network.load(net.file)
        self.key = SecretKey(bytes.fromhex(tomllib.loads((net.gateways[0].home / "gateway.key").read_text())["link"]))
        ports = next(PORTS), next(PORTS)
        self.address, self.http = (f"127.0.0.1:{it}" for it in ports)

        async def run():
            async def quiet(work, reader, writer):
                self.calls += 1
                with contextlib.suppress(Exception):
                    await work(reader, writer)
                writer.close()
            kept = [await asyncio.start_server(partial(quiet, work), "127.0.0.1", port) for work, port in zip((self.link, self.web), ports)]
            await asyncio.Event().wait()

        meanwhile(asyncio.run, run()), time.sleep(0.2)

    async def link(self, reader, writer):
        if self.mode == "web only":
            return
        if self.mode == "hung":
            return await reader.read()
        await asyncio.sleep(self.stall)
        if self.mode == "shut":
            return await reader.read(4096), writer.write(bytes([21, 3, 3, 0, 2, 2, 80]))
        await (link := Link(reader, writer)).accept(self.key)
        while frame := await link.receive():
            self.mode == "mute" or link.send(b"\2")
            await asyncio.sleep(self.late)
            if self.mode == "dies":
                return
            if self.mode in self.FAIL:
                payments = decode(frame[2:], lambda d: d.list(partial(Payment.decode, self.network)))
                link.send(b"\1" + listed([bytes.fromhex(it.id) + self.FAIL[self.mode] for it in payments]))

    async def web(self, reader, writer):
        while head := await reader.readuntil(b"\r\n\r\n"):
            if self.mode != "hung" and b"/v1/payments" not in head.split(b"\r\n")[0]:
                writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
                continue
            await asyncio.sleep(self.late)
            if self.mode in self.WEB:
                status, body = self.WEB[self.mode]
                body = json.dumps(body | {"message": "no", "retry": status == 503}).encode()
                return writer.write(b"HTTP/1.1 %d No\r\ncontent-type: application/json\r\nconnection: close\r\ncontent-length: %d\r\n\r\n%s" % (status, len(body), body)), await reader.read()
            return self.mode in ("dies", "shut") or await reader.read()


def sheet(name, payee, count):
    (path := DIR / f"{name}.csv").write_text("address,amount_minor,reference\n" + "".join(f"{payee.account},1,{name} {it}\n" for it in range(count)))
    return path


def batch(wallet, payee, count, program=T, limit=60):
    cpu = lambda: sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    before, report = cpu(), DIR / f"{wallet.name}-report.csv"
    ran = wallet.run("pay", "--batch", sheet(wallet.name, payee, count), "--report", report, program=[program], limit=limit)
    ran.cpu, ran.states = cpu() - before, dict(collections.Counter(it["state"] for it in csv.DictReader(report.open()))) if report.exists() else {}
    return ran


def tc(*words):
    subprocess.run(["tc", *" ".join(map(str, words)).split()], check=True)


def narrow(ports, rate):
    """All that is sent to these ports shares one line of this speed. Only inside a network namespace of one's own."""
    tc("qdisc add dev lo root handle 1: htb"), tc("class add dev lo parent 1: classid 1:1 htb rate", rate)
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    for port in ports:
        tc("filter add dev lo parent 1: protocol ip u32 match ip dport", port, "0xffff flowid 1:1")
    if limit := os.environ.get("QUEUE_BYTES"):  # A modem's queue, which drops what does not fit.
        subprocess.run("ip link set lo gso_max_size 1500".split(), check=True), tc("qdisc add dev lo parent 1:1 bfifo limit", limit)
