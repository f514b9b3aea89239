"""Those who use the network: banks' operators, payers and merchants. They keep their own records, which no fault touches."""

import base64
import itertools
import random
import re
import threading
import time
from dataclasses import dataclass, field

from blackbox.protocol.account import Account
from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey

from .network import Net, Node, begin, call, note, together, until
from .wallets import Rust, Sdk, Wallet, sdk_dist

FUNDS = 1_000_000


class Operator:
    """`orders` has every opening and deposit that was ever sent, even with no answer, and `taken` those that ever got a 200."""

    def __init__(self, bank: Node):
        self.bank, self.orders, self.taken, self.highest, self.falls = bank, [], set(), {}, []
        self.token = (bank.home / "bank.token").read_text().strip()

    def send(self, account: str, name: str | None, amount: int) -> bool:
        path, body = (f"/deposits/{name}", {"amount": str(amount)}) if name else ("", None)
        if is_taken := call("PUT", f"{self.bank.http}/v1/accounts/{account}{path}", body, self.token)[0] == 200:
            self.taken.add((account, name, amount))
        return is_taken

    def order(self, account: str, name: str | None = None, amount: int = 0) -> bool:
        self.orders.append((account, name, amount))
        is_done = self.send(account, name, amount)
        note(f"{self.bank.name} is told {account} {name} {amount}: {is_done}")
        return is_done

    def repeat_all(self, seconds: float) -> bool:
        return self._repeat(set(self.orders), seconds)

    def repeat_unanswered(self, seconds: float) -> bool:
        """No other is repeated, so that the count still finds an order that the bank took and then lost."""
        note(f"{self.bank.name} has not taken {(waiting := set(self.orders) - self.taken)}")
        return self._repeat(waiting, seconds)

    def _repeat(self, waiting: set, seconds: float) -> bool:
        """Openings first, since a deposit needs its account."""

        def repeat() -> bool:
            for are_deposits in (False, True):
                together(lambda it: self.send(*it) and waiting.discard(it), [it for it in waiting if bool(it[1]) == are_deposits])
            return not waiting

        return until(repeat, seconds)

    def say(self, word: str) -> int:
        status = call("POST", f"{self.bank.http}/v1/recovery/{word}", None, self.token)[0]
        note(f"{self.bank.name} is told {word}: {status}")
        return status

    def restore(self, seconds: float) -> bool:
        """The steps of "Restoring a bank". Older programs answer 404 to those that they lack."""
        ask = lambda: call("GET", f"{self.bank.http}/v1/recovery", None, self.token)
        if not (answer := until(lambda: (it := ask())[0] in (200, 404) and it, seconds, 0.3)):
            return False
        query = "" if (number := answer[1].get("restore")) is None else f"?restore={number}"
        return self.repeat_all(seconds) and until(lambda: self.say(f"complete{query}") in (200, 404), seconds, 0.3)

    def accounts(self) -> set[str]:
        return {account for account, _, _ in self.orders}

    def deposited(self, account: str) -> int:
        return sum(amount for whose, _, amount in self.orders if whose == account)

    def look(self, account: str) -> dict | None:
        """Notes a limit that is lower than an earlier one, with no `horizon` to say so."""
        before = self.highest.get(account, 0)
        status, state = call("GET", f"{self.bank.http}/v1/accounts/{account}", timeout_s=2)
        if status != 200:
            return None
        self.highest[account] = max(self.highest.get(account, 0), limit := int(state["limit"]))
        if limit < before and state.get("horizon") is None:
            self.falls.append(f"{self.bank.name} gave {account} a limit of {before}, and then of {limit} with no horizon")
            note(f"{self.falls[-1]}: {state}")
        return state


@dataclass
class Sale:
    """A request. `outcomes` has each that the till gave, as the paying id or "expired"."""

    shop: Wallet
    label: str
    amount: int
    reference: str
    outcomes: list[str] = field(default_factory=list)
    # What the till said when it was last asked. It is "forgotten" if the label then opened another request.
    state: str = "open"


class Passer:
    """One of a crowd that makes load. It signs its own payments, and sends each until it has the receipt."""

    def __init__(self, net: Net, operator: Operator):
        self.net, self.key, self.spent, self.receipts = net, SecretKey(), 0, {}
        self.account = Account(operator.bank.index, self.key.public)
        operator.order(str(self.account))
        operator.order(str(self.account), "first", FUNDS)
        operator.repeat_all(60)
        state = until(lambda: operator.look(str(self.account)), 60)
        self.allowance = {"limit": int(state["limit"]), "allowance": bytes.fromhex(state["signature"])}

    def pay(self, rng: random.Random, payee: Account) -> Payment:
        terms = dict(
            offset=self.spent, amount=rng.randrange(1, 20), floor=0, issued_at=time.time_ns() // 1000, reference=b"%d" % self.spent
        )
        payment = Payment.signed(self.net.network, self.key, payer=self.account, payee=payee, **terms, **self.allowance)
        body, self.spent = {"payment": base64.b64encode(payment.encode()).decode()}, payment.end
        if receipt := until(lambda: call("POST", f"{rng.choice(self.net.gateways).http}/v1/payments", body)[1].get("receipt"), 120):
            self.receipts[payment.id], self.last = receipt, payment
        return payment


class Town:
    """Four payers and four shops, half of them on the SDK, and accounts that are opened late or never."""

    def __init__(self, net: Net, seed: int, network=None, mirrors: bool = True):
        self.net, self.seed, self.is_closed = net, seed, threading.Event()
        self.operators = [Operator(bank) for bank in net.banks]
        network, kinds = network or net.file, (Rust, Sdk)
        sdk_dist()
        self.payers = [kinds[n % 2](f"payer-{n}", n // 2, network) for n in range(4)]
        self.shops = [kinds[n % 2](f"shop-{n}", (n + n // 2) % 2, network, True, mirrors and n >= 2) for n in range(4)]
        self.latecomers = [Rust(f"latecomer-{n}", n % 2, network) for n in range(6)]
        self.wallets = self.payers + self.shops
        self.bills = {payer: [] for payer in self.payers}
        self.paid = {payer: [] for payer in self.payers}
        self.sales: dict[str, Sale] = {}
        self.finished: set[str] = set()
        # What any wallet has said of a payment.
        self.claims: set[tuple[str, str, str]] = set()
        # The share of payments that are cancelled if they time out, and whether the archives have a horizon.
        self.cancels = 0.3
        self.numbers, self.threads, self.crowd = itertools.count(), [], []
        for wallet in self.wallets:
            operator = self.operators[wallet.bank]
            operator.order(wallet.account)
            operator.order(wallet.account, "first", FUNDS)
            wallet.on_taking, wallet.on_answer = self.hear_taking, lambda answer, name=wallet.name: self.hear_answer(name, answer)
        if not all(operator.repeat_all(60) for operator in self.operators):
            raise RuntimeError("the accounts were not opened")

    def keep(self, name: str, step, *arguments, rest_s: float) -> None:
        """Repeats a step until the town closes, with its own stream of chance."""
        rng = random.Random(f"{self.seed} {name}")

        def repeat():
            while not self.is_closed.wait(rng.expovariate(1 / rest_s)):
                step(rng, *arguments)

        self.threads.append(begin(repeat))

    def open(self, pace: float = 1) -> None:
        for payer in self.payers:
            self.keep(payer.name, self.pay, payer, rest_s=0.2 / pace)
        for shop in self.shops:
            self.keep(f"{shop.name} sells", self.sell, shop, rest_s=1.5 / pace)
            self.keep(f"{shop.name} asks", self.review, shop, rest_s=0.4 / pace)
        for operator in self.operators:
            self.keep(f"{operator.bank.name} orders", self.bank, operator, rest_s=4)
            self.keep(f"{operator.bank.name} looks", lambda rng, it: it.look(rng.choice(sorted(it.accounts()))), operator, rest_s=0.03)

    def add_crowd(self, per_second: float) -> None:
        def pay(rng: random.Random, passer: Passer) -> None:
            payment = passer.pay(rng, rng.choice([it.account for it in self.crowd if it is not passer]))
            self.claims.add(("a passer", payment.id, "confirmed"))

        self.crowd = [Passer(self.net, self.operators[n % 2]) for n in range(8)]
        for number, passer in enumerate(self.crowd):
            self.keep(f"passer-{number}", pay, passer, rest_s=len(self.crowd) / per_second)

    def close(self) -> None:
        self.is_closed.set()
        while self.threads:
            self.threads.pop().join()

    def bank(self, rng: random.Random, operator: Operator) -> None:
        """The last two latecomers never come."""
        late = [it for it in self.latecomers[:-2] if it.bank == operator.bank.index and it.account not in operator.accounts()]
        if late and rng.random() < 0.3:
            operator.order(late[0].account)
        else:
            account = rng.choice([it.account for it in self.wallets if it.bank == operator.bank.index])
            operator.order(account, f"wire-{next(self.numbers)}", rng.randrange(1, 5000))

    def pay(self, rng: random.Random, payer: Wallet) -> None:
        """A new bill, or several at once, or a recent one again, which is always safe."""
        bills, roll = self.bills[payer], rng.random()
        if roll < 0.25 and bills:
            chosen = [rng.choice(bills[-12:])]
        else:
            for _ in range(count := rng.randrange(2, 6) if roll > 0.88 else 1):
                self.new_bill(rng, payer, rng.randrange(1, 500))
            chosen = bills[-count:] + rng.sample(bills[-12:], count > 1)
        wants_to_cancel = rng.random() < self.cancels

        def pay(bill):
            answer = payer.ask(bill[0], 2, **bill[1])
            if answer.get("state") == "confirmed" and bill not in self.paid[payer]:
                self.paid[payer].append(bill)
            if "error" in answer and answer.get("id") and wants_to_cancel:
                payer.ask("cancel", 2, id=answer["id"])

        together(pay, chosen)

    def new_bill(self, rng: random.Random, payer: Wallet, amount: int) -> tuple[str, dict]:
        payee = rng.choice([it.account for it in self.payers + self.latecomers if it is not payer])
        self.bills[payer].append(bill := ("pay", {"to": payee, "amount": amount, "reference": f"bill-{next(self.numbers)}"}))
        return bill

    def repeat_bills(self, rng: random.Random, payer: Wallet) -> None:
        """Someone who is unsure of what a wallet has paid goes through the last bills again, in any order.

        A large bill may come first. If it is signed, the next lies above all that the wallet has forgotten, and meets no rival.
        """
        recent = self.paid.get(payer, [])[-5:] + self.bills.get(payer, [])[-2:]
        first = [self.new_bill(rng, payer, rng.randrange(5000, 20_000))] if recent and rng.random() < 0.6 else []
        for order, bill in first + rng.sample(recent, min(len(recent), rng.randrange(6))):
            payer.ask(order, 1, **bill)

    def sell(self, rng: random.Random, shop: Wallet) -> None:
        """Nobody pays, or one, or two or three do: some at once, some late, and some the wrong amount."""
        amount, expires_s = rng.randrange(100, 900), rng.randrange(2, 7)
        sale, answer = self.ask_till(shop, f"order-{next(self.numbers)}", amount, expires_s, 0)

        def come(payer: Wallet, after_s: float, bill: tuple) -> None:
            if not self.is_closed.wait(after_s):
                if "has expired" not in payer.ask(bill[0], 2, **bill[1]).get("error", ""):
                    self.bills[payer].append(bill)

        for payer in rng.sample(self.payers, rng.choice([0, 1, 1, 1, 2, 2, 3])) if sale else ():
            by_hand = {"to": shop.account, "amount": amount + (rng.random() < 0.3), "reference": sale.reference}
            bill = ("pay", by_hand) if rng.random() < 0.35 else ("pay_request", {"uri": answer["uri"]})
            self.threads.append(begin(come, payer, rng.choice([0, rng.uniform(0, expires_s), expires_s + rng.uniform(-0.3, 1)]), bill))

    def review(self, rng: random.Random, shop: Wallet) -> None:
        if sales := [it for it in list(self.sales.values()) if it.shop is shop and it.state != "forgotten"]:
            sale = rng.choice(sales[-8:])
            self.follow_up(sale)
            if sale.state == "paid" and rng.random() < 0.15:
                # Any three of them would be too much.
                shop.ask(
                    "refund",
                    2,
                    payment=sale.outcomes[0 if sale.outcomes[0] != "expired" else -1],
                    amount=sale.amount * 2 // 5,
                    number=rng.randrange(1, 5),
                )

    def follow_up(self, sale: Sale) -> None:
        """Asks how a request has ended."""
        found, answer = self.ask_till(sale.shop, sale.label, sale.amount, 1, 15 if self.is_closed.is_set() else 1)
        if found and found is not sale:
            sale.state = "forgotten"
        if self.is_closed.is_set() and (sale.state == "forgotten" or sale.state in ("paid", "expired") and "error" not in answer):
            self.finished.add(sale.reference)

    def ask_till(self, shop: Wallet, label: str, amount: int, expires_s: int, patience_s: int) -> tuple[Sale | None, dict]:
        answer = shop.ask("request", patience_s, label=label, amount=amount, expires_s=expires_s)
        if "state" not in answer:
            return None, answer
        sale = self.sales.setdefault(answer["reference"], Sale(shop, label, amount, answer["reference"]))
        if answer["state"] in ("paid", "expired"):
            sale.outcomes.append(answer.get("id") or "expired")
        sale.state = answer["state"]
        return sale, answer

    def hear_taking(self, taking: dict) -> None:
        sale = self.sales.get(bytes.fromhex(taking["reference"]).decode(errors="replace"))
        self.claims.add(("a till", taking["id"], "confirmed"))
        if sale and taking["disposition"] == "paid" and taking["id"] not in sale.outcomes:
            note(f"{sale.shop.name} takes {taking['id']} as paying {sale.reference}")
            sale.outcomes.append(taking["id"])

    def hear_answer(self, name: str, answer: dict) -> None:
        if answer.get("state") in ("confirmed", "dead"):
            self.claims.add((name, answer["id"], answer["state"]))
        elif dead := re.search(r"payment (\w{64}) (is dead|can never)", answer.get("error", "")):
            self.claims.add((name, dead[1], "dead"))

    def pay_again(self) -> None:
        """Once the faults are over, each payer goes through its recent bills, and every wallet is restored."""

        def finish(wallet: Wallet) -> None:
            for order, bill in self.bills.get(wallet, [])[-10:]:
                wallet.ask(order, 5, **bill)
            until(lambda: "error" not in wallet.ask("restore", 10), 15, 1)

        together(finish, self.wallets)

    def tidy_up(self) -> dict[str, int | None]:
        """All that the documents leave to wallets' owners. Returns what each account can spend."""
        balances = {}

        def tidy(wallet: Wallet) -> None:
            together(
                self.follow_up,
                [it for it in list(self.sales.values()) if it.shop is wallet and it.reference not in self.finished],
            )
            wallet.ask("resume")
            wallet.ask("reclaim")
            balances[wallet.account] = wallet.ask("balance").get("spendable")

        together(tidy, self.wallets)
        return balances
