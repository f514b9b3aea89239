"""A validator and its witness are off while its new key is published. After a power cut they start 5 s before the archives. The witness knows
only the old key and takes it, so the validator picks that, although `validator.key.next` lies beside it, and never looks again.

It breaks B18, D59 and F40 (nodes may start in any order). With --control those two start 5 s after the others."""

from core_rig import *


def story():
    net = Members().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0)
    pair = witness, validator = net.witnesses[5], net.validators[5]
    others = [it for it in net.all if it not in pair]
    must("amendment", "new-key", "--config", validator.config, "--out", draft := DIR / "draft.json")
    [it.stop() for it in pair], amend(net, draft, net.validators[:5]), time.sleep(3), [it.stop() for it in others]
    first, later = (others, pair) if CONTROL else (pair, others)
    [it.start() for it in first], time.sleep(5), [it.start() for it in later]
    need(until(lambda: all(it.ready() for it in others), 60), "the others did not start")

    def is_back():
        validator.lives() or validator.kid.returncode == 2 or validator.start()  # As the systemd unit does.
        return validator.ready()

    time.sleep(10), until(is_back, 20, 1), net.validators[0].stop()
    [(it.stop(), it.start()) for it in net.gateways + net.archives], time.sleep(5)
    paid = alice.pay(bob, 1, "after", "--timeout-s", 10)
    facts = f"{validator.why()}; with one other validator down, and gateways and archives restarted, a payment exits with {paid.code}"
    if paid.code or not validator.ready():
        raise Bug(facts)
    return facts


main(story)
