"""The auditor: statements and cuts while the faults last, then one cut from every source, then spoiled copies."""

import asyncio
import base64
import itertools
import json
import shutil
from pathlib import Path

from .http import call
from .session import Session

SETTLE_EVERY_S = 8
SPOILED_RECEIPTS = 12


async def settle_meanwhile(session: Session) -> None:
    """These may fail while nodes are down. What they do return is signed, and must still stand at the end."""
    while session.running():
        await asyncio.sleep(SETTLE_EVERY_S)
        await session.command("settle", "--statements", "books", timeout_s=session.random.uniform(0.01, 0.3))  # killed
        await session.command("settle", "--statements", "books", timeout_s=20)


def write_last_cut(folder: Path) -> list[Path]:
    """Saves that of the last statement as `cut.json`, and returns the statements."""
    if not (statements := sorted(folder.glob("books/statement-*.json"))):
        return []
    # Each statement carries only the loss notices that are new.
    cuts = [json.loads(statement.read_text())["cut"] for statement in statements]
    losses = sorted(
        (loss for cut in cuts for loss in cut["losses"]),
        key=lambda it: [it["lost"][k] for k in ("validator", "sequence", "bundle")],
    )
    (folder / "cut.json").write_text(json.dumps(cuts[-1] | {"losses": losses}))
    return statements


async def _audit_offline(session: Session, books: Path | str, *options, **notes) -> None:
    await session.command("audit", "--from", f"{books}/log", *options, network=session.amended, **notes)


async def close(session: Session) -> None:
    """The last statement's cut is the log that every vote is looked for in, so no payment may be sent after it.

    Even an old one can earn a new vote, from a validator that missed it the first time.
    """
    run, folder = session.command, session.folder
    await _spoil_receipts(session)
    session.closed = True
    await run("settle", "--statements", "books", step="settle")
    if not (statements := write_last_cut(folder)):
        return
    sources = ["network", *(f"archive-{i}" for i in range(len(session.network.archives)))]
    is_closed = session.network.is_closed
    await asyncio.gather(
        _audit_offline(session, "books", "--cut", "cut.json", "--jsonl", "audit.jsonl", step="audit"),
        *(run("audit", "--cut", "cut.json", "--from", source, step="same cut") for source in sources),
        *(run("audit", "--from", source, "--evidence", f"evidence/{source}", step="newest") for source in sources),
        *(run("audit", "--cut", "cut.json", "--from", s, "--from", "books/log", step="two sources") for s in sources),
        *(run("audit", "--cut", "cut.json", "--from", s, step="as a stranger") for s in sources if is_closed),
        run("settle", "--statements", "books", "--check", step="recheck"),
        run("settle", "--statements", "books", "--check", "--from", sources[-1], "--from", "books/log", step="recheck"),
        *(run("verify", new, "--previous", old, step="unspoiled") for old, new in itertools.pairwise(statements)),
        _spoil_books(session),
        _ask_for_order(session),
    )


async def save_evidence(session: Session) -> None:
    folder = session.folder / "evidence"
    folder.mkdir(exist_ok=True)
    for index, archive in enumerate(session.network.archives):
        answer = await call("GET", f"{archive}/v1/evidence")
        for number, accusation in enumerate(answer.body if answer.status == 200 else answer.body.get("held", [])):
            (folder / f"archive-{index}-{number}.evidence").write_bytes(base64.b64decode(accusation["proof"]))


async def verify_evidence(session: Session) -> None:
    await save_evidence(session)
    for file in sorted((session.folder / "evidence").rglob("*.evidence")):
        await session.command("verify", file, "--kind", "evidence", step="evidence")


async def _ask_for_order(session: Session) -> None:
    """Of two payments far apart, and of two that were confirmed one after the other."""
    first, *_, last = session.confirmed
    for pair in ((last, first), session.confirmed[:2]):
        ids = [payment.id for payment in pair]
        await _audit_offline(session, "books", "--order", *ids, step="order", ids=ids)


def _flip_a_bit(session: Session, content: bytes) -> bytes:
    spoiled = bytearray(content)
    spoiled[session.random.randrange(len(spoiled))] ^= 1 << session.random.randrange(8)
    return bytes(spoiled)


async def _spoil_books(session: Session) -> None:
    copy = session.folder / "spoiled"
    shutil.copytree(session.folder / "books", copy)
    newest = max(copy.glob("statement-*.json"))
    statement = json.loads(newest.read_text())
    statement["payments"] += 1
    newest.write_text(json.dumps(statement))
    await session.command("verify", newest, "--kind", "statement", step="spoiled")
    await session.command("settle", "--statements", copy, "--check", step="spoiled")
    log = session.random.choice(sorted(copy.glob("log/logs/*.bin")))
    content = log.read_bytes()
    half = len(content) // 2
    log.write_bytes(_flip_a_bit(session, content[:half]) + content[half:])
    await _audit_offline(session, copy, step="spoiled")
    shutil.rmtree(copy)


async def _spoil_receipts(session: Session) -> None:
    for number, payment in enumerate(session.confirmed[:SPOILED_RECEIPTS]):
        answer = await session.submit(payment, number)
        if answer.status != 200:
            answer = await session.look_up(payment, 0)
        if receipt := answer.body.get("receipt") or answer.body.get("proof"):
            file = session.folder / "spoiled.receipt"
            file.write_bytes(base64.b64decode(receipt))
            await session.command("verify", file, "--kind", "receipt,cancel", step="unspoiled")
            file.write_bytes(_flip_a_bit(session, file.read_bytes()))
            await session.command("verify", file, "--kind", "receipt,cancel", step="spoiled")
