"""Tills that hear from delivery nodes: true ones, whatever befalls them, and pairs of which one lies.

One more till is frozen for a while, and beside it are clients that open a stream and never read.
"""

import asyncio
import itertools
import json
import signal
import socket
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

from ..journal import now
from ..processes import Pid
from .customer import Customer
from .impostors.delivery import TRICKS, DeliveryNodes
from .impostors.forgery import Pieces
from .purse import Purse
from .session import Session

PRICE, SELL_EVERY_S, FROZEN_S, DEAF = 3, 1.5, 8, 50
# A till reads the archives at its start, and hangs up on them only then.
SETTLE_S = 2


class Shopfronts:
    def __init__(self, session: Session) -> None:
        self.session, self.customer = session, Customer(session)
        self.nodes = [node["http"] for node in tomllib.loads(session.network_file.read_text())["delivery"]]
        self.shops: dict[Purse, asyncio.subprocess.Process] = {}
        self.reading: list[asyncio.Task[None]] = []
        self.unshown: set[str] = set()

    async def open(self) -> None:
        await self.customer.open(10**9)
        sale = self.customer.sign((await Customer(self.session).open()).account, self.customer.claim(PRICE), PRICE)
        self.session.announce(sale, "honest")
        await self.session.deliver(sale)
        other = Pieces.of(self.session.network, self.session.receipts[sale])
        await asyncio.gather(*(self._open(f"true-{n}", sdk=n % 2 == 1) for n in range(6)))
        for trick, sdk in itertools.product(TRICKS, (False, True)):
            await asyncio.gather(*(self._open_among_liars(other, trick, sdk, gives_ids) for gives_ids in (False, True)))
        self.frozen = await self._open("frozen", sdk=False)
        await asyncio.sleep(SETTLE_S)

    async def _open_among_liars(self, other: Pieces, trick: str, sdk: bool, gives_ids: bool) -> None:
        name = f"{'ids' if gives_ids else 'proofs'}-{trick.replace(' ', '-')}"
        entries = await DeliveryNodes(self.session, other, trick, gives_ids).open(self.nodes)
        await self._open(name, sdk, self.session.network_with(f"{name}-{sdk}", delivery=entries))

    async def _open(self, name: str, sdk: bool, network: Path | None = None) -> Purse:
        shop = Purse(self.session, f"front-{name}", sdk)
        shop.create()
        await shop.owner.open()
        watch = "wallet", "watch", "--wallet", shop.name
        with (self.session.folder / "shopfronts.log").open("a") as log:
            till = await self.session.start(
                *watch, network=network, sdk=sdk, stdout=asyncio.subprocess.PIPE, stderr=log
            )
        self.shops[shop] = till
        self.reading.append(asyncio.create_task(self._read(shop, till)))
        await self._sell_to(shop)
        self.session.journal.write("shopfront", name=shop.name, account=shop.account, is_lied_to=bool(network))
        return shop

    async def _read(self, shop: Purse, till: asyncio.subprocess.Process) -> None:
        assert till.stdout
        async for line in till.stdout:
            self.unshown.discard(id := json.loads(line)["id"])
            self.session.journal.write("taking", account=shop.account, id=id)

    async def run(self) -> None:
        shops = itertools.cycle(self.shops)
        selling = self.session.every(SELL_EVERY_S / len(self.shops), lambda due: self._sell_to(next(shops), due))
        await asyncio.gather(selling, self._freeze(), self._stay_deaf())

    async def _sell_to(self, shop: Purse, due: int | None = None) -> None:
        sale = self.customer.sign(shop.owner.account, self.customer.claim(PRICE), PRICE)
        self.unshown.add(sale.id)
        self.session.announce(sale, "honest", due)
        await self.session.deliver(sale)
        if due:
            self.session.journal.write("sold", account=shop.account, id=sale.id)

    async def _freeze(self) -> None:
        pid = Pid(self.shops[self.frozen].pid)
        await asyncio.sleep(SETTLE_S)
        start = now()
        pid.signal(signal.SIGSTOP)
        try:
            await asyncio.sleep(FROZEN_S)
        finally:
            pid.signal(signal.SIGCONT)
        self.session.journal.write("till frozen", account=self.frozen.account, start=start)

    async def _stay_deaf(self) -> None:
        """Each asks for all of a bank's receipts, and has room for hardly any."""
        held = [socket.socket() for _ in range(DEAF)]
        for deaf, node in zip(held, itertools.cycle(map(urlsplit, self.nodes))):
            deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            if not deaf.connect_ex((node.hostname, node.port)):
                deaf.sendall(b"GET /v1/banks/0/receipts HTTP/1.0\r\n\r\n")
        while self.session.running():
            await asyncio.sleep(0.1)
        for deaf in held:
            deaf.close()

    async def close(self) -> None:
        """A payment that both nodes have missed comes from the archives within a minute."""
        for _ in itertools.takewhile(lambda _: self.unshown, range(700)):
            await asyncio.sleep(0.1)
        for shop, till in self.shops.items():
            if till.returncode is None:
                till.terminate()
            else:
                self.session.journal.write("quit", name=shop.name, code=till.returncode)
        await asyncio.gather(*self.reading, *(till.wait() for till in self.shops.values()))
