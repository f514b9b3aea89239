"""B6. Every validator is up, and two of four gateways lose their path to the validators, as when one site loses its uplink. They still
answer wallets. The load is light, and each wallet is alone. The control cuts off only one gateway.

$CUT lists other numbers of gateways to cut off, and $ALONE=0 sends the load through a courier.
"""

import asyncio
import os
import signal
import sys
import time
import tomllib

from rig import wait_until
from small import load, main, need, report

SHIFT = "127.0.0.3"


async def forward(ports):
    async def pipe(reader, writer):
        while data := await reader.read(1 << 16):
            writer.write(data)
        writer.close()

    async def serve(reader, writer):
        back, forth = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1])
        await asyncio.gather(pipe(reader, forth), pipe(back, writer), return_exceptions=True)

    servers = [await asyncio.start_server(serve, SHIFT, port) for port in ports]
    await servers[0].serve_forever()


def behind_proxy(net, name):
    """Restarts a gateway with a network file whose validators are a proxy of its own."""
    text, config = net.file.read_text(), net.argv[name][-1]
    ports = [it["address"].rpartition(":")[2] for it in tomllib.loads(text)["validators"]]
    for port in ports:
        text = text.replace(f'"127.0.0.1:{port}"', f'"{SHIFT}:{port}"')
    (net.dir / "proxied.toml").write_text(text)
    need("network.toml" in config.read_text(), "the gateway names no network file")
    config.write_text(config.read_text().replace("network.toml", "proxied.toml"))
    net.kill([name])
    net.start(name)
    return ports


def story(net):
    seen, proxy = {}, None
    for cut in map(int, os.environ.get("CUT", "1,2").split(",")):
        for number in range(len(seen) and max(seen), cut):
            ports = behind_proxy(net, f"gateway-{number}")
        proxy = proxy or net.spawn("proxy", [sys.executable, __file__, *ports])
        need(wait_until(lambda: all(map(net.is_ready, net.http)), 30), "a gateway is not ready")
        zero = int(time.time()) + 2
        running = load(net, 20, 6, "--start-at", zero, "--no-check", f"--standalone-percent={os.environ.get('ALONE', 100)}")
        time.sleep(zero + 1.2 - time.time())
        proxy.send_signal(signal.SIGSTOP)
        r = report(running)
        proxy.send_signal(signal.SIGCONT)
        need(r["seconds"][0]["max_ms"] < 500, "this machine is too busy")
        # The first second after the cut is left out: the gateway cannot know yet.
        slowest = [round(second["max_ms"] or 10**6) for second in r["seconds"][3:6]]
        seen[cut] = max(slowest), f"with {cut} cut off, the slowest of each second took {slowest} ms, and {r['over_1s']} of {r['honest']} over 1 s"
    return max(ms for ms, _ in seen.values()) > 1000, "; ".join(what for _, what in seen.values())


if len(sys.argv) > 1:
    asyncio.run(forward(list(map(int, sys.argv[1:]))))
else:
    main(story, gateways=4)
