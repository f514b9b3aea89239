"""Devices that share a key. They take turns, pay at once, cancel, are killed, and go back to backups.

Their gateway splits the vote whenever it can. In the end one of them spends all that they say is left.
"""

import asyncio
import base64
import itertools
import shutil

from ..journal import OVERTIME_S, SECOND, now
from .customer import Customer, ask_bank, withdraw
from .direct import Direct
from .impostors.splitter import Splitter
from .purse import FUNDS, Purse
from .session import PATIENCE_S, RETRY_AFTER_S, Session

# Whether each device uses the SDK.
HOUSEHOLDS = [(False, False), (False, True), (True, True), (False, False, False)]
# A bill is overdue after `PATIENCE_S`, and stuck only if this has not been enough.
LONGEST_S = PATIENCE_S + OVERTIME_S
WITHIN_S = 6
Bill = tuple[int, str]


class Household:
    def __init__(self, session: Session, direct: Direct, number: int) -> None:
        self.session, self.name, self.splitter = session, f"household-{number}", Splitter(session, direct)
        self.owner, self.payee = Customer(session), Customer(session)
        kinds = enumerate(HOUSEHOLDS[number])
        self.devices = [Purse(session, f"{self.name}-{n}", sdk, owner=self.owner) for n, sdk in kinds]
        self.bills: list[Bill] = []

    async def open(self) -> None:
        await asyncio.gather(self.owner.open(FUNDS), self.payee.open())
        self.session.journal.write("household", account=str(self.owner.account), name=self.name, funds=FUNDS)
        network = await self.splitter.open(self.name)
        for device in self.devices:
            device.create()
            device.network = network

    async def run(self) -> None:
        steps = [self._pay_at_once, self._pay_one_bill_at_once, self._take_turns]
        steps += [self._cancel_in_a_race, self._go_back_to_a_backup, self._die_in_a_race, self._withdraw_in_a_race]
        self.session.random.shuffle(steps)
        steps.insert(0, self._hurry)
        for number, step in enumerate(itertools.cycle(steps)):
            is_overdue = number and now() > self.session.until + PATIENCE_S * SECOND
            if (number >= len(steps) or is_overdue) and not self.session.running():
                if number < len(steps):
                    self.session.journal.note_if_overdue(f"{self.name}, which left out steps,", self.session.until)
                return
            self.session.random.shuffle(self.devices)
            self.splitter.holds = 0
            await step()

    async def close(self) -> None:
        self.splitter.holds = 0
        for device in self.devices:
            await device.wallet("resume")
        for device in self.devices:
            for _ in range(int(LONGEST_S / RETRY_AFTER_S)):
                if any(not line.get("returning") for line in (await device.wallet("balance"))["lines"]):
                    break
                await asyncio.sleep(RETRY_AFTER_S)
            balance = await device.wallet("balance", household=True)
        for line in balance["lines"]:
            await self._pay(self.devices[0], (line["spendable"], "everything"))
        await ask_bank(self.session, str(self.owner.account), last=True)

    def _new_bill(self) -> Bill:
        self.bills.append((self.session.random.randint(1, 99), f"bill-{len(self.bills)}"))
        return self.bills[-1]

    async def _pay(self, device: Purse, bill: Bill, must_pay: bool = True, life_s: float = 2 * LONGEST_S) -> None:
        due = now() + PATIENCE_S * SECOND
        await device.pay(self.payee.account, *bill, LONGEST_S, must_pay=must_pay, timeout_s=life_s)
        self.session.journal.note_if_overdue(f"{bill[1]} of {device.name}", due)

    async def _race(self, bills: list[Bill]) -> None:
        self.splitter.holds = 2
        await asyncio.gather(*map(self._pay, self.devices, bills))

    async def _pay_at_once(self) -> None:
        await self._race([self._new_bill() for _ in self.devices])

    async def _pay_one_bill_at_once(self) -> None:
        await self._race([self._new_bill()] * len(self.devices))

    async def _take_turns(self) -> None:
        for device in self.devices:
            await self._pay(device, self._new_bill())
            await self._pay(device, self.session.random.choice(self.bills))

    async def _die_in_a_race(self) -> None:
        first, second, *_ = self.devices
        self.splitter.holds, bill = 1, self._new_bill()
        killed = self._pay(first, bill, must_pay=False, life_s=self.session.random.uniform(0.05, 1.5))
        await asyncio.gather(killed, self._pay(second, self._new_bill()))
        await self._pay(second, bill)

    async def _withdraw_in_a_race(self) -> None:
        withdrawal = withdraw(self.session, str(self.owner.account), f"cash-{len(self.bills)}", 50)
        await asyncio.gather(withdrawal, self._pay_at_once())

    async def _cancel_in_a_race(self) -> None:
        """One device calls off a payment that it could not send, while another pays that very bill."""
        first, second, *_ = self.devices
        await self._pay(first, self._new_bill())
        await first.pay(self.payee.account, *(bill := self._new_bill()), 2, network=self.session.offline)
        saved = [line["id"] for line in (await first.wallet("list"))["lines"] if line["state"] == "pending"]
        self.splitter.holds = 1
        await asyncio.gather(self._pay(second, bill), *(first.wallet("cancel", id, id=id) for id in saved[-1:]))

    async def _go_back_to_a_backup(self) -> None:
        """The backup then pays a bill that it has forgotten, while the other devices pay new ones."""
        first, forgotten = self.devices[0], self._new_bill()
        backup = self.session.folder / first.copy()
        await self._pay(first, forgotten)
        shutil.rmtree(self.session.folder / first.name)
        backup.rename(self.session.folder / first.name)
        await self._race([forgotten, *(self._new_bill() for _ in self.devices[1:])])

    async def _hurry(self) -> None:
        """Only some validators get the payment by its deadline."""
        await self._pay(self.devices[0], self._new_bill())  # Or it would die at once, of what another device has paid.
        self.splitter.holds, (amount, reference) = 1, self._new_bill()
        file = self.session.folder / f"{self.name}-{reference}.proof"
        terms = ["--to", self.payee.account, "--amount", amount, "--reference", reference, "--receipt", file]
        limits = ["--within-s", WITHIN_S, "--timeout-s", LONGEST_S]
        result = await self.devices[0].command("pay", *terms, *limits, reference=reference, timeout_s=2 * LONGEST_S)
        proof = base64.b64encode(file.read_bytes()).decode() if file.exists() else None
        bill = {"name": self.devices[0].name, "account": str(self.owner.account), "reference": reference}
        self.session.journal.write("hurried", proof=proof, **bill, **result)
