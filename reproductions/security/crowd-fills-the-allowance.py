"""D39, D41. One validator is down. 300 strangers' links await the same hundred undecidable payments, which takes all of a gateway's allowance of
extra sessions. 200 more links have a payer's payment, as a lying gateway would, and keep sending it behind forgeries. The payer asks that gateway
again as a wallet does, and must have its receipt within a second. With `--control` the crowd awaits only ten payments, so the allowance has room.
"""

import asyncio
import base64
import concurrent.futures
import os
import signal
import sys
import time

from rig import call, listed, main, submit

CROWD, FORGERS, FORGERIES, ROUNDS = 300, 200, 31, 10
FIRST, RETRY = b"\0\0", b"\0\1"


def pay(url, encoded):
    """How many milliseconds the receipt took, and how often the payer was turned away."""

    async def insist():
        began, refusals, body = (time.monotonic(), 0, {"payment": base64.b64encode(encoded).decode()})
        while (took := time.monotonic() - began) < 4:
            attempt = "first" if not refusals else "retry" if took < 1 else "backlog"
            answer = await call("POST", f"{url}/v1/payments?attempt={attempt}", body)
            if answer.status == 200:
                break
            refusals += 1
            await asyncio.sleep(max(0.1, answer.body.get("retry_after_ms", 0) / 1000))
        return round(1000 * (time.monotonic() - began)), refusals

    return asyncio.run(insist())


async def undecidable(net, count):
    """Payments with four votes, whose rivals have the fifth."""
    payments = [net.bob.sign(net.alice.account, 1) for _ in range(count)]
    net.bob.offset -= count
    rivals = [net.bob.sign(net.alice.account, 1, b"rival") for _ in range(count)]
    links = [await net.greet(index) for index in range(5)]
    for link, bundle in zip(links, [rivals] + 4 * [payments]):
        link.send(submit([it.encode() for it in bundle], [it.leaf(it.signature) for it in bundle]))
    await asyncio.gather(*(link.receive() for link in links))
    return [it.encode() for it in payments]


async def trial(net):
    await net.alice.refresh(), await net.bob.refresh()
    net.nodes["validator", 5]["pid"].signal(signal.SIGKILL)
    pinned = FIRST + listed(await undecidable(net, 10 if "--control" in sys.argv else 100))
    links = [await net.link("gateways", 0, f"127.1.{at // 200}.{at % 200 + 1}") for at in range(CROWD + FORGERS)]
    loop, outcomes = asyncio.get_running_loop(), []

    def forge(link, payment):
        encoded = payment.encode()
        link.send(RETRY + listed([*(encoded[:-24] + os.urandom(8) + encoded[-16:] for _ in range(FORGERIES)), encoded]))

    async def listen(link):
        """A forger sends the payment again whenever it is told anything of it."""
        while True:
            frame = await link.receive()
            if link in forgers and held and (frame[0] == 0 or bytes.fromhex(held[0].id) in frame):
                forge(link, held[0])

    held, forgers = [], set(links[CROWD:])
    draining = [asyncio.create_task(listen(link)) for link in links]
    with concurrent.futures.ProcessPoolExecutor(1) as pool:
        for _ in range(ROUNDS):
            for link in links[:CROWD]:
                link.send(pinned)
            await asyncio.sleep(0.7)
            held.append(payment := net.alice.sign(net.bob.account, 1))
            for link in forgers:
                forge(link, payment)
            await asyncio.sleep(0.15)
            outcomes.append(await loop.run_in_executor(pool, pay, net.network.gateways[0], payment.encode()))
            held.clear()
            # The gateway gives the crowd's payments up after 5 s, and its alarm ends.
            await asyncio.sleep(max(2.5, 4.5 - outcomes[-1][0] / 1000))
    print("milliseconds and refusals:", outcomes, "links that ended:", sum(task.done() for task in draining))
    late = sum(ms > 1000 for ms, _ in outcomes)
    return (not late, f"{late} of {ROUNDS} payments took over a second, and the payer was turned away {sum(it for _, it in outcomes)} times")


main(trial)
