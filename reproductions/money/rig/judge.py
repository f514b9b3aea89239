"""Where the money is in the end. It judges outcomes only: the confirmed payments, the banks' books, and what people were told.

Each check yields what is wrong. A finding that begins with KNOWN has exactly the shape of one of the README's known issues.
"""

import base64
import itertools
import json
import time
from collections import Counter, defaultdict

from blackbox.protocol.account import Account
from blackbox.protocol.payment import Payment
from blackbox.protocol.wire import decode

from .network import FOLDER, Bug, call, note, tallyline
from .people import Town

KNOWN = "known: "


class Unreadable(Exception):
    pass


class Log:
    """Every payment from or to the town's accounts, as an honest archive lists it. An `earlier` log has those that it has lost."""

    def __init__(self, town: Town, earlier: "Log | None" = None, archive: int = 1):
        net, accounts = town.net, {it.account for it in town.latecomers}.union(*(it.accounts() for it in town.operators))
        self.payments: dict[str, Payment] = dict(earlier.payments if earlier else {})
        self.states: dict[str, str] = dict(earlier.states if earlier else {})
        for account, direction in ((account, it) for account in sorted(accounts) for it in ("outgoing", "incoming")):
            url = cursor = f"{net.archives[archive].http}/v1/accounts/{account}/payments?limit=500&direction={direction}"
            while cursor:
                status, page = call("GET", cursor, timeout_s=20)
                if status != 200:
                    raise Unreadable(f"archive-{archive} answers {status} {page}")
                for item in page["payments"]:
                    self.add(decode(base64.b64decode(item["payment"]), lambda d: Payment.decode(net.network, d)), item["state"])
                cursor = page["next"] and f"{url}&cursor={page['next']}"
        # Those that moved money: cancels do not.
        self.paid = [it for id, it in self.payments.items() if self.states[id] == "confirmed" and it.payer != it.payee]
        self.pay_backs = defaultdict(list)
        for payment in self.paid:
            if payment.pays_back:
                self.pay_backs[payment.pays_back.id].append(payment)

    def add(self, payment: Payment, state: str) -> None:
        if self.states.get(payment.id) != "confirmed":
            self.payments[payment.id], self.states[payment.id] = payment, state

    def returned(self, id: str) -> int:
        return sum(it.amount for it in self.pay_backs[id])

    def is_returned_by_the_bank(self, payment: Payment) -> bool:
        return any(it.payer != payment.payee for it in self.pay_backs[payment.id])

    def is_sent_back(self, id: str) -> bool:
        """As unwanted, and not as a refund."""
        return any(it.pays_back.number == 0 for it in self.pay_backs[id])


def bills(log: Log, town: Town):
    for (payer, _, reference), count in Counter((it.payer, it.payee, it.reference) for it in log.paid).items():
        if count > 1:
            name = reference.hex()[:10] if reference[:1] == b"\xff" else reference.decode()
            yield f"a bill was paid twice: {name}, {count} times by {name_of(town, payer)}"
    for payment in log.paid:
        if log.returned(payment.id) > payment.amount:
            yield f"too much went back: {log.returned(payment.id)} of {payment.amount}, for {payment.id}"
    for who, id, state in sorted(town.claims):
        if (log.states.get(id) == "confirmed") != (state == "confirmed"):
            yield f"a wallet was wrong: {who} called {id} {state}, and it is {log.states.get(id)}"


def sales(log: Log, town: Town):
    naming = defaultdict(list)
    for payment in log.paid:
        naming[str(payment.payee), payment.reference].append(payment)
    for sale in list(town.sales.values()):
        shop, outcomes = sale.shop, list(dict.fromkeys(sale.outcomes))
        payments, what = naming[shop.account, sale.reference.encode()], f"{sale.reference} at {shop.name}"
        right = [it.id for it in payments if it.amount == sale.amount]
        for id in set(outcomes) - {"expired"}:
            if id not in right:
                yield f"a request was paid by no right payment: {what}, by {id}"
            elif log.is_sent_back(id):
                yield f"a request was paid by money that went back: {what}, by {id}"
        if len(outcomes) > 1 or sale.state == "forgotten":
            change = "was forgotten" if sale.state == "forgotten" else f"ended as {' and '.join(it[:8] for it in outcomes)}"
            yield f"a till changed its answer: {what} {change}"
        if sale.state in ("open", "undecided"):
            yield f"a request never ends: {what} is {sale.state}"
        elif sale.state != "forgotten":
            for payment in payments:
                if payment.id not in outcomes and log.returned(payment.id) < payment.amount:
                    yield f"a payment is neither a sale nor returned: {payment.id}, for {what}"


def books(log: Log, town: Town, balances: dict[str, int | None]):
    """Every account's limit is its deposits, what it has kept, and what it had used for nothing. So no money was made or lost."""
    for operator in town.operators:
        deposits = {name for _, name, _ in operator.orders}
        for account in sorted(operator.accounts()):
            name, whose = name_of(town, account), Account.parse(account)
            if not (state := operator.look(account)):
                yield f"an account is gone: {name}"
                continue
            incoming = [it for it in log.paid if it.payee == whose]
            # After a skip, the operator deposits what the bank holds, under each payment's id.
            kept = sum(it.amount for it in incoming if not log.is_returned_by_the_bank(it) and it.id not in deposits)
            deposited, limit = operator.deposited(account), int(state["limit"])
            if int(state["deposited"]) != deposited:
                yield f"deposits are wrong: {name} has {state['deposited']} of {deposited}"
            if (received := int(state["received"])) != kept:
                kind = "a payment was both credited and returned" if received > kept else "a payment is neither credited nor returned"
                yield f"{kind}: {name} has received {received}, and has kept {kept}"
            own = [it for it in log.payments.values() if it.payer == whose]
            funds = deposited + kept - sum(it.amount for it in log.paid if it.payer == whose)
            # The line above every known payment is all that the account can ever spend.
            left = limit - max((it.end for it in own), default=0)
            if (allowed := left + operator.highest[account] - limit) > funds:
                yield f"money was made: {name} owns {funds}, and its bank has let it spend {allowed}"
            elif (spendable := balances.get(account, left)) != funds:
                stuck = sum(it.amount for it in own if log.states[it.id] == "contested")
                if spendable is not None and 0 < funds - spendable <= stuck:
                    yield KNOWN + f"a split vote holds money: {funds - spendable} of {name}"
                else:
                    yield f"a balance is wrong: {name} owns {funds}, its wallet says {spendable}, its bank leaves {left}, and {stuck} is contested"
        for fall in operator.falls[:1]:
            yield f"a limit fell: {fall}"
    opened = {account for operator in town.operators for account in operator.accounts()}
    for payment in log.paid:
        if str(payment.payee) not in opened and log.returned(payment.id) < payment.amount:
            yield f"a payment to no account has not gone back: {payment.id}"


def statement(log: Log, town: Town, *options):
    """It comes from the validators' signed logs, so this also shows that the archive's lists were whole."""
    done = tallyline("settle", "--network", town.net.file, "--statements", FOLDER / "statements", "--json", *options)
    if done.returncode:
        yield f"there is no statement: {done.stderr.strip()[-300:]}"
        return
    owed = Counter()
    for file in (FOLDER / "statements").glob("statement-*.json"):
        for position in json.loads(file.read_text())["positions"]:
            owed[position["bank"]] += int(position["received"]) - int(position["paid"])
    for payment in log.paid:
        owed[payment.payer.bank] += payment.amount
        owed[payment.payee.bank] -= payment.amount
    if any(owed.values()):
        yield f"the statements differ from the payments: by {dict(owed)}"


def name_of(town: Town, account) -> str:
    return next((it.name for it in town.wallets + town.latecomers if it.account == str(account)), str(account))


def reconcile(town: Town, patience_s: float = 60, earlier: Log | None = None) -> str:
    """Lets the town finish, until nothing is wrong and nothing moves any more. What is wrong when patience ends is a bug."""
    town.pay_again()
    net, deadline, before = town.net, time.monotonic() + patience_s, None
    for round in itertools.count(1):
        balances = town.tidy_up()
        try:
            log = Log(town, earlier)
            findings = [*bills(log, town), *sales(log, town), *books(log, town, balances)]
        except Unreadable as error:
            log, findings = None, [f"the history cannot be read: {error}"]
        note(f"findings: {findings}")
        is_sound = all(it.startswith(KNOWN) for it in findings)
        if is_sound and log.states == before or round > 4 and time.monotonic() > deadline:
            break
        before = log and log.states
        time.sleep(1)
    findings += statement(log, town, *["--skip-lost-history"] * bool(earlier)) if log else []
    for node in net.all():
        node.stop()
    findings += [f"a crash: {it}" for each in net.all() + town.wallets for it in each.crashes[:1]]
    print(*findings, sep="\n")
    kinds = Counter(it.removeprefix(KNOWN).partition(":")[0] for it in findings if not it.startswith(KNOWN))
    if kinds:
        raise Bug("; ".join(f"{kind} ({count})" for kind, count in kinds.items()))
    known = Counter(it.removeprefix(KNOWN).partition(":")[0] for it in findings)
    counts = f"{len(log.paid)} payments, {sum(map(len, log.pay_backs.values()))} pay-backs, {sum(it[2] == 'dead' for it in town.claims)} dead, {len(town.sales)} requests"
    return f"the money adds up, after {counts}" + "".join(f"; known issue: {kind} ({count})" for kind, count in known.items())
