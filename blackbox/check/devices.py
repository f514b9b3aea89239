"""Devices that share a key, and terminals that share an account."""

from collections import Counter
from collections.abc import Iterator
from typing import Any

from ..journal import SECOND
from ..protocol.payment import Payment
from ..protocol.proof import Death, Endorsement
from .endings import ENDS_WITHIN, resumed
from .history import History
from .liveness import circumstances
from .registry import SLOW, STUCK, check

PAYS_WITHIN = 50 * SECOND


def _paid_by(h: History, account: str) -> list[Payment]:
    return [payment for payment in h.confirmed.values() if str(payment.payer) == account and not payment.is_cancel]


@check("D3 D37")
def devices_that_share_a_key_pay_each_bill_once(h: History) -> Iterator[str]:
    for household in h.events["household"]:
        counts = Counter(payment.reference.decode() for payment in _paid_by(h, household["account"]))
        yield from (f"{household['name']} paid {bill} {count} times" for bill, count in counts.items() if count > 1)


@check("E2", STUCK)
def devices_that_share_a_key_pay_with_no_error_and_can_spend_everything(h: History) -> Iterator[str]:
    commands = h.events["command"]
    for command in (command for command in commands if command.get("must_pay") and command["code"]):
        yield f"{command['arguments'][-1]} could not pay {command['reference']}: {command['error']}"
    # The recorder hosts their gateway, so its own delay is not theirs.
    delay = max((tick["at"] - tick["due"] for tick in h.events["load"]), default=0)
    for command in (command for command in commands if command.get("must_pay")):
        if (took := command["at"] - command["asked"]) > PAYS_WITHIN + delay:
            yield f"{command['arguments'][-1]} took {took // SECOND} s to pay {command['reference']}"
    for household in h.events["household"]:
        paid = _paid_by(h, household["account"])
        if (total := sum(payment.amount for payment in paid)) != household["funds"]:
            yield f"{household['name']} could spend {total} of {household['funds']}"
        left = household["funds"] - sum(payment.amount for payment in paid if payment.reference != b"everything")
        for command in (c for c in commands if c.get("household") and c["purse"] == household["account"]):
            if [line["spendable"] for line in command["lines"]] != [left]:
                yield f"{command['arguments'][-1]} ends with {command['lines']}, and should have {left}"


@check("E1", STUCK)
def a_payment_with_a_deadline_gives_a_receipt_or_a_proof_of_death(h: History) -> Iterator[str]:
    """Unless it was never signed, as on a machine so slow that too little of its time was left."""
    # A wallet whose gateway is slow pays through an archive, and then only the log may show its payment.
    payments = [*(sent["payment"] for sent in h.events["sent"]), *h.ledger.listed.values(), *h.confirmed.values()]
    signed = {(str(payment.payer), payment.reference) for payment in payments}
    for event in (e for e in h.events["hurried"] if not e["code"] or (e["account"], e["reference"].encode()) in signed):
        proof, name = h.verified(event["proof"]), f"{event['reference']} of {event['name']}"
        if not isinstance(proof, Death if event["code"] else Endorsement):
            yield f"{name} exited with {event['code']}, and without that proof: {event['error']}"
        elif proof.payment.reference.decode() != event["reference"]:
            yield f"{name} got the proof of another bill"
        elif event["code"] and proof.payment.id in h.timings:
            yield f"{name} is both dead and confirmed"


def _orders(h: History) -> list[dict[str, Any]]:
    return [command | command["order"] for command in h.events["command"] if "order" in command]


@check("D33")
def every_terminal_says_what_the_log_does_and_none_pays(h: History) -> Iterator[str]:
    paid = {payment.reference: id for id, payment in h.confirmed.items()}
    for order in _orders(h):
        id = paid.get(order["reference"].encode())
        said = [
            (line["reference"], line["state"], [it["id"] for it in line["payments"]]) for line in order["lines"][-1:]
        ]
        if said != [(order["reference"], "paid" if id else "expired", [id] if id else [])] or order["code"] != (not id):
            yield f"{order['terminal']} ends with {order['code']} {said}, and the log has {id}: {order['error']}"
    for chain in h.events["chain"]:
        yield from (f"the shop paid {payment.id}" for payment in _paid_by(h, chain["account"]))


@check("E1", SLOW)
def a_request_ends_five_seconds_after_its_expiry(h: History) -> Iterator[str]:
    for order in _orders(h):
        if order["at"] > resumed(h, due := order["expires_at"]) + ENDS_WITHIN:
            yield f"{order['terminal']} took {(order['at'] - due) // 1000} ms {circumstances(h, due)}"
