"""Spoilers of what was seen of disks, pruning, late readers, probes and floods.

The small record lacks most of these faults, so a spoiler first adds what a good system gives, and shows that it passes.
"""

from ...check import CHECKS, History
from ...journal import SECOND
from .network import receipts
from .registry import caught_by


def passing(h: History, check: str, name: str, /, **event) -> dict:
    h.events[name].append(event)
    assert not list(CHECKS[check].run(h))
    return event


@caught_by(FULL := "a_full_disk_stops_the_writing")
def a_validator_stamps_on_a_full_disk(h):
    passing(h, FULL, "full disk", nodes=["validator-1"], started=True, stopped=True)["stopped"] = False


@caught_by(DAMAGE := "a_damaged_entry_is_mended_or_else_named")
def damage_that_could_be_mended_is_only_named(h):
    passing(h, DAMAGE, "damage", nodes=["validator-1"], mendable=False, mended=False, named=True)["mendable"] = True


@caught_by(DAMAGE)
def damage_is_passed_over(h):
    passing(h, DAMAGE, "damage", nodes=["validator-1"], mendable=False, mended=False, named=True)["named"] = False


def keep_an_archive_away(h: History) -> dict:
    return passing(h, AWAY, "archive away", lacks=[10], meanwhile=[10], afterwards=[11], caught_up=True)


@caught_by(AWAY := "pruning_waits_while_most_archives_are_away")
def one_record_is_pruned_too_soon(h):
    keep_an_archive_away(h)["meanwhile"] = [11]


@caught_by(AWAY)
def pruning_never_goes_on(h):
    keep_an_archive_away(h)["afterwards"] = [10]


def lose_history(h: History) -> dict:
    since = h.export.logs[0][4].seal.timestamp
    return passing(h, JUMP, "history lost", first=[5], waited=True, went_on=True, whole_since=[since])


@caught_by(JUMP := "an_archive_jumps_only_when_told_and_says_so")
def an_archive_jumps_unasked(h):
    lose_history(h)["waited"] = False


@caught_by(JUMP)
def an_archive_hides_its_hole(h):
    lose_history(h)["whole_since"] = [None]


def bring_back(h: History) -> list[dict]:
    seen = [("pending", 0)] * 2 + [("confirmed", 1)] * 2
    steps = [{"state": state, "bank": 503, "booked": [7] * n} for state, n in seen]
    return passing(h, BACK, "brought back", amount=7, steps=steps)["steps"]


@caught_by(BACK := "a_posted_receipt_brings_a_lost_payment_back_once")
def a_receipt_posted_twice_is_counted_twice(h):
    bring_back(h)[3]["booked"].append(7)


@caught_by(BACK)
def a_receipt_never_reaches_the_bank(h):
    for step in bring_back(h):
        step["booked"] = []


@caught_by(BACK)
def a_receipt_posted_twice_is_forgotten(h):
    bring_back(h)[3]["state"] = "pending"


@caught_by(BACK)
def a_payment_that_may_have_gone_back_is_credited(h):
    bring_back(h)[3]["bank"] = 200


@caught_by(BACK)
def a_short_receipt_confirms(h):
    bring_back(h)[1]["state"] = "confirmed"


@caught_by("a_late_reader_shows_the_gaps_after_its_start")
def a_late_reader_skips_the_gaps(h):
    for event in h.events["historian"][0]["events"]:
        event["event"] = event["event"].replace("gap", "skipped")


@caught_by("a_late_reader_starts_where_it_was_asked_to")
def a_reader_starts_late_for_one_pruned_log(h):
    h.events["pruned"].append({"validator": 1, "first": len(h.export.logs[1]) - 1})
    h.events["historian"][0]["events"].append({"event": "start", "timestamp": h.events["historian"][0]["horizon"]})


@caught_by("a_late_reader_starts_where_it_was_asked_to")
def a_reader_raises_its_horizon_for_nothing(h):
    h.events["historian"][0]["events"].append({"event": "horizon", "timestamp": 2**60})


def make_holes(h: History) -> list[dict]:
    receipt = receipts(h)[0]
    refusal = {"code": "too_many_holes", "holes": [{"start": "0", "end": "1"}]}
    passing(h, HOLES, "holes", step="refused", payment=receipt["payment"], status=409, body=refusal)
    passing(h, HOLES, "holes", step="after filling", payment=receipt["payment"], status=200, body=receipt["body"])
    return h.events["holes"]


@caught_by(HOLES := "too_many_holes_are_refused_and_can_be_closed")
def holes_have_no_limit(h):
    refused, filled = make_holes(h)
    refused.update(status=200, body=filled["body"])


@caught_by(HOLES)
def an_account_stays_locked(h):
    refused, filled = make_holes(h)
    filled.update(status=409, body=refused["body"])


@caught_by("a_packed_receipt_proves_the_same_payment")
def a_packed_receipt_is_anothers(h):
    first, *_, last = sorted(h.events["packed"], key=lambda event: event["id"])
    first["packed"] = last["packed"]


@caught_by("a_packed_receipt_proves_the_same_payment")
def nothing_is_packed(h):
    for event in h.events["packed"]:
        event["packed"] = event["plain"]


@caught_by("an_archive_takes_true_receipts_and_no_others")
def an_archive_takes_a_forged_receipt(h):
    next(event for event in h.events["posted"] if not event["holds"])["status"] = 200


@caught_by("an_archive_takes_true_receipts_and_no_others")
def an_archive_confirms_by_anothers_votes(h):
    h.events["never sent"][0]["body"] = {"id": "00", "state": "confirmed"}


@caught_by("an_archives_positions_count_each_payment_once")
def an_archive_counts_a_payment_again(h):
    for bank, change in zip(h.events["positions"][0]["body"]["banks"], (7, -7)):
        bank["net"] = str(int(bank["net"]) + change)


@caught_by("nonsense_gets_an_error_that_says_not_to_retry")
def nonsense_gets_no_problem_document(h):
    h.events["nonsense"][0]["body"] = {}


@caught_by("nonsense_gets_an_error_that_says_not_to_retry")
def nonsense_is_to_be_sent_again(h):
    h.events["nonsense"][-1]["body"]["retry"] = True


@caught_by("a_link_reaches_only_the_pinned_key")
def any_key_will_do(h):
    h.commands("other keys")[0]["code"] = 0


@caught_by("no_secret_is_in_any_log_or_answer")
def a_key_is_logged(h):
    h.events["secrets"][0]["leaks"].append("validator-0.key in validator-0.log")


@caught_by("validators_never_call_each_other")
def a_validator_asks_another(h):
    h.events["tripped"].append({"address": "127.0.0.1:1"})


def flood(h: History, kind: str) -> dict:
    """Over the whole record. Returns a direct payment from another address."""
    afar = next(c for c in h.events["command"] if c.get("timed"))
    afar.update(afar=True, asked=h.events["started"][0]["at"], arguments=[*afar["arguments"], "--direct"])
    passing(h, FLOOD, "flood", kind=kind, start=0, end=h.events["started"][0]["until"], per_second=1)
    return afar


@caught_by(FLOOD := "every_flood_really_pressed")
def a_flood_sends_nothing(h):
    flood(h, "status")
    h.events["flood"][0]["per_second"] = 0


@caught_by(FLOOD)
def a_flood_meets_no_other_address(h):
    flood(h, "idle")["afar"] = False


@caught_by("a_wallets_payment_takes_a_second_at_most")
def idle_links_hold_up_their_own_address(h):
    command = flood(h, "idle")
    command.update(afar=False, at=command["at"] + 60 * SECOND)
