"""D41. No node is faulty. 1,500 strangers' links send the one gateway the same 1,000 new payments, once, and read nothing. Meanwhile the lab's
honest courier sends 300 payments a second, and each must be confirmed within a second.
With `--control` the crowd connects and sends nothing. With `--two` there is a second gateway, which the crowd leaves alone.
"""

import asyncio
import json
import sys
import time
from pathlib import Path

from rig import PROGRAM, listed, main, need

LINKS, PAYMENTS, RATE = 1500, 1000, 300


async def trial(net):
    await net.alice.refresh()
    crowd = [await net.link("gateways", 0, f"127.1.{at // 200}.{at % 200 + 1}") for at in range(LINKS)]
    frame = b"\0\0" + listed([net.alice.sign(net.bob.account, 1).encode() for _ in range(PAYMENTS)])
    start = int(time.time()) + 4
    load = ["load", "--network", net.dir / "network.toml", "--rate", RATE, "--seconds", 10, "--start-at", start, "--standalone-percent", 0]
    lab = await asyncio.create_subprocess_exec(Path(PROGRAM).with_name("tallyline-lab"), *map(str, load), "--no-check", "--json", stdout=-1)
    await asyncio.sleep(start + 2 - time.time())
    for link in [] if "--control" in sys.argv else crowd:
        link.writer.transport.pause_reading()
        link.send(frame)
        await asyncio.sleep(0)
    out = (await lab.communicate())[0]
    need(out, "the load gave no report")
    report = json.loads(out)
    print({name: report[name] for name in ("hedges", "retries", "busy")}, [round(it["max_ms"] or 0) for it in report["seconds"]])
    late = report["over_1s"] + report["honest"] - report["honest_confirmed"]
    return not late, f"{late} of the courier's {report['honest']} payments took over a second, and the slowest {report['max_ms']:.0f} ms"


main(trial, gateways=2 if "--two" in sys.argv else 1)
