"""P5 and P6: what honest validators sign, whatever was done to them."""

import itertools
import math
from collections import Counter, defaultdict

from ..journal import SECOND, indexes
from ..protocol.account import Account
from ..protocol.proof import Death, Endorsement
from .history import History
from .ledger import cast, rival_pairs, stamped
from .registry import STUCK, check

MOST_AHEAD = 30 * SECOND
CRASHES = ("kill", "power_loss")


@check("B8 D10")
def each_log_is_one_signed_chain(h: History):
    for validator, log in enumerate(h.export.logs):
        previous, time = bytes(32), 0
        for sequence, record in enumerate(log):
            seal = record.seal
            needed = [stamp for stamp in record.stamps if (validator, sequence, stamp.bundle) not in h.export.losses]
            if (seal.validator, seal.sequence, seal.previous) != (validator, sequence, previous):
                yield f"validator {validator} breaks its chain at {sequence}"
            elif not record.holds(h.network) or any(stamp.bundle not in h.export.bodies for stamp in needed):
                yield f"validator {validator}'s record {sequence} does not hold, or lacks a body"
            elif seal.timestamp < time and validator in h.honest:
                yield f"validator {validator} goes back in time at {sequence}"
            previous, time = seal.hash(h.network), seal.timestamp
    # A notice excuses a missing body above, and only the ruin of both copies excuses the notice.
    ruined = {v for e in h.events["damage"] if not e["mendable"] for v in indexes(e["nodes"], "validator")}
    for validator in {v for v, *_ in h.export.losses} - h.liars - ruined:
        yield f"validator {validator} had a sound disk, and has lost a body"


@check("B8 D10")
def every_vote_given_out_is_in_the_log(h: History):
    endorsements = h.proofs(Endorsement) + [rival for death in h.proofs(Death) for rival in death.rivals]
    given = {item for endorsement in endorsements for item in endorsement.votes.items() if item[0] in h.honest}
    given |= {(v, no) for death in h.proofs(Death) for v, no in death.noes.items() if v in h.honest and no.is_logged}
    for validator, vote in given:
        log = h.export.logs[validator]
        if vote.sequence >= len(log):
            if validator not in h.unreliable:
                yield f"validator {validator} voted at {vote.sequence}, and its log ends at {len(log)}"
        elif log[vote.sequence].seal.timestamp != vote.timestamp or vote.stamp not in log[vote.sequence].stamps:
            yield f"validator {validator} gave out a vote at {vote.sequence} that its log contradicts"


@check("B8 D10")
def honest_validators_stamp_by_the_rules(h: History):
    for validator in h.honest:
        votes = list(stamped(h.export, validator))
        for seal, payment in votes:
            if not payment.is_valid(h.network) or payment.issued_at > seal.timestamp + MOST_AHEAD:
                yield f"validator {validator} stamped {payment.id}, which is invalid or early"
        counts = Counter(payment.id for _, payment in votes)
        yield from (f"validator {validator} stamped {id} twice" for id, count in counts.items() if count > 1)
        for one, other in rival_pairs(payment for _, payment in votes):
            yield f"validator {validator} stamped the rivals {one.id} and {other.id}"


@check("B8 D10")
def honest_validators_vote_once_in_each_round_and_date_a_payment_once(h: History):
    for validator in h.honest:
        choices, dates, yeses = defaultdict(set), defaultdict(set), defaultdict(dict)
        for _, payment, round, first_yes in cast(h.export, validator):
            choices[payment.id, round].add(first_yes is None)
            if first_yes is not None:
                dates[payment.id].add(first_yes)
                yeses[round][payment.id] = payment
        yield from (f"validator {validator} said yes and no to {key}" for key, it in choices.items() if len(it) > 1)
        yield from (f"validator {validator} dates {id} at {sorted(it)}" for id, it in dates.items() if len(it) > 1)
        for round in yeses.keys() - {0}:
            for one, other in rival_pairs(yeses[round].values()):
                yield f"validator {validator} said yes to the rivals {one.id} and {other.id} in round {round}"


@check("D1")
def nothing_is_stamped_below_a_floor(h: History):
    for validator in h.honest:
        floors: dict[Account, int] = {}
        for _, votes in itertools.groupby(stamped(h.export, validator), key=lambda vote: vote[0].sequence):
            payments = [payment for _, payment in votes]
            for payment in payments:
                if payment.offset < floors.get(payment.payer, 0):
                    yield f"validator {validator} stamped {payment.id} below the floor {floors[payment.payer]}"
            for payment in payments:
                floors[payment.payer] = max(payment.allowance.floor, floors.get(payment.payer, 0))


def accused(h: History) -> set[int]:
    found = {e["validator"] for events in h.readers.values() for e in events if e["event"] == "evidence"}
    found |= set(map(h.convicted, h.evidence.values())) - {None}
    return found | {line["validator"] for c in h.commands("evidence") if c["code"] == 0 for line in c["lines"]}


@check("B9 D12")
def evidence_verifies_and_names_only_liars(h: History):
    yield from (f"honest validator {validator} is accused" for validator in accused(h) - h.liars)
    yield from (f"{c['arguments'][1]} does not verify: {c['error']}" for c in h.commands("evidence") if c["code"])
    yield from (f"{name} proves nothing" for name, file in h.evidence.items() if h.convicted(file) is None)


@check("B9", STUCK)
def whoever_forks_is_caught(h: History):
    """By a file that the checker has verified itself, as is whoever else a reader accuses."""
    proven = set(map(h.convicted, h.evidence.values()))
    yield from (f"no evidence against validator {v}" for v in (h.validators_in("equivocate") | accused(h)) - proven)


@check("D11 B19")
def a_second_copy_and_a_forgetful_validator_stop(h: History):
    yield from ("both copies of a validator kept running" for event in h.events["twins"] if event["alive"] > 1)
    yield from (f"{e['nodes']} ran on two old disks" for e in h.events["both disks"] if not e["stopped"])


@check("D17")
def a_failed_write_stops_the_node(h: History):
    yield from (
        f"{e['nodes']} ran on with a disk that took nothing" for e in h.events["failing disk"] if not e["stopped"]
    )


def covered(gaps: list[tuple[int, int]], start: int, end: int) -> bool:
    for low, high in sorted(gaps):
        if low <= start:
            start = max(start, high)
    return start >= end


def absences(h: History) -> list[tuple[int, int, int]]:
    """Times in which an honest validator was seen to be dead or frozen."""
    away = [(v, e["start"], e["end"]) for e in h.events["away"] for v in indexes(e["nodes"], "validator")]
    return [absence for absence in away if absence[0] not in h.liars]


@check("B10 D13", STUCK)
def every_scheduled_crash_was_seen(h: History):
    """Otherwise the check below would have nothing to look at."""
    crashes = [(v, f.start) for f in h.faults if f.kind in CRASHES for v in indexes(f.nodes, "validator")]
    for validator, start in crashes:
        following = min((later for v, later in crashes if v == validator and later > start), default=math.inf)
        seen = any(v == validator and start < end and begin < following for v, begin, end in absences(h))
        if not seen and validator not in h.liars:
            yield f"validator {validator} was not seen down after its crash at {start}"


@check("B10 D13")
def every_absence_is_declared_and_shown(h: History):
    shown = {name: events for name, events in h.readers.items() if not h.start(name)}
    shown |= {c["arguments"][0]: line["gaps"] for c in h.commands("audit") for line in c["lines"]}
    for validator, start, end in absences(h):
        if not covered([seal.gap for seal, _ in h.export.logs[validator] if seal.gap], start, end):
            yield f"validator {validator} declared no gap for {start}..{end}"
            continue
        for name, events in shown.items():
            gaps = [
                (e["from"], e["to"]) for e in events if e.get("event", "gap") == "gap" and e["validator"] == validator
            ]
            if not covered(gaps, start, end):
                yield f"{name} shows no gap of validator {validator} for {start}..{end}"


@check("B10 D13")
def nothing_is_stamped_into_a_gap(h: History):
    for validator in h.honest:
        log = h.export.logs[validator]
        gaps = [seal.gap for seal, _ in log if seal.gap]
        for seal, stamps in log:
            if stamps and any(low < seal.timestamp < high for low, high in gaps):
                yield f"validator {validator} has stamps at {seal.sequence}, inside a gap"
