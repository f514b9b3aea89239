"""Wallets that are wrong about their own past: put back from a copy, unable to write, or lied to.

Each story has a new account, which has paid an earlier bill. It ends by asking for every bill to be paid again.
"""

import asyncio
import itertools
import shutil
from pathlib import Path

from ..journal import OVERTIME_S, SECOND, now
from ..protocol.payment import Payment
from .customer import Customer
from .impostors.accounts import false_bank, false_history, forged
from .purse import FUNDS, Purse
from .session import RETRY_AFTER_S, Session

BILLS = {"one bill": 30, "another bill": 100}
ARCHIVES_HEAR_S = 1
STORY_EVERY_S = {False: 1.0, True: 2.0}  # Node is slow to start.


class Misled:
    def __init__(self, session: Session, sdk: bool):
        self.session, self.sdk = session, sdk
        self.payee, self.purses = Customer(session), []
        self.first_lie = itertools.count(int(sdk))
        stories = [self.old_copy, self.old_snapshot, self.false_allowances, self.false_histories, self.no_room]
        self.stories = enumerate(itertools.cycle([*stories, self.old_copy_alone]))

    async def open(self) -> None:
        await self.payee.open(10 * FUNDS)

    async def run(self) -> None:
        await self.session.every(STORY_EVERY_S[self.sdk], self._next)

    async def close(self) -> None:
        for purse in self.purses:
            await purse.close()

    async def _next(self, _due: int) -> None:
        number, story = next(self.stories)
        purse = await Purse(self.session, f"{story.__name__}-{number}", self.sdk).open()
        await purse.insist(self.payee.account, 5, "an earlier bill")
        await story(purse)
        for bill, amount in [*reversed(BILLS.items()), ("a later bill", 5)]:
            # If it cannot pay at all, its balance will show it.
            await purse.pay(self.payee.account, amount, bill, owed=True, misled=True)
        self.purses.append(purse)

    async def _pay_the_bills(self, purse: Purse) -> None:
        for bill, amount in BILLS.items():
            await purse.insist(self.payee.account, amount, bill)
        await asyncio.sleep(ARCHIVES_HEAR_S)

    async def old_copy(self, purse: Purse) -> None:
        copy, folder = self.session.folder / purse.copy(), self.session.folder / purse.name
        await self._pay_the_bills(purse)
        shutil.rmtree(folder)
        copy.rename(folder)
        self.session.journal.write("gone back", account=purse.account, silently=False)

    async def old_copy_alone(self, purse: Purse) -> None:
        """No archive can be reached at first."""
        await self.old_copy(purse)
        network = self.session.network_with(f"{purse.name}-alone", archives=None)
        await purse.pay(self.payee.account, BILLS["another bill"], "another bill", 2, network=network)
        await purse.wallet("list", network=network, may_list=1)

    async def old_snapshot(self, purse: Purse) -> None:
        """The same files get their old contents back, as when a whole disk is rolled back."""
        folder = self.session.folder / purse.name
        old = {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}
        await self._pay_the_bills(purse)
        for file in [file for file in folder.rglob("*") if file.is_file() and file not in old]:
            file.unlink()
        for file, content in old.items():
            file.write_bytes(content)
        self.session.journal.write("gone back", account=purse.account, silently=True)

    async def no_room(self, purse: Purse) -> None:
        """It cannot save this payment, so nobody may ever see it."""
        await purse.pay(self.payee.account, 7, "unsaved", 2, no_room=True)
        await purse.wallet("list", may_list=1)

    async def false_allowances(self, purse: Purse) -> None:
        """A limit that the bank never signed, and a richer account's allowance."""
        for signature in (purse.owner.allowance.signature, self.payee.allowance.signature):
            liar = await false_bank(self.session, purse.owner, self.payee.limit, signature)
            network = self.session.network_with(f"{purse.name}-bank", banks=[liar] * len(self.session.network.banks))
            await purse.wallet("balance", network=network, deceived_by="bank", timeout_s=5)
            await purse.pay(self.payee.account, 2 * FUNDS, "too dear", 1, network=network, deceived_by="bank")
            await purse.wallet("list", may_list=1)

    async def false_histories(self, purse: Purse) -> None:
        """It comes back from its key, and one archive leaves out, kills, forges or misplaces payments."""
        session, account = self.session, self.payee.account
        paid: list[Payment] = []
        for bill, amount in BILLS.items():
            paid.append(
                purse.owner.sign(account, 5 + purse.owner.claim(amount), amount, known=5, reference=bill.encode())
            )
            session.announce(paid[-1], "honest")
            await session.deliver(paid[-1])
        await asyncio.sleep(ARCHIVES_HEAR_S)
        anothers = self.payee.sign(account, FUNDS - 5, 5, reference=b"a later bill")
        lies = [([], "dead"), (paid, "dead"), ([forged(paid[0])], "confirmed"), ([anothers], "confirmed")]
        purse.lose_all_but_the_key()
        first = next(self.first_lie) % len(lies)
        for turn, lie in enumerate(lies[first:] + lies[:first]):
            archives = [{}] * len(session.network.archives)
            archives[-(turn % 2)] = await false_history(session, purse.owner, *lie)
            network = session.network_with(f"{purse.name}-history", archives=archives)
            await self._restore(purse, network, [payment.id for payment in paid])

    async def _restore(self, purse: Purse, network: Path, ids: list[str]) -> None:
        """Repeats a restore that fails without these payments. Only a fault excuses that, and not for ever."""
        deadline = now() + OVERTIME_S * SECOND
        while True:
            asked = now()
            restore = await purse.wallet("restore", network=network, deceived_by="archive")
            notes = {"restore_failed": [asked, now()]} if restore["code"] and now() < deadline else {}
            listed = await purse.wallet("list", knows=ids, **notes)
            if not notes or set(ids) <= {line.get("id") for line in listed["lines"]}:
                return
            await asyncio.sleep(RETRY_AFTER_S)
