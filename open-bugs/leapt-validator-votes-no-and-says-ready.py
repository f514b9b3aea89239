"""The clocks of one validator and its witness go two hours ahead for two seconds, and are corrected. operations.md says that "its votes stay valid", and that only its times count as faulty.
But it judges deadlines by its seals' time, so for the next hour it signs a no for every payment, while `/ready` and `status` call it ready. Another member then takes its turn to stop its validator,
and `status` exits with 0. Every payment now takes 1.3 s, by a later round. A cancel has no later round, so no account can be frozen.

Breaks B6 (with at most f out, a payment confirms within 1 s) and D46 (`status` says what is down). It passes if payments and the freeze work, or if the validator says that it is not ready.
With --control no clock leaps."""

from core_rig import *


def story():
    net = Members().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0)
    validator, witness, clock = net.validators[0], net.witnesses[0], Clock("pair")
    for node in witness, validator:
        node.stop(), node.start(clock.prefix)
        need(until(lambda: validator.ready() and witness.ready(), 30), "the pair did not come back")
    if not CONTROL:
        clock.set(7200), time.sleep(2), clock.set(0)
    time.sleep(8)
    if not validator.ready():
        return f"it says that it is out: {validator.why()}"
    net.validators[5].stop(signal.SIGTERM), time.sleep(2)
    status, noes = Ran("status", "--network", net.file), metric(validator, "validator_noes")
    took = sorted(round(alice.paid(bob, 1, f"bill-{n}")["elapsed_ms"]) for n in range(5))
    noes = metric(validator, "validator_noes") - noes
    is_frozen = until(lambda: alice.order("/frozen")[0] == 200, 20)
    if took[2] > 1000 or not is_frozen:
        raise Bug(
            f"with one validator out, payments took {took} ms, and a freeze {'worked' if is_frozen else 'had no effect in 20 s'}; the leapt one signed {noes:.0f} noes and is ready, and status exits with {status.code}"
        )
    return f"payments took {took} ms, and the freeze worked"


main(story)
