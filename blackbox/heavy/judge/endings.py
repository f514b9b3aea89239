"""E1 and E3 for the load's payments: each double spend and each overdue payment ends, and none is confirmed late."""

from collections import defaultdict

from ...check.endings import ENDS_WITHIN
from ...journal import SECOND
from .verdict import Verdict


def _conflicts(seen: Verdict) -> dict[str, int]:
    """For each payment of a double spend, when both it and a rival were due. The lab may hold rivals back."""
    options = dict(option.partition("=")[::2] for option in seen.r.scenario.load)
    lines, held = defaultdict(list), int(options.get("--rival-after-s", 0)) * SECOND
    for id, (payer, offset, amount) in seen.double_spends.items():
        lines[payer].append((offset, offset + amount, id))
    pairs = ((a[2], b[2]) for line in map(sorted, lines.values()) for a, b in zip(line, line[1:]) if b[0] < a[1])
    return {id: max(seen.lives[each][0] for each in pair) + held for pair in pairs for id in pair}


def every_payment_ends(seen: Verdict) -> None:
    owed = _conflicts(seen) | {id: seen.lives[id][1] for id in seen.expired}
    ended = seen.died | seen.got
    seen.looked["endings"], seen.looked["expired"] = len(owed), len(seen.expired)
    seen.fail("E1", "a payer never got a proof", (f"{id[:12]} of {seen.when(owed[id])}" for id in owed.keys() - ended))
    waits = sorted((ended[id] - due, due) for id, due in owed.items() if id in ended)
    stalls = seen.outages + seen.no_archive
    timed = [wait for wait in waits if not any(start - ENDS_WITHIN <= wait[1] <= end for start, end in stalls)]
    if timed:
        seen.figures["p50 and slowest ending, ms"] = [timed[at][0] // 1000 for at in (len(timed) // 2, -1)]
    seen.fail_late("E1", "a payment took over 5 s to end", [wait for wait in timed if wait[0] > ENDS_WITHIN])
    backlog = [(took, due) for took, due in set(waits) - set(timed) if due + took > seen.drained(stalls)]
    seen.fail_late("E1", "a payment of an outage was still open long after it", backlog)


def deadlines_hold(seen: Verdict) -> None:
    """In round 0 the median is an honest yes. In a later one, only liars can move a whole range past the deadline."""
    for id in seen.lives.keys() & seen.timing.keys():
        earliest, _, minimum, _ = seen.timing[id]
        if id not in seen.in_later_rounds or not seen.liars:
            is_late = (minimum if id in seen.in_later_rounds else earliest) > seen.lives[id][1]
            seen.fail("E3", "a payment is confirmed on votes from after its deadline", [id] * is_late)
