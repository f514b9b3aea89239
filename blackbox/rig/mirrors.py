"""The two copies of a bank's journal: `orders` in its data folder, and its mirror."""

import asyncio
import base64
import shutil
import time
from functools import partial
from pathlib import Path

from .. import journal
from ..nowhere import nowhere
from ..protocol.account import TREASURY, Account
from ..protocol.network import Network
from ..protocol.payment import Payment
from ..protocol.wire import decode
from ..record.http import call
from . import Node, Rig, faults, wait_until
from .lying_archive import lying_archive, without_payments

PATIENCE_S = 10
# A running bank rereads its journal once a minute.
ROUND_S = 60


def folder(bank: Node, copy: str) -> Path:
    return (Path(bank.argv[-1]).parent / bank.settings()["mirror"] if copy == "mirror" else Path(bank.data)).resolve()


def empty(folder: Path) -> None:
    shutil.rmtree(folder)
    folder.mkdir()


def standings(rig: Rig, bank: Node) -> dict[str, list[int]]:
    """What each account that the recorder has seen at this bank has had deposited, received and released."""
    events = journal.read(rig.folder.parent / "clients.jsonl")
    known = {e["account"] for e in events if e["event"] == "bank" and e["status"] == 200}
    own = [account for account in known if Account.parse(account).bank == bank.index]
    token = (rig.folder / "keys" / f"{bank}.token").read_text().strip()
    url = f"{bank.http}/v1/accounts"
    answers = {account: asyncio.run(call("GET", f"{url}/{account}?fresh=false", token=token)) for account in own}
    totals = ("deposited", "received", "released")
    return {name: [int(a.body[total]) for total in totals] for name, a in answers.items() if a.status == 200}


def copy(rig: Rig, bank: Node) -> Path:
    with rig.fault("kill", [bank]):
        rig.kill([bank])
        old = shutil.copytree(folder(bank, "mirror"), rig.folder / "data" / f"mirror-of-{bank}.old")
        rig.start([bank])
    return old


def put_back(rig: Rig, bank: Node, old: Path) -> None:
    with rig.fault("old mirror", [bank]):
        rig.kill([bank])
        shutil.rmtree(folder(bank, "mirror"))
        old.rename(folder(bank, "mirror"))
        rig.start([bank])


def _only_new_orders(rig: Rig, bank: Node):
    """A feed with no payment but those of the treasury that the bank has yet to see confirmed.

    If it is killed with one on its way, it cannot start until it has heard how that ended.
    """
    url = f"{rig.named('archive')[0].http}/v1/accounts/{Account(bank.index, TREASURY)}"
    newest = asyncio.run(call("GET", f"{url}/payments?direction=outgoing&limit=1")).body["payments"][0]["payment"]
    known = decode(base64.b64decode(newest), partial(Payment.decode, Network.load(rig.network))).known

    def lie(asked: str, pages: list[dict]) -> dict:
        proofs = asyncio.run(call("GET", f"{url}/settled?from={known}")).body.get("proofs", [])
        return without_payments(asked, pages) | {"proofs": proofs}

    return lie


def lose(rig: Rig, bank: Node, copy: str) -> None:
    """The books go too. At first its archives hide all that it knew, so that can come only from the other copy."""
    lie = _only_new_orders(rig, bank)
    hiding = {archive.http: lying_archive(archive.http, lie) for archive in rig.named("archive")}
    hiding |= {node.http: f"http://{nowhere(node.index)}" for node in rig.named("delivery")}
    with rig.fault(f"lost {copy}", [bank]):
        before = standings(rig, bank)
        rig.kill([bank])
        shutil.rmtree(Path(bank.data) / "books")
        empty(folder(bank, copy))
        rig.start([bank], rig.edited_config(bank, {}, hiding))
        wait_until(bank.is_ready, PATIENCE_S)
        rig.journal.write("journal lost", nodes=[str(bank)], copy=copy, before=before, after=standings(rig, bank))
        rig.kill([bank])
        rig.start([bank])


def lose_both(rig: Rig, banks: list[Node], backed_up_s_before: float = 0) -> None:
    """Their folders and their mirrors are emptied, or go back to backups. No operator helps."""
    folders = [folder(bank, copy) for bank in banks for copy in ("orders", "mirror")]
    if backed_up_s_before:
        faults.kill(rig, banks, 0, meanwhile=lambda _: [shutil.copytree(each, f"{each}.backup") for each in folders])
        time.sleep(backed_up_s_before)

    def replace(_banks: list[Node]) -> None:
        for each in folders:
            empty(each)
            if backed_up_s_before:
                Path(f"{each}.backup").replace(each)

    faults.kill(rig, banks, 0.5, "both disks lost", replace)


def damage(rig: Rig, bank: Node, copy: str, running: bool) -> None:
    """One bit in the middle of what has been written."""
    log, hurt = rig.folder / "logs" / f"{bank}.log", folder(bank, copy) / ("orders" if copy == "orders" else "")
    with rig.fault(f"damaged {copy}", [bank]):
        if not running:
            rig.kill([bank])
        logged, file = log.stat().st_size, min(hurt.glob("*.log"))
        content = file.read_bytes().rstrip(b"\0")
        at = len(content) // 2
        with file.open("r+b") as opened:
            opened.seek(at)
            opened.write(bytes([content[at] ^ 1]))
        if not running:
            rig.start([bank])

    def is_mended() -> bool:
        return file.read_bytes().startswith(content[: at + 1])

    mended = wait_until(is_mended, PATIENCE_S + ROUND_S * running)
    time.sleep(0.5)
    lines = log.read_bytes()[logged:].decode().splitlines()
    named = any("repaired one copy of the journal" in line and "/".join(hurt.parts[-2:]) in line for line in lines)
    rig.journal.write("journal damaged", nodes=[str(bank)], copy=copy, running=running, mended=mended, named=named)
