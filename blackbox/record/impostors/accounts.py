"""A bank that gives a wallet false allowances, and an archive that gives it a false history."""

from dataclasses import replace

from ...protocol.payment import Payment
from ..customer import Customer
from ..session import Session, encoded
from .server import listen, request, respond


def standing(account: str, limit: int, signature: bytes) -> dict:
    """A bank's answer for an account that has had one deposit."""
    totals = {"limit": str(limit), "deposited": str(limit), "received": "0", "released": "0"}
    return totals | {"account": account, "signature": signature.hex(), "floor": "0", "generation": "0", "term": 0}


async def false_bank(session: Session, owner: Customer, limit: int, signature: bytes) -> dict:
    """Returns its entry for a network file."""

    async def serve(reader, writer) -> None:
        await request(session.network, reader)
        session.journal.write("lied to", account=str(owner.account), by="bank")
        respond(writer, 200, standing(str(owner.account), limit, signature))

    return {"http": f"http://{await listen(serve)}"}


async def false_history(session: Session, owner: Customer, payments: list[Payment], state: str) -> dict:
    """It lists just these, all in that state and with no proof."""

    def row(payment: Payment) -> dict:
        terms = {name: str(getattr(payment, name)) for name in ("id", "payer", "payee", "offset", "amount")}
        times = dict.fromkeys(("min", "max", "timestamp", "caught_up_to"), payment.issued_at)
        return terms | times | {"payment": encoded(payment), "state": state, "votes": 1000, "noes": 0, "round": 0}

    async def serve(reader, writer) -> None:
        _, asked = await request(session.network, reader)
        session.journal.write("lied to", account=str(owner.account), by="archive")
        page = {"payments": list(map(row, payments)), "next": None, "caught_up_to": 2**52, "fresh": True}
        page |= {"proofs": [], "to": "0", "more": False}
        respond(writer, 200, row(asked) if asked else page)

    return {"http": f"http://{await listen(serve)}"}


def forged(payment: Payment) -> Payment:
    """A wallet that believed it would take nearly all of its money for spent."""
    return replace(payment, offset=payment.limit - payment.amount, reference=b"a later bill")
