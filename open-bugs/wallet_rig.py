"""What the scripts about `pay`, `pay --batch` and `wallet` share, on top of rig.py."""

import contextlib
import copy
import csv
import glob
import os
import re
import shutil
import time

from rig import *


def device(wallet, name, whole=False):
    """The same account in another folder: from its key alone, or a copy of the whole folder."""
    other = copy.copy(wallet)
    other.name, other.dir = name, DIR / name
    if whole:
        shutil.copytree(wallet.dir, other.dir)
    else:
        other.dir.mkdir(mode=0o700), shutil.copy(wallet.dir / "key.toml", other.dir)
    return other


@contextlib.contextmanager
def cut_off(wallet, nodes=None):
    """Meanwhile the wallet reaches none of these nodes' HTTP ports, or nothing at all: its network file names closed ports for them."""
    text, closed = wallet.net.file.read_text(), iter(range(BASE + 66, BASE + 100))
    named = (
        re.findall(r"127\.0\.0\.1:\d+", text) if nodes is None else [it.http.removeprefix("http://") for it in nodes]
    )
    for address in dict.fromkeys(named):
        text = text.replace(address, f"127.0.0.1:{next(closed)}")
    (view := DIR / f"{wallet.name}-cut-off.toml").write_text(text)
    wallet.view, before = view, wallet.view
    try:
        yield
    finally:
        wallet.view = before


@contextlib.contextmanager
def clock(seconds):
    """Commands that start meanwhile have a time of day that is so many seconds ahead. It needs libfaketime."""
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "no libfaketime")
    settings = {
        "LD_PRELOAD": library[0],
        "FAKETIME": f"{seconds:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    os.environ.update(settings)
    try:
        yield
    finally:
        [os.environ.pop(key) for key in settings]


def back(nodes):
    [it.start() for it in nodes]
    need(until(lambda: all(it.ready() for it in nodes), 60), "nodes did not come back")


def sheet(name, rows):
    """A CSV file of (payee, amount, reference)."""
    (path := DIR / name).write_text(
        "address;amount;reference\n" + "".join(f"{to.account};{amount};{text}\n" for to, amount, text in rows)
    )
    return path


def batch(wallet, path, *more, **options):
    """Runs `pay --batch`. The result's `rows` are those of its report."""
    (report := DIR / f"{wallet.name}-report.csv").unlink(missing_ok=True)
    ran = wallet.run("pay", "--batch", path, "--report", report, *more, **options)
    ran.rows = list(csv.DictReader(report.open(encoding="utf-8-sig"))) if report.exists() else []
    return ran


def owned(wallet):
    """The account's balance, by its bank's books."""
    return int(need(until(lambda: wallet.books().get("balance"), 20), "the bank did not answer"))


def as_text(wallet, *words, **options):
    """A command with no --json."""
    return Ran(*words, *wallet.place()[:-1], **options)
