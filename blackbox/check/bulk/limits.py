"""The promises about time and memory."""

import math
from collections.abc import Iterable, Iterator
from statistics import median

from ...journal import SECOND, indexes
from ..liveness import VOTES_AGAIN, circumstances, drained
from ..registry import SLOW, STUCK, check
from .view import Bulk, Event

# The default of `follow --memory-mib`, and what a process may need besides: its code, threads and buffers.
READER_MIB, SPARE_MIB = 1200, 64
# How long something took, and when it was due.
Wait = tuple[int, int]


def late(h: Bulk, waits: Iterable[Wait]) -> Iterator[str]:
    """Slowest first, and the first few with how busy the machine was."""
    for number, (took, due) in enumerate(sorted(waits, reverse=True)):
        yield f"{took // 1000} ms, due " + (circumstances(h, due) if number < 3 else f"at {h.when(due)}")


def waits(h: Bulk, timed: bool) -> list[Wait]:
    got = h.fleet.got
    return [(got[id] - due, due) for id, due in h.fleet.due.items() if id in got and h.is_timed(due) == timed]


@check("B6 B15 D40", SLOW)
def each_payer_waits_a_second_at_most(h: Bulk) -> Iterator[str]:
    return late(h, (wait for wait in waits(h, timed=True) if wait[0] > SECOND))


@check("B7 D40", SLOW)
def the_backlog_of_an_outage_drains(h: Bulk) -> Iterator[str]:
    limit = drained(h.no_quorum)
    return late(h, (wait for wait in waits(h, timed=False) if sum(wait) > limit))


@check("B6 B15", SLOW)
def each_pay_exits_within_a_second(h: Bulk) -> Iterator[str]:
    runs = (
        (it["at"] - it["asked"], it["asked"]) for it in h.events["command"] if it.get("timed", 0) > it.get("killed", 0)
    )
    return late(h, ((took, due) for took, due in runs if took > SECOND and h.is_timed(due)))


@check("B6", SLOW)
def a_reader_waits_a_second_at_most_if_the_payer_does(h: Bulk) -> Iterator[str]:
    due, got = h.fleet.due, h.fleet.got
    for name, it in h.listings.items():
        if not any(name.startswith(fault.nodes[0]) for fault in h.faults):
            ids = (id for id in it.slow if h.is_timed(due[id]) and got.get(id, math.inf) - due[id] <= SECOND)
            yield from (f"{name}: {text}" for text in late(h, ((it.slow[id], due[id]) for id in ids)))


@check("D15 B17", SLOW)
def a_validator_or_witness_is_ready_ten_seconds_after_its_return(h: Bulk) -> Iterator[str]:
    for it in h.faults:
        if indexes(it.nodes, "validator", "witness") and it.end - it.returned > VOTES_AGAIN:
            yield f"{it.nodes} after {it.kind}: {(it.end - it.returned) / SECOND:.0f} s"


def credits(h: Bulk) -> Iterator[Event]:
    """Those that were due while their bank, an archive and a quorum were up."""
    for bank in (0, 1):
        stalls = h.no_quorum + h.no_archive + h.times_with(lambda out: f"bank-{bank}" in out)
        yield from (it for it in h.events["credit"] if it["bank"] == bank and h.is_timed(it["paid"], stalls))


@check("D29", SLOW)
def each_credit_comes_within_a_second(h: Bulk) -> Iterator[str]:
    """The bank is asked at growing intervals, so the answer before the last came at five sixths of the time."""
    slow = (it for it in credits(h) if it["at"] - it["paid"] > 1.25 * SECOND or it["refused"] - it["paid"] > SECOND)
    return late(h, ((it["at"] - it["paid"], it["paid"]) for it in slow))


def weights(h: Bulk) -> dict[str, tuple[float, float]]:
    """MiB before and after a doubling of time or history, which would double whatever is never freed."""
    if not h.scenario["steady_s"]:
        return {}
    begin, end = (h.zero + seconds * SECOND for seconds in h.scenario["steady_s"])
    third, found, audit = (end - begin) // 3, {}, h.gathered["audit_mib"]
    for name, samples in h.gathered["memory"].items():
        first, last = ([mib for at, mib in samples if low <= at < low + third] for low in (begin, end - third))
        if first and last and name not in h.scenario["readers"]:
            found[name] = median(first), median(last)
    return found | ({"audit": (audit["halfway"], audit.get("newest", 0))} if audit.get("halfway") else {})


@check("D48")
def memory_is_bounded(h: Bulk) -> Iterator[str]:
    yield from (f"{name}: {a} MiB, then {b}" for name, (a, b) in weights(h).items() if b > 1.5 * a + SPARE_MIB / 2)
    for name, options in h.scenario["readers"].items():
        allowed = dict(zip(options[::2], options[1::2])).get("--memory-mib", READER_MIB)
        if (most := max((mib for _, mib in h.gathered["memory"].get(name, [])), default=0)) > allowed + SPARE_MIB:
            yield f"{name}: {most} MiB of {allowed}"


@check("B18 D16")
def no_node_ends_by_itself(h: Bulk) -> Iterator[str]:
    yield from (f"{it['name']} exited with {it['code']}: {it['said']}" for it in h.events["exit"])


@check("B18 D16 D20", STUCK)
def every_node_is_ready_at_the_end(h: Bulk) -> Iterator[str]:
    yield from (name for event in h.events["not back"] for name in event["nodes"])
