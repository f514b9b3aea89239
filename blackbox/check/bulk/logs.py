"""The validators' signed logs, and the audits of them."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from ...journal import ABSENT, SECOND, indexes
from ...protocol.log import Record
from ...protocol.proof import Vote
from ...protocol.signatures import merkle_root
from ...protocol.wire import decode
from ..history import Fault
from ..liveness import VOTES_AGAIN
from ..registry import SLOW, STUCK, check
from ..validators import covered
from .view import Bulk, Event


def given(h: Bulk) -> set[tuple[int, Vote]]:
    """The honest votes in the recorder's own receipts."""
    return {item for _, receipt in h.own if receipt for item in receipt.votes.items() if item[0] in h.logs}


@check("B8 D10")
def no_log_goes_back_or_contradicts_a_vote(h: Bulk) -> Iterator[str]:
    for v, seals in h.seals.items():
        for a, b in zip(seals, seals[1:]):
            if b.sequence != a.sequence + 1 or b.timestamp < a.timestamp:
                yield f"validator {v} goes back at {b.sequence}"
    for v, vote in given(h):
        for seal, stamps in (decode(frame, Record.decode) for frame in h.logs[v][vote.sequence : vote.sequence + 1]):
            if vote.stamp not in stamps or seal.timestamp != vote.timestamp:
                yield f"validator {v} gave out a vote at {vote.sequence} that its log contradicts"


@check("B11 B20 B21 D19", STUCK)
def the_audited_logs_reach_every_vote(h: Bulk) -> Iterator[str]:
    yield from (f"validator {v} at {vote.sequence}" for v, vote in given(h) if vote.sequence >= len(h.logs[v]))


def absences(h: Bulk) -> Iterator[tuple[int, int, int]]:
    """When an honest validator with a right clock was certainly dead or frozen."""
    gone, others = {(it["node"], it["start"]): it["at"] for it in h.events["gone"]}, h.liars | h.validators_in("skew")
    for it in (it for it in h.faults if it.kind in ABSENT and it.returned - it.start > 2 * SECOND):
        dead = max(it.start + SECOND // 2, gone.get((it.nodes[0], it.start), 0))
        yield from ((v, dead, it.returned - SECOND // 2) for v in indexes(it.nodes, "validator") - others)


@check("B10")
def each_absence_is_a_gap_with_no_stamps_in_it(h: Bulk) -> Iterator[str]:
    for v, start, end in absences(h):
        if not covered([seal.gap for seal in h.seals[v] if seal.gap], start, end):
            yield f"validator {v} declared no gap at {h.when(start)}"
    nothing = merkle_root([])
    for v, seals in h.seals.items():
        times = sorted(seal.timestamp for seal in seals if seal.stamps != nothing)
        for seal in seals:
            if seal.gap and bisect.bisect_right(times, seal.gap[0]) < bisect.bisect_left(times, seal.gap[1]):
                yield f"validator {v} has stamps in the gap that it declares at {seal.sequence}"


@check("D13")
def each_reader_shows_each_absence(h: Bulk) -> Iterator[str]:
    for v, start, end in absences(h):
        for name, it in h.last_lives().items():
            gaps = [(e["from"], e["to"]) for e in it.notices if e["event"] == "gap" and e["validator"] == v]
            if not covered(gaps, max(start, it.start), end):
                yield f"{name} shows no gap of validator {v} at {h.when(start)}"


def returns(h: Bulk) -> Iterator[tuple[int, Fault]]:
    """Those after which a validator had payments to vote on for 10 s, and no other fault."""
    for it in (it for it in h.faults if it.kind in ABSENT and it.returned + VOTES_AGAIN <= h.until):
        for v in indexes(it.nodes, "validator", "witness") & h.logs.keys():
            own = (f for f in h.faults if v in indexes(f.nodes, "validator", "witness") and f.kind != "skew")
            is_disturbed = any(f.start < it.returned + VOTES_AGAIN and it.returned + SECOND < f.returned for f in own)
            if h.logs[v] and not is_disturbed:
                yield v, it


@check("D15 B17", SLOW)
def a_validator_votes_within_ten_seconds_of_its_return(h: Bulk) -> Iterator[str]:
    # Its clock may be 2 s slow.
    slack = 2 * SECOND * bool(h.validators_in("skew"))
    for v, it in returns(h):
        edges = it.returned - slack, it.returned + VOTES_AGAIN
        low, high = (bisect.bisect(h.seals[v], at, key=lambda seal: seal.timestamp) for at in edges)
        if not any(decode(frame, Record.decode).stamps for frame in h.logs[v][low:high]):
            yield f"{it.nodes} after {it.kind}, at {h.when(it.returned)}"


def _audits(h: Bulk) -> list[Event]:
    return [it for it in h.events["command"] if it["arguments"][0] in ("audit", "settle") and "step" in it]


@check("B11 B20 B21 D19 D26", STUCK)
def the_last_audits_and_settlements_succeed(h: Bulk) -> Iterator[str]:
    for it in _audits(h):
        said = " ".join(it["arguments"])
        # X18: a source may have the other side of a fork, unless it is helped by the export.
        is_forked = (
            "books/log" not in said and "--cut" in said and any(f"validator {v}," in it["error"] for v in h.liars)
        )
        if it["code"] and not (is_forked or it["step"] == "settle meanwhile" or "--save-cut" in said):
            yield f"{said}: {it['code']} {it['error'][-300:]}"
        for line in (line for line in it["lines"] if "digest" in line and it["step"] == "newest"):
            yield from (f"cut short: {log}" for log in line["cut_short"] if log["validator"] not in h.liars)
    if not h.statements:
        yield "there is no statement"


@check("D24")
def all_audits_of_a_cut_agree(h: Bulk) -> Iterator[str]:
    digests: dict[str, set[str]] = defaultdict(set)
    for it in _audits(h):
        digests[it["step"]] |= {line["digest"] for line in it["lines"] if "digest" in line}
    yield from (f"the {step} cut has the digests {sorted(found)}" for step, found in digests.items() if len(found) > 1)


@check("D12")
def no_audit_convicts_an_honest_validator(h: Bulk) -> Iterator[str]:
    for line in (line for it in _audits(h) for line in it["lines"] if "digest" in line):
        yield from (str(it) for it in line["convictions"] if it["validator"] not in h.liars)
