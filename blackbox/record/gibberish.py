"""Malformed frames on links, while others pay, and a wallet that expects other keys of the gateways."""

import asyncio
import itertools
import tomllib

from ..nowhere import nowhere
from ..protocol.signatures import SecretKey
from ..protocol.wire import integer, listed
from .customer import Customer
from .impostors.link import Link
from .purse import Purse
from .session import Session

PATIENCE_S = 5


def _frame(content: bytes) -> bytes:
    return len(content).to_bytes(4) + content


async def say(address: str, content: bytes, key: SecretKey | None = None, enough: int | None = None) -> dict:
    """Opens a link, sends these bytes, and listens until it is closed or `enough` frames have come."""
    reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
    link, heard = Link(reader, writer), {"frames": 0, "farewell": None, "closed": False}
    try:
        async with asyncio.timeout(PATIENCE_S):
            await link.connect(key)
            link.send_raw(content)
            while heard["frames"] != enough:
                farewell, frame = await link.receive_any()
                if farewell:
                    heard["farewell"] = [frame[0], frame[1:].decode()]
                else:
                    heard["frames"] += 1
    except (EOFError, ConnectionError):
        heard["closed"] = True
    except TimeoutError:
        pass
    writer.close()
    return heard


class Gibberish:
    def __init__(self, session: Session):
        self.session, self.customer = session, Customer(session)
        self.purse = Purse(session, "other-keys", sdk=False)

    async def open(self) -> None:
        await asyncio.gather(self.customer.open(1), self.purse.open())

    async def run(self) -> None:
        file = tomllib.loads(self.session.network_file.read_text())
        overdraft = self.customer.sign(self.purse.owner.account, 0, 2).encode()
        greeting = b"\0" + self.session.network.id + b"\0\0\0"
        # For each role: a sound message, and the start of one that goes on with a list.
        roles = {
            "validators": (greeting, b"\3"),
            "gateways": (b"\0\0" + listed([overdraft]), b"\0\0"),
            "archives": (b"\0\0", b"\3"),
        }
        for (role, (sound, lister)), index in itertools.product(roles.items(), range(2)):
            node, address = f"{role[:-1]}-{index}", file[role][index]["address"]
            for what, content in _malformed(sound, lister).items():
                for greeted in range(2 if role == "validators" else 1):
                    heard = await say(address, _frame(greeting) * greeted + content)
                    self.session.journal.write("frame", node=node, what=what, sound=False, greeted=greeted, **heard)
                    await asyncio.sleep(0.05)
            heard = await say(address, _frame(sound), enough=1)
            self.session.journal.write("frame", node=node, what="a sound frame", sound=True, **heard)
        await self._pin_other_keys()

    async def _pin_other_keys(self) -> None:
        others = [
            {"link_key": SecretKey().public.hex(), "http": f"http://{nowhere()}"} for _ in self.session.network.gateways
        ]
        network = self.session.network_with("other-gateways", validators=None, gateways=others)
        bill = self.customer.account, 1, "the bill"
        await self.purse.pay(*bill, 2, network=network, step="other gateways")
        await self.purse.insist(*bill)

    async def close(self) -> None:
        await self.purse.close()


def _malformed(sound: bytes, lister: bytes) -> dict[str, bytes]:
    return {
        "an empty frame": _frame(b""),
        "an unknown message": _frame(b"\x7f"),
        "a message that ends early": _frame(sound[:-1]),
        "a message that goes on": _frame(sound + b"\0"),
        "an endless integer": _frame(b"\xff" * 100),
        "a list that claims to be vast": _frame(lister + integer(2**62) + bytes(40)),
        "a length one too great": (2**20 + 1).to_bytes(4),
        "a length of 2 GiB": (2**31 - 1).to_bytes(4),
    }
