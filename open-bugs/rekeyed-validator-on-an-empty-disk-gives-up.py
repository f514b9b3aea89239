"""A validator has changed its key by the guide, which says that no network file needs to change. Later a power cut costs it its disk, and it starts on an empty folder 3 s before the other nodes.
It asks for its key once, hears nobody, and exits with 2 ("a bad config or key file, which a restart cannot mend"), so the systemd unit never starts it again. Its files are right: a start by hand 3 s later works.

Breaks D16 (every node starts again unaided), B19 (a node on an empty disk catches up) and operations.md's "nodes can still start in any order".
With --control the key is not changed."""

from core_rig import *


def story():
    net = Members().start()
    validator, witness = net.validators[5], net.witnesses[5]
    others = [it for it in net.all if it is not validator]
    if not CONTROL:
        publish_new_key(net, validator), move_new_key(validator)
    validator.stop(signal.SIGTERM), validator.start()
    need(until(lambda: validator.ready() and witness.ready(), 30), "the validator did not come back")
    [it.stop() for it in net.all], empty(validator.data)
    validator.start(), time.sleep(3), [it.start() for it in others]
    need(until(lambda: all(it.ready() for it in others if it is not witness), 60), "the others did not start")

    def is_back():
        validator.lives() or validator.kid.returncode == 2 or validator.start()  # As the systemd unit does.
        return validator.ready()

    if not until(is_back, 20, 1):
        raise Bug(validator.why())
    return "the validator is back"


main(story)
