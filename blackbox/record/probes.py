"""Questions that need no fault, asked once the books are closed, so that they can help nobody to catch up."""

import asyncio
import base64
import json

from ..journal import OVERTIME_S, SECOND, json_lines, now, read
from ..protocol.signatures import SecretKey
from .customer import Customer, ask_bank
from .http import call
from .impostors.forgery import Pieces
from .session import Session, encoded

RECEIPTS = 6
CATCH_UP_S, QUIET_S = 30, 1.5


async def run(session: Session) -> None:
    session.learn_keys()
    await asyncio.gather(
        _read_from_the_start(session),
        _send_nonsense(session),
        _pin_other_keys(session),
        *(_handle_receipts(session, archive) for archive in range(len(session.network.archives))),
    )


async def _read_from_the_start(session: Session) -> None:
    """A reader that starts now, with its horizon where the recording began. All but its payments is kept."""
    options = ["follow", "--from", session.began, "--no-resend", "--payee", Customer(session).account]
    process = await session.start(*options, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.DEVNULL)
    events, caught_up, due = [], False, now() + CATCH_UP_S * SECOND
    # Past-perfect time needs only a quorum of the logs, so the gaps that an earlier reader showed may still be to come.
    awaited = [gap for gap in read(session.folder / "reader-first.jsonl") if gap["event"] == "gap"]
    awaited = [gap for gap in awaited if session.began < gap["to"] and gap["from"] < session.until]
    try:
        async with asyncio.timeout(CATCH_UP_S + OVERTIME_S) as limit:
            async for line in process.stdout:
                for event in json_lines(line.decode()):
                    news = event["event"] != "past_perfect"
                    events += [event] * news
                    if any(_is_past(event, gap) for gap in awaited):
                        awaited = [gap for gap in awaited if not _is_past(event, gap)]
                        session.journal.note_if_overdue("a gap in a reader that started at the end", due)
                    if not (caught_up or news) and event["timestamp"] > session.until:
                        caught_up = news = True
                        session.journal.note_if_overdue("a reader that started at the end", due)
                    if caught_up and news and now() < due + OVERTIME_S * SECOND:
                        wait_s = max(QUIET_S, (due - now()) / SECOND if awaited else 0)
                        limit.reschedule(asyncio.get_running_loop().time() + wait_s)
    except TimeoutError:
        process.kill()
    await process.communicate()
    session.journal.write("historian", horizon=session.began, caught_up=caught_up, events=events)


def _is_past(event: dict, gap: dict) -> bool:
    if event["event"] == "gap":
        return event["validator"] == gap["validator"] and event["to"] >= gap["to"]
    return event["event"] == "start" and event["timestamp"] >= gap["to"]


async def _send_nonsense(session: Session) -> None:
    network, sent = session.network, session.confirmed[0]
    content, account = sent.encode(), str(sent.payer)
    not_payments = [b"", content[:-1], content + b"\0", b"\xff" * 300, content[:4] + b"\xff\xff\x7f" + content[5:]]
    bodies = [b"", b"{", b"\xff\xfe", b"[]", b"{}", b"[" * 100_000, b" " * 300_000 + b"{}"]

    def bad(field: str, values: list) -> list[bytes]:
        return bodies + [json.dumps({field: value}).encode() for value in [None, 7, "!", *values]]

    texts = [base64.b64encode(each).decode() for each in not_payments]
    posts = [(f"{url}/v1/payments", "payment") for url in network.gateways]
    posts += [(f"{url}/v1/payments/lookup", "payment") for url in network.archives]
    posts += [(f"{url}/v1/receipts", "proof") for url in network.archives]
    requests = [("POST", url, body) for url, field in posts for body in bad(field, texts)]
    paths = ["payments/zz", f"payments/{sent.id[:-2]}/receipt", f"payments/{sent.id}/receipt?packed=maybe", "bundles/0"]
    paths += ["validators/9999/log", "validators/-1/log", "validators/0/log?from=x", "banks/99999/feed", "nothing"]
    paths += [f"accounts/{account}/payments?{query}" for query in ("direction=up", "direction=outgoing&cursor=%ff")]
    mistyped = str(sent.payer).replace("q", "p", 1)
    unchecked = [mistyped, f"{sent.payer.bank}:{sent.payer.key.hex()}"]
    paths += [f"accounts/{name}/{what}" for name in unchecked for what in ("incoming", "payments")]
    paths += [f"accounts/{account}/incoming?cursor=-", "banks/0/feed?cursor=x"]
    requests += [("GET", f"{url}/v1/{path}", None) for url in network.archives for path in paths]
    bank = f"{network.banks[sent.payer.bank]}/v1/accounts"
    amounts = ["-1", "1.5", "1e3", "", str(2**64)]
    requests += [("PUT", f"{bank}/{account}/deposits/nonsense", body) for body in bad("amount", amounts)]
    strangers = ["x", *unchecked, sent.payer._replace(bank=9999), sent.payer._replace(key=bytes(32))]
    requests += [(method, f"{bank}/{name}", None) for method in ("GET", "PUT") for name in strangers]
    requests += [("PATCH", url, None) for url in (posts[0][0], posts[-1][0], f"{bank}/{account}")]
    for method, url, body in requests:
        answer = await call(method, url, body, session.tokens[sent.payer.bank] if url.startswith(bank) else None)
        session.journal.write("nonsense", request=f"{method} {url} {body and body[:60]}", **vars(answer))


async def _pin_other_keys(session: Session) -> None:
    def others(urls: list) -> list[dict]:
        return [{"link_key": SecretKey().public.hex()} for _ in urls]

    network = session.network
    roles = {"validators": others(network.validators), "archives": others(network.archives)}
    file = session.network_with("other-keys", **roles)
    # A validator's later key, which it shows in an amendment, rightly takes the place of the false one.
    for source in ("archive-0",) if network.later_keys else ("validators", "archive-0"):
        await session.command("audit", "--from", source, network=file, step="other keys")


async def _handle_receipts(session: Session, archive: int) -> None:
    """Packed ones, checked also with a network file whose addresses have changed; then posted back, true and false."""
    url, file = f"{session.network.archives[archive]}/v1", session.folder / f"packed-{archive}.receipt"
    moved = session.network_with(f"moved-{archive}", validators=None, gateways=None, archives=None, banks=None)
    moved.write_text(moved.read_text() + "".join(session.amended.read_text().partition("[[amendments]]")[1:]))
    honest = [payment for payment in session.confirmed if payment.payer != payment.payee]
    for payment in honest[:: len(honest) // RECEIPTS + 1]:
        plain = await call("GET", f"{url}/payments/{payment.id}/receipt?packed=false")
        packed = await call("GET", f"{url}/payments/{payment.id}/receipt?packed=true")
        session.journal.write("packed", id=payment.id, plain=plain.body.get("proof"), packed=packed.body.get("proof"))
        if plain.status == packed.status == 200:
            file.write_bytes(base64.b64decode(packed.body["proof"]))
            await session.command("verify", file, network=moved, step="unspoiled")
            await _post(session, url, Pieces.of(session.network, plain.body["proof"]), packed.body["proof"])
    await asyncio.sleep(1)
    session.journal.write("positions", archive=archive, **vars(await call("GET", f"{url}/positions")))
    for payee in {str(payment.payee) for payment in honest[:: len(honest) // RECEIPTS + 1]}:
        await ask_bank(session, payee)


async def _post(session: Session, url: str, true: Pieces, packed: str) -> None:
    unsent = (await Customer(session).open(1)).sign(true.payment.payee, 0, 1)
    forgeries = [true.one_vote_short(), true.one_voter_many_times(), true.one_vote_forged(), true.claiming(unsent)]
    for proof, holds in [(true.receipt(), True), (packed, True), *((each.receipt(), False) for each in forgeries)]:
        session.journal.write("posted", holds=holds, **vars(await call("POST", f"{url}/receipts", {"proof": proof})))
    answer = await call("POST", f"{url}/payments/lookup", {"payment": encoded(unsent)})
    session.journal.write("never sent", **vars(answer))
