"""Makes the sample of format 1, with the programs of fb2e9d43."""

from collections.abc import Callable, Sequence

from upgrade.devnet import ask
from upgrade.history import CUSTOMERS, History, write


class Format1(History):
    FORMAT = 1

    def steps(self) -> Sequence[Callable[[], None]]:
        first = (self.open_accounts, self.pay_and_refund, self.settle, self.sell, self.use_the_sdk, self.amend)
        then = (self.cancel, self.split_a_vote, self.settle, self.take_stock)
        return (*first, *then, self.stop_in_mid_flight, self.list_payments)

    def split_a_vote(self) -> None:
        """Format 1 cannot end either payment."""
        phone, tablet = self.sign_twice()
        self.facts["split"] = [self.archived(phone, 4), self.archived(tablet, 2)]

    def take_stock(self) -> None:
        banks = [bank["http"] for bank in self.net.of("bank")]
        homes = CUSTOMERS | {"alice": 0, "bob": 1}
        self.facts["balances"] = {name: self.balance(name) for name in ("alice", "bob", "cancels")}
        self.facts["books"] = {it: ask(f"{banks[bank]}/v1/accounts/{self.accounts[it]}") for it, bank in homes.items()}
        self.facts["audit"] = self.net.run("audit", "--network", "network.toml", "--save-cut", "cut.json")[-1]
        self.net.run("settle", "--network", "network.toml", "--statements", "books", "--check")

    def list_payments(self) -> None:
        names = ("alice", "bob", "cancels", "splits", "splits-tablet", "waits", "unsent")
        self.facts["lists"] = {name: self.net.wallet(name, "wallet", "list") for name in names}


if __name__ == "__main__":
    write(Format1)
