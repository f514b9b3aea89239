"""B14, D9. One archive whose answers take $HOLD seconds sets the pace at which a reader gets through pruned history, although the other is at hand.

A reader asks for bodies only 500 ms of log ahead, and its first two tries go to archive 0 unless that counts as slower than 500 ms.
No answer counts as more than 250 ms late. So every 500 ms of history takes one of archive 0's round trips. Nobody lies.
The control is a second reader, for which archive 1 is the slow one.
"""

from rig import *

HOLD, SECONDS = float(os.environ.get("HOLD", 0.47)), 25


async def scenario(net):
    net.prune_soon()
    await net.start()
    load = net.spawn([LAB, "load", "--network", str(net.file), "--rate", "100", "--seconds", str(SECONDS), "--wallets", "2000"])
    await until(lambda: load.poll() is not None, 60)
    ended = now()
    await net.await_pruning()
    readers, took = [], []
    for name in ("archive-0", "archive-1"):
        file = (await net.detour([name], HOLD)).rename(net.folder / f"{name}.toml")
        began, reader = time.monotonic(), Follow(net, network=file)
        await until(lambda: reader.past_perfect > ended, 40)
        took.append(time.monotonic() - began)
        print(f"With {name} slow, {sum(it['event'] == 'confirmed' for it in reader.events)} payments were confirmed in {took[-1]:.1f} s.")
    assert took[1] < SECONDS / 2, "the control was slow too"
    seen = f"{SECONDS} s of history took {took[0]:.1f} s with archive 0 slow, and {took[1]:.1f} s with archive 1 slow"
    if took[0] > 0.7 * SECONDS:
        raise Bug(seen)
    return seen


main(scenario)
