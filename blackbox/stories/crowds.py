"""Strangers in their thousands, at a gateway, an archive or a bank of this machine."""

import asyncio
import base64
import contextlib
import itertools
import json
import os
import signal
import socket
import struct
import time
from collections import Counter, deque
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

from ..journal import SECOND, now
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from ..protocol.wire import listed
from ..record.customer import Customer
from ..record.direct import Direct, greet, place
from ..record.http import call, gauge
from ..record.impostors.link import Link
from ..record.session import encoded
from ..rig import Node
from .registry import story
from .stage import Stage, comes_true, expect, need, resident_mib, verdict

CROWD, SAME_PAYMENTS = 1500, 1000
FEED = b"GET /v1/banks/1/feed HTTP/1.1\r\nHost: a\r\n\r\n"


async def link_from(number: int, gateway: Node) -> tuple[Link, asyncio.Transport]:
    """Each stranger has a loopback address of its own."""
    own = f"127.1.{number // 200}.{number % 200 + 1}", 0
    reader, writer = await asyncio.open_connection(*gateway.settings()["listen"].rsplit(":", 1), local_addr=own)
    await (link := Link(reader, writer)).connect()
    return link, writer.transport


def cents(payer: Customer, payee: Customer, count: int) -> list[Payment]:
    return [payer.sign(payee.account, payer.claim(1), 1) for _ in range(count)]


async def gather_a_crowd(stage: Stage):
    """Returns what makes each of its links send the first gateway the same new payments, once, and read nothing."""
    crowd = [await link_from(number, stage.named("gateway")[0]) for number in range(CROWD)]
    frame = b"\0\0" + listed([payment.encode() for payment in cents(*await stage.customers(), SAME_PAYMENTS)])

    async def send() -> None:
        for link, transport in crowd:
            transport.pause_reading()
            link.send(frame)
            await asyncio.sleep(0)

    return send


def _probe(url: str, bodies: list[dict[str, str]]) -> list[tuple[int, float]]:
    async def pay(number: int, body: dict[str, str]) -> tuple[int, float]:
        await asyncio.sleep(number / 10)
        began = time.monotonic()
        return (await call("POST", f"{url}/v1/payments", body)).status, time.monotonic() - began

    async def pay_all() -> list[tuple[int, float]]:
        return await asyncio.gather(*(pay(*each) for each in enumerate(bodies)))

    return asyncio.run(pay_all())


@story("D41", is_timed=True)
async def crowd_beside_a_payer(stage: Stage) -> str:
    send, bodies = await gather_a_crowd(stage), [{"payment": encoded(it)} for it in cents(*await stage.customers(), 80)]
    with ProcessPoolExecutor(1) as pool:
        probing = asyncio.get_running_loop().run_in_executor(pool, _probe, stage.session.network.gateways[0], bodies)
        await asyncio.sleep(1)
        await send()
        outcomes = await probing
    late = sum(status != 200 or took > 1 for status, took in outcomes)
    return verdict(
        not late, f"{late} of 80 were refused or late, and the slowest took {max(t for _, t in outcomes):.2f} s"
    )


@story("D41", is_timed=True, options=("--gateways=1",))
async def crowd_beside_a_courier(stage: Stage) -> str:
    send, zero = await gather_a_crowd(stage), now() // SECOND + 4
    load = asyncio.create_task(stage.load(300, 10, "--start-at", zero, "--standalone-percent=0"))
    await asyncio.sleep(zero + 2 - now() / SECOND)
    await send()
    report = await load
    late = report["over_1s"] + report["honest"] - report["honest_confirmed"]
    return verdict(
        not late, f"{late} of {report['honest']} took over a second, and the slowest {report['max_ms']:.0f} ms"
    )


async def _replies(link: Link, ids: list[bytes]) -> set[bytes]:
    """Waits for a reply to each, and returns those that got a receipt."""
    left, confirmed = set(ids), set()
    while left:
        frame = await link.receive()
        left -= (named := {id for id in left if id in frame})
        confirmed |= named if frame[0] == 0 else set()
    return confirmed


@story("D39 D41", variants=("valid", "forged"), is_timed=True)
async def same_payments_from_many(stage: Stage, variant: str) -> str:
    """As every kind of attempt, and many hang up. Two validators are paused now and then, so the gateway sheds."""
    gateway, chance, customers, seconds = stage.named("gateway")[0], stage.chance, await stage.customers(), 10

    def current(number: int, count: int, width: int) -> list[tuple[bytes, bytes]]:
        at = min(len(valid) - width, int((time.monotonic() - began) / seconds * len(valid)))
        forges = variant == "forged" and number % 10 == 0 and chance.random() < 0.5
        return chance.sample((forged if forges else valid)[at : at + width], count)

    async def over_links(number: int) -> None:
        while time.monotonic() < began + seconds:
            link, transport = await link_from(number, gateway)
            while time.monotonic() < began + seconds:
                payments = current(number, chance.choice([1, 4, 24]), 32)
                for _ in range(chance.choice([1, 1, 2])):
                    link.send(bytes([0, chance.randrange(3)]) + listed([content for _, content in payments]))
                stays = chance.random() > 0.1
                await (_replies(link, [id for id, _ in payments]) if stays else asyncio.sleep(0))
                await asyncio.sleep(chance.random() * 0.2)
                if not stays:
                    break
            transport.abort()

    async def over_http(number: int) -> None:
        while time.monotonic() < began + seconds:
            [(_, body)], attempt = current(number, 1, 4), chance.choice(["first", "retry", "backlog"])
            own, port = (f"127.2.0.{number % 7 + 1}", 0), urlsplit(gateway.http).port
            reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=own)
            head = f"POST /v1/payments?attempt={attempt} HTTP/1.0\r\nContent-Type: application/octet-stream\r\n"
            writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            if chance.random() > 0.3:
                statuses[(await reader.read())[9:12].decode()] += 1
            await asyncio.sleep(chance.random() * 0.2)
            writer.transport.abort()

    async def stall() -> None:
        while time.monotonic() < began + seconds:
            await asyncio.sleep(chance.random())
            stage.rig.signal(stage.named("validator", 4, 5), signal.SIGSTOP)
            await asyncio.sleep(chance.choice([0.3, 1, 2.5, 6]))
            stage.rig.signal(stage.named("validator", 4, 5), signal.SIGCONT)

    async def confirm_all() -> None:
        (link, transport), left = await link_from(0, gateway), valid
        while left:
            link.send(b"\0\0" + listed([content for _, content in left[:200]]))
            confirmed = await _replies(link, [id for id, _ in left[:200]])
            left = [payment for payment in left if payment[0] not in confirmed]
        transport.abort()

    statuses = Counter[str]()
    for _ in range(3):
        valid = [(bytes.fromhex(payment.id), payment.encode()) for payment in cents(*customers, 2000)]
        forged, began = [(id, it[:-40] + os.urandom(8) + it[-32:]) for id, it in valid], time.monotonic()
        clients = [*map(over_links, range(200)), *map(over_http, range(60)), stall()]
        done, waiting = await asyncio.wait(map(asyncio.create_task, clients), timeout=seconds + 25)
        errors = {repr(client.exception()) for client in done if client.exception()}
        verdict(not waiting and not errors, f"{len(waiting)} clients were never answered, and others met {errors}")
        await expect(asyncio.create_task(confirm_all()).done, "every payment has its receipt afterwards", 30)
    figures = [await gauge(gateway.http, f"tallyline_gateway_{it}_payments_total") for it in ("shed", "joined")]
    await need(lambda: all(figures), "some were shed, and some joined", 0)
    return f"every client that stayed was answered, over HTTP with {dict(statuses)}"


async def stranger_at(node: Node) -> socket.socket:
    """All are from one address, and have a small window."""
    plain = socket.socket()
    plain.setblocking(False)
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    plain.bind(("127.0.0.2", 0))
    await asyncio.get_running_loop().sock_connect(plain, ("127.0.0.1", urlsplit(node.http).port))
    return plain


async def fill_a_feed(stage: Stage) -> None:
    """Bank 1's, so that its first page is the dearest that there is."""
    (payer, shop), (link, _) = await stage.customers(), await link_from(0, stage.named("gateway")[0])
    for _ in range(20):
        left = cents(payer, shop, 256)
        while left:
            link.send(b"\0\0" + listed([payment.encode() for payment in left]))
            confirmed = await _replies(link, [bytes.fromhex(payment.id) for payment in left])
            left = [payment for payment in left if bytes.fromhex(payment.id) not in confirmed]
    await need(lambda: stage.has_balance(shop, payer.offset), "the history is credited")


@story("D29 D41 D48", is_timed=True, options=("--deliveries=0",))
async def feeds_are_flooded(stage: Stage) -> str:
    """One address keeps 3,000 requests for a bank's feed waiting at each archive, and hangs up on each answer."""
    loop, archives, delays = asyncio.get_running_loop(), stage.named("archive"), []
    payer, other = await Customer(stage.session, bank=0).open(1000), await Customer(stage.session, bank=0).open()

    async def ask(archive: Node, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        while True:
            with contextlib.suppress(OSError), await stranger_at(archive) as plain:
                await loop.sock_sendall(plain, FEED)
                await asyncio.sleep(0 if (await loop.sock_recv(plain, 12)).endswith(b"200") else 0.5)

    await fill_a_feed(stage)
    before = resident_mib(archives[0].pid)
    flood = asyncio.gather(*(ask(archive, number / 1000) for number in range(3000) for archive in archives))
    await asyncio.sleep(6)
    for _ in range(24):
        await stage.pay(payer, other)
        paid = time.monotonic()
        await comes_true(lambda: stage.has_balance(other, payer.offset), 15)
        delays.append(time.monotonic() - paid)
        await asyncio.sleep(1 - delays[-1])
    grown = resident_mib(archives[0].pid) - before
    flood.cancel()
    seen = f"another bank's slowest credit took {max(delays):.1f} s, and an archive grew by {grown} MiB"
    return verdict(max(delays) < 3 and grown <= 500, seen)


@story("D48")
async def feeds_are_left_unread(stage: Stage) -> str:
    loop, archive, held = asyncio.get_running_loop(), stage.named("archive")[0], []
    await fill_a_feed(stage)
    before = resident_mib(archive.pid)
    for _ in range(400):
        held.append(await stranger_at(archive))
        await loop.sock_sendall(held[-1], FEED)
        with contextlib.suppress(OSError):
            await asyncio.wait_for(loop.sock_recv(held[-1], 1), 0.1)
    await asyncio.sleep(5)
    grown = resident_mib(archive.pid) - before
    return verdict(grown < 300, f"400 unread pages made the archive grow by {grown} MiB")


async def keep_posting(node: Node, path: str, body: dict, connections: int, refusals: list[bytes]) -> asyncio.Future:
    """Until the result is cancelled. `refusals` gets each 422, which shows that the body was checked."""
    loop, content = asyncio.get_running_loop(), json.dumps(body)
    head = f"POST {path} HTTP/1.1\r\nHost: a\r\nContent-Type: application/json\r\nContent-Length: {len(content)}"

    async def post(plain: socket.socket) -> None:
        while True:
            await loop.sock_sendall(plain, f"{head}\r\n\r\n{content}".encode())
            if b" 422 " in (answer := await loop.sock_recv(plain, 4096)):
                refusals.append(answer)
            else:
                await asyncio.sleep(1)

    return asyncio.gather(*map(post, [await stranger_at(node) for _ in range(connections)]), return_exceptions=True)


@story("D41", is_timed=True, validators=100)
async def amendments_are_forged(stage: Stage) -> str:
    """One address posts them on 3,500 connections, to an archive that has two cores."""
    archive, key = stage.named("archive")[0], SecretKey()
    payment, threads = await stage.pay(*await stage.customers()), f"/proc/{archive.pid}/task"
    await need(lambda: stage.confirms(archive, payment), "the archive has the payment")
    for thread in os.listdir(threads):
        with contextlib.suppress(OSError):
            os.sched_setaffinity(int(thread), sorted(os.sched_getaffinity(0))[-2:])
    draft = {"network": stage.session.network.id.hex(), "bank": 5, "version": 1, "suspended": False, "name": "x"}
    signatures = [{"validator": it, "signature": key.sign(b"x", os.urandom(32)).hex()} for it in range(100)]
    forgery = {"amendment": draft | {"key": key.public.hex(), "http": None}, "signatures": signatures}

    async def ask() -> float:
        began = time.monotonic()
        return time.monotonic() - began if (await stage.get(archive, f"payments/{payment.id}")).status == 200 else 8

    usual, refusals, took = await ask(), [], 0.0
    await need(lambda: usual < 0.25, "the archive is prompt with no flood", 0)
    flood, end = await keep_posting(archive, "/v1/amendments", forgery, 3500, refusals), time.monotonic() + 5
    await asyncio.sleep(1)
    while time.monotonic() < end:
        took = max(took, await ask())
    count = len(os.listdir(threads))
    flood.cancel()
    await need(lambda: refusals, "the archive checks the forgeries", 0)
    seen = f"a status took up to {took:.2f} s, and the archive had {count} threads"
    return verdict(took < 0.75 and count <= 128, seen)


@story("D38 D41", is_timed=True, validators=16)
async def releases_are_flooded(stage: Stage) -> str:
    """One address keeps 4,000 long proofs waiting at a bank. A wallet waits 3 s for its own to be taken."""
    bank, direct, refusals = stage.named("bank")[0], Direct(stage.session), []
    own, other = [await Customer(stage.session, bank=0).open(100) for _ in range(2)]

    async def endorsed(payment: Payment, voters: range) -> bytes:
        casts = await direct.offer((voter, payment) for voter in voters)
        await need(lambda: all(cast.is_yes for cast in casts) and len(casts) == len(voters), "each votes yes", 0)
        return payment.encode() + listed([place(payment) + listed([cast.encoded for cast in casts])])

    def void(endorsement: bytes, rivals: list[bytes]) -> dict[str, str]:
        return {"votes": base64.b64encode(endorsement + listed(rivals) + listed([])).decode()}

    # Every signature is true, and only the last step finds that one validator's votes are too few.
    payment, rival = [await endorsed(other.sign(own.account, 0, 1 + it), range(it, it + 1)) for it in range(2)]
    cancels = [void(await endorsed(own.sign(own.account, own.claim(10), 10), range(16)), []) for _ in range(3)]
    junk = void(payment, [rival] * 16)
    flood = await keep_posting(bank, f"/v1/accounts/{other.account}/releases", junk, 4000, refusals)
    await need(lambda: len(refusals) > 4000, "the flood is being checked")
    url = f"{bank.http}/v1/accounts/{own.account}/releases"
    statuses = [(await call("POST", url, cancel, timeout_s=3)).status for cancel in cancels]
    flood.cancel()
    return verdict(statuses == [200] * 3, f"the wallet's three sets of votes got {statuses}")


def _churn(port: int, block: int) -> None:
    held, end = deque[socket.socket](), time.monotonic() + 40
    for at in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        held.append(plain := socket.socket())
        plain.setblocking(False)
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        plain.bind((f"127.{block}.{at % 250}.{at // 250 % 200 + 1}", 0))
        plain.connect_ex(("127.0.0.1", port))
        if len(held) > 4000:
            held.popleft().close()


@story("D41", is_in_ci=False)
async def connections_outrun_a_validator(stage: Stage) -> str:
    """It may have 256 open files, its log has many, and for 40 s strangers connect faster than it evicts them."""
    [validator] = stage.named("validator", 0)
    validator.argv[:0] = ["prlimit", "--nofile=256:256"]
    stage.rig.reconfigure([validator], "tuning", {"segment_kib": 4})
    ports = [int(address.rpartition(":")[2]) for address in (validator.settings()["listen"], validator.http)]
    with ProcessPoolExecutor(4) as pool:
        pool.submit(int).result()  # Its processes start now, and so inherit none of the traders' connections.
        async with stage.trading():
            links = [await greet(stage.session.network, validator.settings()["listen"]) for _ in range(16)]
            await asyncio.gather(
                *(asyncio.wrap_future(pool.submit(_churn, it, n)) for n, it in enumerate(ports * 2, 3))
            )
            verdict(validator.is_alive(), f"it has stopped: {stage.rig.last_words(str(validator))}")
    await stage.ready()
    return f"it still runs, with {len(links)} strangers' links held meanwhile"
