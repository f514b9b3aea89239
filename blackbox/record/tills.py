"""A merchant whose till is put back from an old copy, damaged, or out of room. Each story has a shop with six sales.

The merchant goes on from the last mark. If the till refuses, the merchant does as recovery.md says: moves it aside,
reads a new one from the start, and matches by id.
"""

import asyncio
import itertools
import shutil
from pathlib import Path

from .customer import Customer
from .impostors.archive import Archive
from .impostors.forgery import Pieces
from .purse import Purse
from .session import Session

SALES, BEFORE_THE_COPY, BEFORE_THE_MISHAP = 6, 2, 4
PATIENCE_S = 10


class Shop:
    def __init__(self, session: Session, name: str):
        self.session, self.purse = session, Purse(session, name, sdk=False)
        self.till = session.folder / self.purse.name / "till"
        self.sales: list[Pieces] = []
        self.taken: list[dict] = []

    async def open(self, customer: Customer) -> None:
        self.purse.create()
        for _ in range(SALES):
            sale = customer.sign(self.purse.owner.account, customer.claim(1), 1)
            self.session.announce(sale, "honest")
            await self.session.deliver(sale)
            for gateway in itertools.count():
                if receipt := (await self.session.submit(sale, gateway)).body.get("receipt"):
                    self.sales.append(Pieces.of(self.session.network, receipt))
                    break
                await asyncio.sleep(0.1)

    async def archives_that_tell(self, sales: list[Pieces]) -> Path:
        """A network file whose archives give true sales, but only these and in this order."""
        takings = {sale.payment.id: (sale.payment.id, sale) for sale in sales}
        archives = [await Archive(self.session, sales[0], takings).open() for _ in self.session.network.archives]
        return self.session.network_with(f"{self.purse.name}-archives", archives=archives)

    async def watch(self, *options, **how) -> dict:
        return await self.purse.wallet("watch", *options, timeout_s=PATIENCE_S, **how)

    async def take_up_to(self, total: int, **how) -> dict:
        place = self.taken[-1]["mark"] if self.taken else "0"
        result = await self.watch("--start", place, "--count", total - len(self.taken), **how)
        self.taken += result["lines"]
        return result


class Tills:
    def __init__(self, session: Session):
        self.session, self.customer = session, Customer(session)
        mishaps = [self.old_copy, self.damage, self.old_copy_that_caught_up, self.damage, self.shortened, self.no_room]
        self.mishaps = enumerate(itertools.cycle(mishaps))

    async def open(self) -> None:
        await self.customer.open(10**6)

    async def run(self) -> None:
        await self.session.every(1.0, self._next)

    async def close(self) -> None:
        pass

    async def _next(self, _due: int) -> None:
        number, mishap = next(self.mishaps)
        shop = Shop(self.session, f"shop-{number}")
        await shop.open(self.customer)
        await shop.take_up_to(BEFORE_THE_COPY, network=await shop.archives_that_tell(shop.sales[:BEFORE_THE_COPY]))
        shutil.copytree(shop.till, shop.till.with_name("old-till"))
        await shop.take_up_to(BEFORE_THE_MISHAP, network=await shop.archives_that_tell(shop.sales[:BEFORE_THE_MISHAP]))
        backwards = await shop.archives_that_tell(shop.sales[::-1])
        await mishap(shop, backwards)
        result, anew = await shop.take_up_to(SALES, network=backwards), []
        if result["code"] == 1:
            shutil.rmtree(shop.till)
            anew = (await shop.watch("--count", SALES))["lines"]
        lists = {"sales": [sale.payment.id for sale in shop.sales]}
        lists |= {name: [line["id"] for line in lines] for name, lines in (("taken", shop.taken), ("anew", anew))}
        outcome = {"code": result["code"], "error": result["error"]}
        self.session.journal.write("shop", name=shop.purse.name, mishap=mishap.__name__, **outcome, **lists)

    async def old_copy(self, shop: Shop, _network: Path) -> None:
        shutil.rmtree(shop.till)
        shop.till.with_name("old-till").rename(shop.till)

    async def old_copy_that_caught_up(self, shop: Shop, network: Path) -> None:
        """So it has enough takings, under other numbers."""
        await self.old_copy(shop, network)
        await shop.watch("--count", SALES, network=network)

    async def damage(self, shop: Shop, _network: Path) -> None:
        file = self._a_file(shop)
        content = bytearray(file.read_bytes())
        content[self.session.random.randrange(len(content.rstrip(b"\0")))] ^= 1
        file.write_bytes(content)

    async def shortened(self, shop: Shop, _network: Path) -> None:
        file = self._a_file(shop)
        content = file.read_bytes().rstrip(b"\0")
        file.write_bytes(content[: len(content) // 2])

    async def no_room(self, shop: Shop, network: Path) -> None:
        """Whatever it shows counts as acted on."""
        await shop.take_up_to(SALES - 1, network=network, no_room=True)

    def _a_file(self, shop: Shop) -> Path:
        """The larger, the likelier."""
        sizes = {file: len(file.read_bytes().rstrip(b"\0")) for file in sorted(shop.till.rglob("*")) if file.is_file()}
        return self.session.random.choices(list(sizes), list(sizes.values()))[0]
