"""Spoilers of what devices that share a key, and terminals that share an account, said and did."""

from dataclasses import replace

from ...check import History
from ...journal import SECOND
from ...protocol.proof import Death
from .commerce import add
from .registry import caught_by

SPLITS = "splits-and-liars"


def everything(h: History):
    return next(payment for payment in h.confirmed.values() if payment.reference == b"everything")


def noted(h: History, note: str) -> dict:
    return next(command for command in h.events["command"] if command.get(note))


@caught_by("devices_that_share_a_key_pay_each_bill_once", SPLITS)
def two_devices_pay_one_bill(h):
    add(h, everything(h), offset=10**6)


@caught_by(SPEND := "devices_that_share_a_key_pay_with_no_error_and_can_spend_everything", SPLITS)
def a_cent_is_stuck(h):
    h.events["household"][0]["funds"] += 1


@caught_by(SPEND, SPLITS)
def a_device_gives_up_in_a_race(h):
    noted(h, "must_pay")["code"] = 1


@caught_by(SPEND, SPLITS)
def a_device_takes_a_minute_beside_a_punctual_recorder(h):
    command = noted(h, "must_pay")
    command["asked"] = command["at"] - 60 * SECOND
    h.events["load"].clear()


@caught_by(SPEND, SPLITS)
def a_device_shows_an_old_balance(h):
    noted(h, "household")["lines"][0]["spendable"] += 1


@caught_by(HURRY := "a_payment_with_a_deadline_gives_a_receipt_or_a_proof_of_death", SPLITS)
def a_hurried_payer_gets_no_proof(h):
    payment = everything(h)
    h.events["hurried"][0].update(account=str(payment.payer), reference="everything", proof=None, code=1)


@caught_by(HURRY, SPLITS)
def a_hurried_payer_is_told_the_opposite(h):
    h.events["hurried"][0]["code"] = int(not h.events["hurried"][0]["code"])


@caught_by(HURRY, SPLITS)
def a_hurried_payer_fails_although_it_has_paid_through_an_archive(h):
    a_hurried_payer_gets_no_proof(h)
    h.events["sent"].clear()


@caught_by("a_wallet_cancels_no_live_payment_unasked", SPLITS)
def a_wallet_cancels_an_overdue_payment_that_dies_only_later(h):
    death = next(death for death in h.proofs(Death) if not death.payment.is_cancel)
    at = min(vote.timestamp for _, vote in death.against) - SECOND
    # Payees neither pay nor cancel, so nothing else excuses one.
    payer, payee = death.payment.payee, death.payment.payer
    death.payment = replace(death.payment, payer=payer, payee=payee, offset=10**6)
    vars(death.payment)["deadline"] = at - 1
    bill = {"id": death.payment.id, "payer": str(payer), "payee": str(payee), "offset": 10**6, "amount": 1}
    lines = [bill, bill | {"id": "cancel", "payee": str(payer), "issued_at": at, "state": "released"}]
    h.events["command"].append({"action": "list", "purse": str(payer), "arguments": ["--wallet", "w"], "lines": lines})


@caught_by(TERMINALS := "every_terminal_says_what_the_log_does_and_none_pays", SPLITS)
def a_terminal_gives_the_other_answer(h):
    line = noted(h, "order")["lines"][-1]
    line["state"] = "expired" if line["state"] == "paid" else "paid"


@caught_by(TERMINALS, SPLITS)
def a_sale_takes_a_second_payment(h):
    h.events["chain"][0]["account"] = str(everything(h).payer)


@caught_by("a_request_ends_five_seconds_after_its_expiry", SPLITS)
def a_request_stays_open_for_an_hour(h):
    noted(h, "order")["at"] += 3600 * SECOND


@caught_by(REALLY := "votes_were_really_split_and_the_archive_really_lied", SPLITS)
def every_payment_ends_in_round_0(h):
    h.audit = [row for row in h.audit if not row["round"]]


@caught_by(REALLY, SPLITS)
def validators_decline_every_false_proposal(h):
    h.events["false proposal"].clear()
