"""Makes the sample of format 2, with the programs of 5de9e3f4."""

import os
from collections.abc import Callable, Sequence

from upgrade.answers import answers
from upgrade.devnet import ask, until
from upgrade.history import DEPOSIT, History, write

# The first bank's customers that it gives orders about.
ORDERED = ("frozen", "limited", "rekeyed", "closed", "landlord")


class Format2(History):
    FORMAT = 2
    PAID_IN_VAIN = "landlord"

    def steps(self) -> Sequence[Callable[[], None]]:
        first = (self.open_accounts, self.pay_and_refund, self.settle, self.sell, self.use_the_sdk, self.amend)
        then = (self.give_orders, self.change_keys, self.pay_a_file, self.cancel, self.split_a_vote, self.settle)
        return (*first, *then, self.take_stock, self.stop_in_mid_flight)

    def give_orders(self) -> None:
        net, accounts = self.net, self.accounts
        for name in ORDERED:
            accounts[name] = net.wallet(name, "wallet", "create", "--bank", 0)[-1]["account"]
            net.order(0, accounts[name])
            net.order(0, f"{accounts[name]}/deposits/first", {"amount": str(DEPOSIT)})
            self.facts[f"bill of {name}"] = self.pay(name, 20, "--reference", "first")
        net.order(0, f"{accounts['frozen']}/frozen")
        net.order(0, f"{accounts['frozen']}/withdrawals/fee", {"amount": "50"})
        net.order(0, f"{accounts['limited']}/daily-limit", {"amount": "100"})
        net.order(0, accounts["closed"], method="DELETE")
        key = net.wallet("new-key", "wallet", "create", "--account", accounts["rekeyed"])[-1]["key"]
        net.order(0, f"{accounts['rekeyed']}/signer", {"key": key})

    def change_keys(self) -> None:
        net, network, keys = self.net, ("--network", "network.toml"), self.net.folder / "keys"
        net.run("amendment", "new-key", "--config", "config/validator-0.toml", "--out", "validator-key.json")
        self.publish("validator-key.json")
        with net.without(net.of("validator")[:1]):
            (keys / "validator-0.key.next").rename(keys / "validator-0.key")
        new_key = ("--bank-key", 1, "--new-keys", "new.key", "--overlap-s", 0)
        net.run("amendment", "propose", *network, *new_key, "--out", "bank-key.json")
        self.publish("bank-key.json")
        with net.without(net.of("bank")[1:]):
            (net.folder / "new.key").rename(keys / "bank-1.key")
        until("the bank is back", lambda: ask(f"{net.of('bank')[1]['http']}/ready"))

    def pay_a_file(self) -> None:
        bob = self.accounts["bob"]
        (self.net.folder / "wages.csv").write_text(f"address;amount_eur;reference\n{bob};12,50;wage\n{bob};1,00;1001\n")
        self.net.wallet("alice", "pay", "--batch", "wages.csv")
        self.net.wallet("bob", "wallet", "terminal", "--out", "wallets/counter")

    def split_a_vote(self) -> None:
        """The archives end both payments, by later rounds."""
        self.facts["split"] = self.sign_twice()
        urls = [f"{it['http']}/v1/payments/{id}" for it in self.net.of("archive") for id in self.facts["split"]]
        until("both have ended", lambda: all((ask(url) or {}).get("state") in ("confirmed", "dead") for url in urls))

    def take_stock(self) -> None:
        self.facts["audit"] = self.net.run("audit", "--network", "network.toml", "--save-cut", "cut.json")[-1]
        self.facts["until"] = self.facts["audit"]["past_perfect"]
        self.facts["answers"] = answers(self.net, self.facts)


if __name__ == "__main__":
    # A sample that is born old behaves the same on any later day, since all its deadlines have passed.
    os.environ |= {
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME": "-60d",
        "DONT_FAKE_MONOTONIC": "1",
    }
    write(Format2)
