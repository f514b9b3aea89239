"""A validator's machine is off for 40 s, and comes back with the time at which it stopped, as a machine without a battery for its clock does, or one that was saved and resumed. Its witness's clock is right.
The validator believes its own, raises no alarm and is ready, but refuses every payment as early. Another member then takes its turn to stop its validator. A payment now takes over 10 s.

Breaks operations.md ("Until the clocks agree, even across a restart, it is not ready") and B6. It passes if the validator votes, or says that it is not ready. With --control its clock is right."""

from core_rig import *


def story():
    net = Members().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0)
    validator = net.validators[4]
    validator.stop(), time.sleep(40), validator.start(Clock("machine", 0 if CONTROL else -40).prefix), time.sleep(6)
    if not validator.ready():
        return f"it says that it is out: {validator.why()}"
    net.validators[5].stop(signal.SIGTERM), time.sleep(1)
    status, paid = Ran("status", "--network", net.file), alice.pay(bob, 1, "bill", "--timeout-s", 30)
    if paid.code or paid.seconds > 3:
        raise Bug(
            f"it is 40 s behind its witness and {'ready' if validator.ready() else 'not ready'}, status exits with {status.code}, and `pay` took {paid.seconds:.1f} s (exit {paid.code})"
        )
    return f"`pay` took {paid.seconds:.1f} s"


main(story)
