"""What the scripts about a bank share, beside rig.py."""

import rig
from rig import *


def ask(bank, path, method="GET", body=None, timeout=15):
    return call(f"{bank.http}/v1/{path}", method, body, bank.token, timeout)


def order(wallet, path, body=None, method="PUT", timeout=15):
    return ask(wallet.bank, f"accounts/{wallet.account}{path}", method, body, timeout)


def insist(wallet, path, body=None, method="PUT", seconds=60):
    """Repeats an order until the answer is neither 503 nor none, as the operator's guide says."""
    end = time.time() + seconds
    while (answer := order(wallet, path, body, method))[0] in (0, 503) and time.time() < end:
        time.sleep(0.1)
    return answer


def events(bank, after=None):
    found = []
    while True:
        status, page = ask(bank, "events" + (f"?after={after}" if after else ""))
        need(status == 200, f"no events: {status} {page}")
        found, after = found + page["events"], page["next"]
        if not page["more"]:
            return found, page


def amend(net, *words):
    folder = Path(tempfile.mkdtemp(dir=DIR))
    must("amendment", "propose", "--network", net.file, *words, "--out", folder / "draft.json")
    for node in net.validators:
        must(
            "amendment",
            "sign",
            "--config",
            node.config,
            folder / "draft.json",
            "--out",
            folder / f"signed-{node.index}.json",
        )
    must("amendment", "publish", "--network", net.file, *folder.glob("signed-*.json"))


def beside(work, *arguments):
    (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
    return thread


class Served:
    """`tallyline wallet serve`."""

    def __init__(self, wallet, port):
        self.url, log = f"http://127.0.0.1:{port}", (DIR / f"{wallet.name}.log").open("a")
        self.kid = spawn(
            [T, "wallet", "serve", "--network", wallet.view, "--wallet", wallet.dir, "--listen", f"127.0.0.1:{port}"],
            stdout=log,
            stderr=log,
        )
        need(until(lambda: call(self.url + "/ready")[0] == 200, 30), "the wallet is not served")
        self.token = (wallet.dir / "api-token").read_text().strip()

    def ask(self, path, method="GET", body=None, timeout=70):
        return call(f"{self.url}/v1/{path}", method, body, self.token, timeout)

    def pay(self, to, amount, reference, wait=10):
        return self.ask(
            f"payments?wait_s={wait}", "POST", {"to": to.account, "amount": str(amount), "reference": reference}
        )


class Line:
    """A loopback line to `target` that can be cut and mended."""

    def __init__(self, port, target):
        self.address, self.is_cut, self.open = f"127.0.0.1:{port}", False, set()
        listener = socket.create_server(("127.0.0.1", port))
        beside(
            lambda: [beside(self.join, listener.accept()[0], int(target.rpartition(":")[2])) for _ in range(1 << 30)]
        )

    def join(self, near, port):
        try:
            need(not self.is_cut, "cut")
            far = socket.create_connection(("127.0.0.1", port))
        except (OSError, RuntimeError):
            return near.close()
        self.open |= {near, far}
        other = beside(self.carry, near, far)
        self.carry(far, near), other.join()
        self.open -= {near, far}
        near.close(), far.close()

    def carry(self, source, sink):
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        self.end([source, sink])

    def end(self, sockets):
        for it in sockets:
            try:
                it.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.is_cut = True
        self.end(list(self.open))

    def mend(self):
        self.is_cut = False


def lines_to_archives(net, bank, port):
    """Before the start. Gives one bank a network file of its own, by which it reaches the archives over lines that can be cut."""
    text, lines = net.file.read_text(), []
    for index, entry in enumerate(net.entries["archives"]):
        lines.append(Line(port + index, entry["http"]))
        text = text.replace(f'"{entry["http"]}"', f'"http://{lines[-1].address}"')
    (bank.home / "bank-network.toml").write_text(text)
    bank.set(network="bank-network.toml")
    return lines


def with_one_gateway(net, index):
    """A network file that lists only that gateway."""
    other, path = net.entries["gateways"][1 - index]["link_key"], DIR / f"gateway-{index}-only.toml"
    path.write_text("\n[".join(it for it in net.file.read_text().split("\n[") if other not in it))
    return path
