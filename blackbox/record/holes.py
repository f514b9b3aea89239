"""One account skips every other point of its line until it is refused, and then does as a wallet should.

That is thousands of payments, so it comes after the last cut, and only the few answers that matter are kept.
"""

import asyncio
import itertools

from ..protocol.payment import Payment
from .customer import Customer
from .http import Answer, call
from .session import RETRY_AFTER_S, Session, encoded

MOST_HOLES = 100_000
AT_ONCE = 128
ATTEMPTS = 40


class _Account:
    def __init__(self, session: Session):
        self.session, self.payee = session, Customer(session).account
        self.saved: dict[int, Payment] = {}
        self.owner = Customer(session)

    def payment(self, point: int, **changes) -> Payment:
        if point not in self.saved:
            self.saved[point] = self.owner.sign(self.payee, point, 1, **changes)
        return self.saved[point]

    async def send(self, payment: Payment) -> Answer:
        url = self.session.network.gateways[0]
        for _ in range(ATTEMPTS):
            answer = await call("POST", f"{url}/v1/payments", {"payment": encoded(payment)})
            if answer.status not in (0, 429, 503):
                break
            await asyncio.sleep(RETRY_AFTER_S)
        return answer

    def note(self, step: str, payment: Payment, answer: Answer) -> None:
        self.session.journal.write("holes", step=step, payment=encoded(payment), **vars(answer))

    async def make_holes(self, points) -> tuple[Payment, Answer]:
        """Returns the first payment that got no receipt, or else the last."""
        outcomes = []

        async def skip() -> None:
            for point in points:
                answer = await self.send(payment := self.payment(point))
                if answer.status != 200 or point > 2 * MOST_HOLES:
                    outcomes.append((payment, answer))
                if outcomes:
                    return

        await asyncio.gather(*(skip() for _ in range(AT_ONCE)))
        return outcomes[0]

    async def fill_holes_for(self, payment: Payment, answer: Answer) -> Answer:
        for _ in range(ATTEMPTS):
            holes = [range(int(hole["start"]), int(hole["end"]))[:AT_ONCE] for hole in answer.body.get("holes", [])]
            await asyncio.gather(*(self.send(self.payment(point)) for hole in holes[:AT_ONCE] for point in hole))
            if (answer := await self.send(payment)).status == 200:
                break
        return answer


async def run(session: Session) -> None:
    account, neighbour, points = _Account(session), _Account(session), itertools.count(1, 2)
    await asyncio.gather(account.owner.open(10**9), neighbour.owner.open(10))
    refused, refusal = await account.make_holes(points)
    account.note("refused", refused, refusal)
    account.note("another account", neighbour.payment(5), await neighbour.send(neighbour.payment(5)))
    account.note("after filling", refused, await account.fill_holes_for(refused, refusal))
    account.note("refused", *await account.make_holes(points))
    closing = account.payment(top := next(points), known=top, allowance=account.owner.allowance_with_floor(top))
    account.note("with a floor", closing, await account.send(closing))
    spent_again = account.owner.sign(account.payee, 1, 1)
    account.note("spent again", spent_again, await account.send(spent_again))
