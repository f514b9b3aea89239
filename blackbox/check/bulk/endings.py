"""E1 and E3 for the load's payments: each double spend and each overdue payment ends, and none is confirmed late."""

from collections.abc import Iterator

from ...journal import SECOND
from ..endings import ENDS_WITHIN
from ..liveness import drained
from ..registry import SLOW, STUCK, check
from .limits import late
from .payments import overlaps
from .view import Bulk


def owed(h: Bulk) -> dict[str, int]:
    """The deadline of each that expired, and when each and its rival were due. The lab may hold rivals back."""
    options, lives = dict(option.partition("=")[::2] for option in h.scenario["load"]), h.fleet.lives
    held, pairs = int(options.get("--rival-after-s", 0)) * SECOND, overlaps(h.fleet.double_spends)
    conflicts = {id: max(lives[each][0] for each in pair) + held for pair in pairs for id in pair}
    return conflicts | {id: lives[id][1] for id in h.fleet.expired}


@check("E1", STUCK)
def each_cheat_and_each_overdue_payer_gets_a_proof(h: Bulk) -> Iterator[str]:
    unended = ((id, due) for id, due in owed(h).items() if id not in h.fleet.died and id not in h.fleet.got)
    yield from (f"{id[:12]} of {h.when(due)}" for id, due in unended)


@check("E1", SLOW)
def that_proof_comes_in_five_seconds_or_with_the_backlog(h: Bulk) -> Iterator[str]:
    ended, stalls = h.fleet.died | h.fleet.got, h.no_quorum + h.no_archive

    def limit(due: int) -> float:
        return drained(stalls) if any(start - ENDS_WITHIN <= due <= end for start, end in stalls) else due + ENDS_WITHIN

    return late(h, ((ended[id] - due, due) for id, due in owed(h).items() if ended.get(id, 0) > limit(due)))


@check("E3")
def nothing_is_confirmed_on_votes_from_after_its_deadline(h: Bulk) -> Iterator[str]:
    """In round 0 the median is an honest yes. In a later one, only liars can move a whole range past the deadline."""
    later = h.fleet.in_later_rounds | h.audited.in_later_rounds
    for id in h.fleet.lives.keys() & h.ranges.keys():
        earliest, _, minimum, _ = h.ranges[id]
        if (id not in later or not h.liars) and (minimum if id in later else earliest) > h.fleet.lives[id][1]:
            yield id
