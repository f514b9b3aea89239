"""D39, D41. Others send a gateway a payment just before its payer does. First 300 links await it while two validators are paused.
Then a forger sends it behind a thousand forgeries. The payer's one attempt must get a receipt each time.
"""

import asyncio
import base64
import os
import signal
import time

from rig import call, listed, main

TRIES = 10


async def trial(net):
    await net.alice.refresh()
    url, outcomes = f"{net.network.gateways[0]}/v1/payments", []
    submit = lambda encoded: b"\0\0" + listed(encoded)

    async def pay(kind, payment):
        began = time.monotonic()
        answer = await call("POST", url, {"payment": base64.b64encode(payment.encode()).decode()})
        outcomes.append((kind, answer.body.get("code", answer.status), round(1000 * (time.monotonic() - began))))

    def signal_two(number):
        for index in 4, 5:
            net.nodes["validator", index]["pid"].signal(number)

    crowd = [await net.link("gateways", 0, f"127.1.{at // 200}.{at % 200 + 1}") for at in range(300)]
    for _ in range(3):
        payment = net.alice.sign(net.bob.account, 1)
        signal_two(signal.SIGSTOP)
        for link in crowd:
            link.send(submit([payment.encode()]))
        await asyncio.sleep(0.2)
        asyncio.get_running_loop().call_later(0.3, signal_two, signal.SIGCONT)
        await pay("crowd", payment)
        await asyncio.sleep(1)
    for at in range(TRIES):
        payment = net.alice.sign(net.bob.account, 1)
        encoded, forger = payment.encode(), await net.link("gateways", 0, f"127.3.0.{at + 1}")
        forgeries = lambda: [encoded[:-24] + os.urandom(8) + encoded[-16:] for _ in range(1000)]
        forger.send(submit([*forgeries(), encoded]))
        await asyncio.sleep(0.03)
        await pay("forger", payment)
        await asyncio.sleep(1.5)
        forger.writer.transport.abort()
    print(outcomes)
    refused = [it for it in outcomes if it[1] != 200]
    return not refused, f"the payer was turned away: {refused}" if refused else f"the payer had a receipt {len(outcomes)} times out of {len(outcomes)}"


main(trial)
