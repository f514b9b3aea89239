"""Pruning while an archive is away, and what is left when every archive has lost what was pruned."""

import asyncio
import base64
import re
import time

from .. import journal
from ..protocol.network import Network
from ..protocol.proof import RECEIPT
from ..record.http import Answer, call, gauge
from ..record.impostors.forgery import Pieces
from ..record.session import encoded
from . import Node, Rig, mirrors, wait_until

SAMPLE = 300


def _ask(*request) -> Answer:
    return asyncio.run(call(*request))


def _each_validators(rig: Rig, figure: str) -> list[float]:
    return [asyncio.run(gauge(node.http, f"tallyline_validator_{figure}")) or 0 for node in rig.named("validator")]


def keep_away(rig: Rig, most: list[Node], rest: list[Node], seconds: float) -> None:
    """Most archives stay away for far longer than the retention time.

    The rest are down when they return, so only the validators can fill them.
    """
    with rig.fault("kill", most):
        rig.kill(most)
        lacks = _each_validators(rig, "next_sequence")
        time.sleep(seconds)
        meanwhile = _each_validators(rig, "first_sequence")
        with rig.fault("kill", rest):
            rig.kill(rest)
            rig.start(most)
            caught_up = wait_until(lambda: all(rig.is_back(archive) for archive in most), 10)
            rig.start(rest)
    wait_until(lambda: all(first > next for first, next in zip(_each_validators(rig, "first_sequence"), lacks)), 10)
    afterwards = _each_validators(rig, "first_sequence")
    rig.journal.write("archive away", lacks=lacks, meanwhile=meanwhile, afterwards=afterwards, caught_up=caught_up)


def receipts_of(rig: Rig) -> list[Pieces]:
    """Of payments between banks to the recorder's funded accounts, oldest first."""
    events, network = journal.read(rig.folder.parent / "clients.jsonl"), Network.load(rig.network)
    opened = {event["account"] for event in events if event["event"] == "deposit"}
    files = (e["body"]["receipt"] for e in events if "receipt" in e.get("body", ()))
    # One that a gateway had from an archive may be packed, and cannot be taken apart.
    receipts = (Pieces.of(network, file) for file in files if base64.b64decode(file)[36] == RECEIPT)
    return [r for r in receipts if str(r.payment.payee) in opened and r.payment.payer.bank != r.payment.payee.bank]


def _entry(rig: Rig, archive: Node) -> str:
    (entry,) = re.findall(rf'\[\[archives]]\nname = "{archive}"\n(?:.+\n)+', rig.network.read_text())
    return entry


def _skip(rig: Rig, archive: Node) -> None:
    """It skips nothing until every archive in its network file has said what it holds, and the others stay away."""
    gone = {_entry(rig, other): "" for other in rig.named("archive") if other is not archive}
    rig.start([archive], rig.edited_config(archive, {"data = ": "skip_lost_history = true\ndata = "}, gone))


def _note_horizon(rig: Rig, archive: Node, first: list[float], receipts: list[Pieces]) -> None:
    """What it says of payments that are known to be final, and the horizon in each kind of answer."""
    payments, url = [receipt.payment for receipt in receipts[:: len(receipts) // SAMPLE + 1]], f"{archive.http}/v1"
    states = {p.id: _ask("GET", f"{url}/payments/{p.id}").body.get("state") for p in payments}
    paths = ["status", "positions", f"accounts/{payments[0].payee}/payments?direction=incoming"]
    horizons = [_ask("GET", f"{url}/{path}").body.get("horizon") for path in paths]
    pruned = [index for index, sequence in enumerate(first) if sequence]
    rig.journal.write("skipped", pruned=pruned, horizons=horizons, states=states)


def lose_one_log(rig: Rig) -> None:
    """To an archive, the one validator that has pruned is just like a liar who says that it has."""
    archive, *_ = archives = rig.named("archive")
    rig.kill(archives)
    rig.wipe(archives)
    first = _each_validators(rig, "first_sequence")
    _skip(rig, archive)
    wait_until(archive.is_ready, 20)
    time.sleep(1)
    _note_horizon(rig, archive, first, receipts_of(rig))


def lose_all_history(rig: Rig) -> None:
    """An archive must wait for it, and go on only on its operator's word. Then a receipt brings one payment back.

    Both banks lose their disks. That payment's bank loses its mirror too, and the other must have forgotten nothing.
    The first has lost its orders too, so it may have paid that payment back, and must answer for no account.
    """
    receipts, (archive, *_) = receipts_of(rig), rig.named("archive")
    lost, kept = (next(r for r in receipts if r.payment.payee.bank == index) for index in (0, 1))
    bereft, mirrored = banks = rig.named("bank")
    gone, before = rig.named("archive") + banks, mirrors.standings(rig, mirrored)
    rig.kill(gone)
    rig.wipe(gone)
    mirrors.empty(mirrors.folder(bereft, "mirror"))
    first = _each_validators(rig, "first_sequence")
    rig.start(rig.named("archive"))
    waited = not wait_until(lambda: any(node.is_ready() for node in rig.named("archive")), 4)
    rig.kill(gone)
    _skip(rig, archive)
    rig.start(banks)
    token = (rig.folder / "keys" / f"{bereft}.token").read_text().strip()
    went_on = wait_until(lambda: archive.is_ready() and mirrored.is_ready(), 20)
    whole_since = [each["whole_since"] for each in _ask("GET", f"{archive.http}/v1/status").body.get("validators", [])]
    rig.journal.write("history lost", first=first, waited=waited, went_on=went_on, whole_since=whole_since)
    time.sleep(1)
    _note_horizon(rig, archive, first, receipts)
    rig.journal.write("rebuilt", nodes=[str(mirrored)], before=before, after=mirrors.standings(rig, mirrored))
    events = _ask("GET", f"{bereft.http}/v1/events", None, token)
    rig.journal.write("bank's horizon", lacks=lost.payment.issued_at, horizon=events.body.get("horizon"))
    for _ in range(2):
        _ask("POST", f"{archive.http}/v1/receipts", {"proof": kept.receipt()})
    _bring_back(rig, lost, archive, bereft, token)
    rig.journal.write("rebuilt", nodes=[str(mirrored)], before=before, after=mirrors.standings(rig, mirrored))


def _events(bank: Node, token: str) -> list[dict]:
    """All that the bank tells its core system."""
    pages = [_ask("GET", f"{bank.http}/v1/events", None, token).body]
    while pages[-1]["more"]:
        pages.append(_ask("GET", f"{bank.http}/v1/events?after={pages[-1]['next']}", None, token).body)
    return [event for page in pages for event in page["events"]]


def _bring_back(rig: Rig, lost: Pieces, archive: Node, bank: Node, token: str) -> None:
    payment, steps = lost.payment, []
    for proof in (None, lost.one_vote_short().receipt(), lost.receipt(), lost.receipt()):
        if proof:
            _ask("POST", f"{archive.http}/v1/receipts", {"proof": proof})
            time.sleep(1)
        status = _ask("POST", f"{archive.http}/v1/payments/lookup", {"payment": encoded(payment)})
        account = _ask("GET", f"{bank.http}/v1/accounts/{payment.payee}")
        booked = [int(it["amount"]) for it in _events(bank, token) if it["id"] == payment.id]
        steps.append({"state": status.body.get("state"), "bank": account.status, "booked": booked})
    rig.journal.write("brought back", amount=payment.amount, steps=steps)
