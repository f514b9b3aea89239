"""A validator's and its witness's disks are put back from snapshots, while the one archive with the newer seals is paused.
The validator signs on the word of the other two, and forks.

Breaks B8, B19 and D12. With --control that archive is not paused."""

from ops_rig import *


def evidence(net: Net) -> list:
    logs = [log for it in net.archives for log in call(f"{it.http}/v1/status")[1].get("validators", [])]
    return [it for log in logs for it in log["evidence"]]


def story() -> str:
    net = Net().start()
    pair = validator, _ = net.validators[5], net.witnesses[5]
    slow, *stale = net.archives
    [it.stop() for it in stale]
    [it.kid.send_signal(signal.SIGSTOP) for it in pair]
    snapshots = [snapshot(it) for it in pair]
    [it.kid.send_signal(signal.SIGCONT) for it in pair]
    time.sleep(5)
    [it.stop() for it in pair]
    CONTROL or slow.kid.send_signal(signal.SIGSTOP)
    ready(*[it.start() for it in stale])
    [(roll_back(it, old), it.start()) for it, old in zip(pair, snapshots)]
    until(lambda: validator.ready() or not validator.lives(), 30), time.sleep(8)
    slow.kid.send_signal(signal.SIGCONT)
    if found := until(lambda: evidence(net), 15):
        raise Bug(f"it signed on two old disks, and the archives' evidence is {found}")
    return validator.why()


main(story)
