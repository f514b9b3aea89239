"""B14, D9. One archive that hangs up when it is asked for bodies makes a reader go through pruned history more slowly than it was made.

A lost link costs a source nothing: what it owed is forgotten, it is not marked as overdue, and its bodies still wait out their 510 ms. It is back
within half a second, and gets the first two tries again. The reader looks only 500 ms of log ahead. Archive 1 is honest and at hand.
In the control, archive 0 is down.
"""

from rig import *

SECONDS = 20


async def scenario(net):
    net.prune_soon(archives=[1])
    await net.start(without=["archive-0"])
    load = net.spawn([LAB, "load", "--network", str(net.file), "--rate", "300", "--seconds", str(SECONDS), "--wallets", "2000"])
    await until(lambda: load.poll() is not None, 60)
    ended = now()
    await net.await_pruning()

    async def hang_up(link):
        honest = await net.connect("archive-1")
        with contextlib.closing(honest):
            while True:
                honest.send(await link.receive())
                if (answer := await honest.receive())[0] == 3:
                    return
                link.send(answer)

    async def read():
        began, reader = time.monotonic(), Follow(net)
        await until(lambda: reader.past_perfect > ended, 60)
        print(f"{sum(it['event'] == 'confirmed' for it in reader.events)} payments were confirmed.")
        return time.monotonic() - began

    control = await read()
    assert control < SECONDS / 2, "the control was slow"
    await net.serve("archive-0", hang_up)
    took = await read()
    seen = f"{SECONDS} s of history took {took:.1f} s with an archive that hangs up, and {control:.1f} s with that one down"
    if took > 0.7 * SECONDS:
        raise Bug(seen)
    return seen


main(scenario)
