"""Payment requests, refunds, and what tills and banks pay back."""

from collections import Counter, defaultdict

from ..protocol.payment import Payment
from ..protocol.request import Named
from .history import History
from .registry import STUCK, check


def _requests(h: History) -> dict[tuple[str, bytes], list[dict]]:
    """All that each shop said of each request, in order."""
    said = defaultdict(list)
    for command in (command for command in h.events["command"] if command.get("action") == "request"):
        for line in command["lines"]:
            said[line["payee"], line["reference"].encode()].append(line | {"at": command["at"]})
    return said


def _naming(h: History) -> dict[tuple[str, bytes], list[Payment]]:
    payments = defaultdict(list)
    for payment in h.confirmed.values():
        payments[str(payment.payee), payment.reference].append(payment)
    return payments


def _ids(line: dict) -> set[str]:
    return {payment["id"] for payment in line["payments"]}


def _changed_outcomes(h: History):
    for (shop, reference), lines in _requests(h).items():
        restored = [event["at"] for event in h.events["put back"] if event["account"] == shop]
        ended = None
        for line in lines:
            is_ended = line["state"] in ("paid", "expired")
            if not is_ended and line["state"] != "open":
                yield f"{reference.decode()} is {line['state']}, which is neither open nor an end"
            # A backup may say that it does not know, or know fewer payments, but may give no other answer.
            is_restored = ended and any(ended["at"] < at < line["at"] for at in restored)
            if ended and line["state"] != ended["state"] and (is_ended or not is_restored):
                yield f"{reference.decode()} was {ended['state']}, then {line['state']}"
            if ended and not is_restored and _ids(ended) - _ids(line):
                yield f"{reference.decode()} had the payments {_ids(ended)}, then {_ids(line)}"
            ended = line if is_ended else ended


@check("D33")
def a_request_ends_once_and_is_paid_only_by_a_right_and_timely_payment(h: History):
    yield from _changed_outcomes(h)
    naming = _naming(h)
    uris = defaultdict(set)
    for key, lines in _requests(h).items():
        label = lines[0]["label"]
        uris[key[0], label] |= {line["uri"] for line in lines}
        if len(uris[key[0], label]) > 1:
            yield f"{label} was opened twice"
        if not (named := Named.parse(key[1])) or named[:2] != (label.encode(), lines[0]["expires_at"]):
            yield f"{label} has the reference {key[1].decode()}"
            continue
        for line in lines:
            timely = {p.id for p in naming[key] if p.amount == line["amount"] and named.dates_fit(p)}
            if line["state"] == "expired" and timely:
                yield f"{line['reference']} has expired, though {timely} paid it"
            if _ids(line) - timely or bool(_ids(line)) != (line["state"] == "paid"):
                yield f"{line['reference']} is {line['state']} by {_ids(line)}"
            if line["state"] == "expired" and line["at"] < line["expires_at"]:
                yield f"{line['reference']} expired early"


@check("D33")
def a_paid_request_knows_its_refunds_in_the_end(h: History):
    """The last question comes once all that is unwanted has gone back, and is repeated through a fault."""
    for *_, last in _requests(h).values():
        if last["state"] == "paid" and last["returned"] is None:
            yield f"{last['reference']} is paid, and does not say what has gone back"


@check("D33", STUCK)
def what_paid_no_request_goes_back_and_what_paid_one_stays(h: History):
    naming, outcomes = _naming(h), set()
    for key, (*_, last) in _requests(h).items():
        outcomes.add(last["state"])
        returned = {
            payment: sum(back.amount for back in h.pay_backs[payment.id] if back.pays_back.number == 0)
            for payment in naming[key]
        }
        kept = {payment.id for payment, amount in returned.items() if not amount}
        if len(kept) != (last["state"] == "paid") or kept - _ids(last):
            yield f"{last['reference']} is {last['state']} by {_ids(last)}, and the shop has kept {kept}"
        yield from (f"{it.id} went back in part" for it, amount in returned.items() if amount not in (0, it.amount))
    if h.has("checkouts") and outcomes != {"paid", "expired"}:
        yield f"the requests ended as {sorted(outcomes)}"


@check("D33")
def a_wallet_pays_a_request_once_and_not_after_its_expiry(h: History):
    purses, naming = {event["account"] for event in h.events["purse"]}, _naming(h)
    for key, (request, *_) in _requests(h).items():
        own = [payment for payment in naming[key] if str(payment.payer) in purses]
        if len(own) > 1 or any(payment.deadline > request["expires_at"] for payment in own):
            yield f"a wallet signed {[payment.id for payment in own]} for {request['reference']}"


@check("D34")
def pay_backs_go_to_the_payer_and_never_exceed_the_payment(h: History):
    for id, backs in h.pay_backs.items():
        original, numbers = h.confirmed.get(id), Counter(back.pays_back.number for back in backs)
        if backs and (not original or original.pays_back or any(back.payee != original.payer for back in backs)):
            yield f"{id} is unconfirmed or itself a pay-back, or went back to someone else"
        elif backs and (sum(back.amount for back in backs) > original.amount or max(numbers.values()) > 1):
            yield f"{id} of {original.amount} has the pay-backs {[(b.pays_back.number, b.amount) for b in backs]}"


@check("D34", STUCK)
def a_refund_that_succeeds_is_confirmed_and_some_are_refused(h: History):
    refunds = [command for command in h.events["command"] if command.get("action") == "refund"]
    for command in (command for command in refunds if command["code"] == 0):
        terms = dict(zip(command["arguments"][1::2], command["arguments"][2::2]))
        made = {(back.pays_back.number, back.amount) for back in h.pay_backs[terms["--payment"]]}
        if (int(terms["--number"]), int(terms["--amount"])) not in made:
            yield f"{' '.join(command['arguments'])} succeeded, and the log has {made}"
    if h.has("checkouts") and not {0, 1} <= {command["code"] for command in refunds}:
        yield "no refund was made, or none refused"


@check("D30", STUCK)
def a_payment_to_an_account_that_is_not_open_goes_back(h: History):
    """That none is both paid back and credited, or neither, is for the checks of what banks credit."""
    yield from (f"{event['id']} was not paid back" for event in h.events["stray"] if not h.pay_backs[event["id"]])
    for id in (event["id"] for event in h.events["stray"]):
        yield from (f"{id} went back in part" for back in h.pay_backs[id] if back.amount < h.confirmed[id].amount)
    if h.has("newcomer") and not h.events["stray"]:
        yield "nothing was paid back"
