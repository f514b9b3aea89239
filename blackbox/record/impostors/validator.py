"""Takes a dead validator's place with its keys, and goes on with its log. By itself it only sends heartbeats."""

import asyncio
import base64
import contextlib
from collections.abc import Callable

from ...journal import now
from ...protocol.log import Record, Seal, Stamp
from ...protocol.payment import Payment
from ...protocol.signatures import merkle_root
from ...protocol.wire import Decoder, decode, integer, listed, optional, sized
from ..auditor import key_in
from ..http import call
from ..session import Session
from . import server
from .link import Link

GREETING, SUBMIT, FOLLOW, GET_BODIES = range(4)
# The root of a bundle's payments or of a record's stamps, and their encoding.
Packed = tuple[bytes, bytes]


def bundle_of(payments: list[Payment]) -> Packed:
    return merkle_root([it.leaf(it.signature_hash) for it in payments]), listed([it.encode() for it in payments])


def pack(stamps: list[Stamp]) -> Packed:
    forms = {stamp: (stamp.leaf(), stamp.bundle + stamp.ballot.encode()) for stamp in set(stamps)}
    return merkle_root([forms[it][0] for it in stamps]), listed([forms[it][1] for it in stamps])


class Validator:
    def __init__(self, session: Session, index: int) -> None:
        self.session, self.index, self._keys = session, index, session.keys / f"validator-{index}.key"
        self._signing = key_in(self._keys, "signing")
        # Each record in two parts, so that many can share one long list of stamps.
        self.log: list[tuple[bytes, bytes]] = []
        self.bodies: dict[bytes, bytes] = {}
        self.on_submit: Callable[[bytes], None] = lambda _: None
        # How long a new follower waits after each record.
        self.drip_s = 0.0
        self.is_gone = False
        self.followers: dict[Link, asyncio.StreamWriter] = {}

    async def open(self, port: int) -> "Validator":
        for url in self.session.network.archives:
            url += f"/v1/validators/{self.index}/log?limit=2000&from="
            while page := (await call("GET", f"{url}{len(self.log)}")).body.get("records"):
                self.log += [(base64.b64decode(record), b"") for record in page]
        self.previous = decode(self.log[-1][0], Record.decode).seal.hash(self.session.network)
        await server.listen(self._talk, port)
        self._beating = asyncio.create_task(self._beat())
        return self

    def add(self, payments: list[Payment]) -> bytes:
        root, body = bundle_of(payments)
        self.bodies[root] = body
        return root

    def seal(self, stamps: Packed) -> None:
        seal = Seal(self.index, len(self.log), now(), self.previous, stamps[0], None, b"")
        header = b"".join(map(integer, seal[:3])) + self.previous + stamps[0] + b"\0"
        self.previous = seal.hash(self.session.network)
        self.log.append((header + self._signing.sign(b"tl/seal", self.previous), stamps[1]))

    async def _beat(self) -> None:
        while not self.is_gone:
            self.seal(pack([]))
            await asyncio.sleep(0.1)

    async def _stream(self, link: Link, writer: asyncio.StreamWriter, sequence: int, drip_s: float) -> None:
        with contextlib.suppress(OSError):
            while not self.is_gone:
                if sequence < len(self.log):
                    link.send(b"\3" + b"".join(self.log[sequence]))
                    sequence += 1
                    await writer.drain()
                await asyncio.sleep(drip_s if sequence < len(self.log) else 0.005)
        writer.close()

    async def _talk(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        link, streams = Link(reader, writer), list[asyncio.Task[None]]()
        await link.accept(key_in(self._keys, "link"))
        try:
            while not self.is_gone:
                d = Decoder(await link.receive())
                if (kind := d.integer()) == GREETING:
                    link.send(b"\0\0" + integer(len(self.log)))
                elif kind == SUBMIT:
                    root = d.raw(32)
                    self.bodies[root] = d.sized(2**20)
                    self.on_submit(root)
                    link.send(b"\1" + root + b"\0\0\0")
                elif kind == FOLLOW:
                    self.followers[link] = writer
                    first = d.integer() if d.integer() == 0 else 0
                    streams.append(asyncio.create_task(self._stream(link, writer, first, self.drip_s)))
                    for earlier in streams[:-1]:
                        earlier.cancel()
                elif kind == GET_BODIES:
                    for _, root in d.list(lambda d: (d.integer(), d.raw(32))):
                        link.send(b"\5" + root + optional(sized(self.bodies[root]) if root in self.bodies else None))
        finally:
            for stream in streams:
                stream.cancel()
