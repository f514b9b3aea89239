"""What a wrong clock may and may not do. The recorder's own clock is taken to be right."""

import math
from collections.abc import Iterator

from ..journal import SECOND, indexes
from ..protocol.proof import Endorsement
from .history import Fault, History
from .registry import STUCK, check

MOST_LEAP = 5 * SECOND
# How far a right clock on another machine may be from the recorder's, and a step from its announced time.
TOLERANCE = SECOND // 4
SLACK = 2 * SECOND


def _steps(h: History) -> list[tuple[int, Fault]]:
    return [(v, fault) for fault in h.faults if fault.kind == "skew" for v in indexes(fault.nodes, "validator")]


def _receipts(h: History) -> Iterator[tuple[Endorsement, int, int, set[int]]]:
    """Each with the earliest and latest that its votes can truly have been made, and whose clocks were wrong then."""
    sent: dict[str, int] = {}
    for event in h.events["sent"]:
        sent.setdefault(event["payment"].id, event.get("earliest", event["at"]))
    # Timestamps never go back, so a step forward that was followed lingers for as long again.
    steps = [(v, f.start - SLACK, f.end + SLACK + (f.offset if 0 < f.offset <= MOST_LEAP else 0)) for v, f in _steps(h)]
    for answer in h.answers:
        if isinstance(receipt := answer.get("proof"), Endorsement) and receipt.payment.id in sent:
            earliest, latest = sent[receipt.payment.id] - TOLERANCE, answer["at"] + TOLERANCE
            yield (
                receipt,
                earliest,
                latest,
                h.liars | {v for v, start, end in steps if start < latest and earliest < end},
            )


@check("D14")
def no_clock_leap_is_followed_alone(h: History):
    for finished in h.events["finished"]:
        for validator in h.honest:
            if h.ledger.heads[validator] > finished["at"] + MOST_LEAP:
                yield f"validator {validator} signed the future time {h.ledger.heads[validator]}"
    for receipt, _, latest, _ in _receipts(h):
        for validator, vote in receipt.votes.items():
            if validator in h.honest and vote.timestamp > latest + MOST_LEAP:
                yield f"validator {validator} had signed the future time {vote.timestamp} by {latest}"


@check("D14")
def a_few_wrong_clocks_cannot_move_a_timestamp(h: History):
    for receipt, earliest, latest, wrong in _receipts(h):
        timestamp = h.quorum.timing({v: vote.first_yes for v, vote in receipt.votes.items()}).timestamp
        if len(wrong) <= h.quorum.beta and not earliest <= timestamp <= latest:
            yield f"{receipt.payment.id} is dated {timestamp}, and was paid between {earliest} and {latest}"


@check("D14")
def a_right_clock_gives_true_times(h: History):
    """So a validator needs no restart once its clock is corrected, and never stamps into the past."""
    for receipt, earliest, latest, wrong in _receipts(h):
        for validator, vote in receipt.votes.items():
            if validator not in wrong and not earliest <= vote.timestamp <= latest:
                yield f"validator {validator} dated {vote.timestamp} a vote made between {earliest} and {latest}"


@check("D14", STUCK)
def a_small_step_forward_shows_and_a_leap_raises_the_alarm(h: History):
    """This also shows that the clocks were really stepped."""
    for validator, step in _steps(h):
        start, end = step.start - SLACK, step.end + SLACK
        if step.offset > MOST_LEAP:
            if not any(e["validator"] == validator and start < e["at"] < end for e in h.events["alarm"]):
                yield f"validator {validator} raised no alarm at the leap of {step.start}"
        elif step.offset > 0:
            votes = ((r.votes.get(validator), latest) for r, _, latest, _ in _receipts(h) if start < latest < end)
            if max((vote.timestamp - latest for vote, latest in votes if vote), default=-math.inf) < step.offset / 2:
                yield f"validator {validator}'s votes do not show the step of {step.start}"
