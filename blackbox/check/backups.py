"""Wallets and tills that are wrong about their own past. That no bill is paid twice is for the wallets' checks."""

from ..journal import indexes
from .history import History
from .registry import STUCK, check


@check("D32")
def an_old_or_damaged_till_is_refused_or_goes_on_rightly(h: History):
    """If it is refused, it says why, and a new one has every sale."""
    if h.has("backups") and not h.events["shop"]:
        yield "no shop got through its story"
    for shop in h.events["shop"]:
        name, refused = f"{shop['name']} ({shop['mishap']})", shop["code"] == 1
        if len(set(shop["taken"])) < len(shop["taken"]) or not set(shop["taken"]) <= set(shop["sales"]):
            yield f"{name} showed a sale twice, or a false one"
        elif sorted(shop["anew" if refused else "taken"]) != sorted(shop["sales"]):
            yield f"{name} ended with {shop['code']}, and lacks a sale"
        if refused and "till" not in shop["error"]:
            yield f"{name} was refused with {shop['error']}"


@check("D37")
def a_wallet_signs_nothing_as_a_lone_copy_or_on_a_false_allowance(h: History):
    funds = {purse["account"]: purse["funds"] for purse in h.events["purse"]}
    for command in h.events["command"]:
        name, lines = command["arguments"][-1], command["lines"]
        if "may_list" in command and (command["code"] or len(lines) > command["may_list"]):
            yield f"{name} lists {len(lines)} payments, and had signed {command['may_list']}: {command['error']}"
        if "deceived_by" in command and any(line.get("spendable", 0) > funds[command["purse"]] for line in lines):
            yield f"{name} believes that it has {lines}"


@check("D35 D36", STUCK)
def a_misled_wallet_knows_its_payments_and_pays_again(h: History):
    """One honest archive is enough to restore it. The liars must have been asked, or this would show nothing."""
    heard = {(event["account"], event["by"]) for event in h.events["lied to"]}
    needed = [fault for fault in h.faults if indexes(fault.nodes, "archive", "bank")]
    for command in h.events["command"]:
        name, failed = command["arguments"][-1], command.get("restore_failed")
        # That restore was repeated, and the list after the repeat is judged.
        is_excused = failed and any(fault.start < failed[1] and failed[0] < fault.end for fault in needed)
        unknown = set(command.get("knows", [])) - {line.get("id") for line in command["lines"]}
        if unknown and not is_excused:
            yield f"{name} was restored without {sorted(unknown)}"
        if command.get("misled") and command["code"]:
            yield f"{name} could not pay {command['reference']}: {command['error']}"
        if "deceived_by" in command and (command["purse"], command["deceived_by"]) not in heard:
            yield f"{name} never asked the lying {command['deceived_by']}"


@check("D35")
def a_wallet_sends_nothing_that_it_could_not_save(h: History):
    sent = {(str(payment.payer), payment.reference) for payment in h.ledger.payments.values()}
    for command in h.events["command"]:
        if command.get("no_room") and command["action"] == "pay":
            if command["code"] == 0 or (command["purse"], command["reference"].encode()) in sent:
                yield f"{command['arguments'][-1]} sent a payment with no room to save it"
