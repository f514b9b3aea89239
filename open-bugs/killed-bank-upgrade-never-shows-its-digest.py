"""Step 4 of "From format 1" says to start a bank only if `migrate` prints the closing's digest, and that `migrate` can be killed and run
again. If it is killed once bank.toml names the opening orders, no later run prints a digest, and none looks at --statements: a folder
that does not exist passes too. So the operator cannot make the one check that keeps all banks on the same closing.

It breaks D58. --control does not kill it."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    bank = Wallet(net, "alice", 0, 1000).bank
    upgrade = Upgrade(net).stop(1).nodes().close()
    words = ("migrate", "--config", bank.config, "--statements", upgrade.books, "--json")

    def kill(kid):
        while kid.poll() is None and "opening_orders" not in bank.config.read_text():
            pass
        kid.kill()

    need(CONTROL or not Ran(*words, started=kill).out, "it ended before the kill")
    again = must(*words)
    if again.last["digest"] != upgrade.digest:
        raise Bug(
            f"the second run prints the digest {again.last['digest']}; one with no such folder exits with {Ran(*words[:4], DIR / 'none').code}"
        )
    return "it prints the closing's digest"


main(story)
