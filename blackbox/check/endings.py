"""E1 and E3: every payment ends, and none is confirmed that missed its deadline."""

import math
from collections import defaultdict
from collections.abc import Iterator

from ..journal import SECOND, indexes
from .history import History
from .liveness import RECOVERY, circumstances, no_archive, outages
from .privacy import STRANGERS_READER
from .registry import SLOW, STUCK, check

ENDS_WITHIN = 5 * SECOND


def _due(h: History) -> Iterator[tuple[str, int]]:
    """Each payment with an honest yes, and its deadline or the start of its conflict, if the recording covers that."""
    ledger, until = h.ledger, h.events["started"][0]["until"]
    for id, payment in ledger.payments.items():
        own = [time for validator, time in ledger.votes[id].items() if validator not in h.unreliable]
        if own and not payment.is_cancel:
            rivals = [time for rival in ledger.rivals[id] for time in ledger.votes.get(rival, {}).values()]
            if (due := max(min(own), min([payment.deadline, *rivals]))) <= until:
                yield id, due


def resumed(h: History, due: int) -> float:
    """That time, or else when the network has recovered from a time with no quorum, or with no archive, that it met."""
    stalls = outages(h) + no_archive(h)
    return max([due, *(end + RECOVERY for start, end in stalls if start <= due + ENDS_WITHIN and due <= end)])


def times_to_end(h: History) -> list[float]:
    """From its deadline or its conflict, of each payment that took a later round."""
    return sorted(_ended_at(h, id) - due for id, due in _due(h) if any(cast.round for cast in h.ledger.casts[id]))


def _ended_at(h: History, id: str) -> float:
    """When the logs first had a quorum of one round, for it or against it.

    The archives may hold another branch of a forked log than the cut does, so a forker counts as having voted
    from the time when it began to fork.
    """
    ledger, forks = h.ledger, (fault for fault in h.faults if fault.kind == "equivocate")
    forkers = [(fault.start, validator) for fault in forks for validator in indexes(fault.nodes, "validator")]
    votes = [(vote, vote.first_yes is not None) for vote in ledger.casts[id]]
    votes += [
        (vote, False) for rival in ledger.rivals[id] for vote in ledger.casts[rival] if vote.first_yes is not None
    ]
    sides: dict[tuple[int, bool], list[tuple[int, int]]] = defaultdict(list)
    for vote, is_yes in votes:
        sides[vote.round, is_yes].append((vote.seal.timestamp, vote.seal.validator))
    firsts = ({voter: at for at, voter in sorted(side + forkers, reverse=True)} for side in sides.values())
    alpha = h.quorum.alpha
    return min((sorted(first.values())[alpha - 1] for first in firsts if len(first) >= alpha), default=math.inf)


def _has_its_own_noes(h: History, id: str) -> bool:
    """Whether a quorum of one round said no to it, in logs that every reader gets, so that no rival need be known."""
    noes: dict[int, set[int]] = defaultdict(set)
    for vote in h.ledger.casts[id]:
        if vote.first_yes is None and vote.seal.validator not in h.unreliable:
            noes[vote.round].add(vote.seal.validator)
    return any(len(voters) >= h.quorum.alpha for voters in noes.values())


@check("E1", STUCK)
def every_payment_ends_and_the_archives_have_its_proof(h: History) -> Iterator[str]:
    due = dict(_due(h))
    yield from (f"{id} is open: {dict(h.ledger.yeses[id])}" for id in due if _ended_at(h, id) == math.inf)
    for name, events in h.readers.items():
        ended, start = {e["id"] for e in events if e["event"] in ("confirmed", "dead")}, h.start(name)
        # A stranger cannot tell which payments are rivals, and no reader answers for one from before its start.
        for id in due.keys() - h.confirmed.keys() if name == STRANGERS_READER else ():
            if h.ledger.rivals[id] and not _has_its_own_noes(h, id):
                ended.add(id)
        yield from (f"{name} shows no end of {id}" for id in due.keys() - ended if h.answers_for(start, id))
    for lookup in h.events["lookup"]:
        payment, state = lookup["payment"], lookup["body"].get("state")
        is_due = lookup.get("last") and payment.id in due and h.ledger.payments[payment.id] == payment
        if is_due and state not in ("confirmed", "dead"):
            yield f"archive-{lookup['archive']} ends with {state} for {payment.id}"


@check("E1", SLOW)
def a_payment_ends_five_seconds_after_its_deadline_or_a_rival(h: History) -> Iterator[str]:
    for id, due in _due(h):
        if resumed(h, due) + ENDS_WITHIN < (ended := _ended_at(h, id)) < math.inf:
            yield f"{id[:12]} took {(ended - due) // 1000} ms {circumstances(h, due)}"


@check("E3")
def no_honest_validator_stamps_a_payment_after_its_deadline(h: History) -> Iterator[str]:
    """And none is confirmed without such a stamp from before it."""
    for id, payment in h.ledger.payments.items():
        first = [vote for vote in h.ledger.casts[id] if vote.round == 0 and vote.first_yes is not None]
        times = [vote.seal.timestamp for vote in first if vote.seal.validator not in h.liars]
        if max(times, default=0) > payment.deadline or (id in h.confirmed and not times):
            yield f"{id} has the deadline {payment.deadline}, and honest stamps at {times}"


@check("E1", STUCK)
def votes_were_really_split_and_the_archive_really_lied(h: History) -> Iterator[str]:
    """Otherwise the other checks would show nothing about later rounds."""
    later = {row["state"] for row in h.audit if row.get("round")}
    if h.has("splits") and not later >= {"confirmed", "dead"}:
        yield f"later rounds left payments only {sorted(later)}"
    obeyed = {vote[0] for event in h.events["false proposal"] for vote in event["votes"]} - h.liars
    if h.has("turncoat") and not (obeyed and h.events["false expiry"]):
        yield "no honest validator voted on the liar's proposals, or no till asked it about an expiry"
