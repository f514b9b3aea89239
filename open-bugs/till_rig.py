"""What the scripts about a shop's till share: rig.py's network with two delivery nodes, and `wallet serve`. It uses 100 ports."""

import itertools
import urllib.parse

from rig import *

SHOP_PORTS = itertools.count(BASE + 70)


class ShopNet(Net):
    """Six members, formed as docs/operations.md says: 6 validators, 6 witnesses, 3 archives, 2 gateways, 2 delivery nodes and 2 banks."""

    def __init__(self, delivery=2, archives=3):
        self.form(iter(range(BASE, BASE + 60, 2)), archive=archives, delivery=delivery)


class Shop:
    """`tallyline wallet serve` on a wallet's folder, or a terminal's."""

    def __init__(self, net, folder):
        self.view, self.dir, self.port, self.kid = net.file, folder, next(SHOP_PORTS), None
        self.url, self.log = f"http://127.0.0.1:{self.port}", DIR / f"shop-{self.port}.log"
        self.token_file = DIR / f"shop-{self.port}.token"

    def start(self, env={}):
        words = [
            "wallet",
            "serve",
            "--network",
            self.view,
            "--wallet",
            self.dir,
            "--listen",
            f"127.0.0.1:{self.port}",
            "--token-file",
            self.token_file,
        ]
        with self.log.open("a") as log:
            self.kid = spawn([T, *words], stdout=log, stderr=log, env=os.environ | env)
        need(
            until(lambda: call(self.url + "/ready", timeout=15)[0] == 200, 30, 0.01),
            f"the shop's server did not start: {self.log.read_text()[-400:]}",
        )
        self.token = self.token_file.read_text().strip()
        return self

    def stop(self, number=signal.SIGTERM):
        self.kid.send_signal(number)
        return self.kid.wait(60)

    def ask(self, method, path, body=None, timeout=70):
        return call(self.url + path, method, body, self.token, timeout)

    def sure(self, method, path, body=None):
        """Asks again while the answer says that this can help."""
        for _ in range(100):
            status, answer = self.ask(method, path, body)
            if status not in (0, 202) and not answer.get("retry"):
                break
            time.sleep(0.3)
        need(status == 200, f"{method} {path}: {status} {answer}")
        return answer

    def sell(self, label, amount, **more):
        return self.sure("PUT", sale(label), {"amount": str(amount)} | more)

    def refund(self, payment, number, amount):
        return self.sure("PUT", f"/v1/payments/{payment}/refunds/{number}", {"amount": str(amount)})

    def events(self, count, after="0", seconds=20):
        """Reads on from mark to mark, as docs/shop.md says, until so many events have come."""
        events, end = [], time.monotonic() + seconds
        while len(events) < count and time.monotonic() < end:
            page = self.sure("GET", f"/v1/events?after={after}&wait_s=1")
            events, after = events + page["events"], page["next"]
        return events


def sale(label):
    return "/v1/sales/" + urllib.parse.quote(label, safe="")


def terminal(wallet, name):
    must("wallet", "terminal", *wallet.place(), "--out", DIR / name)
    return DIR / name


def from_key(wallet, name):
    (DIR / name).mkdir(mode=0o700)
    shutil.copy(wallet.dir / "key.toml", DIR / name)
    return DIR / name


def put_back(copy, folder):
    shutil.rmtree(folder)
    shutil.copytree(copy, folder)


def pays(wallet, uri, *more):
    return must("pay", "--request", uri, *more, *wallet.place()).last["id"]


def owns(wallet):
    """What the account has, by its bank's books."""
    return int(need(until(lambda: wallet.books().get("balance"), 20), "the bank gives no balance"))


def use(programs):
    """From now on, commands and nodes are those of this folder."""
    sys.modules["rig"].T = str(Path(programs).resolve() / "tallyline")


def upgrade(net, *wallets):
    """The steps of "From format 1" in docs/operations.md, once every node has been stopped."""
    use(os.environ["PROGRAMS"])
    nodes, books = net.archives + net.witnesses + net.validators, DIR / "books"
    [must("migrate", "--config", it.config) for it in nodes]
    [it.start() for it in nodes + net.gateways]
    need(until(lambda: all(it.ready() for it in nodes + net.gateways), 60), "the upgraded nodes did not start")
    must("migrate", "--network", net.file, "--statements", books)
    for bank in net.banks:
        must("migrate", "--config", bank.config, "--statements", books)
        need(until(bank.start().ready, 60), "an upgraded bank did not start")
    [must("migrate", *it.place()) for it in wallets]
