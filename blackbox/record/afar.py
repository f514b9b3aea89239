"""A wallet with an address of its own, which goes straight to the validators. Everyone else here shares 127.0.0.1."""

import asyncio
import contextlib
import itertools
import tomllib
from functools import partial

from .customer import Customer
from .impostors.server import listen
from .purse import Purse
from .session import Session

OWN_ADDRESS = "127.0.0.250"


async def _copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while content := await reader.read(2**16):
            writer.write(content)


async def _relay(address: str, reader, writer) -> None:
    far_reader, far_writer = await asyncio.open_connection(*address.split(":"), local_addr=(OWN_ADDRESS, 0))
    await asyncio.gather(_copy(reader, far_writer), _copy(far_reader, writer))


class Afar:
    def __init__(self, session: Session):
        self.session, self.purse = session, Purse(session, "afar", sdk=False)

    async def open(self) -> None:
        await self.purse.open()
        validators = tomllib.loads(self.session.network_file.read_text())["validators"]
        relays = [{"address": await listen(partial(_relay, validator["address"]))} for validator in validators]
        self.network = self.session.network_with("afar", validators=relays, gateways=None)

    async def run(self) -> None:
        payee, bills = Customer(self.session).account, (f"bill-{number}" for number in itertools.count())
        while self.session.running():
            await self.purse.insist(payee, 1, next(bills), direct=True, network=self.network, timed=True, afar=True)
            await asyncio.sleep(0.3)

    async def close(self) -> None:
        await self.purse.close()
