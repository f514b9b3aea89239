"""A bank is added, suspended and resumed."""

import math
from collections import defaultdict

from .history import History
from .liveness import LIMIT, circumstances, deadline_for, latencies, outages
from .registry import SLOW, STUCK, check


def _in_effect(h: History) -> list[dict]:
    """The publications that changed something."""
    found = []
    for event in (event for event in h.events["published"] if event["copies"] >= h.quorum.alpha):
        if not found or event["amendment"]["version"] > found[-1]["amendment"]["version"]:
            found.append(event)
    return found


def barred(h: History, payers_bank: int, payees_bank: int, surely: bool) -> list[tuple[int, float]]:
    """When validators must refuse a payment, or else when they may: an amendment takes a while to publish."""
    if not h.has("newcomer"):
        return []
    bank, events = h.events["newcomer"][0]["bank"], _in_effect(h)
    begins, ends = ("at", "asked") if surely else ("asked", "at")
    starts, stops = [0, *(event[begins] for event in events)], [*(event[ends] for event in events), math.inf]
    leaves = payers_bank == bank != payees_bank
    bars = [bank in (payers_bank, payees_bank), *(leaves and e["amendment"]["suspended"] for e in events)]
    return [(start, stop) for start, stop, is_barred in zip(starts, stops, bars) if is_barred]


@check("D44")
def no_validator_signs_rival_amendments(h: History):
    drafts, keys = defaultdict(set), defaultdict(set)
    for event in (event for event in h.events["signed"] if event["signed"]):
        validator, amendment = event["validator"], event["signed"]["amendment"]
        drafts[validator, amendment["bank"], amendment["version"]].add(str(amendment))
        if not any(e["at"] < event["at"] for e in _in_effect(h)):
            keys[validator, amendment["bank"]].add(amendment["key"])
        if event.get("forbidden"):
            yield f"validator {validator} signed {event['draft']}"
    yield from (f"validator {key[0]} signed rivals: {own}" for key, own in (drafts | keys).items() if len(own) > 1)


@check("D44", STUCK)
def an_amendment_is_published_with_a_quorum_and_not_without(h: History):
    for event in (event for event in h.events["signed"] if not (event["signed"] or event.get("forbidden"))):
        yield f"validator {event['validator']} would not sign {event['draft']}: {event['error']}"
    for event in h.events["published"]:
        if (event["code"] == 0) if event["copies"] < h.quorum.alpha else (event["code"] and event in _in_effect(h)):
            yield f"publishing {event['copies']} signatures of {event['amendment']} exited with {event['code']}"
    suspended = [event["amendment"]["suspended"] for event in _in_effect(h)]
    if h.has("newcomer") and suspended != [True, False, True, False]:
        yield "the bank was not added as suspended, admitted, suspended and resumed"


@check("D44")
def nothing_is_stamped_for_an_unknown_or_suspended_bank(h: History):
    for id, payment in h.ledger.payments.items() if h.has("newcomer") else ():
        for start, end in barred(h, payment.payer.bank, payment.payee.bank, surely=True):
            if voters := [v for v, at in h.ledger.votes[id].items() if start < payment.issued_at and at < end]:
                yield f"validators {voters} stamped {id}, from bank {payment.payer.bank} to bank {payment.payee.bank}"


@check("D2 D44")
def nothing_is_stamped_on_an_added_banks_forged_allowance(h: History):
    for event in h.events["forged allowance"]:
        if event["status"] == 200 or event["id"] in h.ledger.payments:
            yield f"{event['id']} got {event['status']}, and the votes of {sorted(h.ledger.votes.get(event['id'], {}))}"


@check("B6 D44 D41", SLOW)
def a_payment_takes_a_second_from_when_the_amendments_allow_it(h: History):
    excused = outages(h)
    for sent, latency in latencies(h, "amended"):
        freed = due = sent["due"]
        # One bar may follow another: a bank that is added as suspended cannot pay until it is resumed.
        for start, end in barred(h, sent["payment"].payer.bank, sent["payment"].payee.bank, surely=False):
            if start - LIMIT <= freed <= end:
                freed = end
        if deadline_for(freed, excused) < due + latency < math.inf:
            yield f"{sent['payment'].id[:12]} took {latency / 1000:.0f} ms {circumstances(h, due)}"
