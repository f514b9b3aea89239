"""Spoilers of what real wallets and tills said and did."""

import base64
from dataclasses import replace

from ...check import History
from ...journal import SECOND
from .registry import caught_by


def command(h: History, action: str, story: str, **notes) -> dict:
    commands = (c for c in h.events["command"] if c.get("action") == action and f"-{story}-" in c["arguments"][-1])
    return next(c for c in commands if notes.items() <= c.items())


def release(h: History) -> dict:
    return next(event for event in h.events["wallet's proof"] if event["release"])


def the_bill(h: History, story: str):
    account = command(h, "list", story)["purse"]
    return next(p for p in h.confirmed.values() if str(p.payer) == account and p.reference == b"the bill")


@caught_by("a_wallet_calls_nothing_paid_or_dead_that_is_not")
def a_wallet_believes_a_false_receipt(h):
    lines = command(h, "list", "cancel", last=True)["lines"]
    next(line for line in lines if line["state"] == "dead")["state"] = "confirmed"


@caught_by("a_wallet_calls_nothing_paid_or_dead_that_is_not")
def a_wallet_takes_a_refusal_for_a_death(h):
    command(h, "list", "all-liars", hopeless=True)["lines"][0]["state"] = "dead"


@caught_by("a_wallet_calls_nothing_paid_or_dead_that_is_not")
def a_wallet_succeeds_without_paying(h):
    command(h, "pay", "cancel", code=0)["reference"] = "another bill"


@caught_by("a_bill_is_paid_anew_only_when_its_payment_is_dead")
def a_confirmed_bill_is_paid_again(h):
    bill = the_bill(h, "cancel_too_late")
    again = replace(bill, offset=10**4, issued_at=bill.issued_at + 1)
    h.confirmed[again.id] = again


@caught_by("a_bill_is_paid_anew_only_when_its_payment_is_dead")
def a_bill_is_paid_anew_before_its_cancel_has_votes(h):
    bill = the_bill(h, "cancel")
    for payment in h.confirmed.values():
        if payment.payer == payment.payee == bill.payer:
            casts = h.ledger.casts[payment.id]
            casts[:] = [it._replace(seal=it.seal._replace(timestamp=bill.issued_at + SECOND)) for it in casts]


@caught_by("a_cancel_says_who_won")
def a_late_cancel_claims_success(h):
    command(h, "cancel", "cancel_too_late")["code"] = 0


@caught_by("a_cancel_says_who_won")
def an_unopposed_cancel_fails(h):
    command(h, "cancel", "cancel", expect="dead").update(code=1, lines=[])


@caught_by("a_wallet_cancels_no_live_payment_unasked")
def a_wallet_gives_up_on_its_gateways_and_cancels(h):
    lines = command(h, "list", "all-liars", hopeless=True)["lines"]
    lines.append(lines[0] | {"payee": lines[0]["payer"]})


@caught_by("a_wallet_cancels_no_live_payment_unasked")
def a_cancel_that_won_was_never_asked_for(h):
    purse = command(h, "cancel", "cancel", expect="dead")["purse"]
    h.events["command"] = [c for c in h.events["command"] if (c.get("purse"), c.get("action")) != (purse, "cancel")]


@caught_by("a_wallet_ends_with_its_funds_less_what_it_paid")
def a_reclaim_gets_one_too_few(h):
    command(h, "balance", "overtaken", last=True)["lines"][0]["spendable"] -= 1


@caught_by("a_wallet_ends_with_its_funds_less_what_it_paid")
def a_race_mints_money(h):
    command(h, "balance", "cancel_in_a_race", last=True)["lines"][0]["spendable"] += 1000


@caught_by("a_wallets_proofs_hold_and_a_release_is_of_nothing_paid")
def a_release_proof_has_a_bad_vote(h):
    file = bytearray(base64.b64decode(release(h)["proof"]))
    file[-40] ^= 1
    release(h)["proof"] = base64.b64encode(file).decode()


@caught_by("a_wallets_proofs_hold_and_a_release_is_of_nothing_paid")
def verify_releases_one_point_more(h):
    release(h)["lines"][0]["points"][0]["end"] += 1


@caught_by("a_wallet_among_liars_alone_concludes_nothing")
def a_wallet_trusts_its_gateway(h):
    command(h, "pay", "all-liars", hopeless=True)["code"] = 0


@caught_by("a_wallet_among_liars_alone_concludes_nothing")
def a_wallet_drops_a_payment_called_invalid(h):
    command(h, "list", "all-liars", hopeless=True)["lines"].clear()


@caught_by("the_liars_were_heard")
def no_wallet_reached_an_impostor(h):
    h.events["shown"] = [event for event in h.events["shown"] if event["trick"] != "hangs"]


@caught_by("the_liars_were_heard")
def no_till_reached_the_lying_archive(h):
    h.events["false taking"].clear()


@caught_by("a_till_that_is_lied_to_shows_each_real_sale_once")
def a_till_takes_a_payment_to_someone_else(h):
    next(iter(h.markets.values())).append({"id": the_bill(h, "cancel").id})


@caught_by("a_till_that_is_lied_to_shows_each_real_sale_once")
def a_till_stays_with_an_archive_that_hides_sales(h):
    next(iter(h.markets.values())).pop()


@caught_by("a_wallets_payment_takes_a_second_at_most")
def a_wallet_waits_for_a_gateway_that_hangs(h):
    next(c for c in h.events["command"] if c.get("timed") and c["trick"] == "hangs")["at"] += 60 * SECOND
