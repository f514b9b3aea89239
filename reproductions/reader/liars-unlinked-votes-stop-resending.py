"""B11, D8. A liar's first record names a predecessor, so every cut lacks its whole log, yet no archive has evidence of a fork. An honest validator is
away while a payment is made. The archives count the liar's vote, so they never send the payment to that validator, and an audit of a cut calls it
pending for ever. The controls are the arguments `link` (a later link is broken, which is evidence) and `none`.
"""

import asyncio
import json
import os
import sys

from rig import Bug, Bundle, Customer, Liar, http, main

HOW = (sys.argv[1:] or ["first-seal"])[0]


async def scenario(net):
    liar = await Liar(net, os.urandom(32) if HOW == "first-seal" else bytes(32)).start()
    await net.start(without=Liar.NODES)
    await net.pay(Customer(net).payment())
    if HOW == "link":
        liar.previous = os.urandom(32)
    await asyncio.sleep(2)

    net.kill("validator-0")
    payment = Customer(net).payment()
    bundle = Bundle([payment])
    liar.stamp(bundle)
    await asyncio.gather(*(net.submit(validator, bundle) for validator in range(1, 5)))
    for archive in (0, 1):
        assert await net.archive_confirms(payment, archive), "an archive does not count the liar's vote"
    await net.start("validator-0")

    cut = net.folder / "cut.json"
    for _ in range(8):
        await asyncio.sleep(3)
        code, _, errors = await net.run("audit", "--from", "archive-0", "--save-cut", cut)
        assert code is not None and cut.exists(), errors
        found = json.loads((await net.run("audit", "--from", "archive-0", "--cut", cut, "--json"))[1].splitlines()[-1])
        if found["confirmed"] == 2:
            return "the audit confirms both payments"
    votes = (await http(f"{net.network.archives[0]}/v1/payments/{payment.id}"))[1]["votes"]
    raise Bug(f"both archives confirm a payment with {votes} votes, and 24 s after the honest validator is back an audit of a cut has {found['pending']} pending")


main(scenario)
