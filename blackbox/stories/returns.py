"""A bank sends a fraud victim's money back, as docs/operations.md says."""

import asyncio
from typing import Any

from ..journal import now
from ..record.customer import change, insist
from ..record.http import Answer
from ..rig import Node, mirrors
from .offices import START, Server
from .registry import story
from .stage import Stage, expect, need, verdict
from .tokens import order

PRICE, REFUND, RETURN = 100, 30, 50


async def linked_to(stage: Stage, bank: Node, account: str, original: str) -> list[list[tuple[str, int]]]:
    """The kinds and amounts of the events, and of the statement's lines, that pay this payment back."""
    token, events = stage.session.tokens[bank.index], list[Any]()
    page = (await order(bank, token, "GET", "events")).body
    while page.get("more"):
        events += page["events"]
        page = (await order(bank, token, "GET", f"events?after={page['next']}")).body
    events += page.get("events", [])
    # A period takes some four seconds to be complete, so each repeat asks for the same one.
    path, answers = f"accounts/{account}/statement?to={now()}&wait_s=5", list[Answer]()

    async def is_complete() -> bool:
        answers.append(await order(bank, token, "GET", path))
        return bool(answers[-1].body.get("code") != "incomplete")

    await expect(is_complete, f"{bank} has a period complete")
    linked = [
        sorted((it["kind"], int(it["amount"])) for it in rows if it.get("pays_back") == original)
        for rows in (events, answers[-1].body.get("lines", []))
    ]
    stage.session.journal.write("linked", bank=bank.index, linked=linked, statuses=[it.status for it in answers])
    return linked


@story("D68 D28 D34")
async def a_victims_money_is_returned_once(stage: Stage) -> str:
    """The shop has refunded a part already. Its bank loses both disks after the order, which is then given again."""
    session, banks, server = stage.session, sorted(stage.named("bank"), key=str), Server(stage)
    alice, bob, server.is_killed_often = await stage.account("alice"), await stage.account("bob"), False
    serving, token = asyncio.create_task(server.run()), stage.wallet("bob")[1] / "api-token"
    await need(lambda: token.exists() and token.read_text(), "the server has made its token")
    server.token = token.read_text().strip()
    uri = (await server.get("PUT", "sales/fraud", {"amount": str(PRICE), "expires_in_s": 900}))["uri"]
    id = (await stage.command("pay", *stage.wallet("alice"), "--request", uri, "--timeout-s", 100))["id"]
    await server.get("GET", "sales/fraud?wait_s=60")
    await server.get("PUT", f"payments/{id}/refunds/1", {"amount": str(REFUND)})
    await need(lambda: str(stage.rig.tallyline) in banks[1].argv, "the bank has been upgraded", 600)

    async def orders_give(*expected: tuple[int, str | None]) -> None:
        for amount, code in expected:
            answer = await order(
                banks[1], session.tokens[1], "PUT", f"accounts/{bob}/returns/{id}", {"amount": str(amount)}
            )
            verdict(answer.body.get("code") == code and (answer.status == 200) != bool(code), f"{amount} gets {answer}")

    async with stage.upset("bank", "gateway", "validator"):
        await orders_give((RETURN, "not_frozen"))
        await insist(session, bob, "PUT", "/frozen")
        await orders_give((PRICE - REFUND + 1, "return_too_large"))
        await asyncio.gather(*(orders_give((RETURN, None)) for _ in range(3)))
    stage.rig.kill(banks[1:])
    for copy in ("orders", "mirror"):
        mirrors.empty(mirrors.folder(banks[1], copy))
    stage.rig.start(banks[1:])
    await orders_give((RETURN, None), (RETURN - 40, "return_conflict"))
    await change(session, bob, "DELETE", "/frozen")

    async def till_counts_it() -> bool:
        return bool((await server.get("GET", "sales/fraud"))["returned"] == str(REFUND + RETURN))

    await expect(till_counts_it, "the till counts the return as a refund")
    left = PRICE - REFUND - RETURN
    # The bank's return has the number 2, which is still free for the shop.
    refusal = await server.ask("PUT", f"payments/{id}/refunds/2", {"amount": str(left + 1)})
    verdict(refusal.status >= 400, f"the shop refunds more than was paid: {refusal}")
    await server.get("PUT", f"payments/{id}/refunds/2", {"amount": str(left)})
    serving.cancel()
    due = sorted([("payment", REFUND), ("pay_back", RETURN), ("payment", left)])
    for bank, account in zip(banks, (alice, bob)):

        async def shows_all() -> bool:
            balance = (await insist(session, account))["balance"]
            return await linked_to(stage, bank, account, id) == [due, due] and balance == str(START)

        await expect(shows_all, f"the events and the statement of {bank} link all that went back to the payment")
    return "the victim has all its money back, and no more"
