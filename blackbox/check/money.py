"""P8, banks and wallets."""

import itertools
from collections import Counter, defaultdict

from ..protocol.account import Account
from ..protocol.allowance import Allowance
from ..protocol.payment import Payment
from ..protocol.proof import Death
from .history import History
from .ledger import rival_pairs
from .registry import STUCK, check

TOTALS = ("deposited", "received", "released")
# From this point up, a line has only the cancels by which its bank revokes allowances.
BANKS_CANCELS = 2**63


@check("D1")
def no_money_is_confirmed_twice(h: History):
    known = h.ledger.payments | {sent["payment"].id: sent["payment"] for sent in h.events["sent"]}
    called_confirmed = {id: known[id] for id in h.timings if id in known} | h.confirmed
    yield from (f"{one.id} and {other.id} are rivals" for one, other in rival_pairs(called_confirmed.values()))
    yield from (f"the background load saw {r['check']['examples']}" for r in h.background if r and r["violations"])


@check("D2")
def nothing_hopeless_is_confirmed(h: History):
    """A forgery may share its id with a real payment, so those are told apart by their bytes."""
    real = {sent["payment"].id for sent in h.events["sent"] if sent["kind"] != "hopeless"}
    hopeless = {sent["payment"] for sent in h.events["sent"] if sent["kind"] == "hopeless"}
    yield from (f"{p.id} is confirmed" for p in hopeless if p.id not in real and p.id in h.timings)
    for answer in h.events["answer"]:
        if answer["status"] == 200 and answer["payment"] in hopeless:
            yield f"gateway {answer['gateway']} accepted {answer['payment'].id}"


@check("D6")
def nothing_is_both_dead_and_confirmed(h: History):
    dead = {death.payment.id for death in h.proofs(Death)}
    dead |= {event["id"] for events in h.readers.values() for event in events if event["event"] == "dead"}
    dead |= {row["id"] for row in h.audit if row["state"] == "dead"}
    yield from (f"{id} is dead and confirmed" for id in dead & h.timings.keys())


@check("D43")
def refusals_are_true_and_say_whether_to_retry(h: History):
    for answer in h.events["answer"]:
        status, body, payment = answer["status"], answer["body"], answer["payment"]
        passing = status in (429, 503)
        if status != 200 and ("code" not in body or status == 500 or (passing and not body.get("retry"))):
            yield f"{payment.id} got {body}"
        elif not passing and (status == 422 and not body["retry"]) == payment.is_valid(h.network):
            yield f"{payment.id} is {'valid' if status == 422 else 'invalid'}, and got {status} {body.get('code')}"


def _most_releasable(h: History, own: list[Payment]) -> int:
    """By the release rule, supposing that each unreliable validator has stamped every point in secret."""

    def enough(validators: set[int]) -> bool:
        return len(validators | h.unreliable) >= h.quorum.alpha

    void = [p for p in own if p.payee == p.payer or any(map(enough, h.ledger.noes[p.id].values()))]
    paid = [p for p in own if p.id in h.confirmed and p.payee != p.payer]

    def is_releasable(x: int) -> bool:
        voters = [h.ledger.yeses[p.id][0] for p in void if p.offset <= x < p.end]
        return bool(voters) and enough(set().union(*voters)) and not any(p.offset <= x < p.end for p in paid)

    # All the points between two neighbouring edges are alike.
    edges = sorted({edge for p in own for edge in (p.offset, p.end)})
    return sum(end - start for start, end in itertools.pairwise(edges) if is_releasable(start))


def _entitlements(h: History) -> dict[str, dict[str, tuple[int, int]]]:
    """For each account that a bank was asked about, the least and the most that each of its totals may come to."""
    paid, received = defaultdict(list), defaultdict(list)
    for payment in (h.ledger.payments | h.confirmed).values():
        if payment.offset < BANKS_CANCELS:
            paid[str(payment.payer)].append(payment)
        if payment.id in h.confirmed and not (payment.is_cancel or payment.payer.is_treasury):
            received[str(payment.payee)].append(payment)
    deposits = {(e["account"], e["name"]): e["amount"] for e in h.events["deposit"]}
    entitlements = {}
    for account in {event["account"] for event in h.events["bank"]}:
        deposited = sum(amount for (owner, _), amount in deposits.items() if owner == account)
        cancels = [p for p in paid[account] if p.payee == p.payer and p.id in h.ledger.confirmed]
        certain = sum(p.amount for p in received[account] if h.must_converge(p.id))
        entitlements[account] = {
            "deposited": (deposited, deposited),
            "received": (certain, sum(p.amount for p in received[account])),
            "released": (sum(p.amount for p in cancels if h.must_converge(p.id)), _most_releasable(h, paid[account])),
        }
    return entitlements


def _standings(h: History) -> list[dict]:
    return [event for event in h.events["bank"] if event["status"] == 200]


@check("D27")
def a_bank_mints_nothing(h: History):
    entitlements = _entitlements(h)
    for event in _standings(h):
        account, body = event["account"], event["body"]
        if event.get("forbidden"):
            yield f"{account} took a changed, unfunded or unauthorised order"
        if int(body["limit"]) != sum(int(body[total]) for total in TOTALS):
            yield f"{account} has a limit that is not the sum of {body}"
        if body["state"] == "open" and not Allowance.from_json(body).holds(h.network, Account.parse(account)):
            yield f"{account} has an allowance that does not hold"
        for total, (_, most) in entitlements[account].items():
            if int(body[total]) > most:
                yield f"{account} has {total} {body[total]}, and is owed at most {most}"


@check("B19 D21 D28")
def a_bank_takes_nothing_back(h: History):
    """After a crash or a lost disk it may say that it is catching up, but not forget what it has answered."""
    earlier = defaultdict(list)
    for event in h.events["bank"]:
        account, body = event["account"], event["body"]
        before = [answer["body"] for answer in earlier[account] if answer["at"] < event["asked"]]
        if event["status"] == 404 and before:
            yield f"{account} is unknown at {event['at']}, after it was opened"
        if event["status"] == 200:
            for total in TOTALS:
                if int(body[total]) < (most := max((int(old[total]) for old in before), default=0)):
                    yield f"{account}: {total} fell from {most} to {body[total]} at {event['at']}"
            earlier[account].append(event)


@check("D27", STUCK)
def a_bank_credits_everything_in_the_end(h: History):
    entitlements = _entitlements(h)
    for event in h.events["bank"]:
        for total, (least, _) in entitlements[event["account"]].items() if event.get("last") else []:
            if int(event["body"].get(total, -1)) < least:
                yield f"{event['account']} ends with {total} {event['body'].get(total)}, and is owed {least}"


def _bills(h: History) -> list[Payment]:
    payers = {wallets["payer"] for wallets in h.events["wallets"]}
    return [p for p in h.confirmed.values() if str(p.payer) in payers and p.payee != p.payer]


@check("D3 D37")
def a_wallet_pays_each_bill_once(h: History):
    bills = _bills(h)
    counts = Counter(payment.reference.decode() for payment in bills)
    yield from (f"{bill} was paid {count} times" for bill, count in counts.items() if count > 1)
    for command in h.events["command"]:
        if "bill" in command and command["code"] == 0 and not counts[command["bill"]]:
            yield f"the wallet says that it paid {command['bill']}, which is not confirmed"
    for line in (line for command in h.commands("balance") for line in command["lines"]):
        expected = h.events["wallets"][0]["funds"] - sum(payment.amount for payment in bills)
        if line["spendable"] != expected:
            yield f"the restored wallet has {line}, and should have {expected}"


@check("D32")
def a_till_shows_only_real_payments_and_each_once(h: History):
    real = {payment.id for payment in _bills(h)}
    for id, count in Counter(line["id"] for line in h.till).items():
        if count > 1 or id not in real:
            yield f"the till showed {id} {count} times; confirmed to the shop: {id in real}"


@check("D32 D36", STUCK)
def a_till_misses_nothing_and_a_restored_wallet_pays(h: History):
    bills = _bills(h)
    yield from (f"the till lacks {id}" for id in {bill.id for bill in bills} - {line["id"] for line in h.till})
    if not any(bill.reference == b"after-restore" for bill in bills):
        yield "the restored wallet could not pay"


@check("D32")
def a_till_that_was_offline_gets_what_it_missed_and_no_more(h: History):
    shown = Counter(line["id"] for line in [line for c in h.commands("stall") for line in c["lines"]] + h.stall)
    due = Counter(bill.id for bill in _bills(h))
    yield from (f"it showed {id} {shown[id]} times" for id in (shown - due) + (due - shown))


@check("D23")
def an_accounts_history_has_each_payment_once(h: History):
    for history in h.events["history"]:
        party = "payer" if history["direction"] == "outgoing" else "payee"
        own = {id: p for id, p in h.confirmed.items() if str(getattr(p, party)) == history["account"]}
        name = f"archive-{history['archive']}'s {history['direction']} history of {history['account']}"
        listed = {id for id, state in history["rows"] if state == "confirmed"}
        counts = Counter(id for id, _ in history["rows"])
        yield from (f"{name} has {id} {count} times" for id, count in counts.items() if count > 1)
        yield from (f"{name} has another's or an unconfirmed {id}" for id in listed - own.keys())
        for id in own.keys() - listed:
            if h.must_converge(id) and (party == "payer" or own[id].payer != own[id].payee):
                yield f"{name} lacks {id}"


@check("D32", STUCK)
def the_loads_tills_show_what_its_payers_paid(h: History):
    """By the lab's own count, where its load is the whole scheme."""
    for report in (report for report in h.background if report and report.get("tills_agree") is False):
        yield f"its tills have {report['till_payments']} payments, which are not those with receipts"
