"""D29. One liar stalls the writer of every archive with forged copies of one payment, so that honest payments are confirmed late.

A review that finds a forgery walks all the payment's other copies until it meets one that may be valid, once for each forgery. The
copies are set aside first, unless the review runs out of work before it gets to them, so each bundle begins with rivals that use it up.
With the argument `control`, the forgeries are of different payments.
"""

import asyncio
import os
import sys
import time
from dataclasses import replace

from rig import Bug, Bundle, Customer, Liar, Nobody, Stamp, main

CONTROL, RIVALS, AT_ONCE, SECONDS = "control" in sys.argv, 250, 9, 70


async def scenario(net):
    payer, real = Customer(net), Nobody(net).payment()

    def forgery():
        # A scalar that is out of range fails without any arithmetic.
        return replace(real, signature=os.urandom(32) + b"\xff" * 32, **({"reference": os.urandom(4)} if CONTROL else {}))

    def padded():
        spender = Nobody(net)
        rivals = [spender.payment(offset=0, reference=b"%d" % number) for number in range(RIVALS)]
        return Bundle(rivals + [forgery() for _ in range(1024 - RIVALS)])

    bundles = [padded() for _ in range(AT_ONCE + SECONDS)]
    liar = await Liar(net).start()
    await net.start(without=Liar.NODES)
    # The valid copy has no vote, so it is the last that the walk meets.
    first = Bundle([Nobody(net).payment(), real])
    liar.bodies[first.root] = first.body
    liar.seal([Stamp(first.root, b"\2")])
    await asyncio.sleep(8)

    async def lie():
        liar.stamp(*bundles[:AT_ONCE])
        for bundle in bundles[AT_ONCE:]:
            await asyncio.sleep(0.9)
            liar.stamp(bundle)

    lying, waits = asyncio.create_task(lie()), []
    while not lying.done():
        await net.pay(payment := payer.payment())
        paid = time.monotonic()
        await net.archive_confirms(payment, seconds=30)
        waits.append(time.monotonic() - paid)
    said = f"the slowest of {len(waits)} payments was confirmed by the archive {max(waits):.1f} s after its receipt"
    if max(waits) > 1.5:
        raise Bug(said)
    return said


main(scenario)
