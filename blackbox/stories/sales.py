"""What an ordinary sale asks of the nodes, and expiries that come by way of delivery nodes."""

import asyncio
import base64
import re
from collections import Counter
from urllib.parse import parse_qsl, urlsplit

from ..journal import OVERTIME_S, SECOND, now
from ..protocol.signatures import SecretKey, digest
from ..protocol.wire import integer, listed, sized
from ..record.auditor import key_in
from ..record.customer import Customer
from ..record.http import call, text
from ..record.impostors.delivery import DeliveryNodes
from ..record.impostors.forgery import Pieces
from ..record.impostors.server import respond
from ..record.purse import Purse
from .offices import Server
from .registry import story
from .stage import FUNDS, Stage, need, verdict

SALES, PRICE, OPEN_S = 20, 100, 20
COUNTER = r'^tallyline_(?:http_requests_total{method="\w+",route="(.+)"}|gateway_link_payments_total) (\d+)$'
# Nodes ask each other these all the time.
BACKGROUND = re.compile("/metrics|/ready|/v1/banks/|/v1/parcels|/v1/amendments|/v1/passes")
CONTROL = "most archives sign"
LIES = ("one archive signs twice", "a second's word is forged", "a stranger signs", "of another amount", "of another")


async def requests(stage: Stage) -> Counter[str]:
    counts = Counter[str]()
    for node in (it for role in ("gateway", "archive", "bank", "delivery") for it in stage.named(role)):
        for route, count in re.findall(COUNTER, await text(f"{node.http}/metrics"), re.MULTILINE):
            if not BACKGROUND.search(route):
                counts[f"{node.role} {route or '/v1/payments'}"] += int(count)
    return counts


@story("D32 D54", variants=("cli", "sdk"), options=("--private",), is_timed=True)
async def a_sale_takes_one_request_from(stage: Stage, variant: str) -> str:
    """The wallet is launched for each sale, and the till runs throughout. A late answer would rightly bring more."""
    shop, purse = Server(stage), await Purse(stage.session, "payer", variant == "sdk", bank=0).open()
    shop.is_killed_often, token = False, stage.wallet("bob")[1] / "api-token"
    serving = asyncio.create_task(shop.run())
    await need(lambda: token.exists() and token.read_text(), "the server has made its token")
    shop.token = token.read_text().strip()

    async def sell(label: str) -> None:
        uri = (await shop.get("PUT", f"sales/{label}", {"amount": "1"}))["uri"]
        # `shop.get` would repeat it now and then, and a till asks the archives about a sale that was paid before.
        waiting = asyncio.create_task(call("GET", f"http://{shop.address}/v1/sales/{label}?wait_s=5", token=shop.token))
        await asyncio.sleep(0.2)
        id = (await stage.command("pay", "--wallet", purse.name, "--request", uri, sdk=purse.sdk))["id"]
        verdict(
            (sale := await waiting).body.get("payments") == [{"id": id, "returned": "0"}],
            f"{id} has paid, and the sale is {sale}",
        )

    for label in ("first", "second"):
        await sell(label)
    await asyncio.sleep(3)
    before, began = await requests(stage), now()
    for number in range(SALES):
        await sell(f"order-{number}")
    asked = await requests(stage) - before
    serving.cancel()
    # While it sells, the till asks its bank every 5 s whether the account is still open.
    asked -= Counter({"bank /v1/accounts/{account}": 1 + (now() - began) // (5 * SECOND)})
    # Once a minute it asks its bank anyway, and asks an archive for what its delivery nodes may have hidden.
    minutes = 1 + (now() - began) // (60 * SECOND)
    asked -= Counter(dict.fromkeys(("bank /v1/accounts/{account}", "archive /v1/accounts/{account}/receipts"), minutes))
    return verdict(asked == {"gateway /v1/payments": SALES}, f"{SALES} sales asked {dict(asked)}")


class Forgers(DeliveryNodes):
    """Both hide every payment, and say that the request has expired. Only the control has most archives' keys."""

    def __init__(self, stage: Stage, other: Pieces, shop: Customer, lie: str) -> None:
        super().__init__(stage.session, other, "hides", liar_gives_ids=False)
        self.do_both_lie, self.shop, self.lie, self.asked = True, shop, lie, 0

    def _statements(self, amount: int, reference: bytes) -> list[bytes]:
        one, two = (key_in(self.session.keys / f"archive-{index}.key", "link") for index in range(2))

        def signed(key: SecretKey, name: bytes = b"", amount: int = amount, reference: bytes = reference) -> bytes:
            expiry = self.shop.account.encode() + integer(amount) + sized(reference) + listed([])
            signature = key.sign(b"tl/expiry", digest(b"tl/expiry", self.session.network.id + expiry))
            return bytes(expiry + (name or key.public) + signature)

        # The second archive would truly sign those of other requests.
        seconds = [signed(one), signed(one, two.public), signed(SecretKey()), signed(two, amount=amount + 1)]
        seconds += [signed(two, reference=b"x" + reference[1:]), signed(two)]
        return [signed(one), dict(zip((*LIES, CONTROL), seconds))[self.lie]]

    def answers_itself(self, head: str, writer: asyncio.StreamWriter) -> bool:
        if not (target := urlsplit(head.split()[1])).path.endswith("/expiry"):
            return False
        query, self.asked = dict(parse_qsl(target.query)), self.asked + 1
        statements = self._statements(int(query["amount"]), bytes.fromhex(query["reference"]))
        respond(writer, 200, {"statements": [base64.b64encode(it).decode() for it in statements]})
        return True


@story("D33", variants=("cli", "sdk"), options=("--private",), is_timed=True)
async def delivery_nodes_forge_an_expiry_for(stage: Stage, variant: str) -> str:
    """Each of several tills waits for a sale that is paid in time. Only the control may call it expired."""
    session, (payer, payee) = stage.session, await stage.customers()
    other = Pieces.of(session.network, session.receipts[await stage.pay(payer, payee)])

    async def sell(number: int, lie: str) -> tuple[str, int]:
        till = await Purse(session, f"till-{number}", variant == "sdk", bank=1).open()
        forgers, customer = Forgers(stage, other, till.owner, lie), await Customer(session, bank=0).open(FUNDS)
        entries = await forgers.open([it.http for it in stage.named("delivery")])
        till.network, expires_at = session.network_with(f"forgers-{number}", delivery=entries), now() + OPEN_S * SECOND
        terms = "--amount", PRICE, "--reference", "sale", "--expires-in-s", OPEN_S, "--expires-at", expires_at
        lines = (await till.command("request", *terms))["lines"]
        await need(lambda: lines, "the till opens a sale", 0)
        waiting = asyncio.create_task(till.command("request", *terms, "--wait", timeout_s=OVERTIME_S))
        await asyncio.sleep((expires_at - now()) / SECOND - 3)
        sale = {"reference": lines[0]["reference"].encode(), "deadline": expires_at}
        is_paid = await session.see_out(customer.sign(till.owner.account, 0, PRICE, **sale))
        await need(lambda: is_paid, "the sale is paid in time", 0)
        ended = (await waiting)["lines"]
        state = ended[-1]["state"] if ended else "open"
        # Once a minute a till asks an archive for its payments, and may so have had no need of an expiry.
        if state == "paid" and not forgers.asked and number < 40:
            return await sell(number + 10, lie)
        return state, forgers.asked

    seen = dict(zip((*LIES, CONTROL), await asyncio.gather(*map(sell, range(10), (*LIES, CONTROL)))))
    verdict(all(seen[lie][0] == "paid" for lie in LIES), f"paid sales ended so, after so many lies: {seen}")
    await need(lambda: seen[CONTROL][0] == "expired" and all(it[1] for it in seen.values()), f"heard: {seen}", 0)
    return f"each till heard its lie and said paid, and only the control said expired: {seen}"
