"""For the checks of a heavy run. Each changes what was recorded, and the judge then reads all of it again."""

import base64
from dataclasses import replace

from ...journal import SECOND
from ...protocol.payment import pay_back_reference
from .registry import caught_by


def by(check):
    return caught_by(check, "smoke")


def own(h, kind="honest"):
    return next(event for event in h.events["own"] if event["kind"] == kind and event["id"] in h.log)


def paid(h):
    return next(id for id in h.fleet.got if id in h.fleet.due and id in h.log and h.is_timed(h.fleet.due[id]))


def fleet(h, id, event):
    return next(line for line in h.fleet_lines if line.get("id") == id and line["event"] == event)


def loser(h):
    return next(id for id in h.fleet.double_spends if id not in h.ranges)


def row(h):
    id = paid(h)
    return next(it for it in h.audit_rows if it["id"] == id)


def lines(h):
    return h.reader_lines["reader-0.0"]


def confirmation(h):
    id = paid(h)
    return next(line for line in lines(h) if line["event"] == "confirmed" and line["id"] == id)


def drop(events, unwanted):
    events[:] = [event for event in events if not unwanted(event)]


def command(h, **notes):
    return next(
        it for it in h.events["command"] if notes.items() <= it.items() and not it["code"] and "killed" not in it
    )


def fault(h, kind, node, start, returned, end):
    h.events["fault"].append({"kind": kind, "nodes": [node], "start": start, "returned": returned, "end": end})


def standing(h):
    return next(event for event in h.events["bank"] if int(event["body"].get("limit", 0)))


def hand_in(h, **changes):
    taken = {"taken": {"0": 1, "1": 1, "2": 1}, "accepted": False, "states": ["confirmed"], "credit": 200}
    h.events["hidden"].append({"id": "00"} | taken | changes)


def change_seal(h, validator, place, **changes):
    seals = h.seals
    seals[validator][place] = seals[validator][place]._replace(**changes)
    return {"seals": seals}


@by("the_recorders_own_proofs_hold")
def a_signature_is_wrong(h):
    content = bytearray(base64.b64decode(own(h)["proof"]))
    content[-10] ^= 1
    own(h)["proof"] = base64.b64encode(content).decode()


@by("each_honest_payer_gets_a_receipt")
def the_load_lacks_a_receipt(h):
    id = paid(h)
    drop(h.fleet_lines, lambda line: line.get("id") == id and line["event"] == "receipt")


@by("each_honest_payer_gets_a_receipt")
def the_recorder_gets_the_receipt_of_another(h):
    own(h)["id"] = "00"


@by("each_payer_who_sends_again_gets_a_receipt")
def a_repeat_gets_nothing(h):
    own(h, "again")["proof"] = None


@by("nobody_confirms_rivals")
def the_audit_has_rivals(h):
    h.audit_rows.append(row(h) | {"id": "00"})


@by("nobody_confirms_rivals")
def only_a_reader_has_rivals(h):
    lines(h).extend([confirmation(h) | {"id": id} for id in h.fleet.double_spends])


@by("nobody_confirms_rivals")
def a_late_rival_wins(h):
    own(h)["kind"] = "rival"


@by("nobody_confirms_a_forgery_or_an_overdraft")
def a_forgery_is_confirmed(h):
    h.fleet_lines.append(fleet(h, paid(h), "sent") | {"id": "00", "kind": "forged"})
    lines(h).append(confirmation(h) | {"id": "00"})


@by("nobody_calls_an_honest_or_confirmed_payment_dead")
def a_reader_calls_it_dead(h):
    lines(h).insert(0, {"event": "dead", "id": own(h)["id"]})


@by("nobody_calls_an_honest_or_confirmed_payment_dead")
def an_archive_calls_an_unanswered_payment_dead(h):
    h.fleet_lines.append(fleet(h, paid(h), "sent") | {"id": "00"})
    h.events["archive"].append({"body": {"id": "00", "state": "dead"}})


@by("the_audit_confirms_what_has_a_receipt")
@by("the_statements_have_each_final_payment_once")
def the_audit_lacks_a_payment(h):
    row(h)["state"] = "pending"


@by("all_observers_timestamps_lie_in_all_their_ranges")
@by("a_payment_is_dated_between_its_sending_and_its_receipt")
def the_audit_backdates(h):
    row(h)["timestamp"] = "1"


@by("all_observers_timestamps_lie_in_all_their_ranges")
def an_archive_backdates(h):
    h.events["archive"].append({"archive": 0, "body": {"id": paid(h), "state": "confirmed", "timestamp": 1}})


@by("a_payment_is_dated_between_its_sending_and_its_receipt")
def a_receipt_is_from_the_future(h):
    own(h)["at"] = own(h)["asked"] - SECOND


@by("no_reader_takes_back_a_confirmation")
def a_reader_forgets(h):
    lines(h).append({"event": "pending", "id": confirmation(h)["id"]})


@by("no_reader_widens_a_range_beyond_its_first")
def a_range_widens(h):
    lines(h).append(confirmation(h) | {"min": 0})


@by("no_reader_passes_a_payment_or_goes_back")
def the_past_closes_early(h):
    drop(lines(h), lambda line: line["event"] == "past_perfect")
    lines(h).insert(0, {"event": "past_perfect", "timestamp": h.until})


@by("no_reader_passes_a_payment_or_goes_back")
@by("each_reader_reaches_the_end_of_the_load")
def the_past_opens_again(h):
    lines(h).append({"event": "past_perfect", "timestamp": 1})


@by("a_reader_confirms_only_what_the_audit_or_a_receipt_does")
def a_reader_invents_a_payment(h):
    lines(h).append(confirmation(h) | {"id": "00"})


@by("each_reader_ends_with_every_final_payment")
def a_reader_starts_after_a_payment_unasked(h):
    id = paid(h)
    drop(lines(h), lambda line: line.get("id") == id)
    lines(h).append({"event": "start", "timestamp": h.until})


@by("each_payer_waits_a_second_at_most")
def a_payer_waits(h):
    fleet(h, paid(h), "receipt")["at_us"] += SECOND


@by("the_backlog_of_an_outage_drains")
def a_backlog_stays(h):
    due = h.fleet.due[id := paid(h)]
    fleet(h, id, "receipt")["at_us"] += 100 * SECOND
    for node in ("validator-1", "witness-2"):
        fault(h, "pause", node, due, due + 1, due + 1)


@by("each_pay_exits_within_a_second")
def pay_waits(h):
    command(h, timed=True)["at"] += SECOND


@by("a_reader_waits_a_second_at_most_if_the_payer_does")
def a_reader_waits(h):
    fleet(h, paid(h), "receipt")["at_us"] = h.fleet.due[paid(h)]
    h.gathered["sizes"]["reader-0.0"] = [(h.until + 100 * SECOND, 0)]


@by("a_validator_or_witness_is_ready_ten_seconds_after_its_return")
def a_witness_takes_long(h):
    fault(h, "kill", "witness-1", 0, 1, 11 * SECOND)


@by("each_credit_comes_within_a_second")
def a_bank_refuses_after_a_second(h):
    h.events["credit"].append({"bank": 1, "paid": h.zero, "refused": h.zero + SECOND + 1, "at": h.zero + SECOND + 2})


@by("memory_is_bounded")
def an_archive_grows(h):
    h.scenario["steady_s"], h.gathered["memory"] = (0, 9), {"archive-0": [(h.zero, 100), (h.zero + 8 * SECOND, 200)]}


@by("memory_is_bounded")
def a_reader_outgrows_its_limit(h):
    h.scenario["readers"]["reader-0"], h.gathered["memory"] = ("--memory-mib", 16), {"reader-0": [(0, 81)]}


@by("no_node_ends_by_itself")
def a_node_exits(h):
    h.events["exit"].append({"name": "bank-0", "code": 1, "said": ""})


@caught_by("nothing_panics")
@by("nothing_panics")
def a_thread_panics(h):
    h.events["panic"].append({"name": "bank-0", "said": "panicked"})


@by("every_node_is_ready_at_the_end")
def a_node_stays_away(h):
    h.events["not back"].append({"nodes": ["delivery-0"]})


@by("each_cheat_and_each_overdue_payer_gets_a_proof")
def a_loser_hears_nothing(h):
    id = loser(h)
    drop(h.fleet_lines, lambda line: line.get("id") == id and line["event"] == "death")


@by("that_proof_comes_in_five_seconds_or_with_the_backlog")
def a_loser_waits(h):
    fleet(h, loser(h), "death")["at_us"] += 6 * SECOND


@by("nothing_is_confirmed_on_votes_from_after_its_deadline")
def a_deadline_is_missed(h):
    fleet(h, paid(h), "sent")["deadline_us"] = 0


@by("no_log_goes_back_or_contradicts_a_vote")
def a_log_goes_back(h):
    return change_seal(h, 1, -1, timestamp=1)


@by("no_log_goes_back_or_contradicts_a_vote")
def a_log_is_another(h):
    h.logs[1], h.logs[2] = h.logs[2], h.logs[1]


@by("the_audited_logs_reach_every_vote")
def logs_end_early(h):
    h.logs |= {1: [], 2: []}


@by("each_absence_is_a_gap_with_no_stamps_in_it")
@by("each_reader_shows_each_absence")
def an_absence_is_not_declared(h):
    fault(h, "kill", "validator-1", h.zero, h.until, h.until)


@by("each_absence_is_a_gap_with_no_stamps_in_it")
def a_gap_has_stamps(h):
    return change_seal(h, 1, -1, gap=(h.zero, h.until))


@by("a_validator_votes_within_ten_seconds_of_its_return")
def a_validator_is_ready_and_silent(h):
    fault(h, "kill", "validator-1", 0, 1, 2)


@by("the_last_audits_and_settlements_succeed")
def the_books_do_not_check(h):
    h.commands("check")[0].update(code=1, error="spoiled")


@by("the_last_audits_and_settlements_succeed")
def an_honest_log_is_cut_short(h):
    command(h, step="newest")["lines"][-1]["cut_short"].append({"validator": 1})


@by("all_audits_of_a_cut_agree")
def a_digest_differs(h):
    command(h, step="last")["lines"][-1]["digest"] = "00"


@by("no_audit_convicts_an_honest_validator")
def an_audit_convicts(h):
    command(h, step="last")["lines"][-1]["convictions"].append({"validator": 1})


@by("evidence_verifies_and_names_only_liars")
def a_reader_accuses(h):
    lines(h).append({"event": "evidence", "validator": 1})


@by("whoever_forks_is_caught")
def a_forker_gets_away(h):
    fault(h, "equivocate", "validator-1", 0, 1, 1)


@caught_by("the_loads_tills_show_what_its_payers_paid")
@by("the_loads_tills_show_what_its_payers_paid")
def the_loads_tills_disagree(h):
    h.background[0] |= {"tills_agree": False, "till_payments": 0}


@by("the_statements_have_each_final_payment_once")
def a_position_is_wrong(h):
    h.statements[-1]["positions"].append({"bank": 0, "net": 1})


@by("a_bank_pays_back_once_and_only_for_an_account_that_is_not_open")
def a_stray_payment_stays(h):
    h.events["unopened"].append({"id": paid(h), "account": "never opened", "payer": "nobody", "amount": 1})


@by("a_bank_pays_back_once_and_only_for_an_account_that_is_not_open")
def a_bank_pays_back_a_sale(h):
    h.events["went back"].append({"id": paid(h), "payee": "a shop", "payment": own(h)["payment"]})


@by("an_archive_takes_a_posted_receipt_and_keeps_it")
def a_posted_receipt_is_refused(h):
    hand_in(h, taken={})


@by("an_archive_takes_a_posted_receipt_and_keeps_it")
def a_posted_receipt_is_forgotten(h):
    hand_in(h)
    h.events["archive"].append({"archive": 0, "path": "payments/00", "asked": 2, "status": 404, "body": {}})


@by("each_archive_ends_with_what_was_handed_in")
@by("what_was_handed_in_is_credited")
@by("the_statements_have_each_final_payment_once")
def a_posted_receipt_counts_nowhere(h):
    hand_in(h, states=["confirmed", "pending"], credit=404)


@by("no_limit_falls")
def a_limit_falls(h):
    h.events["bank"].append(standing(h) | {"asked": 2**62, "at": 2**62, "body": {"limit": "0"}})


@by("no_limit_is_more_than_its_parts")
def a_limit_is_minted(h):
    standing(h)["body"]["limit"] += "0"


@by("banks_come_back_and_take_every_deposit")
def a_deposit_is_refused(h):
    h.events["deposit"][0]["saved"] = False


@by("a_banks_last_totals_are_those_of_the_log")
@by("a_wallets_last_balance_is_that_of_the_log")
def a_cent_of_a_deposit_is_lost(h):
    h.events["deposit"][0]["amount"] += 1


@by("no_archive_answers_with_less_than_before")
def an_archive_forgets(h):
    for at, body in ((1, {"state": "confirmed"}), (2, {})):
        h.events["archive"].append(
            {"archive": 0, "path": "payments/00", "asked": at, "at": at, "status": 200, "body": body}
        )


@by("each_archive_ends_with_just_the_final_payments")
def an_archive_ends_with_more(h):
    h.events["last"][0]["status"]["confirmed"] = 2**32


@by("no_command_crashes")
def a_wallet_aborts(h):
    command(h, bill=True)["code"] = -6


@by("no_bill_is_paid_twice")
def a_bill_is_paid_twice(h):
    h.events["outgoing"] *= 2


@by("the_accounts_histories_are_those_of_the_audit")
def a_history_is_short(h):
    h.events["outgoing"].pop()


@by("each_bill_is_paid_in_the_end")
def a_wallet_gives_up(h):
    h.events["command"].append(command(h, bill=True) | {"code": 1})


@by("what_a_wallet_calls_paid_is_in_the_log")
def another_amount_answers_a_bill(h):
    command(h, timed=True)["arguments"][4] += "0"


@by("what_a_wallet_calls_paid_is_in_the_log")
def another_payee_answers_a_bill(h):
    command(h, timed=True)["arguments"][2] = h.accounts["payee-0"]


@by("no_more_goes_back_than_was_paid")
def a_refund_is_too_large(h):
    sale = own(h)["payment"]
    h.events["outgoing"].append(
        {"payment": replace(sale, amount=sale.amount + 1, reference=pay_back_reference(sale.id, 1))}
    )


@by("each_till_shows_each_payment_once_with_its_terms")
def a_till_misses_a_sale(h):
    h.events["taking"].pop()


@by("each_till_shows_each_payment_once_with_its_terms")
def a_till_shows_another_amount(h):
    h.events["taking"][0]["amount"] += 1


def say_of_a_request(h, reference, *states, payee="a shop"):
    said = [
        {"payee": payee, "reference": reference, "state": state, "payments": [], "returned": None} for state in states
    ]
    h.events["command"].append({"wallet": "shop-0", "request": True, "lines": said})


@by("no_requests_outcome_changes")
@by("each_request_ends_and_its_money_is_kept_or_returned")
def a_request_opens_again(h):
    say_of_a_request(h, "order", "expired", "open")


@by("each_paid_request_knows_its_refunds_in_the_end")
def a_sale_never_says_what_has_gone_back(h):
    say_of_a_request(h, "order", "open", "paid")


@by("each_request_ends_and_its_money_is_kept_or_returned")
def a_shop_keeps_a_late_payment(h):
    h.events["outgoing"].append({"payment": (sale := own(h)["payment"])})
    say_of_a_request(h, sale.reference.decode(), "expired", payee=str(sale.payee))
