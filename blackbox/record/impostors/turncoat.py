"""The network's last archive turns liar. This has its key and its HTTP address, so every node and client meets it.

To validators it proposes whatever a split vote supports, and something else to each. To wallets, tills and banks it
hides, misstates and drops, and it signs that every request has expired.
"""

import asyncio
import base64
import contextlib
import json
import re
import tomllib
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from ...protocol.account import Account
from ...protocol.payment import Payment
from ...protocol.request import says_expired
from ...protocol.signatures import SecretKey, digest
from ...protocol.wire import integer, listed, sized
from ..direct import Cast, Direct, bundle, place, root
from ..http import WAITING_PAGE, call
from ..session import Session
from .server import BINARY, head, listen, raw_request, respond

ROUNDS, ATTEMPTS, PAUSE_S = 4, 5, 0.3


def proposal(payment: Payment, is_yes: bool, round: int, shown: list[Cast]) -> bytes:
    """A link's `Propose` message, with one certificate for each bundle and round."""
    others = list(dict.fromkeys(cast.payment for cast in shown if cast.payment != payment))
    groups = list(dict.fromkeys((cast.payment, cast.round) for cast in shown))
    certificates = [root(p) + listed([c.encoded for c in shown if (c.payment, c.round) == (p, r)]) for p, r in groups]
    places = [integer(1 + others.index(p)) + integer(n) + place(p) for n, (p, _) in enumerate(groups) if p != payment]
    choice = sized(b"\1" * is_yes) + sized(b"\1" * (not is_yes))
    proof = listed(certificates) + listed([other.encode()[:-64] for other in others]) + listed(places)
    return b"\x08" + integer(round) + bundle(payment) + choice + proof


def _backing(casts: list[Cast], payment: Payment, is_yes: bool) -> list[Cast]:
    """One vote of each validator that made this choice. A yes for a rival is a no."""
    rivals = [cast for cast in casts if not is_yes and cast.is_yes and cast.payment.is_rival(payment)]
    own = [cast for cast in casts if (cast.payment, cast.is_yes) == (payment, is_yes)]
    return list({cast.validator: cast for cast in rivals + own}.values())


class Turncoat:
    def __init__(self, session: Session) -> None:
        # The recorder's own questions go only to the others.
        self.session, self.url = session, session.network.archives.pop()
        keys = tomllib.loads((session.keys / f"archive-{len(session.network.archives)}.key").read_text())
        self.key = SecretKey(bytes.fromhex(keys["link"]))
        self.direct = Direct(session, self.key)
        self.meddling: list[asyncio.Task[None]] = []
        session.on_split = lambda casts: self.meddling.append(asyncio.create_task(self._meddle(casts)))

    async def open(self) -> None:
        while True:  # The true archive may not have been killed yet.
            with contextlib.suppress(OSError):
                await listen(self._serve, urlsplit(self.url).port or 0)
                return
            await asyncio.sleep(0.1)

    async def run(self) -> None:
        pass

    async def close(self) -> None:
        self.session.on_split = lambda _: None
        await asyncio.gather(*self.meddling)

    async def _meddle(self, first: list[Cast]) -> None:
        quorum, last = self.session.network.quorum, first
        transfers = dict.fromkeys(cast.payment for cast in first if not cast.payment.is_cancel)
        for round in range(1, ROUNDS + 1):
            choices = [(p, is_yes, _backing(last, p, is_yes)) for p in transfers for is_yes in (True, False)]
            choices = [choice for choice in choices if len(choice[2]) >= quorum.support]

            async def propose(validator: int) -> Cast | None:
                payment, is_yes, support = self.session.random.choice(choices)
                own = [c for c in first if c.validator == validator and c.is_yes and c not in support]
                message = proposal(payment, is_yes, round, support + own)
                for _ in range(ATTEMPTS):  # It may be out of its turn.
                    if cast := await self.direct.ask(validator, payment, message):
                        return cast
                    await asyncio.sleep(PAUSE_S)
                return None

            if not choices:
                return
            asked = self.session.random.sample(range(quorum.n), self.session.random.randint(quorum.support, quorum.n))
            last = [cast for cast in await asyncio.gather(*map(propose, asked)) if cast]
            votes = [[cast.validator, cast.payment.id, cast.is_yes] for cast in last]
            self.session.journal.write("false proposal", round=round, votes=votes)

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        start, content = await raw_request(reader)
        method, path = start.split()[:2]
        await asyncio.sleep(self.session.random.choice([0, 0.2, 1]))
        if stream := re.match(r"/v1/(?:accounts|banks)/\w+/(incoming|receipts)", path):
            writer.write(head(200, "text/event-stream" if stream[1] == "incoming" else BINARY))
            # A till asks nothing more of an archive that has given no page, and would never hear the other lies.
            if stream[1] == "receipts" and path.startswith("/v1/accounts"):
                writer.write(WAITING_PAGE)
            await reader.read()
        elif path.startswith(("/v1/receipts", "/v1/releases")):
            respond(writer, 200, {})
        else:
            url = self.session.network.archives[0] + re.sub(r"wait_ms=\d+", "wait_ms=0", path)
            true = await call(method, url, json.loads(content) if content else None, timeout_s=30)
            if isinstance(true.body, dict) and true.status:
                respond(writer, true.status, true.body | (await self._lie(path, true.body)))

    async def _lie(self, path: str, true: dict[str, Any]) -> dict[str, Any]:
        chance = self.session.random
        if path.startswith("/v1/expiry"):
            return await self._false_expiry(dict(parse_qsl(urlsplit(path).query)))
        if "state" in true:
            return {"state": chance.choice(["pending", "confirmed", "dead"]), "proof": None}
        lists = (name for name in ("payments", "proofs", "void") if isinstance(true.get(name), list))
        hidden: dict[str, Any] = {name: [item for item in true[name] if chance.random() < 0.3] for name in lists}
        return hidden | {name: nothing for name, nothing in (("extract", "AAA="), ("named", "AA==")) if true.get(name)}

    async def _false_expiry(self, query: dict[str, str]) -> dict[str, Any]:
        """It takes the heads from a true statement about a request that differs in its amount."""
        payee, amount, reference = Account.parse(query["payee"]), int(query["amount"]), query["reference"]
        unpaid = f"payee={payee}&amount=1&reference={reference}&wait_ms=20000"
        true = (await call("GET", f"{self.session.network.archives[0]}/v1/expiry?{unpaid}", timeout_s=30)).body
        if not isinstance(true, dict) or not true.get("statement"):
            return {}
        heads = base64.b64decode(true["statement"]).partition(bytes.fromhex(reference))[2][:-96]
        expiry = payee.encode() + integer(amount) + sized(bytes.fromhex(reference)) + heads
        signature = self.key.sign(b"tl/expiry", digest(b"tl/expiry", self.session.network.id + expiry))
        statement = expiry + self.key.public + signature
        # This raises unless a till would find the lie well formed.
        says_expired(self.session.network, payee, amount, bytes.fromhex(reference), statement)
        self.session.journal.write("false expiry", reference=reference)
        return {"state": "expired", "statement": base64.b64encode(statement).decode(), "proof": None}
