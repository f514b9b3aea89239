"""Gathers the receipts and ranges that payers and the last audit gave, for the other checks to compare."""

import base64
import csv
import json
from operator import itemgetter

from ...protocol import proof
from ...protocol.wire import Refused
from .verdict import Verdict

HONEST = {"pay", "hedge", "resend"}


def read_fleet(seen: Verdict) -> None:
    seen.due, seen.hopeless, seen.cheats = {}, set(), set()
    for file in (seen.r.folder / "fleet").glob("fleet-*.jsonl"):
        for event in map(json.loads, file.open()):
            id = event.get("id")
            if event["event"] == "sent":
                seen.lives.setdefault(id, (event["due_us"], event["deadline_us"]))
            if event.get("round"):
                seen.in_later_rounds.add(id)
            if event["event"] == "death":
                seen.died.setdefault(id, event["at_us"])
                seen.dead[id] = "its payer"
            elif event["event"] == "receipt":
                seen.got.setdefault(id, event["at_us"])
                seen.dated(id, event["timestamp"], event["min"], event["max"])
            elif event["event"] == "sent" and event["kind"] in HONEST:
                seen.due.setdefault(id, event["due_us"])
            elif event["event"] == "sent":
                (seen.cheats if event["kind"] == "double_spend" else seen.hopeless).add(id)
                if event["kind"] == "double_spend":
                    seen.double_spends[id] = event["payer"], event["offset"], event["amount"]
    seen.receipts |= seen.got.keys()
    overdue = (id for id in seen.died.keys() & seen.due.keys() if seen.died[id] > seen.lives[id][1])
    seen.expired = {id for id in overdue if not seen.is_timed(seen.due[id])}
    seen.due = {id: due for id, due in seen.due.items() if id not in seen.expired}
    seen.looked["payments"] = len(seen.due)
    seen.looked["faults"] = len(seen.net.story) + sum(
        fault.kind not in ("chaos", "disks_in_turn") for fault in seen.net.faults
    )
    seen.fail(
        "B7",
        "an honest payment has no receipt",
        (f"{id[:12]} due at {seen.when(seen.due[id])}" for id in seen.due.keys() - seen.got.keys()),
    )
    seen.fail("D1", "the lab's own check", seen.r.report["check"]["examples"] if seen.r.report["violations"] else [])


def read_own(seen: Verdict) -> None:
    seen.votes = set()
    for event in seen.events["own"]:
        id, kind, found = event["id"], event["kind"], None
        if event["proof"]:
            try:
                found = proof.verify(seen.r.network, base64.b64decode(event["proof"]))
                seen.looked["proofs verified"] += 1
            except Refused as error:
                seen.fail("B1", "a proof does not hold", [f"{id[:12]} from {event['source']}: {error}"])
        if isinstance(found, proof.Endorsement) and found.payment.id == id:
            timing = seen.quorum.timing({v: vote.first_yes for v, vote in found.votes.items()})
            seen.dated(id, timing.timestamp, timing.min, timing.max)
            _not_postdated(seen, id, timing.timestamp, event["at"])
            seen.receipts.add(id)
            seen.votes |= found.votes.items()
            seen.fail("D1", "a late rival was confirmed", [id] * (kind == "rival"))
        elif kind not in ("rival", "hidden"):
            promise, what = (
                ("B7", "an honest payment has no receipt")
                if kind == "honest"
                else ("D4", "a payment sent again got no receipt")
            )
            seen.fail(promise, what, [f"{id[:12]} at {seen.when(event['asked'])}: {event['said']}"])
        seen.looked[f"own {kind}"] += 1
        seen.cheats |= {id} if kind in ("rival", "hidden") else set()
    for command in seen.events["command"]:
        for line in command["lines"]:
            if line.get("state") == "confirmed" and "min" in line:
                seen.dated(line["id"], line["timestamp"], line["min"], line["max"])
                _not_postdated(seen, line["id"], line["timestamp"], command["at"])
                seen.receipts.add(line["id"])


def _not_postdated(seen: Verdict, id: str, timestamp: int, received: int) -> None:
    """Only by the recorder's times. The load's are monotonic, and fall behind a wall clock that is being corrected."""
    seen.fail("B16", "a payment is dated after its receipt came", [id] * (timestamp > received + seen.skew))


def read_audit(seen: Verdict) -> None:
    """`seen.log` has (payer, payee, offset, amount) for each payment that the last audit confirms."""
    seen.log, seen.unsettled = {}, {}
    if (file := seen.r.folder / "audit.csv").exists():
        columns = itemgetter("id", "state", "payer", "payee", "offset", "amount", "timestamp", "min", "max", "round")
        for row in csv.DictReader(file.open()):
            id, state, payer, payee, offset, amount, timestamp, low, high, round = columns(row)
            if round not in ("", "0"):
                seen.in_later_rounds.add(id)
            if state == "confirmed":
                seen.log[id] = payer, payee, int(offset), int(amount)
                seen.dated(id, int(timestamp), int(low), int(high) if high else None)
            else:
                seen.unsettled[id] = f"{state} with {row['votes']} votes"
                if state == "dead":
                    seen.dead[id] = "the audit"
    seen.looked["audited"], seen.looked["in later rounds"] = len(seen.log), len(seen.in_later_rounds)
    # X16: only a cheat's payment may rest on a receipt alone.
    seen.final = (seen.receipts | seen.log.keys()) - (seen.cheats if seen.liars else set())
    seen.fail(
        "B11",
        "the audit does not confirm a payment that has a receipt",
        (f"{id[:12]} {seen.unsettled.get(id, 'unknown')}" for id in seen.final - seen.log.keys()),
    )


def ranges(seen: Verdict) -> None:
    """If every timestamp lies in every range, no two observers can order two payments differently (B4)."""
    seen.looked["ranges"] = len(seen.timing)
    seen.fail(
        "B3",
        "a timestamp lies outside somebody's range",
        (f"{id}: {t}" for id, t in seen.timing.items() if t[0] < t[2] or t[1] > t[3]),
    )
    outside = (id for id in seen.got if id in seen.due and seen.timing[id][0] < seen.due[id] - seen.skew)
    seen.fail("B16", "a payment is dated before it was sent", outside)
