"""Under lasting overload the network says "retry later", and keeps confirming at capacity.

That every payer who keeps retrying ends with a receipt, and that the second holds again afterwards, is in liveness.py.
"""

from ..journal import SECOND
from .history import History
from .registry import SLOW, STUCK, check

# Copies, retries and hopeless payments use up capacity too, so not all of it can become confirmations.
SHARE_OVERALL, SHARE_IN_EACH_WINDOW = 2 / 3, 1 / 2
WINDOW = 4 * SECOND


@check("D40", STUCK)
def what_is_shed_is_told_to_retry(h: History):
    """A good payment gets a receipt or "retry later", and never silence. "Overlaps" is for one already final."""
    honest = {sent["payment"] for sent in h.events["sent"] if sent["kind"] == "honest"}
    for fault in (fault for fault in h.faults if fault.kind == "overload"):
        during = [a for a in h.events["answer"] if fault.start <= a["at"] <= fault.end and a["payment"] in honest]
        if not any(answer["status"] == 503 for answer in during):
            yield "nothing was shed, so this was no overload"
        for answer in during:
            id, body = answer["payment"].id, answer["body"]
            voted = sum(timestamp <= answer["at"] for timestamp in h.ledger.votes.get(id, {}).values())
            is_true = body.get("code") != "overlaps" or voted >= h.quorum.alpha
            if answer["status"] != 200 and not (body.get("retry") and is_true):
                yield f"{id} had {voted} votes, and got {answer['status']} {body}"
        for event in h.events["silence"]:
            if fault.start <= event["asked"] <= fault.end:
                yield f"gateway {event['gateway']} said nothing of {event['id']} for {event['at'] - event['asked']} µs"


@check("D40", SLOW)
def confirming_goes_on_at_capacity(h: History):
    """A payment counts when the last vote of its quorum is made."""
    for overload in h.events["overload"]:
        start, end = overload["start"], overload["end"]
        times = [sorted(h.ledger.votes[id].values())[h.quorum.alpha - 1] for id in h.ledger.confirmed]
        windows = [(low, low + WINDOW, SHARE_IN_EACH_WINDOW) for low in range(start, end - WINDOW + 1, WINDOW)]
        for low, high, share in [(start, end, SHARE_OVERALL), *windows]:
            rate = sum(low <= time < high for time in times) * SECOND // (high - low)
            if rate < share * overload["capacity"]:
                seconds = f"{(low - start) // SECOND} to {(high - start) // SECOND} s"
                yield f"from {seconds} into the overload it confirmed {rate} a second, of {overload['capacity']}"


@check("D41", STUCK)
def every_flood_really_pressed(h: History):
    """The other checks judge what they did. This one sees that they happened, and under load."""
    for flood in h.events["flood"]:
        if not flood["per_second"] or flood["end"] > h.events["started"][0]["until"]:
            yield f"{flood['kind']} pressed at {flood['per_second']} a second, or outlasted the load"
        if not any(
            c.get("afar") and c["asked"] < flood["end"] and flood["start"] < c["at"] for c in h.events["command"]
        ):
            yield f"no wallet at another address met {flood['kind']}"
