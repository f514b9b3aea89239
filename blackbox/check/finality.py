"""P1, P2 and P3: what confirmed means, the order, and past-perfect time."""

import itertools
import math
from collections import defaultdict

from ..protocol.bounds import Timing
from ..protocol.proof import Death, Endorsement
from .history import History, stated
from .registry import STUCK, check


@check("B1 D5")
def every_proof_holds_and_answers_the_question(h: History):
    for answer in h.answers:
        body, id, proof = answer["body"], answer["payment"].id, answer.get("proof")
        said = "confirmed" if "receipt" in body else body.get("state") or body.get("code")
        expected = {"confirmed": Endorsement, "dead": Death}.get(said)
        if expected and not answer.get("bare") and not (isinstance(proof, expected) and proof.payment.id == id):
            yield f"{id} was called {said} without its proof: {answer.get('refused', 'missing, or of something else')}"


@check("B1")
def nobody_confirms_without_a_quorum(h: History):
    needed = h.quorum.alpha - len(h.unreliable)
    for id, reports in h.timings.items():
        if id not in h.confirmed and len(h.ledger.votes.get(id, {}).keys() - h.unreliable) < needed:
            yield f"{reports[0][0]} confirmed {id}, which has {len(h.ledger.votes.get(id, {}))} votes in the logs"


@check("B3")
def every_timestamp_lies_in_every_range(h: History):
    for id, reports in h.timings.items():
        for (one, stamped), (other, ranged) in itertools.product(set(reports), repeat=2):
            if not ranged.min <= stamped.timestamp <= ranged.max:
                yield f"{id}: {one} has {stamped}, and {other} has {ranged}"
                break


@check("B2 B3")
def a_reader_only_narrows(h: History):
    for name, events in h.readers.items():
        last: dict[str, Timing] = {}
        for event in events:
            before = last.get(event.get("id"))
            if event["event"] in ("confirmed", "narrowed"):
                last[event["id"]] = timing = Timing.of(event)
                if before and (timing.min < before.min or timing.max > before.max):
                    yield f"{name} widened {event['id']} from {before} to {timing}"
            elif before:
                yield f"{name} said {event['event']} of {event['id']} after confirming it"


@check("B2 B19 D21")
def an_archive_takes_nothing_back(h: History):
    """It may say that it is catching up. Once it answers, a confirmed or dead payment must still be so."""
    final: dict[tuple, dict] = {}
    for lookup in h.events["lookup"]:
        key, state = (lookup["archive"], lookup["payment"]), lookup["body"].get("state")
        before = final.get(key)
        if before and lookup["asked"] > before["at"] and lookup["status"] in (200, 404):
            if state != before["body"]["state"]:
                said = state or lookup["body"].get("code")
                yield f"archive-{key[0]}: {key[1].id} was {before['body']['state']}, and at {lookup['at']} is {said}"
        elif state in ("confirmed", "dead"):
            final.setdefault(key, lookup)


@check("B2 B20 D9 D19 D20", STUCK)
def everyone_ends_with_every_confirmed_payment(h: History):
    expected = {id: payment for id, payment in h.confirmed.items() if h.must_converge(id)}
    # Only a liar can give a vote that is in no log, or on the other side of a fork.
    for id in () if h.liars else expected.keys() - h.ledger.confirmed.keys():
        if h.honest_logs_suffice(id):
            yield f"{id} has a receipt, and no quorum in the logs"
    for name, events in h.readers.items():
        held, start = {event["id"] for event in events if event["event"] == "confirmed"}, h.start(name)
        yield from (f"{name} lacks {id}" for id in expected.keys() - held if h.answers_for(start, id))
    for lookup in h.events["lookup"]:
        payment = lookup["payment"]
        if lookup.get("last") and expected.get(payment.id) == payment and lookup["body"].get("state") != "confirmed":
            yield f"archive-{lookup['archive']} ends with {lookup['body'].get('state')} for {payment.id}"


@check("B16")
def liars_keep_timestamps_among_the_honest_ones(h: History):
    for id, reports in h.timings.items():
        votes = [t for validator, t in h.ledger.votes.get(id, {}).items() if validator not in h.unreliable]
        for name, timing in reports:
            if votes and not min(votes) <= timing.timestamp <= max(votes):
                yield f"{name} dates {id} at {timing.timestamp}, outside the honest {min(votes)}..{max(votes)}"


@check("B4")
def no_two_observers_order_payments_differently(h: History):
    views: dict[str, dict[str, tuple]] = defaultdict(dict)
    for id, reports in h.timings.items():
        for name, timing in reports:
            low, high = views[name].get(id, (0, math.inf))
            views[name][id] = max(low, timing.min), min(high, timing.max)
    for (one, first), (other, second) in itertools.combinations(views.items(), 2):
        shared = first.keys() & second.keys()
        unswept = sorted(shared, key=lambda id: first[id][1], reverse=True)
        latest = (0, "")  # of the payments that `one` puts before this one, the last in the eyes of `other`
        for id in sorted(shared, key=lambda id: first[id][0]):
            while unswept and first[unswept[-1]][1] < first[id][0]:
                earlier = unswept.pop()
                latest = max(latest, (second[earlier][0], earlier))
            if second[id][1] < latest[0]:
                yield f"{one} puts {latest[1]} before {id}, and {other} after"


@check("B5")
def nothing_appears_below_past_perfect(h: History):
    """Whoever dates a payment below a reader's past-perfect time, that reader must have listed it already."""
    for name, events in h.readers.items():
        past_perfect, start, horizon, when_seen = 0, h.start(name), stated(events, "horizon"), {}
        for event in events:
            if event["event"] == "past_perfect":
                if event["timestamp"] < past_perfect:
                    yield f"{name} went back from {past_perfect} to {event['timestamp']}"
                past_perfect = event["timestamp"]
            elif "id" in event:
                seen = when_seen.setdefault(event["id"], past_perfect)
                payment = h.ledger.payments.get(event["id"])
                is_marked = event.get("historical") or event["event"] == "earlier"
                is_old = is_marked and (payment is None or payment.issued_at <= horizon)
                if event.get("min", seen) < seen and not is_old:
                    yield f"{name} first saw {event['id']} after {seen}, and gives it the minimum {event['min']}"
                if event["event"] in ("confirmed", "narrowed") and event["timestamp"] < seen:
                    yield f"{name} first saw {event['id']} after {seen}, and confirms it at {event['timestamp']}"
        for id in h.confirmed:
            earliest = min((timing.timestamp for _, timing in h.timings.get(id, [])), default=math.inf)
            if h.answers_for(start, id) and earliest < when_seen.get(id, past_perfect):
                yield f"{name} reported {when_seen.get(id, past_perfect)} without listing {id}, dated {earliest}"


@check("B14 D9", STUCK)
def past_perfect_keeps_up(h: History):
    for name, events in h.readers.items():
        reached = max((event["timestamp"] for event in events if event["event"] == "past_perfect"), default=0)
        if reached < h.events["started"][0]["until"]:
            yield f"{name} stopped at {reached}"


@check("B5")
def an_archive_knows_all_below_its_past_perfect(h: History):
    claims = defaultdict(list)
    for status in h.events["status"]:
        if status["body"].get("ready"):
            claims[status["archive"]].append((status["at"], status["body"]["past_perfect"]))
    for lookup in h.events["lookup"]:
        payment = lookup["payment"]
        if lookup["status"] == 404 and h.confirmed.get(payment.id) == payment and payment.id in h.timings:
            claimed = max((r for at, r in claims[lookup["archive"]] if at < lookup["asked"]), default=0)
            if min(timing.timestamp for _, timing in h.timings[payment.id]) < claimed:
                yield f"archive-{lookup['archive']} had reported {claimed}, and at {lookup['at']} lacks {payment.id}"


@check("B2", STUCK)
def a_payee_confirms_though_a_vote_is_hidden_from_it(h: History):
    """It cannot if the one validator whose vote it needs instead has stamped a rival."""
    if not h.has("blinkered"):
        return
    if not any(len(r.votes) == h.quorum.alpha and 0 in r.votes for r in h.proofs(Endorsement)):
        yield "no receipt needed the hidden vote"
    held = {event["id"] for event in h.blinkered if event["event"] == "confirmed"}
    for id in h.confirmed.keys() - held:
        if h.quorum.n - len({0} | h.ledger.against[id]) >= h.quorum.alpha:
            yield f"it lacks {id}, which has the votes of {sorted(h.ledger.votes.get(id, {}))}"
