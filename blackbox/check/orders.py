"""What a bank does at its operator's order. Each order is a payment, so the log shows that it was made once."""

from collections import Counter
from collections.abc import Iterator

from .history import History
from .registry import STUCK, check


@check("E4")
def a_revoked_key_pays_nothing_and_gets_no_allowance(h: History) -> Iterator[str]:
    if h.has("orders") and not h.events["theft"]:
        yield "no key was revoked"
    for theft in (theft for theft in h.events["theft"] if theft["id"] in h.confirmed or theft["id"] in h.timings):
        yield f"the old key of {theft['account']} paid {theft['id']}"
    for event in (event for event in h.events["bank"] if event.get("is_revoked")):
        if event["status"] == 200 and not event["body"].get("signer"):
            yield f"the old key of {event['account']} got an allowance at {event['at']}"


@check("D27")
def the_log_has_each_deposit_and_withdrawal_once(h: History) -> Iterator[str]:
    accounts, payments = {event["account"] for event in h.events["bank"]}, h.confirmed.values()
    cut = min((command["asked"] for command in h.commands("settle")), default=0)
    made = {
        "deposit": [(p.payee, p) for p in payments if p.payer.is_treasury],
        "withdrawal": [(p.payer, p) for p in payments if p.payee.is_treasury],
    }
    for kind, own in made.items():
        logged = Counter((str(account), p.reference, p.amount) for account, p in own if str(account) in accounts)
        ordered = Counter({(e["account"], e["name"].encode(), e["amount"]) for e in h.events[kind] if e["at"] < cut})
        wrong = (logged - ordered) + (ordered - logged)
        yield from (f"the {kind} {order} is in the log {logged[order]} times" for order in wrong)


@check("E2", STUCK)
def a_bank_ends_with_the_balances_that_the_log_gives(h: History) -> Iterator[str]:
    """An account is left out if a payment of its own rests on a receipt that nobody has shown."""
    balances, unsure = Counter[str](), set[str]()
    for id, payment in h.confirmed.items():
        balances[str(payment.payer)] -= payment.amount
        balances[str(payment.payee)] += payment.amount
        if not (h.must_converge(id) or payment.is_cancel):
            unsure |= {str(payment.payer), str(payment.payee)}
    # Only the very last answer comes after the bank has had time to hear of everything.
    last = {event["account"]: event for event in h.events["bank"] if event.get("last")}
    for event in (event for account, event in last.items() if account not in unsure):
        # It is below zero only where the recorder has signed an allowance with the bank's key.
        if event["body"].get("balance") != str(expected := max(0, balances[event["account"]])):
            yield f"{event['account']} ends with {event['body']}, and the log gives {expected}"
