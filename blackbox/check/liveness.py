"""P4, and the other promises about time."""

import itertools
import math
from collections.abc import Iterator

from ..journal import SECOND, indexes
from ..protocol.proof import Endorsement
from .history import EXCUSES, History
from .registry import SLOW, STUCK, check

LIMIT = SECOND
RECOVERY = 5 * SECOND
VOTES_AGAIN = 10 * SECOND


def outages(h: History) -> list[tuple[int, float]]:
    return h.outages(*EXCUSES)


def no_archive(h: History) -> list[tuple[int, float]]:
    down = ([f for f in h.faults if f"archive-{index}" in f.nodes] for index in range(len(h.network.archives)))
    overlaps = ((max(f.start for f in faults), min(f.end for f in faults)) for faults in itertools.product(*down))
    return [(start, end) for start, end in overlaps if start < end]


def deadline_for(due: int, excused: list[tuple[int, float]]) -> float:
    """One that meets an outage is part of a backlog, which has `RECOVERY` to drain. One that comes after it is not."""
    deadline = due + LIMIT
    for start, end in excused:
        if start <= deadline and due <= end:
            deadline = max(deadline, end + RECOVERY + LIMIT)
    return deadline


def drained(stalls: list[tuple[int, float]]) -> float:
    """X29. A backlog gets 6 s, and twice the outage's length, since only the spare capacity drains it."""
    lasted = sum(end - start for start, end in stalls)
    return max(end for _, end in stalls) + 6 * SECOND + 2 * lasted if stalls else 0


def latencies(h: History, kind: str = "honest") -> list[tuple[dict, float]]:
    """Each honest payment, and how long after it was due a receipt came that proved good."""
    first: dict[str, int] = {}
    for answer in h.answers:
        if answer["event"] == "answer" and isinstance(answer.get("proof"), Endorsement):
            first.setdefault(answer["proof"].payment.id, answer["at"])
    honest = [sent for sent in h.events["sent"] if sent["kind"] == kind]
    return [(sent, first.get(sent["payment"].id, math.inf) - sent["due"]) for sent in honest]


def slowest_each_second(h: History, excused: list[tuple[int, float]]) -> Iterator[tuple[int, int]]:
    """Of the lab's loads. When in its second the slowest was due is not known, so it gets the kinder end."""
    for report in filter(None, h.background):
        for second in (second for second in report["seconds"] if second["max_ms"]):
            start = report["start"] + second["at_s"] * SECOND
            due = max(start, start + SECOND, key=lambda due: deadline_for(due, excused) - due)
            yield due, int(second["max_ms"] * 1000)


def circumstances(h: History, time: int) -> str:
    floods = [e["kind"] for e in h.events["flood"] if e["start"] - LIMIT <= time <= e["end"] + LIMIT]
    near = [load for load in h.events["load"] if abs(load["due"] - time) < 2 * SECOND]
    faults = [fault.kind for fault in h.faults if fault.start - LIMIT <= time <= fault.end + LIMIT]
    return (
        f"at {(time - h.events['started'][0]['at']) / SECOND:.1f} s, during {sorted({*faults, *floods})}; "
        f"load average {max((load['average'] for load in near), default=0):.0f}, and the recorder itself up to "
        f"{max((load['at'] - load['due'] for load in near), default=0) // 1000} ms late"
    )


@check("B7 D7", STUCK)
def every_honest_payment_confirms(h: History):
    for sent, latency in latencies(h) + latencies(h, "early") + latencies(h, "amended"):
        if latency == math.inf:
            yield f"{sent['payment'].id} has no receipt"
    for report in h.background:
        if not report:
            yield "a background load made no report"
        elif report["honest_confirmed"] != report["honest"]:
            yield f"the background load has {report['honest_confirmed']} receipts for {report['honest']} payments"


@check("B18 D16", STUCK)
def everything_comes_back_and_the_recording_ends(h: History):
    yield from (f"{event['nodes']} not ready after {event['kind']}" for event in h.events["not back"])
    yield from (f"{event['kind']} was not seen to hit {event['nodes']}" for event in h.events["not seen"])
    yield from (f"{event['name']} quit with {event['code']}" for event in h.events["quit"])
    if h.events["out of patience"] or not h.events["finished"] or not h.events["probed"]:
        yield "some client never finished"
    if any(fault.start > h.events["started"][0]["until"] for fault in h.faults):
        yield "the load ended before the last fault began"


@check("B18 D16", SLOW)
def everything_comes_back_and_ends_in_the_time_allowed(h: History):
    for event in h.events["overdue"]:
        yield f"{event['what']} was {(event['at'] - event['due']) // 1000} ms overdue {circumstances(h, event['due'])}"
    if any(fault.start > h.events["started"][0].get("planned", math.inf) for fault in h.faults):
        yield "the background load ended before the last fault began"


@check("B6 D41", SLOW)
def honest_payments_take_a_second_at_most(h: History):
    excused = outages(h)
    for sent, latency in latencies(h):
        if deadline_for(sent["due"], excused) < sent["due"] + latency < math.inf:
            yield f"{sent['payment'].id[:12]} took {latency // 1000} ms {circumstances(h, sent['due'])}"


@check("B6 D41", SLOW)
def the_background_loads_payments_take_a_second_at_most(h: History):
    excused = outages(h)
    for due, took in slowest_each_second(h, excused):
        if deadline_for(due, excused) < due + took:
            yield f"one took {took // 1000} ms {circumstances(h, due)}"


@check("D15", SLOW)
def a_returning_validator_votes_again(h: History):
    """Otherwise the others could hide that it never came back. Not claimed if it meets another fault meanwhile."""
    for fault in h.faults:
        deadline = fault.end + VOTES_AGAIN
        for v in indexes(fault.nodes, "validator", "witness") - h.liars:
            own = [(f.start, f.end) for f in h.faults if v in indexes(f.nodes, "validator", "witness")]
            disturbed = any(start < deadline and fault.end < end for start, end in own)
            voted = any(stamps and fault.end < seal.timestamp <= deadline for seal, stamps in h.export.logs[v])
            if not (voted or disturbed or deadline > h.events["started"][0]["until"]):
                yield f"validator {v} did not vote after {fault.kind}, which ended {circumstances(h, fault.end)}"


@check("D15", SLOW)
def a_validator_is_back_ten_seconds_after_its_start(h: History):
    """By then it has voted. Counting from when it is ready would let any slow resync pass."""
    for fault in (fault for fault in h.events["fault"] if "returned" in fault):
        returned, deadline = fault["returned"], fault["returned"] + VOTES_AGAIN
        for v in indexes(fault["nodes"], "validator", "witness") - h.unreliable:
            own = (f for f in h.faults if v in indexes(f.nodes, "validator", "witness") and f.start != fault["start"])
            # With a later fault, or no load, nothing says that it could not have voted.
            unknown = deadline > h.events["started"][0]["until"] or any(
                f.start < deadline and returned < f.end for f in own
            )
            voted = any(stamps and returned < seal.timestamp <= deadline for seal, stamps in h.export.logs[v])
            if not voted and (fault["end"] > deadline or not unknown):
                yield f"validator {v} had not voted 10 s after {fault['kind']} {circumstances(h, returned)}"


@check("D8", STUCK)
def readers_finish_what_a_payer_abandons(h: History):
    """A payment with an honest vote and no rival is sent on by the readers until it is confirmed."""
    hopeless = {sent["payment"].id for sent in h.events["sent"] if sent["kind"] == "hopeless"}
    for id in h.ledger.payments.keys() - h.confirmed.keys() - h.timings.keys() - hopeless:
        if h.ledger.votes[id].keys() - h.liars and not h.ledger.against[id]:
            yield f"{id} was left with the votes of {sorted(h.ledger.votes[id])}"


@check("D29", SLOW)
def received_money_can_be_spent_within_a_second(h: History):
    """Claimed only while the payee's own bank and an archive are up."""
    for event in h.events["spendable"]:
        took = event["at"] - event["paid"]
        no_bank = [fault for fault in h.faults if event["bank"] in indexes(fault.nodes, "bank")]
        excused = outages(h) + no_archive(h) + [(fault.start, fault.end) for fault in no_bank]
        if took > LIMIT and not any(start - LIMIT <= event["paid"] <= end for start, end in excused):
            yield f"{event['id'][:12]} took {took // 1000} ms {circumstances(h, event['paid'])}"
