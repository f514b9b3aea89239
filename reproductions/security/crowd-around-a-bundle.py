"""D41. No node is faulty. 1,500 strangers' links send one gateway the same 1,000 new payments, once, and read nothing. Another payer, in a process
of its own, must be served within a second meanwhile. With `--control` only 64 links send them, as often in all.
"""

import asyncio
import base64
import concurrent.futures
import re
import sys
import time
from pathlib import Path

from rig import call, listed, main, text

LINKS, PAYMENTS, PROBES = 1500, 1000, 80


def probe(url, bodies):
    async def pay(at, body):
        await asyncio.sleep(at / 10)
        began = time.monotonic()
        return (await call("POST", f"{url}/v1/payments", body)).status, round(1000 * (time.monotonic() - began))

    async def pay_all():
        return await asyncio.gather(*(pay(at, body) for at, body in enumerate(bodies)))

    return asyncio.run(pay_all())


async def trial(net):
    await net.alice.refresh(), await net.bob.refresh()
    url, pid = net.network.gateways[0], net.nodes["gateway", 0]["pid"]
    peak = lambda: int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1024
    crowd = [await net.link("gateways", 0, f"127.1.{at // 200}.{at % 200 + 1}") for at in range(LINKS)]
    frame, before = b"\0\0" + listed([net.alice.sign(net.bob.account, 1).encode() for _ in range(PAYMENTS)]), peak()
    bodies = [{"payment": base64.b64encode(net.bob.sign(net.alice.account, 1).encode()).decode()} for _ in range(PROBES)]
    with concurrent.futures.ProcessPoolExecutor(1) as pool:
        probing = asyncio.get_running_loop().run_in_executor(pool, probe, url, bodies)
        await asyncio.sleep(1)
        for at in range(LINKS):
            link = crowd[at % 64 if "--control" in sys.argv else at]
            link.writer.transport.pause_reading()
            link.send(frame)
            await asyncio.sleep(0)
        outcomes = await probing
    print([ms if status == 200 else (status, ms) for status, ms in outcomes[::4]])
    print(re.findall(r"(?m)^tallyline_gateway_(\w+)_payments_total (\d+)", await text(f"{url}/metrics")))
    print(f"the gateway used {net.cpu_s('gateway', 0):.1f} s of processor time")
    late = sum(status != 200 or ms > 1000 for status, ms in outcomes)
    seen = f"{late} of {PROBES} payments were refused or late, the slowest took {max(ms for _, ms in outcomes)} ms"
    return not late, f"{seen}, and the gateway's memory went from {before} to {peak()} MiB"


main(trial)
