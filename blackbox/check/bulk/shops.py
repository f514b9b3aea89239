"""The product's own wallets and tills: bills, takings, requests and refunds."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from ...protocol.payment import Payment
from ..registry import STUCK, check
from .view import Bulk, Event


def _commands(h: Bulk) -> list[Event]:
    return [command for command in h.events["command"] if "wallet" in command]


def paid(h: Bulk) -> list[Payment]:
    return [event["payment"] for event in h.events["outgoing"]]


def pay_backs(h: Bulk) -> dict[str, list[tuple[int, int]]]:
    """Their numbers and amounts, by the id of the original."""
    found = defaultdict(list)
    for payment in paid(h):
        if original := payment.pays_back:
            found[original.id].append((original.number, payment.amount))
    return found


@check("B18")
def no_command_crashes(h: Bulk) -> Iterator[str]:
    yield from (f"{it['arguments']}: {it['error']}" for it in _commands(h) if it["code"] not in (0, 1, -9))


@check("D38 D36 E2", STUCK)
def a_wallets_last_balance_is_that_of_the_log(h: Bulk) -> Iterator[str]:
    for it in h.commands("balance") if h.log else ():
        right = h.balance(h.accounts[it["wallet"]])
        if it["code"] or it["lines"][0]["spendable"] != right:
            yield f"{it['wallet']} has {it['lines'] or it['error']}, not {right}"


@check("D3 B19 D35 D36 D37")
def no_bill_is_paid_twice(h: Bulk) -> Iterator[str]:
    bills = Counter((str(it.payer), str(it.payee), it.reference) for it in paid(h) if it.payer != it.payee)
    yield from (f"{bill}: {count}" for bill, count in bills.items() if count > 1)


@check("D23", STUCK)
def the_accounts_histories_are_those_of_the_audit(h: Bulk) -> Iterator[str]:
    own = set(h.accounts.values())
    yield from {it.id for it in paid(h) if h.log} ^ {id for id, terms in h.log.items() if terms.payer in own}


@check("B7 D35", STUCK)
def each_bill_is_paid_in_the_end(h: Bulk) -> Iterator[str]:
    last = {(it["wallet"], *it["arguments"]): it for it in _commands(h) if it.get("bill") and not it.get("killed")}
    yield from (f"{it['wallet']}: {it['lines']} {it['error']}" for it in last.values() if it["code"])


def _terms(h: Bulk, id: str) -> tuple[Any, ...]:
    return (it.payer, it.payee, it.amount) if (it := h.log.get(id)) else (None,) * 3


@check("D6")
def what_a_wallet_calls_paid_is_in_the_log(h: Bulk) -> Iterator[str]:
    for command in (it for it in _commands(h) if it["arguments"][0] in ("pay", "refund") and not it["code"] and h.log):
        asked = dict(zip(command["arguments"][1::2], command["arguments"][2::2]))
        if "--request" in asked:
            uri = urlsplit(asked["--request"])
            asked |= {"--to": uri.path, "--amount": dict(parse_qsl(uri.query))["amount"]}
        bill = (
            h.accounts[command["wallet"]],
            asked.get("--to") or _terms(h, asked["--payment"])[0],
            int(asked["--amount"]),
        )
        if bill not in [_terms(h, line.get("id")) for line in command["lines"]]:
            yield " ".join(command["arguments"])


@check("D34")
def no_more_goes_back_than_was_paid(h: Bulk) -> Iterator[str]:
    yield from (id for id, backs in pay_backs(h).items() if h.log and sum(it for _, it in backs) > h.log[id].amount)


@check("D32", STUCK)
def each_till_shows_each_payment_once_with_its_terms(h: Bulk) -> Iterator[str]:
    for name, shop in (item for item in h.accounts.items() if item[0].startswith("shop-") and h.log):
        takings = [event for event in h.events["taking"] if event["wallet"] == name]
        shown = Counter(event["id"] for event in takings)
        real = Counter(id for id, it in h.log.items() if it.payee == shop != it.payer not in h.treasuries)
        yield from (f"{name}: {id[:12]} {shown[id]} times" for id in (shown - real) + (real - shown))
        false = (it for it in takings if _terms(h, it["id"]) != (it["payer"], it["payee"], it["amount"]))
        yield from (f"{name} shows other terms for {it['id']}" for it in false)


def outcomes(h: Bulk) -> list[tuple[tuple[str, bytes], dict[str, Any]]]:
    """All that the shops said of requests, in order, each beside its payee and reference."""
    lines = (line for it in _commands(h) if it.get("request") for line in it["lines"] if "state" in line and h.log)
    return [((line["payee"], line["reference"].encode()), line) for line in lines]


@check("D33 B19")
def no_requests_outcome_changes(h: Bulk) -> Iterator[str]:
    last = dict[tuple[str, bytes], str]()
    for key, line in outcomes(h):
        if last.get(key, "open") not in (line["state"], "open"):
            yield f"{key}: {last[key]}, {line['state']}"
        last[key] = line["state"]


@check("D33")
def each_paid_request_knows_its_refunds_in_the_end(h: Bulk) -> Iterator[str]:
    last = dict(outcomes(h))
    yield from (f"{key} does not say what has gone back" for key, it in last.items() if it["returned"] is None)


@check("D33", STUCK)
def each_request_ends_and_its_money_is_kept_or_returned(h: Bulk) -> Iterator[str]:
    backs, last, kept = pay_backs(h), dict(outcomes(h)), Counter[tuple[str, bytes]]()
    holding = Counter[tuple[str, bytes]]()
    yield from (f"{key} never ended" for key, line in last.items() if line["state"] == "open")
    for payment in paid(h):
        if line := last.get(key := (str(payment.payee), payment.reference)):
            is_listed = any(it["id"] == payment.id for it in line["payments"])
            is_turned_down = any(number == 0 for number, _ in backs[payment.id])
            left = payment.amount - sum(amount for _, amount in backs[payment.id])
            if left and (is_turned_down or not is_listed):
                yield f"{payment.id[:12]} was neither kept nor returned"
            # A sale stays paid if the merchant refunds all of it, and a second payment then takes its place.
            kept[key] += is_listed and not is_turned_down
            holding[key] += left > 0
    for key, line in last.items():
        if bool(kept[key]) != (line["state"] == "paid") or holding[key] > 1:
            yield f"{key} is {line['state']}, and the shop has kept {kept[key]} payments"
