"""A pair of delivery nodes, each in front of a true one, of which one plays a trick on a till."""

import asyncio
import os
import re
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from functools import partial
from urllib.parse import urlsplit

from ...protocol.wire import Decoder, decode, listed, sized
from ..session import Session
from .forgery import Pieces
from .server import listen, raw_request


@dataclass
class Page:
    parcels: list[bytes]
    ids: list[bytes]
    cursor: bytes
    more: bool
    gap: bool

    @staticmethod
    def decode(d: Decoder) -> "Page":
        def parcel(d: Decoder) -> object:
            return d.sized(2**22), d.list(lambda d: d.sized(2**22))

        parcels, ids = d.list(lambda d: d.with_bytes(parcel)[1]), d.list(lambda d: d.raw(32))
        return Page(parcels, ids, d.sized(256), bool(d.integer(1)), bool(d.integer(1)))

    def encode(self) -> bytes:
        content = listed(self.parcels) + listed(self.ids) + sized(self.cursor) + bytes([self.more, self.gap])
        return len(content).to_bytes(4) + content


def _flipped(parcel: bytes, at: int) -> bytes:
    return parcel[:at] + bytes([parcel[at] ^ 1]) + parcel[at + 1 :]


def _made_up_ids() -> list[bytes]:
    return [os.urandom(32) for _ in range(1024)]


# What each sends in place of a page. It is also given a true receipt of a payment to someone else.
TRICKS: dict[str, Callable[[Page, Pieces], bytes]] = {
    "hides": lambda page, _: replace(page, parcels=[], ids=[]).encode(),
    "hangs": lambda page, _: b"",
    "stops in mid-page": lambda page, _: page.encode()[:-1] if page.parcels else page.encode(),
    "forges a vote": lambda page, _: replace(page, parcels=[_flipped(it, 80) for it in page.parcels]).encode(),
    "changes the terms": lambda page, _: replace(page, parcels=[_flipped(it, -300) for it in page.parcels]).encode(),
    "sends another's": lambda page, other: replace(page, parcels=[other.parcel()]).encode(),
    "repeats": lambda page, _: replace(page, parcels=page.parcels * 2).encode() * 2,
    "names what is not": lambda page, _: replace(page, parcels=[], ids=_made_up_ids()).encode(),
    "always has more": lambda page, _: replace(page, parcels=[], more=True).encode(),
    "always has a gap": lambda page, _: replace(page, parcels=[], gap=True).encode(),
    "spoils the cursor": lambda page, _: replace(page, parcels=[], cursor=b"?&" * 128).encode(),
    "claims a vast page": lambda page, _: (2**32 - 1).to_bytes(4),
}


class DeliveryNodes:
    def __init__(self, session: Session, other: Pieces, trick: str, liar_gives_ids: bool) -> None:
        """With `liar_gives_ids`, the liar is the first to be asked for ids."""
        self.session, self.other, self.trick, self.liar_gives_ids = session, other, trick, liar_gives_ids
        self.liar: str | None = None
        self.do_both_lie = False

    async def open(self, urls: list[str]) -> list[dict[str, str]]:
        """Returns their entries for a network file."""
        serve: Callable[..., Awaitable[None]] = self._serve
        return [{"http": f"http://{await listen(partial(serve, url))}"} for url in urls]

    def answers_itself(self, head: str, writer: asyncio.StreamWriter) -> bool:
        """For a subclass that lies on other routes too."""
        return False

    async def _serve(self, url: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        head, body = await raw_request(reader)
        if self.answers_itself(head, writer):
            return
        if head.startswith("GET /v1/accounts/") and ("ids=true" in head) == self.liar_gives_ids:
            self.liar = self.liar or url
        true, to_true = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
        try:
            plain = re.sub(r"(?im)^connection:.*\n", "", head.replace("HTTP/1.1", "HTTP/1.0", 1))
            to_true.write(plain.encode() + body)
            answer = await true.readuntil(b"\r\n\r\n")
            writer.write(re.sub(rb"(?im)^content-length:.*\n", b"", answer))
            if answer.split()[1] != b"200" or "/receipts" not in head:
                return writer.write(await true.read())
            while not writer.is_closing() and not reader.at_eof():
                page = decode(await true.readexactly(int.from_bytes(await true.readexactly(4))), Page.decode)
                lies = self.do_both_lie or url == self.liar
                writer.write(TRICKS[self.trick](page, self.other) if lies else page.encode())
                if lies and (page.parcels or page.ids):
                    self.session.journal.write("false page", account=head.split("/")[3])
        finally:
            to_true.close()
