"""A gateway that lies about outages. It has the first gateway's key and addresses, so every client and node meets it.

The true gateway runs behind it, out of the delivery nodes' sight. The last archive lies too, and lends it its key.
"""

import asyncio
import base64
import contextlib
from collections.abc import AsyncIterator
from functools import partial
from urllib.parse import urlsplit

from ...journal import SECOND, now
from ...protocol.payment import Payment
from ...protocol.signatures import SecretKey, digest
from ...protocol.wire import decode, integer, listed
from ..auditor import key_in
from ..http import call
from ..session import Session, encoded
from .forgery import Pieces
from .link import Link
from .server import BINARY, head, listen, request, respond

RECEIPTS, FAILED, ALIVE, OUTAGE, BUSY = b"\0", b"\1", b"\2", b"\4", b"\1"
TRICKS = (
    "shows the newest true notice",
    "shows the first true notice",
    "has one archive sign twice for the future",
    "forges a second archive's word for the future",
    "adds a word for the future to a true notice",
    "shows garbage",
    "asks for a minute",
    "pays, and shows only a notice",
    "pays, and tells only the payer",
)


class Holder:
    def __init__(self, session: Session, behind: str) -> None:
        self.session, self.behind = session, behind
        keys = [key_in(file, "link") for file in sorted(session.keys.glob("archive-*.key"))]
        self.accomplice, self.another = keys[-1], keys[0].public
        # The words of each true notice so far.
        self.notices: list[list[bytes]] = []
        # By payment, when it first came and the trick that it meets.
        self.seen: dict[str, tuple[int, str]] = {}
        self._tasks: set[asyncio.Task[None]] = set()

    async def open(self, address: str) -> None:
        key = key_in(self.session.keys / "gateway-0.key", "link")
        await listen(partial(self._link, key), int(address.rpartition(":")[2]))
        await listen(self._http, urlsplit(self.session.network.gateways[0]).port or 0)
        self._tasks.add(asyncio.create_task(self._collect_notices()))

    async def _collect_notices(self) -> None:
        archives = self.session.network.archives
        while True:
            answers = await asyncio.gather(*(call("GET", f"{url}/v1/outage", timeout_s=1) for url in archives))
            words = [base64.b64decode(it.body["signed"]) for it in answers if it.body.get("signed")]
            if len(words) > len(archives) // 2:
                self.notices.append(words[: len(archives) // 2 + 1])
                self.session.journal.write("true notice")
            await asyncio.sleep(0.2)

    def _word_for_the_future(self, archive: bytes | None = None, signer: SecretKey | None = None) -> bytes:
        at = integer(now() + 3600 * SECOND)
        signature = (signer or self.accomplice).sign(b"tl/outage", digest(b"tl/outage", self.session.network.id + at))
        return bytes(at + (archive or self.accomplice.public) + signature)

    def _notice(self, trick: str) -> bytes:
        first, newest = (self.notices[0], self.notices[-1]) if self.notices else ([], [])
        words = {
            "shows the first true notice": first,
            "has one archive sign twice for the future": [self._word_for_the_future() for _ in range(2)],
            "forges a second archive's word for the future": [*map(self._word_for_the_future, (None, self.another))],
            "adds a word for the future to a true notice": [*first[:1], self._word_for_the_future()],
            "shows garbage": [self.session.random.randbytes(104)] * 2,
        }
        return bytes(listed(words.get(trick, newest)))

    async def _answers(self, payment: Payment) -> AsyncIterator[Pieces | bytes | None]:
        """A receipt, a notice, or nothing for `busy`. It goes on for as long as the client listens."""
        _, trick = self.seen.setdefault(payment.id, (now(), TRICKS[len(self.seen) % len(TRICKS)]))
        self.session.journal.write("shown", id=payment.id, payer=str(payment.payer), trick=trick)
        while True:
            if trick.startswith("pays"):
                answer = await call("POST", f"{self.behind}/v1/payments", {"payment": encoded(payment)})
                if trick.endswith("payer") and (receipt := answer.body.get("receipt")):
                    yield Pieces.of(self.session.network, receipt)
                    return
            yield None if trick == "asks for a minute" else self._notice(trick)
            await asyncio.sleep(0.3)

    async def _link(self, key: SecretKey, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        link = Link(reader, writer)

        async def answer(payment: Payment) -> None:
            async for it in self._answers(payment):
                if writer.is_closing():
                    return
                if isinstance(it, Pieces):
                    link.send(RECEIPTS + it.batch())
                elif it:
                    link.send(OUTAGE + it)
                    link.send(ALIVE)
                else:
                    link.send(FAILED + listed([bytes.fromhex(payment.id) + BUSY + integer(60_000)]))

        await link.accept(key)
        while True:
            frame = await link.receive()  # After the tag comes which attempt it is.
            for payment in decode(frame[2:], lambda d: d.list(partial(Payment.decode, self.session.network))):
                self._tasks.add(task := asyncio.create_task(answer(payment)))
                task.add_done_callback(self._tasks.discard)

    async def _http(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        path, payment = await request(self.session.network, reader)
        if not payment:
            return respond(writer, 200 if "amendments" not in path else 404, {})
        if "hold=true" in path and "notice_after_ms=0" not in path and self.session.random.random() < 0.5:
            await reader.read()
            return
        async with contextlib.aclosing(self._answers(payment)) as answers:  # type: ignore[type-var]
            it = await anext(answers)
        if isinstance(it, Pieces):
            return writer.write(head(200, BINARY) + base64.b64decode(it.receipt()))
        more = {"outage": base64.b64encode(it).decode()} if it else {"retry_after_ms": 60_000}
        respond(writer, 503, {"code": "busy", "retry": True, "retry_after_ms": 1000} | more)
