"""Under format 1, a bank that has lost the same record of an old journal file in both copies "goes on from its books", as that release's
guide says, with every balance right. `migrate` reads only the journal, so it fails on that bank, and the new release refuses the folder.
By then the network has been upgraded and cannot go back, so the bank's customers cannot reach their money.

It breaks E6. --control damages nothing."""

from ops_rig import *


def story():
    release("old")
    net = Net(banks=1)
    (bank := net.banks[0]).set(pay_back=False)
    alice = Wallet(net.start(), "alice", 0, 1000)
    (DIR / "keys").mkdir(), shutil.copy(bank.home / "bank.key", DIR / "keys/bank-0.key")
    load = [
        "load",
        "--network",
        net.file,
        "--rate",
        6000,
        "--seconds",
        200,
        "--wallets",
        2000,
        "--standalone-percent",
        0,
        "--no-check",
    ]
    lab = spawn([rig.T + "-lab", *load], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    need(
        until(lambda: len(list(bank.mirror.glob("*.log"))) > 1 or lab.poll() is not None, 200) and lab.poll() is None,
        "the journal did not grow",
    )
    lab.kill(), time.sleep(5), bank.stop(signal.SIGTERM)
    for folder in [] if CONTROL else [bank.mirror, bank.data / "orders"]:
        with min(folder.glob("*.log")).open("r+b") as file:
            file.seek(8 << 20), file.write(b"damage")
    ready(bank.start())
    need(alice.deposit("second", 500)[1].get("limit") == "1500", "the old bank does not go on")
    upgrade = Upgrade(net).stop(1).nodes().close()
    ran = Ran("migrate", "--config", bank.config, "--statements", upgrade.books)
    bank.start()
    if not until(lambda: bank.ready() or not bank.lives(), 60) or alice.books().get("balance") != "1500":
        raise Bug(f"`migrate` gives {ran}; {bank.why()}")
    return "the customer has its 1500"


main(story)
