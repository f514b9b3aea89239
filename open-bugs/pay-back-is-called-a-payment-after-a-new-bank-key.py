"""Bank 0 changes its key, and then pays back a stray payment from a customer of bank 1. Bank 1 has not yet fetched the amendment. It takes the
unknown key for a customer's, and journals the pay-back with the kind `payment`. Its events and statements say so for good, while bank 0's
and an audit's say `pay_back`.

That breaks B18 (no client is told anything false), and docs/operations.md ("programs fetch a key when they meet it").
`--control` changes no key."""

from bank_rig import *


def story():
    net = Net().start()
    bank, nobody, bob = net.banks[0], Wallet(net, "nobody", 0, opened=False), Wallet(net, "bob", 1, 100_000)
    for turn in range(3):
        if not CONTROL:
            amend(net, "--bank-key", 0, "--new-keys", DIR / "new.key", "--overlap-s", 600)
            bank.stop(signal.SIGTERM), shutil.move(DIR / "new.key", bank.home / "bank.key"), bank.start()
            need(until(bank.ready, 30), "the bank did not return")
        paid = bob.paid(nobody, 500, f"stray {turn}")
        find = lambda node: until(
            lambda: next((it for it in events(node)[0] if it["pays_back"] == paid["id"]), None), 30
        )
        own, other = (need(find(node), "no pay-back") for node in net.banks)
        if other["kind"] != own["kind"]:
            raise Bug(f"{own['id']} is a {own['kind']} at bank 0, and a {other['kind']} at bank 1")
    return "both banks call it a pay-back"


main(story)
