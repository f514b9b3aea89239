"""Uses a running network as its clients would, and writes down all that they send and get back. It judges nothing."""

import asyncio
import contextlib
import shutil
import sys
import traceback
from pathlib import Path

from ..journal import SECOND, now
from . import books, holes, probes
from .afar import Afar
from .blinkered import Blinkered
from .checkouts import Checkouts
from .customer import ask_bank
from .deceived import Deceived
from .direct import Direct
from .founders import Founders
from .gibberish import Gibberish
from .households import HOUSEHOLDS, Household
from .impostors.turncoat import Turncoat
from .latecomers import Latecomers
from .misled import Misled
from .newcomer import Newcomer
from .observers import Observers
from .orders import Orders
from .outsiders import Outsiders
from .second_thoughts import SecondThoughts
from .session import PATIENCE_S, Session
from .shopfronts import Shopfronts
from .splits import Splits
from .stories import Stories
from .terminals import Terminals
from .tills import Tills
from .wallets import Wallets

# How long after the end everything may take to be answered, and then to reach every reader, archive and bank.
CONVERGE_S = 5
LOOKUPS_AT_ONCE = 16
# What a recording does only if it is asked to.
EXTRAS = {
    "wallets": "the product's wallet cancels, reclaims, pays anew, and is lied to, as is its till",
    "sdk": "the same with the TypeScript SDK",
    "backups": "wallets and tills go back to old copies, are damaged, and are lied to by a bank or an archive",
    "frames": "malformed frames go to validators, gateways and archives, and a wallet pins other keys",
    "blinkered": "one more reader is shown nothing of validator 0",
    "afar": "a wallet pays directly from another loopback address, so only for a network on this machine",
    "checkouts": "shops ask for payments, pay back and refund, while their tills are killed and go back to backups",
    "newcomer": "customers use a bank that is added and suspended meanwhile, so only for a network on this machine",
    "founders": "wallets keep the founding network file while keys change, so only for a network on this machine",
    "splits": "votes are split, for cheats, for devices that share a key, and for a shop with many terminals",
    "orders": "a bank's operator freezes accounts, replaces keys and withdraws, and thieves try the old keys",
    "turncoat": "the recorder lies in the place of the last archive, so only for a network on this machine",
    "delivery": "tills hear from delivery nodes that hide, forge or hang, and some clients never read",
    "holes": "at the end, one account makes holes until it is refused",
}


def new_session(network: Path, keys: Path, folder: Path, tallyline: str, seed: int) -> Session:
    folder.mkdir(parents=True, exist_ok=True)
    shutil.copy(network, folder / "network.toml")
    tokens = {int(file.stem.split("-")[1]): file.read_text().strip() for file in keys.glob("bank-*.token")}
    return Session(folder.resolve(), keys, tallyline, tokens, seed)


class Recording:
    def __init__(self, session: Session, extras: list[str]):
        self.session, self.extras = session, extras
        self.stories, self.wallets = Stories(session), Wallets(session)
        self.observers, self.latecomers = Observers(session), Latecomers(session)
        kinds = [extra == "sdk" for extra in extras if extra in ("wallets", "sdk")]
        self.users = [
            u for sdk in kinds for u in (SecondThoughts(session, sdk), Deceived(session, self.observers, sdk))
        ]
        self.users += [Afar(session)] if "afar" in extras else []
        self.users += [Misled(session, False), Misled(session, True), Tills(session)] if "backups" in extras else []
        self.users += [Checkouts(session)] if "checkouts" in extras else []
        self.users += [Newcomer(session)] if "newcomer" in extras else []
        self.users += [Founders(session, self.stories)] if "founders" in extras else []
        self.users += [Gibberish(session)] if "frames" in extras else []
        self.users += [Blinkered(session, self.observers)] if "blinkered" in extras else []
        self.users += [Turncoat(session)] if "turncoat" in extras else []
        self.users += [Orders(session)] if "orders" in extras else []
        self.users += [Shopfronts(session)] if "delivery" in extras else []
        self.users += [Outsiders(session, self.observers)] if session.network.is_closed else []
        if "splits" in extras:
            direct = Direct(session)
            self.users += [Splits(session, direct), Terminals(session, direct)]
            self.users += [Household(session, direct, number) for number in range(len(HOUSEHOLDS))]

    async def run(self, seconds: float, rate: float, until_told: bool) -> None:
        session, wallets, observers = self.session, self.wallets, self.observers
        session.prolonged = until_told
        try:
            async with session.within(PATIENCE_S, "opening the accounts"):
                await asyncio.gather(self.stories.open(), wallets.open(), *(user.open() for user in self.users))
            await observers.reader("first", "oldest")
            await observers.reader("second", "oldest")
            await observers.follow("till", "wallet", "watch", "--wallet", "shop")
            await self._use(seconds, rate)
            await self._converge(observers.catch_up(now()))
            await asyncio.gather(wallets.restore(), self.latecomers.wake(), *(user.close() for user in self.users))
            await observers.follow("stall", "wallet", "watch", "--wallet", "stall", "--start", wallets.mark_of_stall)
            await self._converge(observers.catch_up(now()), wallets.tills_catch_up())
            await self._ask_about_everything()
            await books.close(session)
            await observers.stop()
            await books.verify_evidence(session)
            session.journal.write("finished")
            await probes.run(session)
            if "holes" in self.extras:
                await holes.run(session)
            session.journal.write("probed")
        except Exception:
            traceback.print_exc()  # At once, since the clients that are left may never let the process end.
            raise
        finally:
            await observers.stop()

    async def _use(self, seconds: float, rate: float) -> None:
        session, observers = self.session, self.observers
        session.began = now()
        session.until = session.began + int(seconds * SECOND)
        session.journal.write("started", until=session.until, extras=self.extras)
        print("recording", flush=True)
        try:
            async with session.within(seconds + PATIENCE_S, "the last client"):
                await asyncio.gather(
                    self._prolong(),
                    self.stories.run(rate),
                    self.wallets.run(),
                    *(user.run() for user in self.users),
                    self.wallets.open_the_stall(2),
                    self.latecomers.fall_asleep(),
                    books.settle_meanwhile(session),
                    observers.reader("late", "now", after_s=seconds / 2),
                    session.every(0.1, observers.ask_archives),
                    session.every(0.2, observers.ask_status),
                    session.every(0.1, observers.ask_banks),
                    session.every(0.5, observers.ask_for_alarms),
                    session.every(0.1, observers.note_load),
                )
        except TimeoutError:
            session.journal.write("out of patience")

    async def _prolong(self) -> None:
        """Faults take as long as the machine needs. Books closed before the last is healed would leave it out."""
        session = self.session
        if session.prolonged:
            await asyncio.to_thread(sys.stdin.read)
            session.prolonged, session.until = False, max(session.until, now())
            session.journal.write("prolonged", until=session.until)

    async def _converge(self, *waits) -> None:
        """Whoever never catches up is overdue, and is then left to the checks of what it lacks."""

        async def wait() -> None:
            with contextlib.suppress(TimeoutError):
                async with self.session.within(CONVERGE_S, "catching up"):
                    await asyncio.gather(*waits)

        await asyncio.gather(asyncio.sleep(CONVERGE_S), wait())

    async def _ask_about_everything(self) -> None:
        session = self.session
        archives = range(len(session.network.archives))
        for start in range(0, len(session.sent), LOOKUPS_AT_ONCE):
            payments = session.sent[start : start + LOOKUPS_AT_ONCE]
            await asyncio.gather(*(session.look_up(payment, i, last=True) for payment in payments for i in archives))
        for account in {str(payment.payer) for payment in session.sent} | session.finished_accounts:
            await ask_bank(session, account, last=True)
        for customer in self.stories.payers[:2] + self.stories.cheats[:2]:
            for direction in ("outgoing", "incoming"):
                await asyncio.gather(
                    *(self.observers.read_history(str(customer.account), direction, i) for i in archives)
                )
