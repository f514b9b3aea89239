"""P6 for readers that did not see a log from its beginning."""

from .history import History
from .registry import check
from .validators import absences, covered


def _stretches(events: list[dict], validator: int, *kinds: str) -> list[tuple[int, int]]:
    return [(e["from"], e["to"]) for e in events if e["event"] in kinds and e["validator"] == validator]


def _horizon(events: list[dict]) -> int:
    return max((event["timestamp"] for event in events if event["event"] == "horizon"), default=0)


@check("P6")
def a_late_reader_shows_the_gaps_above_its_horizon(h: History):
    """Even in a stretch that it had to skip, since an archive has the seals."""
    late = {name: events for name, events in h.readers.items() if h.horizon(name)}
    late |= {"a reader started at the end": reader["events"] for reader in h.events["historian"]}
    for name, events in late.items():
        horizon = _horizon(events)
        for v, start, end in absences(h):
            stretches = _stretches(events, v, "gap")
            if v not in h.unreliable and not covered(stretches, max(start, horizon), end):
                yield f"{name} has the horizon {horizon}, and shows no gap of validator {v} for {start}..{end}"


@check("P6")
def a_reader_says_what_it_skipped(h: History):
    """It may raise its horizon instead, but only if more than β validators have pruned."""
    for reader in h.events["historian"]:
        horizon = _horizon(reader["events"])
        if not reader["caught_up"]:
            yield "a reader started at the end did not catch up"
        if horizon != reader["horizon"] and len(h.events["pruned"]) <= h.quorum.beta:
            yield f"a reader was asked for the horizon {reader['horizon']}, and has {horizon}"
        for pruned in h.events["pruned"]:
            v = pruned["validator"]
            for seal, _ in h.export.logs[v][: int(pruned["first"])][-1:]:
                if not covered(_stretches(reader["events"], v, "skipped"), horizon, seal.timestamp):
                    yield f"validator {v} had pruned up to {seal.timestamp}, and a reader does not say so"
