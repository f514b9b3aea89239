"""Spoilers of what payers, readers, auditors and banks saw."""

import base64
from dataclasses import replace

from ...check import CHECKS, History
from ...check.history import Fault
from ...check.ledger import stamped
from ...journal import SECOND
from ...protocol.ballot import Ballot
from ...protocol.log import Loss, Stamp
from ...protocol.proof import Endorsement, Vote
from .registry import caught_by


def sent(h: History, kind: str) -> dict:
    return next(e for e in h.events["sent"] if e["kind"] == kind and e["at"] > h.events["started"][0]["at"])


def receipts(h: History) -> list[dict]:
    return [answer for answer in h.events["answer"] if answer["status"] == 200]


def confirmations(h: History) -> list[dict]:
    """Of the checker's own honest payments."""
    honest = {sent["payment"].id for sent in h.events["sent"] if sent["kind"] == "honest"}
    return [event for event in h.readers["reader-first"] if event["event"] == "confirmed" and event["id"] in honest]


def last_lookup(h: History) -> dict:
    payment = sent(h, "honest")["payment"]
    return next(e for e in h.events["lookup"] if e.get("last") and e["payment"] == payment)


def last_standing(h: History, total: str) -> dict:
    return next(e for e in h.events["bank"] if e.get("last") and int(e["body"][total]))


def call_confirmed(h: History, id: str) -> None:
    h.readers["reader-first"].append(confirmations(h)[0] | {"id": id})


def stamp_in_secret(h: History, payment, validators=(1,), ballot=Ballot()) -> None:
    h.export.bodies[b"secret"] = [payment]
    for validator in validators:
        h.export.logs[validator][-1].stamps.append(Stamp(b"secret", ballot))


def change_seal(h: History, validator: int, sequence: int, **changes) -> None:
    record = h.export.logs[validator][sequence]
    h.export.logs[validator][sequence] = record._replace(seal=record.seal._replace(**changes))


def spent_again(h: History):
    honest = [e["payment"] for e in h.events["sent"] if e["kind"] == "honest"]
    late = [e["payment"] for e in h.events["sent"] if e["kind"] == "hopeless" and e["payment"].amount == 1]
    return next(p for p in late if p.is_valid(h.network) and any(p.is_rival(other) for other in honest))


@caught_by("every_proof_holds_and_answers_the_question")
def a_receipt_with_one_bit_changed(h):
    file = bytearray(base64.b64decode(receipts(h)[0]["body"]["receipt"]))
    file[-40] ^= 1
    receipts(h)[0]["body"]["receipt"] = base64.b64encode(file).decode()


@caught_by("every_proof_holds_and_answers_the_question")
def another_payments_receipt(h):
    receipts(h)[1]["payment"] = spent_again(h)


@caught_by("nobody_confirms_without_a_quorum")
def a_reader_confirms_from_nothing(h):
    call_confirmed(h, "00" * 32)


@caught_by("every_timestamp_lies_in_every_range")
def a_timestamp_just_past_its_range(h):
    confirmations(h)[0]["timestamp"] = confirmations(h)[0]["max"] + 1


@caught_by("a_reader_only_narrows")
def a_reader_forgets_and_says_so(h):
    h.readers["reader-first"].append({"event": "pending", "id": confirmations(h)[0]["id"], "historical": True})


@caught_by("a_reader_only_narrows")
def a_range_widens(h):
    h.readers["reader-first"].append(confirmations(h)[0] | {"min": confirmations(h)[0]["min"] - 1})


@caught_by("an_archive_takes_nothing_back")
def an_archive_forgets(h):
    h.events["lookup"].append(last_lookup(h) | {"asked": 2**62, "status": 404, "body": {}})


@caught_by("everyone_ends_with_every_confirmed_payment")
def a_reader_loses_a_payment(h):
    lost = confirmations(h)[0]["id"]
    h.readers["reader-first"] = [event for event in h.readers["reader-first"] if event.get("id") != lost]


@caught_by("everyone_ends_with_every_confirmed_payment")
def an_archive_stays_pending(h):
    last_lookup(h)["body"] = {"state": "pending"}


@caught_by("liars_keep_timestamps_among_the_honest_ones")
def a_payment_is_backdated(h):
    first = confirmations(h)[0]
    first["timestamp"] = min(h.ledger.votes[first["id"]].values()) - 1


@caught_by("no_two_observers_order_payments_differently")
def the_last_payment_is_put_first(h):
    first = min(confirmations(h), key=lambda event: event["max"])
    last = max(confirmations(h), key=lambda event: event["min"])
    h.readers["reader-odd"] = [first, last | {"min": 1, "timestamp": 1, "max": 1}]


@caught_by("nothing_appears_below_past_perfect")
def past_perfect_is_reported_too_soon(h):
    first = confirmations(h)[0]
    h.readers["reader-odd"] = [{"event": "past_perfect", "timestamp": first["min"] + 1}, first]


@caught_by("nothing_appears_below_past_perfect")
def a_late_reader_confirms_a_payment_from_before_its_start(h):
    first = confirmations(h)[0] | {"historical": True}
    stated = [{"event": what, "timestamp": 2**62} for what in ("start", "horizon", "past_perfect")]
    h.readers["reader-odd"] = [*stated, first]


@caught_by("nothing_appears_below_past_perfect")
def past_perfect_passes_a_payment_never_listed(h):
    h.readers["reader-odd"] = [{"event": "past_perfect", "timestamp": confirmations(h)[0]["timestamp"] + 1}]


@caught_by("past_perfect_keeps_up")
def past_perfect_never_moves(h):
    h.readers["reader-odd"] = []


@caught_by("an_archive_knows_all_below_its_past_perfect")
def an_archive_claims_what_it_lacks(h):
    lookup = last_lookup(h)
    h.events["status"].append(lookup | {"body": {"ready": True, "past_perfect": lookup["at"]}})
    an_archive_forgets(h)


@caught_by("every_honest_payment_confirms")
def a_payment_is_never_answered(h):
    h.events["answer"] = [answer for answer in h.events["answer"] if answer["payment"] != sent(h, "honest")["payment"]]


@caught_by("everything_comes_back_and_the_recording_ends")
def a_node_stays_down(h):
    h.events["not back"].append({"nodes": ["validator-0"], "kind": "kill"})


@caught_by("everything_comes_back_and_ends_in_the_time_allowed")
def a_node_comes_back_late(h):
    h.events["overdue"].append({"what": "the return of validator-0", "due": 0, "at": SECOND})


@caught_by("honest_payments_take_a_second_at_most")
def a_payment_is_late(h):
    sent(h, "honest")["due"] -= 60 * SECOND


@caught_by("received_money_can_be_spent_within_a_second")
def a_credit_is_late(h):
    h.events["spendable"][0]["at"] += 60 * SECOND


@caught_by("each_log_is_one_signed_chain")
def a_record_is_missing(h):
    del h.export.logs[1][5]


@caught_by("each_log_is_one_signed_chain")
def a_seal_is_not_signed(h):
    change_seal(h, 1, 5, signature=bytes(64))


@caught_by("each_log_is_one_signed_chain")
def a_body_is_lost_with_no_disk(h):
    h.export.losses[1, 0, bytes(32)] = Loss(1, 0, 0, bytes(32), [], bytes(64))


@caught_by("each_log_is_one_signed_chain")
def a_body_is_lost_with_one_disk(h):
    h.events["fault"].append({"kind": "empty disk", "nodes": ["validator-1"], "start": 0, "end": 1})
    a_body_is_lost_with_no_disk(h)


@caught_by("every_vote_given_out_is_in_the_log")
def a_validator_rewrites_its_log(h):
    for log in h.export.logs[:2]:
        for record in log:
            record.stamps.clear()


def last_vote(h: History) -> tuple[int, Vote]:
    return max(h.proofs(Endorsement), key=lambda r: max(v.timestamp for v in r.votes.values())).votes.copy().popitem()


@caught_by("every_vote_given_out_is_in_the_log")
def a_log_ends_just_before_a_vote(h):
    validator, vote = last_vote(h)
    del h.export.logs[validator][vote.sequence :]


@caught_by("every_vote_given_out_is_in_the_log")
def one_vote_is_left_out_of_its_record(h):
    validator, vote = last_vote(h)
    h.export.logs[validator][vote.sequence].stamps.remove(vote.stamp)


@caught_by("honest_validators_stamp_by_the_rules")
def a_validator_forgets_a_range(h):
    stamp_in_secret(h, spent_again(h), range(h.quorum.n))


@caught_by("honest_validators_stamp_by_the_rules")
def a_validator_stamps_a_forgery(h):
    stamp_in_secret(h, replace(sent(h, "honest")["payment"], offset=10**9))


@caught_by("no_clock_leap_is_followed_alone")
def a_validator_leaps_an_hour(h):
    change_seal(h, 1, -1, timestamp=h.events["finished"][0]["at"] + 3600 * SECOND)


@caught_by("evidence_verifies_and_names_only_liars")
def an_honest_validator_is_framed(h):
    h.readers["reader-first"].append({"event": "evidence", "validator": 1})


@caught_by("evidence_verifies_and_names_only_liars")
def a_file_of_evidence_proves_nothing(h):
    h.evidence["made up"] = b"TLY1" + h.network.id + b"\2\0"


@caught_by("the_background_loads_payments_take_a_second_at_most")
def the_background_load_is_late_once(h):
    last = h.background[0]["seconds"][-1]
    last["max_ms"] = max(last["max_ms"] or 0, 1000) + 1


@caught_by("whoever_forks_is_caught")
def a_liar_goes_free(h):
    h.events["fault"].append({"kind": "equivocate", "nodes": ["validator-1"], "start": 0, "end": 1})


@caught_by("a_second_copy_and_a_forgetful_validator_stop")
def twins_both_live(h):
    h.events["twins"].append({"alive": 2})


@caught_by("every_absence_is_declared_and_shown")
def a_crash_is_not_declared(h):
    for sequence in range(len(h.export.logs[0])):
        change_seal(h, 0, sequence, gap=None)


@caught_by("every_absence_is_declared_and_shown")
def a_reader_hides_gaps(h):
    h.readers["reader-first"] = [event for event in h.readers["reader-first"] if event["event"] != "gap"]


@caught_by("every_absence_is_declared_and_shown")
def a_reader_jumps_over_a_gap(h):
    for event in h.readers["reader-first"]:
        if event["event"] == "gap":
            event["event"] = "skipped"


@caught_by("every_scheduled_crash_was_seen")
def a_crash_goes_unseen(h):
    h.events["away"].clear()


@caught_by("every_scheduled_crash_was_seen")
def a_second_crash_goes_unseen(h):
    crash = next(fault for fault in h.faults if fault.kind == "kill")
    h.faults.append(replace(crash, start=crash.end))


@caught_by("nothing_is_stamped_into_a_gap")
def a_gap_covers_stamps(h):
    change_seal(h, 1, -1, gap=(0, 2**62))


@caught_by("the_audit_is_the_log_that_the_definitions_give")
def a_bound_is_off_by_one(h):
    h.audit[0]["min"] += 1


@caught_by("one_cut_has_one_digest")
def two_audits_differ(h):
    h.commands("same cut")[0]["lines"][0]["digest"] = "00"


@caught_by("every_source_can_be_audited")
def an_archive_cannot_be_audited(h):
    h.commands("same cut")[0]["code"] = 1


@caught_by("spoiled_files_are_refused")
def a_spoiled_file_passes(h):
    h.commands("spoiled")[0]["code"] = 0


@caught_by("each_payment_is_settled_once")
def a_statement_is_repeated(h):
    h.statements.append(h.statements[0] | {"previous": h.statements[-1]["hash"], "cut": h.statements[-1]["cut"]})


@caught_by("every_final_payment_is_settled")
def a_payment_is_never_settled(h):
    del h.ledger.confirmed[confirmations(h)[0]["id"]]


@caught_by("no_money_is_confirmed_twice")
def a_double_spend_gets_a_quorum(h):
    stamp_in_secret(h, spent_again(h), range(h.quorum.alpha))


@caught_by("nothing_hopeless_is_confirmed")
def spent_money_is_confirmed(h):
    call_confirmed(h, spent_again(h).id)


@caught_by("nothing_is_both_dead_and_confirmed")
def a_confirmed_payment_dies(h):
    h.readers["reader-second"].append({"event": "dead", "id": confirmations(h)[0]["id"]})


@caught_by("refusals_are_true_and_say_whether_to_retry")
def a_good_payment_is_called_invalid(h):
    receipts(h)[0].update(status=422, body={"code": "invalid_payment", "retry": False})


def _shift(standing: dict, total: str, by: int) -> None:
    standing["body"][total] = str(int(standing["body"][total]) + by)


@caught_by("a_bank_mints_nothing")
def a_credit_is_one_too_many(h):
    standing = next(
        e for e in h.events["bank"] if e.get("last") and all(int(e["body"][t]) for t in ("deposited", "received"))
    )
    _shift(standing, "received", 1)
    _shift(standing, "deposited", -1)


@caught_by("a_bank_mints_nothing")
def a_release_is_for_nothing(h):
    standing = last_standing(h, "received")
    _shift(standing, "released", 1)
    _shift(standing, "received", -1)


@caught_by("a_bank_takes_nothing_back")
def a_deposit_is_forgotten(h):
    _shift(last_standing(h, "deposited"), "deposited", -1)


@caught_by("a_bank_credits_everything_in_the_end")
def a_credit_never_comes(h):
    _shift(last_standing(h, "received"), "received", -1)


@caught_by("a_wallet_pays_each_bill_once")
def a_bill_is_paid_twice(h):
    h.confirmed["again"] = h.confirmed[h.till[0]["id"]]


@caught_by("a_till_shows_only_real_payments_and_each_once")
def a_till_repeats_itself(h):
    h.till.append(h.till[0])


@caught_by("a_till_misses_nothing_and_a_restored_wallet_pays")
def a_till_misses_one(h):
    h.till.pop()


@caught_by("a_till_that_was_offline_gets_what_it_missed_and_no_more")
def a_till_loses_what_came_while_it_was_offline(h):
    h.stall.pop(0)


@caught_by("a_till_that_was_offline_gets_what_it_missed_and_no_more")
def a_till_starts_over(h):
    h.stall.append(h.till[0])


def longest_history(h: History) -> list[list]:
    return max((event["rows"] for event in h.events["history"] if event["direction"] == "outgoing"), key=len)


@caught_by("an_accounts_history_has_each_payment_once")
def a_page_skips_a_payment(h):
    rows = longest_history(h)
    rows.remove(next(row for row in rows if row[1] == "confirmed"))


@caught_by("an_accounts_history_has_each_payment_once")
def a_page_repeats_a_payment(h):
    longest_history(h).append(longest_history(h)[0])


@caught_by("the_audit_orders_payments_by_their_ranges")
def the_audit_answers_backwards(h):
    h.commands("order")[0]["lines"][0]["order"] = "before"


@caught_by("true_receipts_and_statements_are_accepted")
def verify_refuses_everything(h):
    h.commands("unspoiled")[0]["code"] = 1


@caught_by("nothing_is_stamped_below_a_floor")
def a_floor_is_ignored(h):
    raised = next(payment for _, payment in stamped(h.export, 1) if payment.allowance.floor)
    stamp_in_secret(h, replace(raised, offset=raised.allowance.floor - 1, amount=1))


@caught_by("readers_finish_what_a_payer_abandons")
def a_payment_keeps_one_vote(h):
    abandoned = (sent["payment"].id for sent in h.events["sent"] if sent["kind"] == "abandoned")
    id = next(id for id in abandoned if id in h.ledger.confirmed)
    del h.confirmed[id], h.timings[id]


@caught_by("a_returning_validator_votes_again")
def a_validator_only_beats_after_its_crash(h):
    h.events["started"][0]["until"] += 60 * SECOND
    for record in h.export.logs[0]:
        record.stamps.clear()


@caught_by("a_validator_is_back_ten_seconds_after_its_start")
def a_resync_is_slow(h):
    long_ago = {"start": SECOND, "returned": 2 * SECOND, "end": h.events["started"][0]["at"]}
    h.events["fault"].append({"kind": "empty disk", "nodes": ["validator-1"]} | long_ago)


@caught_by("every_honest_payment_confirms")
def an_early_payment_never_gets_its_turn(h):
    h.events["sent"].append(sent(h, "hopeless") | {"kind": "early", "payment": spent_again(h)})


def shift_votes(h: History, by: int, count: int) -> None:
    """Those of the receipt that came first for the first payment."""
    answer = next(
        answer for answer in h.answers if answer["payment"] == sent(h, "honest")["payment"] and "proof" in answer
    )
    votes = answer["proof"].votes
    for validator in list(votes)[:count]:
        votes[validator] = votes[validator]._replace(timestamp=answer["at"] + by, first_yes=answer["at"] + by)


@caught_by("no_clock_leap_is_followed_alone")
def a_validator_leaps_six_seconds_early_on(h):
    shift_votes(h, 6 * SECOND, 1)


@caught_by("a_few_wrong_clocks_cannot_move_a_timestamp")
def a_receipt_is_dated_a_second_after_it_came(h):
    shift_votes(h, SECOND, h.quorum.n)


@caught_by("a_right_clock_gives_true_times")
def one_vote_is_a_minute_old(h):
    shift_votes(h, -60 * SECOND, 1)


def announce_a_step(h: History, offset: int) -> None:
    start = h.events["started"][0]["at"]
    h.faults.append(Fault("skew", ["validator-1"], start, start + 3 * SECOND, offset))


@caught_by("a_small_step_forward_shows_and_a_leap_raises_the_alarm")
def a_leap_raises_no_alarm(h):
    announce_a_step(h, 60 * SECOND)


@caught_by("a_small_step_forward_shows_and_a_leap_raises_the_alarm")
def a_clock_was_never_stepped(h):
    announce_a_step(h, 2 * SECOND)


def announce_an_overload(h: History) -> dict:
    """One that passes: a payment is shed once. Returns that answer."""
    start, end = h.events["started"][0]["at"], h.events["finished"][0]["at"]
    h.faults.append(Fault("overload", [], start, end))
    h.events["silence"].clear()
    shed = {"at": start, "payment": sent(h, "honest")["payment"], "status": 503, "body": {"retry": True}}
    h.events["answer"] = [shed]
    assert not list(CHECKS["what_is_shed_is_told_to_retry"].run(h))
    return shed


@caught_by("what_is_shed_is_told_to_retry")
def nothing_is_shed(h):
    announce_an_overload(h)["status"] = 200


@caught_by("what_is_shed_is_told_to_retry")
def a_shed_payment_is_told_that_it_overlaps(h):
    shed = announce_an_overload(h)
    h.events["answer"].append(shed | {"status": 409, "body": {"code": "overlaps", "retry": True}})


@caught_by("what_is_shed_is_told_to_retry")
def a_shed_payment_is_told_not_to_retry(h):
    shed = announce_an_overload(h)
    h.events["answer"].append(shed | {"status": 503, "body": {"code": "busy", "retry": False}})


@caught_by("what_is_shed_is_told_to_retry")
def a_shed_payment_hears_nothing(h):
    shed = announce_an_overload(h)
    h.events["silence"].append({"id": shed["payment"].id, "gateway": 0, "asked": shed["at"], "at": shed["at"]})


@caught_by("confirming_goes_on_at_capacity")
def half_of_the_capacity_is_wasted(h):
    start, end = h.events["started"][0]["at"], h.events["started"][0]["until"]
    capacity = 2 * len(h.ledger.confirmed) * SECOND // (end - start)
    h.events["overload"].append({"start": start, "end": end, "capacity": capacity})


def refuse_the_first_latecomer(h: History) -> dict:
    again = h.events["sent again"][0]
    for answer in h.events["answer"]:
        if answer["payment"].id == again["id"] and answer["asked"] >= again["at"]:
            answer.update(status=409, body={"code": "overlaps"})
    return next(e for e in h.events["lookup"] if e.get("last") and e["payment"].id == again["id"])


@caught_by("a_payment_sent_again_gets_its_receipt")
def a_recent_vote_is_forgotten(h):
    refuse_the_first_latecomer(h)["by_latecomer"] = True


@caught_by("a_payment_sent_again_gets_its_receipt")
def an_old_payment_is_in_no_archive(h):
    h.events["short memory"].append({})
    refuse_the_first_latecomer(h)


@caught_by("a_wallet_that_slept_finds_its_payment_and_pays_no_more")
def a_woken_wallet_pays_anew(h):
    h.confirmed["again"] = next(payment for payment in h.confirmed.values() if payment.reference == b"slept")


@caught_by("a_wallet_that_slept_finds_its_payment_and_pays_no_more")
def a_woken_wallet_gives_up(h):
    h.commands("woken")[0]["code"] = 1


@caught_by("validators_really_pruned")
def nothing_was_pruned(h):
    h.events["pruned"].append({"validator": 1, "first": 0})


@caught_by("a_failed_write_stops_the_node")
def a_node_ignores_its_disk(h):
    h.events["failing disk"].append({"nodes": ["validator-1"], "stopped": False})


@caught_by("every_source_can_be_audited")
def a_second_source_does_not_mend_a_fork(h):
    a_liar_goes_free(h)
    h.commands("two sources")[0].update(code=1, error="validator 1 has forked")


@caught_by(ONCE := "honest_validators_vote_once_in_each_round_and_date_a_payment_once")
def a_yes_is_followed_by_a_no(h):
    stamp_in_secret(h, next(stamped(h.export, 1))[1], ballot=Ballot(b"\1", 0, b"\1"))


@caught_by(ONCE)
def a_later_round_dates_a_payment_anew(h):
    stamp_in_secret(h, next(stamped(h.export, 1))[1], ballot=Ballot(round=7))


def honest_transfer(h):
    """A cancel need not end."""
    return next(
        e["payment"]
        for e in h.events["sent"]
        if e["kind"] == "honest" and not e["payment"].is_cancel and e["at"] > h.events["started"][0]["at"]
    )


@caught_by(ENDS := "every_payment_ends_and_the_archives_have_its_proof")
def a_payment_is_left_with_one_vote_past_its_deadline(h):
    payment = honest_transfer(h)
    h.ledger.payments[payment.id] = replace(payment, deadline=payment.issued_at)
    del h.ledger.casts[payment.id][1:]


@caught_by(ENDS)
def a_reader_leaves_an_overdue_payment_pending(h):
    payment = honest_transfer(h)
    h.ledger.payments[payment.id] = replace(payment, deadline=payment.issued_at)
    h.readers["reader-first"] = [event for event in h.readers["reader-first"] if event.get("id") != payment.id]


@caught_by("a_payment_ends_five_seconds_after_its_deadline_or_a_rival")
def an_end_comes_a_minute_late(h):
    payment = honest_transfer(h)
    h.ledger.payments[payment.id], casts = replace(payment, deadline=payment.issued_at), h.ledger.casts[payment.id]
    casts[:] = [it._replace(seal=it.seal._replace(timestamp=it.seal.timestamp + 60 * SECOND)) for it in casts]


@caught_by("no_honest_validator_stamps_a_payment_after_its_deadline")
def a_deadline_is_ignored(h):
    payment = sent(h, "honest")["payment"]
    h.ledger.payments[payment.id] = replace(payment, deadline=payment.issued_at - 60 * SECOND)
