"""The product's wallet and the SDK's: what they say and do when payments go wrong, and when they are lied to."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

from ..protocol.account import Account
from ..protocol.payment import Payment
from ..protocol.proof import Death, Endorsement, Release
from .amendments import barred
from .clocks import TOLERANCE
from .history import History
from .liveness import circumstances, deadline_for, outages
from .registry import SLOW, STUCK, check


def _commands(h: History, action: str | None = None) -> list[dict]:
    return [c for c in h.events["command"] if "purse" in c and action in (None, c["action"])]


def _lists_of_lone_devices(h: History) -> list[dict]:
    """A wallet that shares its line with other devices, or with its bank, lists what they have signed too."""
    shared = {household["account"] for household in h.events["household"]}
    shared |= {purse["account"] for purse in h.events["purse"] if purse.get("is_shared")}
    return [command for command in _commands(h, "list") if command["purse"] not in shared]


def _name(command: dict) -> str:
    folder = command["arguments"][command["arguments"].index("--wallet") + 1]
    return f"{folder} ({command['action']}{', ' + command['trick'] if 'trick' in command else ''})"


def _by_payer(h: History) -> dict[str, list[Payment]]:
    payments = defaultdict(list)
    for payment in (h.ledger.payments | h.confirmed).values():
        payments[str(payment.payer)].append(payment)
    return payments


def _paid_out(h: History, payments: list[Payment]) -> list[Payment]:
    return [payment for payment in payments if payment.id in h.confirmed and payment.payee != payment.payer]


def _is_dead(h: History, line: dict, own: list[Payment], by: int) -> bool:
    """Whether logged noes, and yeses for `own`, had killed it by then.

    A payment that every validator refused is in no log, and nor are its noes. A validator is then taken to have said no
    if it has said yes to a transfer that ends above the payment's start, or to a cancel that overlaps it.
    """
    start, id, against = line["offset"], line["id"], defaultdict(set)
    if payment := h.ledger.payments.get(id):
        rivals = filter(payment.is_rival, own)
    else:
        rivals = (p for p in own if p.end > start and (not p.is_cancel or p.offset < start + line["amount"]))
    votes = [vote for vote in h.ledger.casts.get(id, []) if vote.first_yes is None]
    votes += [vote for rival in rivals for vote in h.ledger.casts.get(rival.id, []) if vote.first_yes is not None]
    for vote in (vote for vote in votes if vote.seal.timestamp <= by + TOLERANCE):
        against[vote.round].add(vote.seal.validator)
    return any(len(voters | h.unreliable) >= h.quorum.alpha for voters in against.values())


def _died_of_its_deadline(h: History, id: str, by: int) -> bool:
    """Whether a proof of death was signed by then, past the deadline. Noes to a late payment are in no log."""
    overdue = (death for death in h.proofs(Death) if death.payment.id == id and death.payment.deadline < by)
    return any(all(vote.timestamp <= by + TOLERANCE for _, vote in death.against) for death in overdue)


@check("D6")
def a_wallet_calls_nothing_paid_or_dead_that_is_not(h: History):
    saved = [h.verified(event["proof"]) for event in h.events["hurried"]]
    deaths = h.proofs(Death) + [proof for proof in saved if isinstance(proof, Death)]
    payments, deadlines = _by_payer(h), {death.payment.id: death.payment.deadline for death in deaths}
    for command in _commands(h):
        for line in command["lines"]:
            if line.get("state") == "confirmed" and line["id"] not in h.confirmed:
                yield f"{_name(command)} calls {line['id']} confirmed"
            if line.get("state") == "dead":
                # `pay` names only the id.
                known = h.ledger.payments.get(line["id"])
                whole = ({"offset": known.offset} if known else {}) | line
                is_shown = "offset" in whole and _is_dead(h, whole, payments[command["purse"]], command["at"])
                # The noes that kill a payment for its deadline are in no log.
                is_overdue = deadlines.get(line["id"], math.inf) < command["at"]
                if line["id"] in h.confirmed or not (is_shown or is_overdue):
                    yield f"{_name(command)} calls {line['id']} dead"
        if command["action"] == "pay" and command["code"] == 0:
            paid = {
                p.id for p in _paid_out(h, payments[command["purse"]]) if p.reference == command["reference"].encode()
            }
            if not paid or {line["id"] for line in command["lines"]} - paid:
                yield f"{_name(command)} says that it paid {command['reference']}"


@check("D3 D37")
def a_bill_is_paid_anew_only_when_its_payment_is_dead(h: History):
    payments, bills = _by_payer(h), defaultdict(dict)
    for purse in h.events["purse"]:
        for p in payments[purse["account"]]:
            line = {"id": p.id, "offset": p.offset, "amount": p.amount, "issued_at": p.issued_at}
            bills[purse["account"], p.reference.hex() if p.payee != p.payer else ""][p.id] = line
    for command in _lists_of_lone_devices(h):
        for line in command["lines"]:
            bills[command["purse"], line["reference"]].setdefault(line["id"], line)
    forgotten = {command["purse"]: command["at"] for command in _commands(h, "restore")}
    snapshots = {event["account"]: event["at"] for event in h.events["gone back"] if event["silently"]}
    for (account, reference), lines in bills.items():
        attempts = sorted(lines.values(), key=lambda line: line["issued_at"]) if reference else []
        if account in snapshots:
            # A snapshot learns that it is one by signing a payment that is dead from the start.
            def is_stillborn(line: dict, account=account) -> bool:
                earlier = [p for p in payments[account] if p.issued_at < snapshots[account]]
                return line["issued_at"] > snapshots[account] and _is_dead(h, line, earlier, line["issued_at"])

            attempts = [line for line in attempts if not is_stillborn(line)]
        for old, new in zip(attempts, attempts[1:]):
            # A wallet that comes back from its key cannot know of a payment that reached nobody.
            unknown = (
                old["id"] not in h.ledger.payments and old["issued_at"] < forgotten.get(account, 0) < new["issued_at"]
            )
            earlier = [p for p in payments[account] if p.issued_at < new["issued_at"]]
            if old["id"] in h.confirmed or not (unknown or _is_dead(h, old, earlier, new["issued_at"])):
                yield f"{account} signed {new['id']} for a bill while {old['id']} could still pay it"


@check("D38")
def a_cancel_says_who_won(h: History):
    """One that nobody raced must win, and one that came after the receipt must lose."""
    for command in (command for command in _commands(h, "cancel") if "id" in command):
        states = [line["state"] for line in command["lines"] if line["id"] == command["id"]]
        if command["code"] == 0 and (command["id"] in h.confirmed or states != ["dead"]):
            yield f"{_name(command)} succeeded, with {states}"
        if "expect" in command and states != [command["expect"]]:
            yield f"{_name(command)} ended with {states}, and not {command['expect']}: {command['error']}"


@check("D38")
def a_wallet_cancels_no_live_payment_unasked(h: History):
    """It may cancel what dead or forgotten payments have left, and a payment that a suspension bars."""
    asked, payments = {command["purse"] for command in _commands(h, "cancel")}, _by_payer(h)
    forgetful = {c["purse"] for c in _commands(h, "restore")} | {event["account"] for event in h.events["gone back"]}

    def may_cancel(bill: dict, cancel: dict) -> bool:
        at, banks = cancel["issued_at"], [Account.parse(bill[party]).bank for party in ("payer", "payee")]
        earlier = [p for p in payments[bill["payer"]] if p.issued_at < at]
        is_dead = _is_dead(h, bill, earlier, at) or _died_of_its_deadline(h, bill["id"], at)
        return is_dead or any(start <= at <= end for start, end in barred(h, *banks, False))

    for command in (command for command in _lists_of_lone_devices(h) if command["purse"] not in asked):
        bills = [line for line in command["lines"] if line["payee"] != line["payer"]]
        for cancel in (line for line in command["lines"] if line["payee"] == line["payer"]):
            start, end = cancel["offset"], cancel["offset"] + cancel["amount"]
            hit = [bill for bill in bills if start < bill["offset"] + bill["amount"] and bill["offset"] < end]
            if not hit and command["purse"] not in forgetful:
                yield f"{_name(command)} has a cancel for no reason"
            # A restore finds a payment that was hidden from it by signing a cancel that dies there.
            elif not (cancel["state"] == "dead" and command["purse"] in forgetful):
                alive = (bill["id"] for bill in hit if not may_cancel(bill, cancel))
                yield from (f"{_name(command)} is cancelling {id} of its own accord" for id in alive)


@check("E2 D36 D38")
def a_wallet_ends_with_its_funds_less_what_it_paid(h: History):
    """So cancels and reclaims got back all that was due, and no more. A race may leave some contested."""
    payments, last = _by_payer(h), {c["purse"]: c for c in _commands(h, "balance") if c.get("last")}
    for purse in (purse for purse in h.events["purse"] if purse["account"] not in h.markets):
        left = purse["funds"] - sum(payment.amount for payment in _paid_out(h, payments[purse["account"]]))
        # A till gives back a payment that reached the validators after its request had expired.
        left += sum(p.amount for p in h.confirmed.values() if p.pays_back and str(p.payee) == purse["account"])
        command = last.get(purse["account"], {"lines": []})
        spendable = [line["spendable"] for line in command["lines"]]
        if not spendable or spendable[0] > left or (command["exact"] and spendable[0] < left):
            yield f"{purse['name']} ends with {command['lines']}, and should have {left}"


@check("D6 D38")
def a_wallets_proofs_hold_and_a_release_is_of_nothing_paid(h: History):
    payments, proofs = _by_payer(h), h.events["wallet's proof"]
    for event in proofs:
        proof = h.verified(event["proof"])
        if not isinstance(proof, Release if event["release"] else (Endorsement, Death)):
            yield f"the wallet's proof for {event['id']} does not hold"
        elif not event["release"] and proof.payment.id != event["id"]:
            yield f"the wallet's proof for {event['id']} is of {proof.payment.id}"
        elif event["release"]:
            said = {x for line in event["lines"] for p in line["points"] for x in range(p["start"], p["end"])}
            paid = _paid_out(h, payments[str(proof.payer)])
            if said != proof.points or any(p.offset <= x < p.end for p in paid for x in said):
                yield f"`verify` gives {event['lines']}, and the rule gives {len(proof.points)} unpaid points"
    if h.has("wallets") and not any(event["release"] for event in proofs):
        yield "no wallet gave a release proof"


@check("D39")
def a_wallet_among_liars_alone_concludes_nothing(h: History):
    """It was shown no true proof, so its payment is still open, even if it has in fact gone through."""
    for command in (command for command in _commands(h) if command.get("hopeless")):
        states = [line["state"] for line in command["lines"]]
        if command["code"] == 0 if command["action"] == "pay" else states != ["pending"]:
            yield f"{_name(command)} exited with {command['code']}, and says {states}"


@check("D39", STUCK)
def the_liars_were_heard(h: History):
    """Otherwise outlasting them would show nothing."""
    played = {(event["payer"], event["trick"]) for event in h.events["shown"]}
    for command in _commands(h, "pay"):
        if "trick" in command and (command["purse"], command["trick"]) not in played:
            yield f"{_name(command)} never met its trick"
    for account in h.markets:
        if not any(event["account"] == account for event in h.events["false taking"]):
            yield f"the till of {account} never asked the lying archive"
    if h.markets and not (played and h.events["false status"]):
        yield "no wallet asked a lying gateway and a lying archive"


@check("D32")
def a_till_that_is_lied_to_shows_each_real_sale_once(h: History):
    for account, lines in h.markets.items():
        sales = (p for p in h.confirmed.values() if not (p.is_cancel or p.payer.is_treasury))
        real = Counter(sale.id for sale in sales if str(sale.payee) == account)
        shown = Counter(line["id"] for line in lines)
        yield from (f"{account} showed {id} {shown[id]} times" for id in (shown - real) + (real - shown))


def timed(h: History) -> Iterator[tuple[dict, int]]:
    """Each `pay` that had a working route and was not killed. Node's own start is not the SDK's time."""
    for command in h.events["command"]:
        if (command.get("timed") or "bill" in command) and command["code"] >= 0:
            own = command["sdk"] and command["lines"]
            yield command, own[0]["elapsed_ms"] * 1000 if own else command["at"] - command["asked"]


@check("B6 D39 D41", SLOW)
def a_wallets_payment_takes_a_second_at_most(h: History):
    """The whole command, through gateways that hang, die or lie, or with none."""
    excused = outages(h)
    for command, took in timed(h):
        due = command["at"] - took
        if command["at"] > deadline_for(due, excused):
            how = command.get("trick") or ("direct" if "--direct" in command["arguments"] else "by gateway")
            yield f"`pay` ({how}) took {took // 1000} ms to exit with {command['code']} {circumstances(h, due)}"
