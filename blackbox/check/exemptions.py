"""What the checks let pass only because the documents have added an exemption to a promise.

Each function gives the cases of one. A promise was kept as it is worded only if they are none.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator

from ..protocol.bounds import Timing
from ..protocol.proof import Endorsement
from . import liveness, wallets
from .history import History

EXEMPTIONS: dict[str, Callable[[History], Iterator[str]]] = {}


def exemption(promise: str):
    def register(function):
        EXEMPTIONS[f"{promise} {function.__name__}"] = function
        return function

    return register


def _lacking(h: History) -> Iterator[tuple[str, str]]:
    for name, events in h.readers.items():
        held = {event["id"] for event in events if event["event"] == "confirmed"}
        yield from ((name, id) for id in (h.confirmed.keys() & h.timings.keys()) - held)


@exemption("P1")
def a_receipt_was_shown_to_nobody(h: History):
    yield from (f"{name} lacks {id}" for name, id in _lacking(h) if not h.must_converge(id))


@exemption("P1")
def a_receipt_had_to_be_handed_in(h: History):
    yield from {event["id"] for event in h.events["handed in"]}


@exemption("P1")
def a_reader_started_late(h: History):
    starts = {name: h.start(name) for name in h.readers}
    for name, id in _lacking(h):
        if h.must_converge(id) and not h.answers_for(starts[name], id):
            yield f"{name} lacks {id}"


@exemption("P3")
def a_pending_payment_confirmed_below_past_perfect(h: History):
    for name, events in h.readers.items():
        past_perfect, confirmed = 0, set()
        for event in events:
            if event["event"] == "past_perfect":
                past_perfect = event["timestamp"]
            elif event["event"] == "confirmed" and event["id"] not in confirmed:
                confirmed.add(event["id"])
                if Timing.of(event).timestamp < past_perfect:
                    yield f"{name} confirmed {event['id']} {(past_perfect - event['timestamp']) // 1000} ms below it"


def _late_but_for(h: History, excuse: str) -> Iterator[str]:
    """Slowest first. A time that two exemptions cover counts under both."""
    worded, excused = h.outages(), h.outages(excuse)
    waits = [("a payment", sent["due"], took) for sent, took in liveness.latencies(h)]
    waits += [("`pay`", command["at"] - took, took) for command, took in wallets.timed(h)]
    waits += [("a second of the background load", due, took) for due, took in liveness.slowest_each_second(h, excused)]
    for what, due, took in sorted(waits, key=lambda wait: -wait[2]):
        if liveness.deadline_for(due, worded) < due + took <= liveness.deadline_for(due, excused):
            yield f"{what} took {took // 1000:.0f} ms"


@exemption("P4")
def the_network_was_overloaded(h: History):
    return _late_but_for(h, "overload")


@exemption("P4")
def no_gateway_was_sound(h: History):
    return _late_but_for(h, "gateway")


@exemption("P4")
def witnesses_were_down(h: History):
    return _late_but_for(h, "witness")


@exemption("P4")
def a_payers_clock_was_over_30_s_fast(h: History):
    for took in sorted((took for _, took in liveness.latencies(h, "early")), reverse=True):
        if liveness.LIMIT < took < math.inf:
            yield f"a payment took {took // 1000} ms"


@exemption("P5")
def both_disks_were_rolled_back(h: History):
    given = defaultdict(set)
    for receipt in h.proofs(Endorsement):
        for validator in receipt.votes.keys() & h.unreliable - h.liars:
            given[validator].add(receipt.votes[validator].sequence)
    for validator, sequences in given.items():
        beyond = (sequence for sequence in sequences if sequence >= len(h.export.logs[validator]))
        yield from (f"validator {validator}'s log lacks its vote at {sequence}" for sequence in beyond)


@exemption("P7")
def a_source_had_the_other_side_of_a_fork(h: History):
    for command in h.commands("same cut"):
        if command["code"] and any(f"validator {v}" in command["error"] for v in h.validators_in("equivocate")):
            yield f"{' '.join(command['arguments'])} was refused"


def unearned(excused: dict[str, list[str]]):
    """The cases that the checks excuse, and no premise does."""
    # X9. The recorder's own customers speak only to gateways, so they cannot reach the validators.
    yield (
        "B6",
        "no gateway was sound",
        [c for c in excused.get("P4 no_gateway_was_sound", []) if not c.startswith("a payment")],
    )
    # X5. Only one reader chooses its start.
    late = excused.get("P1 a_reader_started_late", [])
    yield "B2", "a reader of the whole log started late", [c for c in late if not c.startswith("reader-late")]
