"""What the scripts beside it share. Standard library only. PROGRAMS is the programs' folder; BASE_PORT the first of 100 loopback ports.
A script exits with 1 while its bug is there, 0 if not, and 2 if its set-up broke. `--control` leaves the trigger out."""

import http.client
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
T = str(Path(os.environ["PROGRAMS"]).resolve() / "tallyline")
BASE, CONTROL = int(os.environ.get("BASE_PORT", 24000)), "--control" in sys.argv
DIR, KIDS, OVER = Path(tempfile.mkdtemp(prefix="check-")), [], []


class Bug(Exception):
    pass


def main(story):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        last, code = f"ok: {story()}", 0
    except Bug as bug:
        last, code = f"BUG: {bug}", 1
    except BaseException as error:
        traceback.print_exc()
        last, code = f"the set-up broke: {error!r}", 2
    OVER.append(1)
    for kid in list(KIDS):
        kid.kill()
    time.sleep(0.3)
    print("kept", DIR) if os.environ.get("KEEP") else shutil.rmtree(DIR, ignore_errors=True)
    print(last, flush=True)
    os._exit(code)


def need(holds, what):
    if not holds:
        raise RuntimeError(what)
    return holds


def spawn(argv, **options):
    need(not OVER, "the run is over")
    KIDS.append(kid := subprocess.Popen(list(map(str, argv)), text=True, **options))
    return kid


class Ran:
    def __init__(self, *words, limit=120, started=lambda kid: None):
        self.began = time.time()
        started(kid := spawn([T, *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE))
        try:
            self.out, self.err = kid.communicate(timeout=limit)
        except subprocess.TimeoutExpired:
            kid.kill()
            self.out, self.err = kid.communicate()
        self.code, self.seconds = kid.returncode, time.time() - self.began
        self.lines = [json.loads(it) for it in self.out.splitlines() if it.startswith("{") and it.endswith("}")]
        self.last = self.lines[-1] if self.lines else {}

    def __str__(self):
        return f"exit {self.code} in {self.seconds:.1f} s: {self.out.strip()[-300:]} {self.err.strip()[-400:]}"


def must(*words):
    ran = Ran(*words)
    need(ran.code == 0, f"{words[:2]}: {ran}")
    return ran


def until(holds, seconds, step=0.1):
    end = time.monotonic() + seconds
    while not (answer := holds()) and time.monotonic() < end:
        time.sleep(step)
    return answer


def call(url, method="GET", body=None, token=None, timeout=5):
    host, _, path = url.removeprefix("http://").partition("/")
    link = http.client.HTTPConnection(host, timeout=timeout)
    try:
        link.request(
            method,
            "/" + path,
            body and json.dumps(body),
            {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {}),
        )
        answer = link.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode().strip()}
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}
    finally:
        link.close()


def empty(folder):
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)


def relay(port, target, delay=0, allowance=lambda: 1 << 60):
    """A loopback line that delays what is sent to `target`, and hangs up once `allowance()` bytes have come back."""
    listener, begin = (
        socket.create_server(("127.0.0.1", port)),
        lambda *it: threading.Thread(target=quietly, args=it, daemon=True).start(),
    )

    def quietly(work, *arguments):
        try:
            work(*arguments)
        except OSError:
            [quietly(lambda: it.shutdown(socket.SHUT_RDWR)) for it in arguments if isinstance(it, socket.socket)]

    def carry(source, sink, delay, left):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        begin(send, line := queue.Queue(), source, sink)
        while left > 0 and (data := source.recv(1 << 16)):
            line.put((time.monotonic() + delay, data[:left]))
            left -= len(data)
        line.put(None)

    def send(line, source, sink):
        for due, data in iter(line.get, None):
            time.sleep(max(0, due - time.monotonic())), sink.sendall(data)
        raise OSError

    def join(near):
        far = socket.create_connection(("127.0.0.1", int(target.rpartition(":")[2])))
        begin(carry, near, far, delay, 1 << 60), begin(carry, far, near, 0, allowance())

    begin(lambda: [begin(join, listener.accept()[0]) for _ in range(100000)])
    return f"127.0.0.1:{port}"


class Node:
    def __init__(self, role, index, home):
        self.role, self.index, self.home, self.name, self.kid = role, index, home, f"{role}-{index}", None
        self.config, self.log = home / f"{role}.toml", DIR / f"{role}-{index}.log"
        self.settings = tomllib.loads(self.config.read_text())
        self.http, self.data = (
            "http://127.0.0.1:" + self.settings["http"]["listen"].rpartition(":")[2],
            home / self.settings["data"],
        )
        self.config.write_text(self.config.read_text().replace("0.0.0.0:", "127.0.0.1:"))
        if role == "bank":
            self.mirror, self.token = home / self.settings["mirror"], (home / "bank.token").read_text().strip()

    def set(self, **settings):
        kept = [it for it in self.config.read_text().splitlines() if it.partition(" =")[0] not in settings]
        self.config.write_text("\n".join([f"{key} = {json.dumps(it)}" for key, it in settings.items()] + kept) + "\n")

    def start(self, prefix=()):
        with self.log.open("a") as log:
            self.at, self.kid = (
                log.tell(),
                spawn([*prefix, T, self.role, "--config", self.config], stdout=log, stderr=log),
            )
        return self

    def stop(self, number=signal.SIGKILL):
        self.kid.send_signal(number)
        return self.kid.wait(60)

    def lives(self):
        return self.kid.poll() is None

    def said(self):
        return self.log.read_bytes()[self.at :].decode(errors="replace").strip()

    def ready(self):
        return call(self.http + "/ready", timeout=2)[0] == 200

    def why(self):
        return f"{self.name}: {call(self.http + '/ready')[1] if self.lives() else f'exit {self.kid.returncode}: {self.said().splitlines()[-1][-300:]}'}"

    def files(self):
        return sorted(self.data.glob("*.log"))


class Net:
    """Six members, formed as docs/operations.md says: 6 validators, 6 witnesses, 3 archives, 2 gateways and the banks."""

    def __init__(self, banks=2):
        self.form(iter(range(BASE, BASE + 60, 2)), bank=banks)

    def form(self, ports, *assembling, members=6, archive=3, gateway=2, delivery=0, bank=2):
        for port in range(BASE, BASE + 60):  # Or the nodes would dial whatever holds a port.
            socket.create_server(("127.0.0.1", port)).close()
        counts = dict(witness=members, validator=members, archive=archive, gateway=gateway, delivery=delivery, bank=bank)
        self.file, self.all = DIR / "network.toml", []
        for index in range(members):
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
            *assembling,
            *(DIR / f"m{i}/public.toml" for i in range(members)),
        )
        for index in range(members):
            shutil.copy(self.file, DIR / f"m{index}")
        self.witnesses, self.validators, self.archives, self.gateways, self.deliveries, self.banks = (
            [it for it in self.all if it.role == role] for role in counts
        )
        self.entries = tomllib.loads(self.file.read_text())

    def spread(self, delay):
        """Before the start. Two towns: gateway 0 and validators 0 to 3 are in one, and gateway 1 and validators 4 and 5 in the other."""
        for gateway, far in zip(self.gateways, ([4, 5], [0, 1, 2, 3])):
            text = self.file.read_text()
            for index in far:
                address = self.entries["validators"][index]["address"]
                text = text.replace(f'"{address}"', f'"{relay(BASE + 60 + index, address, delay)}"')
            (gateway.home / "network.toml").write_text(text)
        return self

    def start(self):
        for node in self.witnesses + self.validators:
            must(node.role, "--config", node.config, "--create-log")
        for node in self.all:
            node.start()
        need(until(lambda: all(it.ready() for it in self.all), 90), "the network did not start")
        return self


class Wallet:
    def __init__(self, net, name, bank, funds=0, key_of=None, opened=True):
        self.net, self.name, self.bank, self.dir, self.view = net, name, net.banks[bank], DIR / name, net.file
        self.account = must("wallet", "create", "--bank", bank, *self.place()).last["account"]
        if key_of:
            shutil.copy(key_of.dir / "key.toml", self.dir)
            self.account = key_of.account
        elif opened:
            need(until(lambda: self.order("")[0] == 200, 30), "no account")
        need(not funds or until(lambda: self.deposit("first", funds)[0] == 200, 30), "no deposit")

    def place(self):
        return ["--network", self.view, "--wallet", self.dir, "--json"]

    def order(self, path, body=None):
        return call(f"{self.bank.http}/v1/accounts/{self.account}{path}", "PUT", body, self.bank.token)

    def deposit(self, name, amount):
        return self.order(f"/deposits/{name}", {"amount": str(amount)})

    def books(self):
        return call(f"{self.bank.http}/v1/accounts/{self.account}", token=self.bank.token)[1]

    def run(self, *words, **options):
        return Ran(*words, *self.place(), **options)

    def pay(self, to, amount, reference, *more, **options):
        return self.run("pay", "--to", to.account, "--amount", amount, "--reference", reference, *more, **options)

    def paid(self, *words):
        ran = self.pay(*words)
        need(ran.code == 0, f"a payment failed: {ran}")
        return ran.last

    def balance(self):
        return {key: it for key, it in self.run("wallet", "balance").last.items() if key != "account"}


def fill(net, is_enough, rate=6000):
    """Lengthens the logs with tallyline-lab, for 10 minutes at most. The banks are stopped, since they have not opened its accounts."""
    (keys := DIR / "keys").mkdir(exist_ok=True)
    for bank in net.banks:
        shutil.copy(bank.home / "bank.key", keys / f"{bank.name}.key"), bank.stop()
    for seed in range(10):
        load = [
            "load",
            "--network",
            net.file,
            "--rate",
            rate,
            "--seconds",
            60,
            "--seed",
            seed,
            "--wallets",
            2000,
            "--standalone-percent",
            0,
            "--no-check",
        ]
        lab = spawn([T + "-lab", *load], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        until(lambda: is_enough() or lab.poll() is not None, 120)
        lab.kill()
        if is_enough():
            return time.sleep(5)
    need(False, "the logs did not grow")
