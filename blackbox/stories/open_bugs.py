"""Stories that show the README's known issues. Each has a control, which leaves the trigger out."""

import asyncio
import json
import time
from collections import Counter
from functools import partial

from ..protocol.payment import Payment
from ..record.customer import Customer
from ..record.impostors.delivery import DeliveryNodes
from ..record.impostors.forgery import Pieces
from ..record.purse import Purse
from .archives import give, lose_history
from .offices import Server
from .registry import open_bug
from .stage import Stage, comes_true, need, verdict
from .tills import Shop


@open_bug("AJ1", "D33")
async def a_request_is_late_just_after_a_skip(stage: Stage, is_control: bool) -> str:
    stage.prune_soon(1)
    if not is_control:
        await lose_history(stage)
        await asyncio.sleep(3)
    sale = "request", "--amount", 4, "--reference", "sale", "--expires-in-s", 6, "--wait"
    said = (await Shop(stage, "cli").attempt(*sale, timeout_s=50))["lines"]
    await need(lambda: said, "the request was opened", 0)
    await stage.ready(*stage.named("archive"))
    return verdict(said[-1]["state"] != "open", f"44 s after its expiry at the latest, it is {said[-1]['state']}")


@open_bug("KC10", "B6")
async def a_second_device_signs_nothing_without_archives(stage: Stage, is_control: bool) -> str:
    """The account has never paid, which the validators could tell it. In the control one archive stays up."""
    phone, payee = Purse(stage.session, "phone", sdk=False), await stage.account("bob")
    await phone.owner.open(1000)
    phone.create()
    stage.rig.kill(stage.named("archive")[is_control:])
    done = await phone.command("pay", "--to", payee, "--amount", 5, "--reference", "lunch", "--timeout-s", 30)
    await need(lambda: not done["code"] or "archive" in done["error"], f"it names the archives: {done}", 0)
    return verdict(not done["code"], f"with every validator up, `pay` ends with {done['code']}: {done['error']}")


@open_bug("KC14", "E1")
async def split_votes_beyond_a_quota_stay_open(stage: Stage, is_control: bool) -> str:
    """An account has 32 later votes at each archive, and splits 150. In the control each pair has its own account."""
    validators, (archive, *_) = stage.named("validator"), stage.named("archive")
    stage.rig.reconfigure(validators, "tuning", {"later_votes": 2048})
    cheat, shop = await stage.customers()
    places = [(await Customer(stage.session).open(1), 0) if is_control else (cheat, at) for at in range(150)]
    sides: list[list[Payment]] = [[payer.sign(shop.account, at, 1) for payer, at in places] for _ in range(2)]
    await asyncio.gather(*(give(stage, validator, sides[validator.index >= 4]) for validator in validators))
    states = Counter[str | None]()

    async def are_all(*allowed: str) -> bool:
        states.clear()
        states.update([(await stage.get(archive, f"payments/{it.id}")).body.get("state") for it in sum(sides, [])])
        return set(states) <= set(allowed)

    await need(partial(are_all, "pending", "confirmed", "dead"), "an archive has every payment", 20)
    have_ended = await comes_true(partial(are_all, "confirmed", "dead"), 45)
    return verdict(have_ended, f"within 45 s of their first votes, the payments are {dict(states)}")


@open_bug("KT17", "B12")
async def a_till_waits_while_both_delivery_nodes_hide(stage: Stage, is_control: bool) -> str:
    """The product's till and the SDK's. In the control only one node hides."""
    session, (customer, other) = stage.session, await stage.customers()
    elsewhere = Pieces.of(session.network, session.receipts[await stage.pay(customer, other)])

    async def waits_s(sdk: bool) -> list[float]:
        shop, nodes = Purse(session, "shop", sdk), DeliveryNodes(session, elsewhere, "hides", liar_gives_ids=False)
        await shop.owner.open()
        shop.create()
        nodes.do_both_lie = not is_control
        entries = await nodes.open([node.http for node in stage.named("delivery")])
        watch, network = ("wallet", "watch", "--wallet", shop.name), session.network_with(str(sdk), delivery=entries)
        till, waits = await session.start(*watch, network=network, sdk=sdk, stdout=asyncio.subprocess.PIPE), []
        assert till.stdout
        # It visits the archives as it starts, and now and then, so one sale may be lucky.
        await asyncio.sleep(5)
        try:
            for _ in range(3):
                sale, paid_at = await stage.pay(customer, shop.owner, 5), time.monotonic()
                while json.loads(await asyncio.wait_for(till.stdout.readline(), 80))["id"] != sale.id:
                    pass
                waits.append(round(time.monotonic() - paid_at, 1))
                if waits[-1] > 3:
                    break
        finally:
            till.kill()
            await till.communicate()
        return waits

    cli, sdk = await asyncio.gather(waits_s(False), waits_s(True))
    return verdict(max(cli + sdk) <= 3, f"after the payer, the product's till took {cli} s, and the SDK's {sdk}")


@open_bug("Z5", "B12")
async def a_lost_give_up_holds_a_terminals_events(stage: Stage, is_control: bool) -> str:
    """A shop gives a sale up just as it is paid. The events of its other sales must not wait for that."""
    await stage.command("wallet", "terminal", *stage.wallet("bob"), "--out", stage.wallet("lane")[1])
    lane, shop, payer = servers = [Server(stage, name) for name in ("lane", "bob", "alice")]
    running = []
    for server in servers:
        server.is_killed_often = False
        running.append(asyncio.create_task(server.run()))
        await need((token := stage.wallet(server.name)[1] / "api-token").exists, "the server has made its token")
        server.token = token.read_text().strip()
    running.append(asyncio.create_task(lane.read_events()))

    async def sell(label: str) -> dict[str, str]:
        return {"request": (await shop.get("PUT", f"sales/{label}", {"amount": "5"}))["uri"]}

    for number in range(40):
        raced = await sell(f"race-{number}")
        code = (await shop.get("GET", f"sales/race-{number}"))["reference"]
        giving_up = asyncio.create_task(shop.ask("GET" if is_control else "DELETE", f"sales/{code}"))
        await asyncio.sleep(number * 0.005)
        await payer.get("POST", "payments", raced)
        await giving_up
        other = (await payer.get("POST", "payments", await sell(f"other-{number}")))["id"]
        has_come = await comes_true(lambda: any(event["id"] == other for event in lane.events), 5)
        verdict(has_come, "the event of another sale has not come 5 s after its receipt")
    return "every event came in time"
