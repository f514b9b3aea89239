"""A bank acknowledges a withdrawal, and is then put back from a backup of both folders while it cannot reach the archives. Asked for that
withdrawal, it answers 404 `unknown_order` with `retry: false` and no `horizon`, though its answer for the account has one.

That breaks D21 and B19 (a bank on an old disk catches up, or says that it is behind) and D43 (an error says truly whether to retry).
`--control` leaves the archives within reach."""

from bank_rig import *


def story():
    net = Net()
    bank, lines = net.banks[0], lines_to_archives(net, net.banks[0], BASE + 70)
    net.start()
    alice, folders = Wallet(net, "alice", 0, 100_000), {"data": bank.data, "mirror": bank.mirror}
    time.sleep(1)
    bank.kid.send_signal(signal.SIGSTOP)
    [shutil.copytree(folder, DIR / f"backup-{name}") for name, folder in folders.items()]
    bank.kid.send_signal(signal.SIGCONT)
    need(insist(alice, "/withdrawals/cash-17", {"amount": "40000"})[0] == 200, "no withdrawal")
    time.sleep(1)
    bank.stop()
    for name, folder in folders.items():
        shutil.rmtree(folder), shutil.copytree(DIR / f"backup-{name}", folder)
    CONTROL or [line.cut() for line in lines]
    bank.start()
    read = lambda: order(alice, "/withdrawals/cash-17", method="GET")
    until(lambda: read()[0] not in (0, 503), 25)
    status, answer = read()
    need(status, bank.why())
    if status == 404 and "horizon" not in answer:
        raise Bug(f"an acknowledged withdrawal is {answer}; the account's horizon is {alice.books().get('horizon')}")
    return status


main(story)
