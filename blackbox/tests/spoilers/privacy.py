"""Spoilers of what outsiders were shown on a closed network, and of what tills heard from delivery nodes."""

import base64
import json

from ...check import History
from ...check.privacy import STRANGERS_READER
from ...journal import SECOND
from ...record.outsiders import FIRST_SALARY, PAYEE
from .registry import caught_by

CLOSED = "closed"


def salary(h: History):
    return next(sent["payment"] for sent in h.events["sent"] if sent["payment"].amount == FIRST_SALARY)


def tell_a_stranger(h: History, *contents: bytes) -> None:
    answers = [{"request": "", "status": 404, "content": base64.b64encode(it).decode()} for it in contents]
    h.events["outsider"].append({"visitor": "a stranger", "route": "GET /new", "answers": answers})


@caught_by(SHOWN := "an_outsider_is_shown_no_terms", CLOSED)
def a_metric_holds_a_sum(h):
    tell_a_stranger(h, b'net_position{bank="0"} -%d.0\n' % (FIRST_SALARY + 77))


@caught_by(SHOWN, CLOSED)
def an_error_quotes_a_payment(h):
    tell_a_stranger(h, json.dumps({"held": [base64.b64encode(b"x" + salary(h).encode()).decode()]}).encode())


@caught_by(SHOWN, CLOSED)
def a_strangers_reader_names_the_payee(h):
    h.readers[STRANGERS_READER].append({"event": "note", "payee": str(salary(h).payee)})


@caught_by("a_refusal_does_not_tell_whether_an_account_exists", CLOSED)
def an_unknown_account_is_called_so(h):
    tell_a_stranger(h, b"pass_needed", b"unknown_account")


@caught_by("a_revoked_pass_loses_its_streams_in_thirty_seconds", CLOSED)
def an_old_stream_goes_on(h):
    h.events["old stream"][0]["last"] += 100 * SECOND


@caught_by("a_revoked_pass_opens_no_stream", CLOSED)
def an_old_pass_opens_a_new_stream(h):
    h.events["old stream"][0]["asked"] = h.events["passes revoked"][0]["at"] + 1


@caught_by("a_stranger_rebuilds_the_auditors_order", CLOSED)
def a_stranger_has_another_digest(h):
    h.commands("as a stranger")[0]["lines"][0]["public_digest"] = "00"


@caught_by(ANSWERED := "the_outsiders_were_answered_and_the_payee_sees_its_salary", CLOSED)
def the_payee_is_refused_too(h):
    h.events["outsider"] = [event for event in h.events["outsider"] if event["visitor"] != PAYEE]


@caught_by(ANSWERED, CLOSED)
def a_visitor_asks_only_while_every_node_is_down(h):
    for event in (event for event in h.events["outsider"] if event["visitor"] == "a forged pass"):
        event["answers"][0]["status"] = 0


def open_a_shopfront(h: History, late_s: int = 0) -> None:
    """Its till shows every sale `late_s` after the one that is timed was made."""
    sale = next(payment for payment in h.confirmed.values() if not payment.is_cancel)
    account, at = str(sale.payee), h.events["started"][0]["until"]
    h.events["shopfront"].append({"name": "a till", "account": account, "is_lied_to": True})
    h.events["false page"].append({"account": account})
    h.events["sold"].append({"account": account, "id": sale.id, "at": at})
    sales = (id for id, payment in h.confirmed.items() if payment.payee == sale.payee and not payment.is_cancel)
    h.events["taking"] += [{"account": account, "id": id, "at": at + late_s * SECOND} for id in sales]


@caught_by("a_till_shows_each_sale_once_whatever_its_delivery_nodes_do")
def a_till_shows_a_repeat(h):
    open_a_shopfront(h)
    h.events["taking"].append(h.events["taking"][0])


@caught_by("a_till_shows_a_sale_a_second_after_its_payer_has_the_receipt")
def a_till_waits_for_the_archives(h):
    open_a_shopfront(h, late_s=2)


@caught_by("the_delivery_nodes_really_lied")
def no_node_lies(h):
    open_a_shopfront(h)
    h.events["false page"].clear()
