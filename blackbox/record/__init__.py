"""Uses a running network as its clients would, and writes down all that they send and get back. It judges nothing."""

import asyncio
import shutil
from pathlib import Path

from ..journal import SECOND, now
from . import books
from .customer import ask_bank
from .observers import Observers
from .session import Session
from .stories import Stories
from .wallets import Wallets

# How long after the end everything may take to be answered, and then to reach every reader, archive and bank.
PATIENCE_S = 30
CONVERGE_S = 5
LOOKUPS_AT_ONCE = 16


async def record(network: Path, keys: Path, folder: Path, tallyline: str, seconds: float, rate: float, seed: int):
    folder.mkdir(parents=True, exist_ok=True)
    shutil.copy(network, folder / "network.toml")
    tokens = {int(file.stem.split("-")[1]): file.read_text().strip() for file in keys.glob("bank-*.token")}
    session = Session(folder.resolve(), tallyline, tokens, seed)
    stories, wallets, observers = Stories(session), Wallets(session), Observers(session)
    try:
        async with asyncio.timeout(PATIENCE_S):
            await asyncio.gather(stories.open(), wallets.open())
        await observers.reader("first", "oldest")
        await observers.reader("second", "oldest")
        await observers.follow("till", "wallet", "watch", "--wallet", "shop")
        await _use(session, stories, wallets, observers, seconds, rate)
        await asyncio.sleep(CONVERGE_S)
        await wallets.restore()
        await asyncio.sleep(CONVERGE_S)
        await _ask_about_everything(session, observers)
        await books.close(session)
        await observers.stop()
        await books.verify_evidence(session)
        session.journal.write("finished")
    finally:
        await observers.stop()


async def _use(session: Session, stories: Stories, wallets: Wallets, observers: Observers, seconds: float, rate: float):
    session.until = now() + int(seconds * SECOND)
    session.journal.write("started", until=session.until)
    print("recording", flush=True)
    try:
        async with asyncio.timeout(seconds + PATIENCE_S):
            await asyncio.gather(
                stories.run(rate),
                wallets.run(),
                books.settle_meanwhile(session),
                observers.reader("late", "now", after_s=seconds / 2),
                session.every(0.1, observers.ask_archives),
                session.every(0.2, observers.ask_status),
                session.every(0.1, observers.ask_banks),
                session.every(0.1, observers.note_load),
            )
    except TimeoutError:
        session.journal.write("out of patience")


async def _ask_about_everything(session: Session, observers: Observers) -> None:
    archives = range(len(session.network.archives))
    for start in range(0, len(session.sent), LOOKUPS_AT_ONCE):
        payments = session.sent[start : start + LOOKUPS_AT_ONCE]
        await asyncio.gather(*(observers.look_up(payment, i, last=True) for payment in payments for i in archives))
    for account in {str(payment.payer) for payment in session.sent}:
        await ask_bank(session, account, last=True)
