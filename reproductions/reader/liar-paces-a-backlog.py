"""B14. One validator that gives each body half a second late keeps a reader from ever catching up.

A reader that is behind asks for bodies only 500 ms of log ahead, asks whoever shows a stamp first, and waits 510 ms before it asks another.
No answer counts as more than 250 ms late, so the liar is asked first again and again. Each 500 ms of the backlog then takes 500 ms or more.
Validator 0 stamps honestly, and only holds its bodies back for $HOLD seconds. The other five are $FAR seconds away.
A second reader, for which validator 0 holds nothing back, is the control. $RATE is the payments a second.
"""

from rig import *

HOLD, FAR, RATE = (float(os.environ.get(*it)) for it in [("HOLD", 0.61), ("FAR", 0.15), ("RATE", 300)])
BACKLOG_S, WATCHED_S = 20, 50


async def in_front(net, name: str, hold: float) -> str:
    """The address of a door with this node's key, which passes everything on unchanged, and bodies late."""

    async def accept(reader, writer):
        link, loop = Link(reader, writer), asyncio.get_running_loop()

        async def ask():
            with contextlib.suppress(*BROKEN):
                while True:
                    node.send(await link.receive())
            node.close()

        with contextlib.suppress(*BROKEN), contextlib.closing(writer):
            await link.accept(net.key(name, "link"))
            node = await net.connect(name)
            asking = asyncio.create_task(ask())
            while not asking.done():
                if (answer := await node.receive())[0] == 5:
                    loop.call_later(hold, link.send, answer)
                else:
                    link.send(answer)
                    await writer.drain()

    server = await asyncio.start_server(accept, "127.0.0.1", 0)
    return "%s:%d" % server.sockets[0].getsockname()


async def scenario(net):
    await net.start()
    net.spawn([LAB, "load", "--network", str(net.file), "--rate", str(int(RATE)), "--seconds", "140", "--wallets", "2000"])
    far = (await net.detour([f"validator-{index}" for index in range(1, 6)], FAR)).read_text()
    await asyncio.sleep(BACKLOG_S)
    readers = []
    for hold in (HOLD, FAR):
        file = net.folder / f"hold-{hold}.toml"
        file.write_text(far.replace('"%s:%d"' % net.address("validator-0"), f'"{await in_front(net, "validator-0", hold)}"'))
        readers.append(Follow(net, network=file))
    for _ in range(WATCHED_S // 5):
        await asyncio.sleep(5)
        lags = [(now() - reader.past_perfect) / 1e6 for reader in readers]
        counts = [sum(event["event"] == "confirmed" for event in reader.events) for reader in readers]
        print("The reader is %.1f s behind and has confirmed %d; the control %.1f s and %d." % (lags[0], counts[0], lags[1], counts[1]), flush=True)
    assert lags[1] < 3 and counts[1] > RATE * WATCHED_S / 2, "the control did not catch up"
    seen = f"{WATCHED_S} s after it began with a backlog of {BACKLOG_S} s, the reader was {lags[0]:.1f} s behind, and the control {lags[1]:.1f} s"
    if lags[0] > BACKLOG_S / 2:
        raise Bug(seen)
    return seen


main(scenario)
