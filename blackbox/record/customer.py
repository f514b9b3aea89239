"""An account that the checker signs for itself, and its dealings with its bank."""

import asyncio
import os
import tomllib

from ..journal import OVERTIME_S, SECOND, now
from ..protocol.account import Account
from ..protocol.allowance import Allowance
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from .http import Answer, call
from .session import Session

ANSWER_S = 2


async def ask_bank(session: Session, account: str, method="GET", path="", body=None, **notes) -> Answer:
    bank = Account.parse(account).bank
    asked = now()
    url = f"{session.network.banks[bank]}/v1/accounts/{account}{path}"
    token = None if notes.get("stranger") else session.tokens[bank]
    answer = await call(method, url, body, token, timeout_s=ANSWER_S + OVERTIME_S * notes.get("last", 0))
    if (method, path, answer.status) == ("GET", "", 503) and not notes.get("last"):
        # While most archives are away the operator is refused, unless it asks for what the books have so far. The last
        # read of an account gets no second try, so a bank that goes on refusing is seen.
        answer = await call(method, f"{url}?fresh=false", body, token, timeout_s=ANSWER_S)
    if notes.get("last"):
        session.finished_accounts.add(account)
        session.journal.note_if_overdue(f"an answer of bank {bank}", asked + ANSWER_S * SECOND)
    session.journal.write("bank", account=account, asked=asked, **vars(answer), **notes)
    return answer


async def insist(session: Session, account: str, *request, **notes) -> dict:
    while (answer := await ask_bank(session, account, *request, **notes)).status != 200:
        await asyncio.sleep(0.2)
    return answer.body


async def change(session: Session, account: str, method: str, path: str, body: dict | None = None) -> dict:
    """Unfreezes an account, or gives it a key or a limit, over its present generation."""
    generation = (await insist(session, account))["generation"]
    return await insist(session, account, method, f"{path}?replaces={generation}", body)


async def deposit(session: Session, account: str, name: str, amount: int) -> dict:
    await insist(session, account, "PUT")
    session.journal.write("deposit", account=account, name=name, amount=amount)
    return await insist(session, account, "PUT", f"/deposits/{name}", {"amount": str(amount)}, deposit=name)


async def withdraw(session: Session, account: str, name: str, amount: int) -> None:
    session.journal.write("withdrawal", account=account, name=name, amount=amount)
    await insist(session, account, "PUT", f"/withdrawals/{name}", {"amount": str(amount)})


class Customer:
    def __init__(self, session: Session, key: SecretKey | None = None, bank: int | None = None):
        self.session = session
        self.key = key or SecretKey()
        banks = [bank for bank in sorted(session.tokens or session.bank_keys) if bank < session.network.founders]
        self.account = Account(session.random.choice(banks) if bank is None else bank, self.key.public)
        self.offset = 0
        self.allowance = Allowance(0)
        # Unless told, all of its payments are of one run, and so may be sent in any order.
        self.run = os.urandom(16)

    @property
    def limit(self) -> int:
        return self.allowance.limit

    def allowance_with_floor(self, floor: int) -> Allowance | None:
        """A bank waits an hour before it raises a floor, so this needs the bank's key."""
        bank, file = self.session.bank_keys.get(self.account.bank), self.session.keys / f"bank-{self.account.bank}.key"
        if file.exists():
            bank = SecretKey(bytes.fromhex(tomllib.loads(file.read_text())["signing"]))
        if not bank:
            return None
        self.session.learn_keys()
        later = self.session.network.later_bank_keys.items()
        term = next((term for (_, term), key in later if key == bank.public), 0)
        return self.allowance._replace(floor=floor, term=term).signed(self.session.network, bank, self.account)

    async def open(self, amount: int = 0) -> "Customer":
        if bank := self.session.bank_keys.get(self.account.bank):
            self.allowance = Allowance(amount).signed(self.session.network, bank, self.account)
            return self
        name = str(self.account)
        opening = deposit(self.session, name, "opening", amount) if amount else insist(self.session, name, "PUT")
        self._take(await opening)
        return self

    async def refresh(self) -> None:
        self._take(await insist(self.session, str(self.account)))

    def _take(self, standing: dict) -> None:
        self.allowance = Allowance.from_json(standing)

    def claim(self, amount: int) -> int:
        """The offset of the next `amount` of the account's line."""
        self.offset += amount
        return self.offset - amount

    def sign(self, payee: Account, offset: int, amount: int, network=None, **changes) -> Payment:
        terms = {
            "payer": self.account,
            "payee": payee,
            "offset": offset,
            "amount": amount,
            "known": 0,
            "run": self.run,
            "issued_at": now(),
            "reference": self.session.random.randbytes(4),
            "allowance": self.allowance,
        }
        return Payment.signed(network or self.session.network, self.key, self.session.id_prefix, **(terms | changes))
