"""Pruning while an archive is away, and what is left when every archive has lost what was pruned."""

import asyncio
import time

from .. import journal
from ..protocol.network import Network
from ..record.http import Answer, call, gauge
from ..record.impostors.forgery import Pieces
from ..record.session import encoded
from .rig import Node, Rig, wait_until


def _ask(*request) -> Answer:
    return asyncio.run(call(*request))


def _each_validators(rig: Rig, figure: str) -> list[float]:
    return [asyncio.run(gauge(node.http, f"tallyline_validator_{figure}")) or 0 for node in rig.named("validator")]


def keep_away(rig: Rig, archive: Node, other: Node, seconds: float) -> None:
    """For far longer than the retention time. The other is down when it returns, so only the validators can fill it."""
    with rig.fault("kill", [archive]):
        rig.kill([archive])
        lacks = _each_validators(rig, "next_sequence")
        time.sleep(seconds)
        meanwhile = _each_validators(rig, "first_sequence")
        with rig.fault("kill", [other]):
            rig.kill([other])
            rig.start([archive])
            caught_up = wait_until(archive.is_ready, 10)
            rig.start([other])
    wait_until(lambda: all(first > next for first, next in zip(_each_validators(rig, "first_sequence"), lacks)), 10)
    afterwards = _each_validators(rig, "first_sequence")
    rig.journal.write("archive away", lacks=lacks, meanwhile=meanwhile, afterwards=afterwards, caught_up=caught_up)


def _an_early_receipt(rig: Rig) -> Pieces:
    """Of a payment to one of the recorder's accounts, which its bank will remember opening."""
    events, network = journal.read(rig.folder.parent / "clients.jsonl"), Network.load(rig.network)
    opened = {event["account"] for event in events if event["event"] == "deposit"}
    receipts = (Pieces.of(network, e["body"]["receipt"]) for e in events if "receipt" in e.get("body", ()))
    return next(r for r in receipts if str(r.payment.payee) in opened and r.payment.payer.bank != r.payment.payee.bank)


def lose_all_history(rig: Rig) -> None:
    """An archive must wait for it, and go on only on its operator's word. Then a receipt brings one payment back."""
    lost, (archive, *_) = _an_early_receipt(rig), rig.named("archive")
    (bank,) = rig.named("bank", lost.payment.payee.bank)
    gone = [*rig.named("archive"), bank]
    rig.kill(gone)
    rig.wipe(gone)
    first = _each_validators(rig, "first_sequence")
    rig.start(rig.named("archive"))
    waited = not wait_until(lambda: any(node.is_ready() for node in rig.named("archive")), 4)
    rig.kill(gone)
    config = rig.edited_config(archive, {"data = ": "skip_lost_history = true\ndata = "})
    rig.start([archive], config)
    rig.start([bank])
    went_on = wait_until(lambda: archive.is_ready() and bank.is_ready(), 20)
    whole_since = [each["whole_since"] for each in _ask("GET", f"{archive.http}/v1/status").body.get("validators", [])]
    rig.journal.write("history lost", first=first, waited=waited, went_on=went_on, whole_since=whole_since)
    time.sleep(1)
    _bring_back(rig, lost, archive, bank)


def _bring_back(rig: Rig, lost: Pieces, archive: Node, bank: Node) -> None:
    payment, steps = lost.payment, []
    for proof in (None, lost.one_vote_short().receipt(), lost.receipt(), lost.receipt()):
        if proof:
            _ask("POST", f"{archive.http}/v1/receipts", {"proof": proof})
            time.sleep(1)
        status = _ask("POST", f"{archive.http}/v1/payments/lookup", {"payment": encoded(payment)})
        received = _ask("GET", f"{bank.http}/v1/accounts/{payment.payee}").body.get("received", -1)
        steps.append({"state": status.body.get("state"), "received": int(received)})
    rig.journal.write("brought back", amount=payment.amount, steps=steps)
