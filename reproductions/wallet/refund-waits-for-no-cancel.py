"""D3. A numbered refund is signed with the wrong amount while no validator is in reach, and its cancel times out. With everything back,
the same number with the right amount is refused for good, where a bill would wait for the cancel and be paid.
With `--control` the wallet first resumes the cancel.
"""

from rig import *


def story(folder):
    net = Net(folder)
    net.archived(sale := net.paid("bob", net.alice, 90, "sale")["id"])
    refund = lambda amount, *more, **options: net.cli("alice", "refund", "--payment", sale, "--amount", amount, "--number", 1, *more, **options)
    dark = net.view(net.without("validators", "gateways"))
    net.signal(signal.SIGSTOP, *(validators := [f"validator-{it}" for it in range(6)]))
    wrong = refund(40, "--timeout-s", 2, network=dark)
    need(wrong.last.get("error") == "timed_out", f"no time-out: {wrong}")
    need(net.cli("alice", "wallet", "cancel", wrong.last["id"], "--timeout-s", 1, network=dark).code == 1, "the cancel did not time out")
    net.signal(signal.SIGCONT, *validators)
    if "--control" in sys.argv:
        net.cli("alice", "wallet", "resume")
    runs = [refund(4) for _ in range(3)]
    if refused := [it.err for it in runs if "another amount" in it.err]:
        raise Bug(f"{len(refused)} of 3 runs refuse the refund: {refused[-1]}")
    need(runs[-1].code == 0, f"no refund: {runs[-1]}")
    return "the right amount is refunded"


main(story)
