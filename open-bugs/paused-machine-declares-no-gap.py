"""A validator's virtual machine is paused for 12 s, so its wall clock and its uptime both stand still. Here that is SIGSTOP, with both clocks shifted by the pause. Its witness's clock is right throughout,
and tells it at once that it is 12 s behind. It takes that for a step of the witness's clock, stays ready, and seals the 12 s that it slept through with no gap, and with stamps in them.
When its clock is corrected, it declares a gap for a time in which it was up. So its log claims for ever that it was receiving while a payment was confirmed without it.

Breaks B10 and P6 (a time in which a validator was frozen is a declared gap, with no stamps in it), and operations.md: until the clocks agree, "it is not ready and every seal declares a gap".
With --control only the process is paused, and the clocks run on."""

from core_rig import *

PAUSE = 12


def story():
    net = Members().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0)
    validator, clock = net.validators[5], Clock("machine")
    validator.stop(), validator.start(clock.prefix)
    need(until(validator.ready, 30), "the validator did not come back"), time.sleep(3)
    validator.kid.send_signal(signal.SIGSTOP)
    paused = time.time()
    time.sleep(PAUSE / 2)
    missed = alice.paid(bob, 1, "during")["timestamp"]
    time.sleep(paused + PAUSE + 0.02 - time.time())
    CONTROL or clock.set(-PAUSE, -PAUSE)
    validator.kid.send_signal(signal.SIGCONT)
    time.sleep(PAUSE / 2), alice.paid(bob, 1, "after")
    was_ready = validator.ready()
    time.sleep(PAUSE / 2 + 2)
    CONTROL or clock.set(0, -PAUSE)
    time.sleep(3)
    need(validator.lives() and until(validator.ready, 10), validator.why())
    gaps = [
        it
        for it in must("audit", "--network", net.file, "--json").last["gaps"]
        if it["validator"] == 5 and it["to"] > paused * 1e6
    ]
    need(gaps, "the audit shows no gap at all")
    spans = [tuple(round(it[end] / 1e6 - paused, 1) for end in ("from", "to")) for it in gaps]
    said = f"it was frozen from 0 to {PAUSE} s, and missed a payment at {missed / 1e6 - paused:.1f} s; afterwards it was {'ready' if was_ready else 'not ready'}, and its gaps are {spans}"
    if not any(it["from"] <= missed <= it["to"] for it in gaps):
        raise Bug(said)
    return said


main(story)
