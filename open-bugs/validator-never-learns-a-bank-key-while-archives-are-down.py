"""B6: a bank changes its key while validator 5 is paused. The archives then go down, validator 5 wakes, and validator 0 is killed.
With one validator out, that bank's payments do not confirm. --control: the bank keeps its key."""

from ops_rig import *


def story():
    net = Net().start()
    payer, payee, late = Wallet(net, "payer", 0, 100000), Wallet(net, "payee", 1), net.validators[5]
    late.kid.send_signal(signal.SIGSTOP)
    if not CONTROL:
        key = net.banks[0].home / "new.key"
        amend(net, "--bank-key", 0, "--new-keys", key, "--overlap-s", 0, signers=net.validators[:5])
        key.rename(key.with_name("bank.key")), restart(net.banks[0])
    payer.paid(payee, 1, "first")
    [it.stop() for it in net.archives]
    late.kid.send_signal(signal.SIGCONT), time.sleep(3), ready(late), net.validators[0].stop()
    if (ran := payer.pay(payee, 1, "second", limit=12)).code:
        raise Bug(f"five validators are ready: {all(it.ready() for it in net.validators[1:])}, and `pay` gives {ran}")
    return f"paid in {ran.seconds:.1f} s"


main(story)
