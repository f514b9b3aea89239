"""Amendments add nodes to a closed network, and remove them. Each door is tried both before and after."""

import asyncio
import base64
import contextlib
import itertools
from collections import Counter
from collections.abc import Awaitable, Callable
from urllib.parse import urlsplit

from ..journal import SECOND, now
from ..protocol import passes
from ..protocol.signatures import SecretKey
from ..protocol.wire import integer, listed
from ..record.auditor import DAY, key_in
from ..record.direct import greet
from ..record.http import call, fetch
from ..record.impostors import server
from ..record.impostors.link import Link
from ..record.purse import Purse
from ..record.session import encoded
from ..rig import Node, amending, free_ports
from .registry import story
from .stage import Stage, expect, need, verdict

ROLES = ("gateway", "archive", "delivery", "auditor")
WITHIN_S = 10
QUIET_S = 5


async def link_to(stage: Stage, node: Node, key: SecretKey) -> Link:
    address = node.settings()["listen"]
    return await (greet(stage.session.network, address, key) if node.role == "validator" else Link.to(address, key))


async def shows_terms(stage: Stage, node: Node, link: Link) -> bool:
    """Whether a validator or an archive gives that link the body of a recent sale, unveiled."""
    receipts = (stage.receipt(base64.b64decode(stage.session.receipts[sale])) for sale in reversed(stage.sales[:-50]))
    receipt = next(it for it in receipts if node.index in it.votes)
    vote = receipt.votes[node.index]
    link.send(b"\3" + listed([integer(vote.sequence) * (node.role == "validator") + vote.stamp.bundle]))
    with contextlib.suppress(OSError, EOFError):
        return receipt.payment.payer.key in await link.receive()
    return False


async def open_doors(stage: Stage, key: SecretKey, nodes: list[Node]) -> dict[str, bool]:
    """For each link port and API of those nodes, whether it takes that link key for a member's."""
    doors, token = {}, passes.of_member(stage.session.network, key, now() + DAY)
    for node in nodes:
        if node.role != "validator":
            status, _ = await fetch("GET", f"{node.http}/v1/accounts/{stage.sales[0].payee}/receipts", b"", token, 0)
            doors[f"the API of {node}"] = status == 200
        if node.role != "delivery":
            with contextlib.closing(await link_to(stage, node, key)) as link:
                doors[f"the link of {node}"] = await shows_terms(stage, node, link)
    return doors


async def seconds_until(condition: Callable[[], Awaitable[bool]], what: str) -> float:
    began = now()
    await expect(condition, what)
    return round((now() - began) / SECOND, 1)


@story("D62", is_timed=True, options=("--private",))
async def nodes_are_added_and_removed(stage: Stage) -> str:
    """One of each role joins under load, and the first of each leaves. No other node restarts."""
    rig, session, took_s, (payer, shop) = stage.rig, stage.session, {}, await stage.customers()
    keepers = stage.named("validator") + stage.named("archive", 1, 2) + stage.named("delivery", 1)
    west, port = rig.folder / "west", free_ports(6)
    places = [f"--{role}=127.0.0.1:{port + 2 * number}" for number, role in enumerate(ROLES[:3])]
    amending.command(rig, "member", "init", "--dir", west, "--name=west", "--auditor", "--data=../data/west", *places)

    async def all_doors(key: SecretKey, are_open: bool) -> bool:
        return set((await open_doors(stage, key, keepers)).values()) == {are_open}

    async def add(role: str) -> None:
        key = key_in(west / f"{role}.key", "link")
        verdict(await all_doors(key, False), f"a door is open to the {role} before it is added")
        await asyncio.to_thread(amending.propose, rig, "--add", west / "public.toml", "--role", role)
        took_s[f"add {role}"] = await seconds_until(lambda: all_doors(key, True), f"the new {role} is admitted")

    async def remove(role: str) -> None:
        key = key_in(amending.key_file(rig, role + "-0" * (role != "auditor")), "link")
        links = [(node, await link_to(stage, node, key)) for node in keepers if node.role != "delivery"]

        async def on_old_links() -> set[bool]:
            return {await shows_terms(stage, node, link) for node, link in links}

        async def is_shut_out() -> bool:
            return await on_old_links() == {False} and await all_doors(key, False)

        verdict(await on_old_links() == {True}, f"a link of the {role} is veiled before it is removed")
        await asyncio.to_thread(amending.propose, rig, "--remove", key.public.hex())
        took_s[f"remove {role}"] = await seconds_until(is_shut_out, f"the old {role} is shut out")

    async with stage.trading():
        for role in ROLES:
            await add(role)
        gateway, archive, delivery = (amending.start_added(rig, role, 9, west) for role in ROLES[:3])
        await stage.ready()
        for role in ROLES:
            await remove(role)
        token = passes.of_member(session.network, key_in(west / "auditor.key", "link"), now() + DAY)
        payment = payer.sign(shop.account, payer.claim(1), 1)
        answer = await call("POST", f"{gateway.http}/v1/payments", {"payment": encoded(payment)})
        verdict(stage.receipt(base64.b64decode(answer.body.get("receipt", ""))).payment == payment, str(answer))

    async def all_serve() -> bool:
        sales = [stage.sales[0], payment, stage.sales[-1]]
        kept = [(await call("GET", f"{archive.http}/v1/payments/{it.id}/receipt", token=token)).status for it in sales]
        url, id = f"{delivery.http}/v1/accounts/{shop.account}/receipts", bytes.fromhex(payment.id)
        return set(kept) == {200} and payment.salt in (await fetch("POST", url, id, token, 1))[1]

    await expect(all_serve, "the new archive and delivery node give the new auditor receipts")
    return verdict(max(took_s.values()) <= WITHIN_S, f"every door had changed after these seconds: {took_s}")


@story("D62", is_timed=True, options=("--private",))
async def removed_nodes_are_shown_no_pass(stage: Stage) -> str:
    """A listener takes the places of an archive and a delivery node. A command may show its pass in one more run.

    Whatever is posted counts as a pass does, since it may be a payment or a receipt.
    """
    rig, removed, seen = stage.rig, stage.named("archive", 0) + stage.named("delivery", 0), Counter[str]()
    purses, bills = [await Purse(stage.session, "payer", sdk).open() for sdk in (False, True)], itertools.count()
    bob = await stage.account("bob")

    async def listen(node: Node) -> None:
        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            if "tlpass." in (head := (await server.raw_request(reader))[0]) or head.startswith("POST"):
                seen[f"{node}: {head.split()[1].partition('?')[0]}"] += 1
            server.respond(writer, 503, {"code": "catching_up", "retry": True})

        rig.kill([node])
        await server.listen(serve, urlsplit(node.http).port or 0)

    async def use_the_wallets() -> None:
        for purse in purses:
            await stage.pay_bill(purse, bob, f"bill-{next(bills)}")
            await purse.wallet("balance")

    async def all_have_called() -> bool:
        await use_the_wallets()
        return all(any(str(it) in path for path in seen) for it in (*removed, "/banks/", purses[1].account))

    async with stage.trading():
        await asyncio.gather(*map(listen, removed))
        await need(all_have_called, "while they are listed, both are shown passes")
        before = seen.total()
        for node in removed:
            key = key_in(amending.key_file(rig, node), "link")
            await asyncio.to_thread(amending.propose, rig, "--remove", key.public.hex())
        rig.spawn("till", [rig.tallyline, "wallet", "watch", "--network", rig.network, *stage.wallet("bob")])
        await asyncio.gather(use_the_wallets(), asyncio.sleep(WITHIN_S))
        seen.clear()
        until = now() + QUIET_S * SECOND
        while now() < until:
            await use_the_wallets()
    return verdict(not seen, f"they were shown {before} passes while listed, and then {dict(seen) or 'none'}")
