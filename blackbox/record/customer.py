"""An account that the checker signs for itself, and its dealings with its bank."""

import asyncio

from ..journal import OVERTIME_S, SECOND, now
from ..protocol.account import Account
from ..protocol.payment import Payment, allowance_hash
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
    if notes.get("last"):
        session.journal.note_if_overdue(f"an answer of bank {bank}", asked + ANSWER_S * SECOND)
    session.journal.write("bank", account=account, asked=asked, **vars(answer), **notes)
    return answer


async def insist(session: Session, account: str, *request, **notes) -> dict:
    while (answer := await ask_bank(session, account, *request, **notes)).status != 200:
        await asyncio.sleep(0.2)
    return answer.body


async def deposit(session: Session, account: str, name: str, amount: int) -> dict:
    await insist(session, account, "PUT")
    session.journal.write("deposit", account=account, name=name, amount=amount)
    return await insist(session, account, "PUT", f"/deposits/{name}", {"amount": str(amount)}, deposit=name)


class Customer:
    def __init__(self, session: Session, key: SecretKey | None = None, bank: int | None = None):
        self.session = session
        self.key = key or SecretKey()
        banks = [bank for bank in sorted(session.tokens or session.bank_keys) if bank < session.network.founders]
        self.account = Account(session.random.choice(banks) if bank is None else bank, self.key.public)
        self.offset = 0
        self.limit = 0
        self.allowance = b""

    async def open(self, amount: int = 0) -> "Customer":
        if bank := self.session.bank_keys.get(self.account.bank):
            hashed = allowance_hash(self.session.network, self.account, amount)
            self.limit, self.allowance = amount, bank.sign(b"tl/allowance", hashed)
            return self
        name = str(self.account)
        opening = deposit(self.session, name, "opening", amount) if amount else insist(self.session, name, "PUT")
        self._take(await opening)
        return self

    async def refresh(self) -> None:
        self._take(await insist(self.session, str(self.account)))

    def _take(self, standing: dict) -> None:
        self.limit, self.allowance = int(standing["limit"]), bytes.fromhex(standing["signature"])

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
            "floor": 0,
            "issued_at": now(),
            "reference": self.session.random.randbytes(4),
            "limit": self.limit,
            "allowance": self.allowance,
        }
        return Payment.signed(network or self.session.network, self.key, self.session.id_prefix, **(terms | changes))
