"""A bank changes its key, with the guide's overlap of a week. Its machine is then put back from the last backup, which has the old `bank.key`.
The bank knows of its new key, but starts with no warning, is ready, and carries out orders. A wallet that has seen the new key ignores all its
allowances. So a deposit never shows and cannot be spent, and the wallet gives a wrong balance with no note.

That breaks B19, E2 and D61. `--control` puts back only the bank's data. It would also pass if the bank refused the old key."""

from bank_rig import *
from ops_rig import new_bank_key


def story():
    net = Net().start()
    bank, alice, bob = net.banks[0], Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1)
    key = bank.home / "bank.key"
    old = key.read_text()
    bank.stop(), [shutil.copytree(it, DIR / "backup" / it.name) for it in (bank.data, bank.mirror)]
    need(until(bank.start().ready, 60), "the bank did not start")
    new_bank_key(net, bank, 604800)
    new = key.read_text()
    need(alice.balance()["spendable"] == 1000, "no balance")

    bank.stop(), [(shutil.rmtree(it), (DIR / "backup" / it.name).rename(it)) for it in (bank.data, bank.mirror)]
    CONTROL or key.write_text(old)
    bank.start(), until(lambda: bank.ready() or not bank.lives(), 60)
    if not bank.lives():
        key.write_text(new), bank.start()
    need(insist(alice, "/deposits/wage", {"amount": "5000"})[0] == 200, "no deposit")
    time.sleep(2)
    shown, ran = alice.balance(), alice.pay(bob, 2000, "rent")
    if shown.get("spendable") != 6000 or ran.code != 0:
        raise Bug(
            f"the bank is ready and has {alice.books()['balance']}, but the wallet shows {shown}, and says {ran.err.splitlines()[-1:]}"
        )
    return "the deposit could be spent"


main(story)
