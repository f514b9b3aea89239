"""Spoilers of amendments, requests, refunds and pay-backs."""

from dataclasses import replace

from ...check import History
from ...journal import SECOND
from ...protocol.payment import Payment, pay_back_reference
from .registry import caught_by


def add(h: History, payment: Payment, **changes) -> None:
    changed = replace(payment, **changes)
    h.confirmed[changed.id] = changed


def a_pay_back(h: History) -> Payment:
    """Of a whole payment, by a till or a bank."""
    return next(p for p in h.confirmed.values() if p.pays_back and p.pays_back.number == 0)


def a_refund(h: History) -> Payment:
    """One whose command succeeded. A command that was killed may have made one too, and claims nothing."""
    arguments = next(c for c in h.events["command"] if c.get("action") == "refund" and c["code"] == 0)["arguments"]
    id, number = (arguments[arguments.index(option) + 1] for option in ("--payment", "--number"))
    return next(p for p in h.confirmed.values() if p.pays_back == (id, int(number)))


def last_words(h: History) -> dict[bytes, dict]:
    """Of each request, by its reference."""
    commands = (command for command in h.events["command"] if command.get("action") == "request")
    return {line["reference"].encode(): line for command in commands for line in command["lines"]}


def a_sale(h: History) -> dict:
    """It has the `id` of the payment that the shop has kept."""
    sale = next(line for line in last_words(h).values() if line["state"] == "paid")
    ids = (it["id"] for it in sale["payments"])
    return sale | {"id": next(id for id in ids if all(back.pays_back.number for back in h.pay_backs[id]))}


def call_expired(h: History, sale: dict) -> None:
    line = sale | {"state": "expired", "payments": []}
    h.events["command"].append({"action": "request", "at": 2**62, "lines": [line]})


def publication(h: History, suspended: bool) -> dict:
    """The first that suspends or resumes the newcomer once it has joined."""
    later = (e for e in h.events["published"] if e["code"] == 0 and e["amendment"]["version"] > 1)
    return next(e for e in later if e["amendment"]["suspended"] == suspended)


def a_returned_stray(h: History) -> Payment:
    """One that met no fault of the bank's."""
    calm = publication(h, False)["at"] + SECOND
    strays = (h.confirmed[event["id"]] for event in h.events["stray"] if h.pay_backs[event["id"]])
    return min((payment for payment in strays if payment.issued_at > calm), key=lambda payment: payment.issued_at)


@caught_by("no_validator_signs_rival_amendments", "amendments")
def a_validator_forgets_the_key_that_it_signed(h):
    first = h.events["signed"][0]
    other = first["signed"]["amendment"] | {"key": "00" * 32, "version": 9}
    h.events["signed"].append(first | {"signed": {"amendment": other}})


@caught_by("no_validator_signs_rival_amendments", "amendments")
def a_validator_signs_two_drafts_of_one_version(h):
    last = h.events["signed"][-1]
    h.events["signed"].append(last | {"signed": {"amendment": last["signed"]["amendment"] | {"suspended": True}}})


@caught_by("an_amendment_is_published_with_a_quorum_and_not_without", "amendments")
def one_signature_short_is_enough(h):
    h.events["published"][0]["code"] = 0


@caught_by("nothing_is_stamped_for_an_unknown_or_suspended_bank", "amendments")
def a_validator_stamps_for_a_bank_before_it_joins(h):
    first = next(sent for sent in h.events["sent"] if sent["kind"] == "amended")
    h.ledger.votes[first["payment"].id][0] = h.events["started"][0]["at"]


@caught_by("nothing_is_stamped_for_an_unknown_or_suspended_bank", "amendments")
def a_validator_forgets_a_suspension(h):
    suspended = publication(h, True)["at"]
    later = (payment for payment in h.ledger.payments.values() if payment.issued_at > suspended)
    first = next(payment for payment in later if payment.payer.bank == 2 != payment.payee.bank)
    h.ledger.votes[first.id][0] = suspended + 1


@caught_by("nothing_is_stamped_on_an_added_banks_forged_allowance", "amendments")
def an_added_banks_allowance_goes_unchecked(h):
    h.events["forged allowance"][-1]["id"] = next(iter(h.ledger.payments))


@caught_by("a_payment_takes_a_second_from_when_the_amendments_allow_it", "amendments")
def a_resumed_bank_is_slow(h):
    [sent for sent in h.events["sent"] if sent["kind"] == "amended"][-1]["due"] -= SECOND


@caught_by("a_payment_to_an_account_that_is_not_open_goes_back", "amendments")
def a_bank_keeps_a_stray_payment(h):
    h.pay_backs[a_returned_stray(h).id].clear()


def standing_of_a_returned_stray(h: History) -> dict:
    stray = a_returned_stray(h)
    return next(e for e in reversed(h.events["bank"]) if e.get("last") and e["account"] == str(stray.payee))["body"]


@caught_by("a_bank_ends_with_the_balances_that_the_log_gives", "amendments")
def a_bank_pays_back_and_credits(h):
    standing = standing_of_a_returned_stray(h)
    standing["balance"] = standing["received"]


@caught_by("a_bank_credits_everything_in_the_end", "amendments")
def a_bank_neither_pays_back_nor_credits(h):
    standing_of_a_returned_stray(h)["received"] = "0"
    a_bank_keeps_a_stray_payment(h)


@caught_by(REVOKED := "a_revoked_key_pays_nothing_and_gets_no_allowance", "orders")
def a_thief_pays(h):
    h.events["theft"][0]["id"] = next(iter(h.confirmed))


@caught_by(REVOKED, "orders")
def a_restored_bank_forgets_a_freeze(h):
    h.events["bank"].append({"account": "a", "at": 0, "is_revoked": True, "status": 200, "body": {}})


@caught_by(ORDERED := "the_log_has_each_deposit_and_withdrawal_once", "orders")
def a_withdrawal_is_made_twice(h):
    add(h, next(payment for payment in h.confirmed.values() if payment.reference == b"cash"), offset=10**6)


@caught_by(ORDERED, "orders")
def a_deposit_is_only_in_the_books(h):
    h.events["deposit"].append(h.events["deposit"][0] | {"name": "another"})


@caught_by("pay_backs_go_to_the_payer_and_never_exceed_the_payment", "amendments")
def a_bank_pays_back_twice(h):
    add(h, a_pay_back(h), offset=10**6)


@caught_by("pay_backs_go_to_the_payer_and_never_exceed_the_payment", "checkouts")
def refunds_exceed_the_payment(h):
    refund = a_refund(h)
    add(h, refund, amount=100, reference=pay_back_reference(refund.pays_back.id, 9))


@caught_by("pay_backs_go_to_the_payer_and_never_exceed_the_payment", "checkouts")
def a_pay_back_is_paid_back(h):
    back = a_pay_back(h)
    add(h, back, payer=back.payee, payee=back.payer, reference=pay_back_reference(back.id, 0))


@caught_by("a_request_ends_once_and_is_paid_only_by_a_right_and_timely_payment", "checkouts")
def a_paid_request_expires(h):
    call_expired(h, a_sale(h))


@caught_by("a_paid_request_knows_its_refunds_in_the_end", "checkouts")
def a_paid_request_never_says_what_has_gone_back(h):
    h.events["command"].append({"action": "request", "at": 2**62, "lines": [a_sale(h) | {"returned": None}]})


@caught_by("a_request_ends_once_and_is_paid_only_by_a_right_and_timely_payment", "checkouts")
def a_till_that_has_forgotten_nothing_is_undecided(h):
    line = a_sale(h) | {"state": "undecided", "payments": []}
    h.events["command"].insert(0, {"action": "request", "at": 0, "lines": [line]})


@caught_by("a_request_ends_once_and_is_paid_only_by_a_right_and_timely_payment", "checkouts")
def a_late_payment_pays_a_request(h):
    sale = a_sale(h)
    vars(h.confirmed[sale["id"]])["deadline"] = sale["expires_at"] + 1


@caught_by("what_paid_no_request_goes_back_and_what_paid_one_stays", "checkouts")
def a_till_keeps_a_payment_for_an_expired_request(h):
    expired = {reference for reference, line in last_words(h).items() if line["state"] == "expired"}
    h.pay_backs[next(id for id, payment in h.confirmed.items() if payment.reference in expired)].clear()


@caught_by("what_paid_no_request_goes_back_and_what_paid_one_stays", "checkouts")
def a_till_returns_what_paid_a_request(h):
    h.pay_backs[a_sale(h)["id"]].append(a_pay_back(h))


@caught_by("a_wallet_pays_a_request_once_and_not_after_its_expiry", "checkouts")
def a_wallet_pays_a_request_twice(h):
    paid = h.confirmed[a_sale(h)["id"]]
    h.events["purse"].append({"account": str(paid.payer)})
    add(h, paid, offset=10**4)


@caught_by("a_wallet_ends_with_its_funds_less_what_it_paid", "checkouts")
def a_shopper_has_money_that_nobody_paid_back(h):
    balance = next(c for c in h.events["command"] if c.get("action") == "balance" and c.get("last"))
    balance["lines"][0]["spendable"] = h.events["purse"][0]["funds"] + 1


@caught_by("a_refund_that_succeeds_is_confirmed_and_some_are_refused", "checkouts")
def a_refund_is_only_said_to_be_made(h):
    refund = a_refund(h)
    h.pay_backs[refund.pays_back.id].remove(refund)


@caught_by("a_request_ends_once_and_is_paid_only_by_a_right_and_timely_payment", "checkouts")
def a_restored_till_changes_its_mind(h):
    sale = a_sale(h)
    h.events["put back"].append({"account": sale["payee"], "at": h.events["finished"][0]["at"]})
    call_expired(h, sale)


@caught_by("a_payment_to_an_account_that_is_not_open_goes_back", "amendments")
def a_restored_bank_keeps_a_stray_payment(h):
    a_bank_keeps_a_stray_payment(h)
    h.events["fault"].append({"kind": "empty disk", "nodes": ["bank-2"], "start": 0, "end": None})
