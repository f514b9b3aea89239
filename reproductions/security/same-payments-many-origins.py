"""D39, D41. Hundreds of links and HTTP clients send one gateway the same payments, as every kind of attempt, and many hang up
without waiting. Two validators are paused now and then, so the gateway sheds. Every client that stays must be answered, and afterwards every payment
must get a receipt. With `--forgeries` some clients forge too.
"""

import asyncio
import collections
import os
import random
import re
import signal
import sys
import time

from rig import listed, main, need, text

PAYMENTS, SECONDS, LINKS, CALLERS = 2000, 10, 200, 60
ROUNDS = int(os.environ.get("ROUNDS", 3))
FORGES = "--forgeries" in sys.argv
RECEIPTS = 0


async def replies(link, ids, seen):
    """Waits for a reply to each, and returns those that got a receipt."""
    left, confirmed = set(ids), set()
    while left:
        frame = await link.receive()
        named = {id for id in left if id in frame}
        left -= named
        seen["receipts" if frame[0] == RECEIPTS else "failures"] += len(named)
        confirmed |= named if frame[0] == RECEIPTS else set()
    return confirmed


def send(link, attempt, payments):
    link.send(bytes([0, attempt]) + listed([encoded for _, encoded in payments]))


async def one_round(net, seen):
    signed = [net.alice.sign(net.bob.account, 1) for _ in range(PAYMENTS)]
    valid = [(bytes.fromhex(it.id), it.encode()) for it in signed]
    forged = [(id, encoded[:-40] + os.urandom(8) + encoded[-32:]) for id, encoded in valid]
    began, port = time.monotonic(), int(net.network.gateways[0].rsplit(":", 1)[1])
    goes_on = lambda: time.monotonic() - began < SECONDS

    def current(number, count, width):
        at = min(PAYMENTS - width, int((time.monotonic() - began) / SECONDS * PAYMENTS))
        pool = forged if FORGES and number % 10 == 0 and random.random() < 0.5 else valid
        return random.sample(pool[at : at + width], count)

    async def over_links(number):
        while goes_on():
            link = await net.link("gateways", 0, f"127.1.{number // 200}.{number % 200 + 1}")
            while goes_on():
                payments = current(number, random.choice([1, 4, 24]), 32)
                for _ in range(random.choice([1, 1, 2])):
                    send(link, random.randrange(3), payments)
                if random.random() < 0.1:
                    await asyncio.sleep(random.random() * 0.2)
                    seen["hung up"] += 1
                    break
                await replies(link, [id for id, _ in payments], seen)
                await asyncio.sleep(random.random() * 0.2)
            link.writer.transport.abort()

    async def over_http(number):
        while goes_on():
            [(_, body)], attempt = current(number, 1, 4), random.choice(["first", "retry", "backlog"])
            reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(f"127.2.0.{number % 7 + 1}", 0))
            head = f"POST /v1/payments?attempt={attempt} HTTP/1.1\r\nHost: x\r\nContent-Type: application/octet-stream\r\n"
            writer.write(f"{head}Content-Length: {len(body)}\r\nConnection: close\r\n\r\n".encode() + body)
            if random.random() < 0.3:
                seen["hung up"] += 1
            else:
                answer = await reader.read()
                code = re.search(rb'"code":"(\w+)"', answer)
                seen[f"http {answer[9:12].decode()} {code[1].decode() if code else ''}".strip()] += 1
            await asyncio.sleep(random.random() * 0.2)
            writer.transport.abort()

    async def stall():
        while goes_on():
            await asyncio.sleep(random.random())
            for number, seconds in (signal.SIGSTOP, random.choice([0.3, 1, 2.5, 6])), (signal.SIGCONT, 0):
                for index in 4, 5:
                    net.nodes["validator", index]["pid"].signal(number)
                await asyncio.sleep(seconds)

    tasks = [*map(over_links, range(LINKS)), *map(over_http, range(CALLERS)), stall()]
    done, waiting = await asyncio.wait(map(asyncio.create_task, tasks), timeout=SECONDS + 25)
    wrong = [f"{len(waiting)} clients were never answered"] * bool(waiting)
    wrong += [f"a client met {error}" for error in {repr(it.exception()) for it in done if it.exception()}]
    link, left = await net.link("gateways", 0), valid
    try:
        async with asyncio.timeout(30):
            while left:
                send(link, 0, left[:200])
                confirmed = await replies(link, [id for id, _ in left[:200]], collections.Counter())
                left = [it for it in left if it[0] not in confirmed]
    except TimeoutError:
        wrong.append(f"{len(left)} payments had no receipt afterwards")
    link.writer.close()
    return wrong


async def trial(net):
    await net.alice.refresh()
    seen, wrong, sizes = collections.Counter(), [], []
    for _ in range(ROUNDS):
        wrong += await one_round(net, seen)
        sizes.append(net.resident_mib("gateway", 0))
        print(dict(seen), sizes, wrong, flush=True)
    figures = dict(re.findall(r"(?m)^tallyline_gateway_(\w+?)(?:_payments_total)? (\S+)", await text(f"{net.network.gateways[0]}/metrics")))
    print({name: figures.get(name) for name in ("joined", "shed", "confirmed", "invalid", "unconfirmed", "client_links")})
    wrong += ["the gateway panicked"] * ("panicked" in (net.dir / "logs/gateway-0.log").read_text())
    need(wrong or float(figures["shed"]) and float(figures["joined"]), "nothing was shed, or nothing joined")
    return not wrong, "; ".join(wrong) or f"every client that stayed was answered, and the gateway took {sizes} MiB"


main(trial)
