"""One lying validator adds as many bundles to the books as it can send in 15 s, at each settlement, for good.

A settlement must limit not only the records that it takes from one log, but the bodies that they stamp. (The liar here stops at 250 bundles.)
"""

from rig import *


async def scenario(net):
    liar, nobody = await Liar(net).start(), Nobody(net)
    await net.start(without=(*Liar.NODES, "archive-0", "archive-1"))
    padding = [nobody.payment() for _ in range(1023)]
    for _ in range(250):
        liar.stamp(Bundle([*padding, nobody.payment()]))
    books = net.folder / "books"
    status, _, errors = await net.run("settle", "--statements", books, seconds=100)
    assert status == 0, errors
    megabytes = (books / "log/bodies.bin").stat().st_size // 10**6
    if megabytes > 25:
        raise Bug(f"one statement left {megabytes} MB of one liar's bundles in the books")
    return f"the books kept {megabytes} MB of bundles"


main(scenario)
