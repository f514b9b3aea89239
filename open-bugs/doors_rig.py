"""rig.py's closed network, with two delivery nodes, and what the scripts about passes and HTTP limits share."""

from rig import *


class FullNet(Net):
    def __init__(self, banks=2, delivery=2):
        counts, ports = (
            {"witness": 6, "validator": 6, "archive": 3, "gateway": 2, "bank": banks, "delivery": delivery},
            iter(range(BASE, BASE + 60, 2)),
        )
        self.file, self.all = DIR / "network.toml", []
        for index in range(6):
            home, roles = DIR / f"m{index}", [role for role in counts if index < counts[role]]
            options = [word for role in roles for word in (f"--{role}", f"127.0.0.1:{next(ports)}")]
            must(
                "member",
                "init",
                "--dir",
                home,
                "--name",
                home.name,
                "--data",
                "data",
                *options,
                *["--one-disk"] * ("bank" in roles),
            )
            self.all += [Node(role, index, home) for role in roles]
        must(
            "network",
            "assemble",
            "--name",
            "check",
            "--currency",
            "EUR",
            "--out",
            self.file,
            *(DIR / f"m{i}/public.toml" for i in range(6)),
        )
        for index in range(6):
            shutil.copy(self.file, DIR / f"m{index}")
        self.witnesses, self.validators, self.archives, self.gateways, self.banks, self.delivery = (
            [it for it in self.all if it.role == role] for role in counts
        )
        self.entries = tomllib.loads(self.file.read_text())


def port(node):
    return int(node.http.rpartition(":")[2])


def pass_of(wallet):
    return must("pass", "--network", wallet.view, "--wallet", wallet.dir).out.split()[0]


def resident_mib(node):
    return int(Path(f"/proc/{node.kid.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 20


class Stream:
    """An endless answer, gathered in the background. Unless it `reads`, its client takes only the status until `read_on`."""

    def __init__(self, node, path, shown, reads=True):
        self.heard, self.ended, self.link, self.reads = bytearray(), None, socket.socket(), threading.Event()
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.link.connect(("127.0.0.1", port(node)))
        self.link.sendall(
            f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\nAuthorization: Bearer {shown}\r\n\r\n".encode()
        )
        self.status, self.read_on = int(self.link.recv(12, socket.MSG_WAITALL)[9:] or 0), self.reads.set
        threading.Thread(target=self.gather, daemon=True).start()
        reads and self.read_on()

    def gather(self):
        self.reads.wait()
        try:
            [self.heard.extend(it) for it in iter(lambda: self.link.recv(65536), b"")]
        except OSError:
            pass
        self.ended = time.time()
