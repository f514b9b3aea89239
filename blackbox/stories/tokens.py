"""Each of a bank's systems has a token for its own job, as "Tokens" in docs/operations.md says."""

import itertools
import os
import secrets
from pathlib import Path
from typing import Any

from ..protocol.account import Account
from ..protocol.signatures import SecretKey
from ..record.customer import Customer, insist
from ..record.http import Answer, call
from ..rig import Node
from .registry import story
from .stage import Stage, expect, need, verdict

SCOPES = ("read", "money", "control")


def write(file: Path, *tokens: str) -> None:
    with open(os.open(new := file.with_suffix(".new"), os.O_WRONLY | os.O_CREAT, 0o600), "w") as opened:
        opened.write("".join(f"{line}\n" for line in ("# in use since today", *tokens)))
    new.rename(file)


async def order(bank: Node, token: str, method: str, path: str, body: Any = None) -> Answer:
    """It is repeated until the bank says whether it is in effect."""
    answers: list[Answer] = []

    async def is_decided() -> bool:
        answers.append(await call(method, f"{bank.http}/v1/{path}", body, token))
        return 200 <= answers[-1].status < 500

    await expect(is_decided, f"{bank} answers {method} {path}")
    return answers[-1]


@story("D45")
async def each_token_does_only_its_job(stage: Stage) -> str:
    """Every token tries every job, and is then replaced, while the bank is killed and paused."""
    rig, session, (bank,), names = stage.rig, stage.session, stage.named("bank", 1), itertools.count()
    files = {scope: rig.folder / "keys" / f"{scope}.tokens" for scope in SCOPES}
    tokens = {scope: secrets.token_hex(32) for scope in SCOPES}
    account = str((await Customer(session, bank=1).open(1000)).account)
    await need(lambda: str(rig.tallyline) in bank.argv, "the bank has been upgraded", 600)
    for scope, file in files.items():
        write(file, tokens[scope])
        stage.configure(bank, f"{scope}_token", f'"{file}"')
    rig.kill([bank])
    rig.start([bank])

    async def jobs_done(token: str, refusal: int) -> set[str]:
        """An account shows whether an order took effect, whatever its answer was."""
        name, stranger = f"by-token-{next(names)}", Account(1, SecretKey().public)
        before = await insist(session, account)
        jobs: list[tuple[str, str, str, Any]] = [
            ("read", "GET", "events", None),
            ("money", "PUT", f"accounts/{account}/deposits/{name}", {"amount": "7"}),
            ("money", "PUT", f"accounts/{account}/withdrawals/{name}", {"amount": "2"}),
            ("money", "POST", "orders", {"deposit": account, "name": f"{name}-too", "amount": "10"}),
            ("control", "PUT", f"accounts/{stranger}", None),
            (
                "control",
                "PUT",
                f"accounts/{account}/signer?replaces={before['generation']}",
                {"key": stranger.key.hex()},
            ),
        ]
        statuses = [(scope, (await order(bank, token, verb, path, body)).status) for scope, verb, path, body in jobs]
        done = {scope for scope, status in statuses if status == 200}
        verdict(all(status == (200 if scope in done else refusal) for scope, status in statuses), f"{statuses}")
        # The status of many orders is not that of their lines, so the rest is repeated singly.
        if "money" in done:
            await order(bank, token, "PUT", f"accounts/{account}/deposits/{name}-too", {"amount": "10"})
        after = await insist(session, account)
        changes = [int(after["balance"]) - int(before["balance"]), after.get("signer") != before.get("signer")]
        verdict(changes == [15 * ("money" in done), "control" in done], f"{done} changed {before} to {after}")
        return done

    async def check(token: str, allowed: set[str], what: str) -> None:
        done = await jobs_done(token, 403 if allowed else 401)
        verdict(done == allowed, f"{what} can do {done}")

    async with stage.upset("bank"):
        for scope in SCOPES:
            old, new = tokens[scope], secrets.token_hex(32)
            await check(old, {scope}, f"the {scope} token")
            write(files[scope], old, new)
            await check(new, {scope}, f"a second {scope} token")
            write(files[scope], new)
            await check(old, set(), f"a replaced {scope} token")
            files[scope].chmod(0o644)
            await check(new, set(), "a token that others could read")
            files[scope].chmod(0o600)
            await check(new, {scope}, f"the new {scope} token")
        await check(session.tokens[1], set(SCOPES), "the operator's token")
    return "each token did only its job, and was replaced with no restart"
