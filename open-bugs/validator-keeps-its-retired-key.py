"""A validator is down while its new key is published. When it starts, its witness, the archives and the gateways are 3 s later than it, as after a power cut.
It picks the old key, although `validator.key.next` lies beside it, and never looks again. Its witness lets only the new key in. So with every node up it waits for ever,
and says "the server has no slot for this link; try again later".

Breaks B18 (a restart costs only time, and no node hangs for good), D59 (a validator changes its key with one restart) and operations.md's "nodes can still start in any order".
With --control the validator is the one that starts 3 s later."""

from core_rig import *


def story():
    net = Members().start()
    validator, witness = net.validators[5], net.witnesses[5]
    others = [it for it in net.all if it is not validator]
    validator.stop()
    publish_new_key(net, validator)
    need(until(lambda: list(witness.data.glob("amendments/key-*.json")), 20), "the witness did not learn of the key")
    [it.stop() for it in others]
    first, later = (others, [validator]) if CONTROL else ([validator], others)
    [it.start() for it in first], time.sleep(3), [it.start() for it in later]
    need(until(lambda: all(it.ready() for it in others if it is not witness), 60), "the others did not start")

    def is_back():
        validator.lives() or validator.kid.returncode == 2 or validator.start()  # As the systemd unit does.
        return validator.ready()

    if not until(is_back, 45, 1):
        raise Bug(f"45 s after all the others are up: {validator.why()}")
    return "the validator is back"


main(story)
