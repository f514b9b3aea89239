"""P6 for readers that did not see a log from its beginning."""

from .history import History, stated
from .registry import check
from .validators import absences, covered

AHEAD = 30_000_000


@check("B10 D13")
def a_late_reader_shows_the_gaps_after_its_start(h: History):
    """Even in a stretch that the validator has pruned, since an archive has the seals."""
    late = {name: events for name, events in h.readers.items() if h.start(name)}
    late |= {"a reader started at the end": reader["events"] for reader in h.events["historian"]}
    for name, events in late.items():
        began = stated(events, "start")
        for v, start, end in absences(h):
            gaps = [(e["from"], e["to"]) for e in events if e["event"] == "gap" and e["validator"] == v]
            if v not in h.unreliable and not covered(gaps, max(start, began), end):
                yield f"{name} starts at {began}, and shows no gap of validator {v} for {start}..{end}"


@check("D9")
def a_late_reader_starts_where_it_was_asked_to(h: History):
    """It may start later, but only if more than β validators have pruned."""
    for reader in h.events["historian"]:
        asked, given = (reader["horizon"] - AHEAD, reader["horizon"]), ("start", "horizon")
        given = tuple(stated(reader["events"], what) for what in given)
        if not reader["caught_up"]:
            yield "a reader started at the end did not catch up"
        if given != asked and len(h.events["pruned"]) <= h.quorum.beta:
            yield f"a reader was asked for the start and horizon {asked}, and has {given}"
