"""What payers, readers, archives and the audit said of each payment, against each other."""

from collections import defaultdict
from collections.abc import Iterator

from ..registry import STUCK, check
from .view import Bulk, Terms


def overlaps(payments: dict[str, Terms]) -> Iterator[tuple[str, str]]:
    lines = defaultdict(list)
    for id, (payer, _, offset, amount) in payments.items():
        lines[payer].append((offset, offset + amount, id))
    return ((a[2], b[2]) for line in map(sorted, lines.values()) for a, b in zip(line, line[1:]) if b[0] < a[1])


@check("B1 D5")
def the_recorders_own_proofs_hold(h: Bulk) -> Iterator[str]:
    for event, receipt in h.own:
        if event["proof"] and not (receipt or h.verified(event["proof"])):
            yield f"{event['id'][:12]} from {event['source']}"


def _unanswered(h: Bulk, kind: str) -> Iterator[str]:
    events = (event for event, receipt in h.own if event["kind"] == kind and not receipt)
    return (f"{event['id'][:12]} at {h.when(event['asked'])}: {event['said']}" for event in events)


@check("B7 D40", STUCK)
def each_honest_payer_gets_a_receipt(h: Bulk) -> Iterator[str]:
    yield from (f"{id[:12]} due at {h.when(h.fleet.due[id])}" for id in h.fleet.due.keys() - h.fleet.got.keys())
    yield from _unanswered(h, "honest")


@check("D4", STUCK)
def each_payer_who_sends_again_gets_a_receipt(h: Bulk) -> Iterator[str]:
    return _unanswered(h, "again")


@check("D1 B19")
def nobody_confirms_rivals(h: Bulk) -> Iterator[str]:
    """With liars, a cheat's payment may be confirmed outside the audit (X16). It still has no confirmed rival."""
    yield from (f"the audit has {a} and {b}" for a, b in overlaps(h.log))
    halves = {id: terms for id, terms in h.fleet.double_spends.items() if id in h.ranges}
    yield from (f"observers confirm {a} and {b}" for a, b in overlaps(halves))
    yield from (f"the late rival {e['id']} has a receipt" for e, receipt in h.own if receipt and e["kind"] == "rival")
    yield from (f"the lab saw {report['check']['examples']}" for report in h.background if report["violations"])


@check("D2")
def nobody_confirms_a_forgery_or_an_overdraft(h: Bulk) -> Iterator[str]:
    yield from (h.fleet.hopeless - h.fleet.due.keys()) & h.ranges.keys()


@check("D6")
def nobody_calls_an_honest_or_confirmed_payment_dead(h: Bulk) -> Iterator[str]:
    dead = {name: listing.dead for name, listing in h.listings.items()} | {"its payer": set(h.fleet.died)}
    dead["the audit"] = {id for id, (state, _) in h.audited.others.items() if state == "dead"}
    dead["an archive"] = {it["body"]["id"] for it in h.events["archive"] if it["body"].get("state") == "dead"}
    yield from (f"{who}: {id}" for who, ids in dead.items() for id in ids if id in h.ranges or id in h.fleet.due)


@check("B11 B20 B21 D8 D19", STUCK)
def the_audit_confirms_what_has_a_receipt(h: Bulk) -> Iterator[str]:
    yield from (f"{id[:12]}, with state and votes {h.audited.others.get(id)}" for id in h.final - h.log.keys())


@check("B3 B4 D14")
def all_observers_timestamps_lie_in_all_their_ranges(h: Bulk) -> Iterator[str]:
    """Then no two of them can order two payments differently."""
    yield from (f"{id}: {it}" for id, it in h.ranges.items() if it[0] < it[2] or it[1] > it[3])
    for event in h.events["archive"]:
        if (body := event["body"]).get("state") == "confirmed" and not body.get("horizon"):
            if not h.ranges[body["id"]][2] <= body["timestamp"] <= h.ranges[body["id"]][3]:
                yield f"archive-{event['archive']} dates {body['id']} at {body['timestamp']}"


@check("B16 D14")
def a_payment_is_dated_between_its_sending_and_its_receipt(h: Bulk) -> Iterator[str]:
    """The load's times of arrival are left out: they are monotonic, and fall behind a clock that is being corrected."""
    due = h.fleet.due
    yield from (f"{id} is dated too early" for id in h.fleet.got if id in due and h.ranges[id][0] < due[id] - h.skew)
    yield from (f"{id} is dated too late" for id, timestamp, at in h.own_receipts if timestamp > at + h.skew)
