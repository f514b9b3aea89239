"""A shop with many terminals, none of which can spend. Two of them wait for each order, one in Rust and one either.

Orders are paid at once, or by a wallet whose payment only some validators get before the expiry, or not at all.
"""

import asyncio
import itertools
import json
import shutil

from ..journal import SECOND, now
from ..protocol import passes
from ..protocol.request import Named, secret_of
from .direct import Direct
from .impostors.splitter import Splitter
from .purse import Purse
from .session import Session

LANES, PRICE, OPEN_S = 4, 100, 9


class Terminals:
    def __init__(self, session: Session, direct: Direct) -> None:
        self.session, self.direct, self.shop = session, direct, Purse(session, "chain", sdk=False)

    async def open(self) -> None:
        self.shop.create()
        await self.shop.owner.open()
        self.session.journal.write("chain", account=self.shop.account)
        while (await self.shop.wallet("terminal", "--out", "terminal"))["code"]:
            await asyncio.sleep(0.2)
        secret = {"account": self.shop.account, "requestSecret": secret_of(self.shop.owner.key.seed).hex()}
        secret["warrant"] = passes.warrant(self.shop.owner.key, self.shop.owner.account).hex()
        (self.session.folder / "terminal" / "terminal.json").write_text(json.dumps(secret))

    async def run(self) -> None:
        await asyncio.gather(*map(self._lane, range(LANES)))

    async def close(self) -> None:
        pass

    async def _lane(self, lane: int) -> None:
        session, splitter = self.session, Splitter(self.session, self.direct)
        payer = await Purse(session, f"lane-{lane}", sdk=lane == 0).open()
        payer.network = await splitter.open(f"lane-{lane}")
        terminals = {f"terminal-{lane}-{n}": sdk for n, sdk in enumerate((False, lane % 2 == 1))}
        for number in itertools.count(lane):
            if number > lane and not session.running():
                return await payer.close(exact=False)
            # A third of the time they begin on new disks.
            for folder in terminals if number == lane or session.random.random() < 1 / 3 else ():
                shutil.rmtree(session.folder / folder, ignore_errors=True)
                shutil.copytree(session.folder / "terminal", session.folder / folder)
            order = Named(f"order-{lane}-{number}".encode(), now() + OPEN_S * SECOND, OPEN_S)
            splitter.holds = int(number % 4 > 1)
            paying = [self._pay(payer, order)] if number % 4 else []
            await asyncio.gather(*paying, *(self._wait(order, *terminal) for terminal in terminals.items()))

    def _reference(self, order: Named) -> str:
        return order.reference(secret_of(self.shop.owner.key.seed), self.shop.owner.account, PRICE).decode()

    async def _pay(self, payer: Purse, order: Named) -> None:
        network, reference = self.session.network, self._reference(order)
        uri = f"tallyline:{self.shop.account}?amount={PRICE}&currency={network.currency}&reference={reference}"
        uri += f"&expires_at={order.expires_at}&network={network.id[:4].hex()}"
        await payer.command("pay", "--request", uri, reference=reference)

    async def _wait(self, order: Named, folder: str, sdk: bool) -> None:
        terms = ["--amount", PRICE, "--reference", order.stem.decode(), "--wait"]
        terms += ["--expires-in-s", OPEN_S, "--expires-at", order.expires_at]
        notes = {"terminal": folder, "reference": self._reference(order), "expires_at": order.expires_at}
        await self.session.command("request", "--wallet", folder, *terms, sdk=sdk, timeout_s=120, order=notes)
