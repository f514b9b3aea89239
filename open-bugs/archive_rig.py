"""What the scripts about readers, archives, audits and settlement share, on top of rig.py."""

import glob
import json
import os
import signal
import socket
import subprocess
import threading
import time

from rig import *


def now():
    return int(time.time() * 1e6)


def keys(net):
    return ["--keys", net.archives[0].home / "auditor.key"]


def member_pass(net):
    return must("pass", "--network", net.file, *keys(net), "--json").last["pass"]


def restart(node, prefix=()):
    node.start(prefix)
    need(until(node.ready, 60), node.why())
    time.sleep(2.5)  # gateways and archives dial it again


def paid_without(net, validator, pay):
    """The id of a payment that the validator misses, because it restarts. So do the gateways, which on so idle a network would still
    have the payment to pass on to it."""
    validator.stop(signal.SIGTERM)
    paid = pay()["id"]
    for gateway in net.gateways:
        gateway.stop(signal.SIGTERM), gateway.start()
        need(until(gateway.ready, 30), gateway.why())
    restart(validator)
    need(call(f"{net.archives[1].http}/v1/payments/{paid}")[1].get("votes") == 5, "the payment should have five votes")
    return paid


def without_archive(net, index):
    """A network file for a wallet that does not reach this archive, and so cannot hand it a receipt."""
    (view := DIR / "far.toml").write_text(
        net.file.read_text().replace(net.entries["archives"][index]["http"], f"http://127.0.0.1:{BASE + 99}")
    )
    return view


def wrong_clock(offset):
    """A prefix for Node.start. The offset is as libfaketime takes it, such as +2s."""
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")[0]
    return ["env", f"LD_PRELOAD={library}", f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]


def audit(net, *more):
    """The run, and its rows by id."""
    ran = must("audit", "--network", net.file, "--json", "--jsonl", rows := DIR / "rows.jsonl", *more)
    return ran, {row["id"]: row for row in map(json.loads, rows.read_text().splitlines())}


def settle(net, books, *more):
    return Ran("settle", "--network", net.file, "--statements", DIR / books, *keys(net), "--json", *more)


class Line:
    """A loopback line to `target` that can be cut and mended."""

    def __init__(self, port, target):
        self.is_cut, self.open, self.address, self.target = (
            False,
            [],
            f"127.0.0.1:{port}",
            int(target.rpartition(":")[2]),
        )
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while near := self.listener.accept()[0]:
            try:
                need(not self.is_cut, "")
                far = socket.create_connection(("127.0.0.1", self.target))
            except (OSError, RuntimeError):
                near.close()
                continue
            self.open += [near, far]
            for pair in ((near, far), (far, near)):
                threading.Thread(target=self.carry, args=pair, daemon=True).start()

    def carry(self, source, sink):
        try:
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                sink.sendall(data)
        except OSError:
            pass
        self.hang_up([source, sink])

    def hang_up(self, links):
        for link in links:
            try:
                link.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.is_cut = True
        self.hang_up(self.open)
        self.open = []

    def mend(self):
        self.is_cut = False


def lines_of(net, archive, first_port=BASE + 70):
    """Before the start. The archive reaches the validators and the other archives by lines that can be cut."""
    text, lines = net.file.read_text(), []
    others = [it for index, it in enumerate(net.entries["archives"]) if index != archive.index]
    for port, entry in enumerate(net.entries["validators"] + others, first_port):
        lines.append(Line(port, entry["address"]))
        text = text.replace(f'"{entry["address"]}"', f'"{lines[-1].address}"')
    (archive.home / "archive-network.toml").write_text(text)
    archive.set(network="archive-network.toml")
    return lines


class Follower:
    """`tallyline follow --json`, and all that it has printed."""

    def __init__(self, net, *more, stop_at=lambda event: False):
        self.events, self.stop_at = [], stop_at
        self.kid = spawn(
            [T, "follow", "--network", net.file, "--json", *more], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )
        self.reading = threading.Thread(target=self.read, daemon=True)
        self.reading.start()

    def read(self):
        for line in self.kid.stdout:
            self.events.append(event := json.loads(line))
            if self.stop_at(event):
                self.stop_at = lambda event: False
                self.kid.send_signal(signal.SIGTERM)

    def stop(self):
        self.kid.poll() is None and self.kid.send_signal(signal.SIGTERM)
        self.kid.wait(20), self.reading.join(20)
        return self

    def ids(self, *kinds):
        return {event["id"] for event in list(self.events) if event["event"] in kinds}

    def past_perfect(self):
        return max([event["timestamp"] for event in list(self.events) if event["event"] == "past_perfect"], default=0)


def change_key(net, validator):
    """As docs/operations.md says."""
    draft, signed = (
        DIR / f"draft-{validator.index}.json",
        [DIR / f"signed-{validator.index}-{it.index}.json" for it in net.validators],
    )
    must("amendment", "new-key", "--config", validator.config, "--out", draft)
    for signer, copy in zip(net.validators, signed):
        must("amendment", "sign", "--config", signer.config, draft, "--out", copy)
    must("amendment", "publish", "--network", net.file, *signed)
    (validator.home / "validator.key.next").replace(validator.home / "validator.key")
    validator.stop(signal.SIGTERM)
    restart(validator)


def prune_soon(net):
    """Before the start. Validators keep seconds of their logs, and not an hour."""
    for validator, witness in zip(net.validators, net.witnesses):
        validator.set(retention_s=2), witness.set(segment_kib=64)
        validator.config.write_text(
            validator.config.read_text() + "\n[tuning]\nsegment_kib = 64\ncheckpoint_cycle_kib = 128\n"
        )


def load(net, rate, seconds):
    """With tallyline-lab. The banks are stopped, since they have not opened its accounts."""
    (DIR / "keys").mkdir(exist_ok=True)
    for bank in net.banks:
        shutil.copy(bank.home / "bank.key", DIR / f"keys/{bank.name}.key"), bank.stop()
    words = [
        "load",
        "--network",
        net.file,
        "--rate",
        rate,
        "--seconds",
        seconds,
        "--wallets",
        2000,
        "--standalone-percent",
        0,
        "--no-check",
    ]
    return spawn([T + "-lab", *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
