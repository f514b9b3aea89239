"""Two validators change their keys, and no network file is changed, as the guide allows. Later the archives are down, and the gateways
restart. They have saved nothing, and nobody asks the validators, which all hold the amendments. So with all six validators up and
ready, no payment confirms, `status` says that four are sealing, and `amendment fetch` cannot help.

It breaks D59 (the founding network file is enough to pay), B6 and D46. --control leaves out the changes of key."""

from ops_rig import *


def story():
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1)
    alice.paid(bob, 1, "before")
    [new_validator_key(net, it) for it in net.validators[:2] if not CONTROL]
    time.sleep(3)
    [it.stop() for it in net.archives + net.gateways], [it.start() for it in net.gateways]
    until(lambda: all(it.ready() for it in net.gateways), 15), ready(*net.validators)
    paid = alice.pay(bob, 2, "after", "--timeout-s", 15)
    facts = f"`pay` exits with {paid.code}; `status` counts {status(net).last['sealing']} of six ready validators; {net.gateways[0].why()}"
    if paid.code != 0:
        raise Bug(f"{facts}; `amendment fetch` exits with {Ran('amendment', 'fetch', '--network', net.file).code}")
    return facts


main(story)
