"""Owners of real wallets whose payments do not simply go through. Each story has a new account."""

import asyncio
import base64
import itertools

from ..journal import now
from .customer import Customer
from .observers import archives_have_passed
from .purse import Purse
from .session import Session

BILL, AMOUNT = "the bill", 100
ARCHIVES_HEAR_S = 1
STORY_EVERY_S = {False: 1.0, True: 2.5}  # Node is slow to start.


class SecondThoughts:
    def __init__(self, session: Session, sdk: bool):
        self.session, self.sdk = session, sdk
        self.payee = Customer(session).account
        self.purses: list[Purse] = []
        stories = [self.cancel, self.overtaken, self.cancel_too_late, self.cancel_in_a_race, self.lose_it]
        # That story damages the Rust wallet's files.
        self.stories = enumerate(itertools.cycle(stories if sdk else [*stories, self.damage_it]))

    async def open(self) -> None:
        pass

    async def run(self) -> None:
        await self.session.every(STORY_EVERY_S[self.sdk], self._next)

    async def close(self) -> None:
        for purse in self.purses:
            await purse.close()

    async def _next(self, _due: int) -> None:
        number, story = next(self.stories)
        purse = await Purse(self.session, f"{story.__name__}-{number}", self.sdk).open()
        await purse.insist(self.payee, 5, "an earlier bill")
        saved = await purse.save(self.payee, AMOUNT, BILL)
        await story(purse, saved)
        await self._ask_for_proofs(purse, saved["id"])
        await purse.insist(self.payee, AMOUNT, BILL, owed=True)
        await purse.insist(self.payee, 5, "a later bill", owed=True)
        self.purses.append(purse)

    async def cancel(self, purse: Purse, saved: dict) -> None:
        """A payment that nobody has seen. The cancel is cut short once, as by a crash."""
        await purse.wallet("cancel", saved["id"], timeout_s=self.session.random.uniform(0.005, 0.05))
        await purse.wallet("cancel", saved["id"], id=saved["id"], expect="dead")

    async def overtaken(self, purse: Purse, saved: dict) -> None:
        """Another device spends the middle of its range. The rest is to be reclaimed, and no more."""
        rival = purse.owner.sign(self.payee, saved["offset"] + 20, 30, known=saved["offset"], reference=b"a rival")
        self.session.announce(rival, "honest")
        await self.session.deliver(rival)
        await purse.wallet("resume")
        await self._let_the_archives_hear()
        await purse.wallet("restore")  # It asks for this, once it has seen a payment that it did not make.
        for _ in range(2):
            await purse.wallet("reclaim")

    async def cancel_too_late(self, purse: Purse, saved: dict) -> None:
        """The payment went through, and this copy of the wallet never heard."""
        await purse.insist(self.payee, AMOUNT, BILL, folder=purse.copy())
        await purse.wallet("cancel", saved["id"], id=saved["id"], expect="confirmed")

    async def cancel_in_a_race(self, purse: Purse, saved: dict) -> None:
        async def pay(folder: str) -> None:
            await asyncio.sleep(self.session.random.uniform(0, 0.01))
            await purse.wallet("resume", "--timeout-s", 3, folder=folder)

        await asyncio.gather(pay(purse.copy()), purse.wallet("cancel", saved["id"], "--timeout-s", 3, id=saved["id"]))

    async def lose_it(self, purse: Purse, saved: dict) -> None:
        """A later payment goes through, and then all but the key is lost, so nobody knows what the range was for."""
        later = purse.owner.sign(
            self.payee, saved["offset"] + AMOUNT, 30, known=saved["offset"], reference=b"from another device"
        )
        self.session.announce(later, "honest")
        await self.session.deliver(later)
        await self._let_the_archives_hear()
        purse.lose_all_but_the_key()
        await purse.wallet("restore")
        await purse.wallet("reclaim")

    async def damage_it(self, purse: Purse, _saved: dict) -> None:
        """The bill is paid, and then a bit flips in the wallet's files. It may refuse to go on, but not pay again."""
        await purse.insist(self.payee, AMOUNT, BILL)
        await self._let_the_archives_hear()
        purse.flip_a_bit()
        self.session.journal.write("gone back", account=purse.account, silently=False)
        if not await purse.pay(self.payee, AMOUNT, BILL):
            purse.lose_all_but_the_key()
            await purse.wallet("restore")

    async def _let_the_archives_hear(self) -> None:
        await asyncio.gather(asyncio.sleep(ARCHIVES_HEAR_S), archives_have_passed(self.session, now()))

    async def _ask_for_proofs(self, purse: Purse, id: str) -> None:
        for release in () if self.sdk else ([], ["--release"]):
            file = self.session.folder / f"{purse.name}.proof"
            if (await purse.wallet("proof", id, file, *release))["code"] == 0:
                kinds = "release" if release else "receipt,cancel,dead"
                verdict = await self.session.command("verify", file, "--kind", kinds, step="unspoiled")
                proof = base64.b64encode(file.read_bytes()).decode()
                self.session.journal.write("wallet's proof", id=id, release=bool(release), proof=proof, **verdict)
