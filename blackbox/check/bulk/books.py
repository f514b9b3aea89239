"""Money in the log and the statements, and what banks and archives answered."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from ...protocol.account import Account
from ..registry import STUCK, check
from .view import Bulk, Event

# What it is about, when it was asked for and given, and its value.
Answer = tuple[str, int, int, int]


def positions(h: Bulk) -> Counter[int]:
    """An address's first characters give its bank, and parsing all of them would take minutes."""
    net, banks = Counter[int](), dict[str, int]()
    for payer, payee, _, amount in h.settled.values():
        for address, change in ((payer, -amount), (payee, amount)):
            if (bank := banks.get(address[:7])) is None:
                bank = banks[address[:7]] = Account.parse(address).bank
            net[bank] += change
    return net


@check("D25")
def the_statements_have_each_final_payment_once(h: Bulk) -> Iterator[str]:
    stated, count = Counter[int](), sum(statement["payments"] for statement in h.statements)
    for position in (position for statement in h.statements for position in statement["positions"]):
        stated[position["bank"]] += position["net"]
    if count != len(h.settled) or stated != positions(h):
        yield f"they have {count} payments and {dict(stated)}, and the log {len(h.settled)} and {dict(positions(h))}"
    handed_in = {event["id"] for event in h.events["hidden"]}
    yield from (f"{id} is in no statement" for id in (h.final | handed_in) - h.settled.keys())


def _falls(h: Bulk, answers: Iterator[Answer]) -> Iterator[str]:
    """A later question may not get a lower value."""
    earlier: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for about, asked, at, value in sorted(answers, key=lambda answer: answer[2]):
        most = next((old for answered, old in reversed(earlier[about]) if answered < asked), value)
        if value < most:
            yield f"{about}: {most}, and at {h.when(asked)} {value}"
        earlier[about].append((at, max([value] + [old for _, old in earlier[about][-1:]])))


def strays(h: Bulk) -> Iterator[tuple[Event, list[int]]]:
    """Each payment to an account that was not open, and the amounts that its payer got."""
    for event in (event for event in h.events["unopened"] if event["id"] in h.log):
        yield event, [terms.amount for terms in h.log.values() if terms.payee == event["payer"]]


@check("D30")
def a_bank_pays_back_once_and_only_for_an_account_that_is_not_open(h: Bulk) -> Iterator[str]:
    for event, backs in strays(h):
        if backs != [event["amount"]] and (backs or event["account"] not in h.gathered["books"]):
            yield f"{event['id']} of {event['amount']} went back as {backs}"
    for event in h.events["went back"]:
        if str(event["payment"].payer) != event["payee"] or event["payment"].allowance.signer:
            yield f"a bank paid back {event['id']}, which was to an open account"


def posted_answers(h: Bulk) -> Iterator[Event]:
    """What each archive said of a receipt after it had taken it. X16 ends there."""
    losses = [fault for fault in h.faults if fault.kind in ("empty_disk", "old_disk")]
    for event in h.events["hidden"]:
        taken, path = {int(archive): at for archive, at in event["taken"].items()}, f"payments/{event['id']}"
        everywhere = max(taken.values()) if len(taken) == len(h.network.archives) else math.inf
        for it in (it for it in h.events["archive"] if it["path"] == path and it["status"] in (200, 404)):
            since = taken.get(it["archive"], math.inf)
            # Until every archive has it, one disk may hold the only copy.
            was_alone = any(f"archive-{it['archive']}" in f.nodes and since < f.start < everywhere for f in losses)
            if it["asked"] > since and not was_alone:
                yield it


@check("D22 B20")
def an_archive_takes_a_posted_receipt_and_keeps_it(h: Bulk) -> Iterator[str]:
    for event in h.events["hidden"]:
        if len(event["taken"]) < len(h.network.archives) and not event["accepted"]:
            yield f"{event['id']} was never taken"
    for it in (it for it in posted_answers(h) if it["body"].get("state") != "confirmed"):
        yield f"archive-{it['archive']} took back {it['path']} at {h.when(it['asked'])}"


@check("B20", STUCK)
def each_archive_ends_with_what_was_handed_in(h: Bulk) -> Iterator[str]:
    yield from (f"{it['id'][:12]}: {it['states']}" for it in h.events["hidden"] if set(it["states"]) != {"confirmed"})


@check("D31", STUCK)
def what_was_handed_in_is_credited(h: Bulk) -> Iterator[str]:
    yield from (event["id"] for event in h.events["hidden"] if event["credit"] != 200)


def banks_answers(h: Bulk) -> Iterator[Answer]:
    """B19: a bank that has lost both its folders may answer with less until it is ready, if it says so."""
    for it in (it for it in h.events["bank"] if it["status"] in (200, 404)):
        during = (r for r in h.events["restore"] if r["start"] < it["at"] and it["asked"] < r["at"])
        if it["body"].get("horizon") is None or all(r["bank"] != Account.parse(it["account"]).bank for r in during):
            yield it["account"][:16], it["asked"], it["at"], int(it["body"].get("limit", -1))


@check("D28 B19")
def no_limit_falls(h: Bulk) -> Iterator[str]:
    return _falls(h, banks_answers(h))


@check("D27 B20")
def no_limit_is_more_than_its_parts(h: Bulk) -> Iterator[str]:
    for it in (it for it in h.events["bank"] if "limit" in it["body"]):
        if int(it["body"]["limit"]) > sum(int(it["body"][key]) for key in ("deposited", "received", "released")):
            yield f"{it['account'][:16]} at {h.when(it['at'])}"


@check("B18", STUCK)
def banks_come_back_and_take_every_deposit(h: Bulk) -> Iterator[str]:
    yield from (f"bank-{it['bank']} at {h.when(it['start'])}" for it in h.events["restore"] if not it["done"])
    yield from (f"the deposit {it['name']} was never taken" for it in h.events["deposit"] if not it["saved"])


@check("D27 B20 E2", STUCK)
def a_banks_last_totals_are_those_of_the_log(h: Bulk) -> Iterator[str]:
    for account, body in ((it["account"], it["body"]) for it in h.events["standing"] if h.log):
        owed = {total: str(h.totals[total][account]) for total in ("deposited", "received")}
        # The load may sign its own allowances, so its accounts may have paid more than they got.
        owed["balance"] = str(max(0, h.balance(account)))
        if {key: body.get(key) for key in owed} != owed:
            yield f"{account[:16]} is owed {owed}, and has { {key: body.get(key) for key in (*owed, 'code')} }"


def archives_answers(h: Bulk) -> Iterator[Answer]:
    for event in h.events["archive"]:
        about, body = f"archive-{event['archive']} {event['path'][:21]}", event["body"]
        if event["status"] not in (200, 404) or body.get("horizon") or body.get("ready") is False:
            continue
        if event["path"] == "status":
            values = {"confirmed": body["confirmed"], "past_perfect": body["past_perfect"]}
        elif event["path"] == "positions":
            values = {"paid": sum(int(bank["paid"]) for bank in body["banks"])}
        else:
            values = {"is confirmed": body.get("state") == "confirmed"}
        yield from ((f"{about} {key}", event["asked"], event["at"], value) for key, value in values.items())


@check("D21 B19")
def no_archive_answers_with_less_than_before(h: Bulk) -> Iterator[str]:
    return _falls(h, archives_answers(h))


@check("B2 B20 B21 D19 D20", STUCK)
def each_archive_ends_with_just_the_final_payments(h: Bulk) -> Iterator[str]:
    right = positions(h)
    for last in h.events["last"] if h.log else ():
        net = Counter({bank["bank"]: int(bank["net"]) for bank in last["positions"].get("banks", [])})
        count = last["status"].get("confirmed", 0)
        is_other = count != len(h.final) or (net != right and len(h.settled) == count)
        if count < len(h.final) or (is_other and not h.liars):
            yield f"archive-{last['archive']} has {count} of {len(h.final)}, and the positions {dict(net)}"
