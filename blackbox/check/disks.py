"""Full and damaged disks, and pruning. That nothing was lost by them is for all the other checks."""

from ..protocol.proof import Endorsement
from .history import History
from .registry import STUCK, check


@check("D17")
def a_full_disk_stops_the_writing(h: History):
    for event in h.events["full disk"]:
        if not (event["started"] and event["stopped"]):
            yield f"{event['nodes']} {'went on as if it had room' if event['started'] else 'did not start'}"


@check("D18")
def a_damaged_entry_is_mended_or_else_named(h: History):
    for event in h.events["damage"]:
        if not (event["mended"] or (event["named"] and not event["mendable"])):
            yield f"the damage at {event['nodes']} was not {'mended' if event['mendable'] else 'named'}"


@check("B21 D19")
def pruning_waits_while_most_archives_are_away(h: History):
    """It must go on afterwards, or it might never have been due."""
    for event in h.events["archive away"]:
        for v, (lacks, first, later) in enumerate(zip(event["lacks"], event["meanwhile"], event["afterwards"])):
            if not first <= lacks < later:
                yield f"the archive lacked {lacks} of validator {v}, whose log began at {first} and later at {later}"
        if not event["caught_up"]:
            yield "the archive could not catch up from the validators"


@check("D21")
def an_archive_jumps_only_when_told_and_says_so(h: History):
    for event in h.events["history lost"]:
        if not (event["waited"] and event["went_on"]):
            yield "it did not go on when told to" if event["waited"] else "it was ready without the pruned history"
        for v, (first, since) in enumerate(zip(event["first"], event["whole_since"])):
            lost = h.export.logs[v][: int(first)]
            if not lost or (since or 0) < lost[-1].seal.timestamp:
                yield f"validator {v}'s log is called whole since {since}, and {len(lost)} records of it are lost"


@check("D22 D31", STUCK)
def a_posted_receipt_brings_a_lost_payment_back_once(h: History):
    """The steps are: nothing posted, a receipt one vote short, the receipt, and the receipt again.

    The bank has lost all record of what it paid back, so it must refuse to answer, and never call the payment credited.
    Its events must have the payment from the first true receipt on, and only once.
    """
    for event in h.events["brought back"]:
        seen = [(step["state"] == "confirmed", step["bank"], step["booked"]) for step in event["steps"]]
        if seen != [(False, 503, [])] * 2 + [(True, 503, [event["amount"]])] * 2:
            yield f"a payment of {event['amount']} went through {event['steps']}"


@check("D21")
def an_archives_horizon_covers_what_it_lacks_and_no_liar_sets_it(h: History):
    """With at most β logs skipped it has none, and has confirmed whatever the other logs confirm."""
    for event in h.events["skipped"]:
        few = len(event["pruned"]) <= h.quorum.beta
        if not event["pruned"] or any(bool(horizon) == few for horizon in event["horizons"]):
            yield f"with the logs {event['pruned']} pruned, its answers have the horizons {event['horizons']}"
        horizon = min(horizon or 0 for horizon in event["horizons"])
        for id, state in event["states"].items():
            plain = len(h.ledger.votes[id].keys() - event["pruned"]) >= h.quorum.alpha
            if h.confirmed[id].issued_at > horizon and state not in ["confirmed"] + ["pending", "contested"] * (
                not plain
            ):
                yield f"{id} is final and above the horizon {horizon}, and the archive has it as {state}"


@check("D21")
def a_bank_that_may_lack_credits_says_so(h: History):
    for event in h.events["bank's horizon"]:
        if (event["horizon"] or 0) < event["lacks"]:
            yield f"it lacks a payment issued at {event['lacks']}, and shows the horizon {event['horizon']}"


@check("D28")
def a_bank_comes_back_from_its_mirror_alone(h: History):
    """No archive has the history, and nothing has been paid since, so every total must be exactly what it was."""
    for event in h.events["rebuilt"]:
        if not event["before"]:
            yield f"{event['nodes']} had no accounts"
        for account, totals in event["before"].items():
            if event["after"].get(account) != totals:
                yield f"{account} had {totals}, and has {event['after'].get(account)}"


@check("D18 D28")
def one_copy_of_a_banks_journal_is_enough(h: History):
    """A damaged copy is mended and named. Then, with the other lost and no archive to help, no total may fall."""
    for event in h.events["journal damaged"]:
        if not (event["mended"] and event["named"]):
            yield f"the {event['copy']} of {event['nodes']} was not {'named' if event['mended'] else 'mended'}"
    for event in h.events["journal lost"]:
        for account, totals in event["before"].items():
            after = event["after"].get(account)
            if not after or any(new < old for old, new in zip(totals, after)):
                yield f"{account} had {totals}, and has {after} after the loss of its bank's {event['copy']}"


@check("D18")
def a_damaged_archive_gives_a_true_receipt_or_none(h: History):
    """It may stop, or say that it is damaged or behind, but not that a final payment is unknown or unconfirmed."""
    for event in h.events["from a damaged journal"]:
        receipt = h.verified(event["body"].get("proof"))
        true = isinstance(receipt, Endorsement) and receipt.payment.id == event["id"]
        if not true and event["status"] // 100 not in (0, 5):
            yield f"{event['nodes']} answered {event['status']} {event['body'].get('code')} for {event['id']}"


@check("B21 D18")
def an_archive_destroys_nothing_that_follows_damage(h: History):
    """It gets everything back, or else keeps the good bytes for its operator. Either way it names the damage."""
    for event in h.events["only copy damaged"]:
        if not (event["kept"] or event["has"] >= event["had"] > 0):
            yield f"{event['nodes']} had {event['had']} payments, has {event['has']}, and has thrown the rest away"
        if not event["named"]:
            yield f"{event['nodes']} says nothing of the damage"


@check("D18 D20", STUCK)
def archives_that_are_whole_together_each_become_whole(h: History):
    for event in h.events["only copy damaged"]:
        if event["has"] < event["had"] or event["audit"] < event["had"]:
            yield f"{event['nodes']} had {event['had']} payments, has {event['has']}, and its audit {event['audit']}"
