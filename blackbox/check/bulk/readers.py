"""What each reader printed: it takes nothing back, and ends with every confirmed payment."""

from collections.abc import Iterator

from ...journal import SECOND
from ..registry import STUCK, check
from .view import Bulk


@check("B2")
def no_reader_takes_back_a_confirmation(h: Bulk) -> Iterator[str]:
    for name, it in h.listings.items():
        yield from (f"{name} said {kind} of {id}" for id, kind in it.relisted.items())


@check("B3")
def no_reader_widens_a_range_beyond_its_first(h: Bulk) -> Iterator[str]:
    for name, it in h.listings.items():
        yield from (f"{name}: {id[:12]} from {it.first[id]} to {wider}" for id, wider in it.widened.items())


@check("B5 D9")
def no_reader_passes_a_payment_or_goes_back(h: Bulk) -> Iterator[str]:
    for name, it in h.listings.items():
        if it.went_back:
            yield f"the past-perfect time of {name} went back"
        for id, (earliest, _, minimum, _) in h.ranges.items():
            if minimum > it.start + SECOND and earliest < (passed := it.listed.get(id, it.past_perfect)):
                yield f"{name} had passed {id[:12]} by {(passed - earliest) // 1000} ms"


@check("B1 D5")
def a_reader_confirms_only_what_the_audit_or_a_receipt_does(h: Bulk) -> Iterator[str]:
    for name, it in h.listings.items() if h.log else ():
        yield from (f"{name}: {id}" for id in it.first.keys() - h.final - h.cheats)


@check("B2 D9", STUCK)
def each_reader_ends_with_every_final_payment(h: Bulk) -> Iterator[str]:
    """X5: only one that was given a start may lack those from before it."""
    for name, it in h.last_lives().items():
        chose_start = "--from" in h.scenario["readers"][name.partition(".")[0]]
        for id in h.final - it.first.keys():
            if not chose_start or h.ranges[id][2] > it.start + SECOND:
                yield f"{name}: {id[:12]} of {h.when(h.ranges[id][0])}, {'never ' * (id not in it.listed)}listed"


@check("B14 D9", STUCK)
def each_reader_reaches_the_end_of_the_load(h: Bulk) -> Iterator[str]:
    behind = ((name, it.past_perfect) for name, it in h.last_lives().items() if it.past_perfect < h.until)
    yield from (f"{name} is at {h.when(reached)}" for name, reached in behind)
