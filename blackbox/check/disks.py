"""Full and damaged disks, and pruning. That nothing was lost by them is for all the other checks."""

from .history import History
from .registry import STUCK, check


@check("P5")
def a_full_disk_stops_the_writing(h: History):
    for event in h.events["full disk"]:
        if not (event["started"] and event["stopped"]):
            yield f"{event['nodes']} {'went on as if it had room' if event['started'] else 'did not start'}"


@check("pruning")
def a_damaged_entry_is_mended_or_else_named(h: History):
    for event in h.events["damage"]:
        if not (event["mended"] or (event["named"] and not event["mendable"])):
            yield f"the damage at {event['nodes']} was not {'mended' if event['mendable'] else 'named'}"


@check("pruning")
def pruning_waits_for_an_archive_that_is_away(h: History):
    """It must go on afterwards, or it might never have been due."""
    for event in h.events["archive away"]:
        for v, (lacks, first, later) in enumerate(zip(event["lacks"], event["meanwhile"], event["afterwards"])):
            if not first <= lacks < later:
                yield f"the archive lacked {lacks} of validator {v}, whose log began at {first} and later at {later}"
        if not event["caught_up"]:
            yield "the archive could not catch up from the validators"


@check("P6")
def an_archive_jumps_only_when_told_and_says_so(h: History):
    for event in h.events["history lost"]:
        if not (event["waited"] and event["went_on"]):
            yield "it did not go on when told to" if event["waited"] else "it was ready without the pruned history"
        for v, (first, since) in enumerate(zip(event["first"], event["whole_since"])):
            lost = h.export.logs[v][: int(first)]
            if not lost or (since or 0) < lost[-1].seal.timestamp:
                yield f"validator {v}'s log is called whole since {since}, and {len(lost)} records of it are lost"


@check("bank", STUCK)
def a_posted_receipt_brings_a_lost_payment_back_once(h: History):
    """The steps are: nothing posted, a receipt one vote short, the receipt, and the receipt again."""
    for event in h.events["brought back"]:
        before = event["steps"][0]["received"]
        seen = [(step["state"] == "confirmed", step["received"] - before) for step in event["steps"]]
        if seen != [(False, 0)] * 2 + [(True, event["amount"])] * 2:
            yield f"a payment of {event['amount']} went through {event['steps']}"
