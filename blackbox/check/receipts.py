"""Receipts in their packed form and posted back to an archive, and what an archive adds up."""

import base64
from collections import Counter

from ..protocol.proof import PACKED, Endorsement
from .history import History
from .registry import check


@check("B1 D5")
def a_packed_receipt_proves_the_same_payment(h: History):
    packed = [event for event in h.events["packed"] if event["plain"]]
    if not packed:
        yield "no archive gave a receipt by id"
    for event in packed:
        for form in ("plain", "packed"):
            receipt = h.verified(event[form])
            if not (isinstance(receipt, Endorsement) and receipt.payment.id == event["id"]):
                yield f"the {form} receipt of {event['id']} does not hold"
    if packed and not any(base64.b64decode(event["packed"] or "")[36:37] == bytes([PACKED]) for event in packed):
        yield "no receipt came packed"


@check("D22")
def an_archive_takes_true_receipts_and_no_others(h: History):
    for event in h.events["posted"]:
        if event["status"] // 100 != (2 if event["holds"] else 4):
            yield f"a {'true' if event['holds'] else 'false'} receipt got {event['status']} {event['body']}"
    for event in h.events["never sent"]:
        if event["body"].get("state") == "confirmed":
            yield f"{event['body']['id']} was never sent, and is confirmed"


@check("D25")
def an_archives_positions_count_each_payment_once(h: History):
    """After receipts were posted to it again. With liars, it may hold a payment more or less than the cut does."""
    net = Counter()
    for payment in h.confirmed.values():
        net[payment.payer.bank] -= payment.amount
        net[payment.payee.bank] += payment.amount
    for event in h.events["positions"]:
        stated = Counter({bank["bank"]: int(bank["net"]) for bank in event["body"].get("banks", [])})
        if stated.total() or (stated != net and not h.unreliable):
            yield f"archive-{event['archive']} has the positions {dict(stated)}, and the logs {dict(net)}"
