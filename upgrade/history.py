"""Has an older release's programs store data of every kind, and writes down what they say of it. See README.md."""

import argparse
import json
import shutil
import subprocess
from collections.abc import Callable, Sequence
from pathlib import Path

from upgrade.devnet import PATIENCE_S, Devnet, Json, ask, until

DEPOSIT = 10_000
# Each customer's bank. The devnet brings alice and bob.
CUSTOMERS = {"cancels": 0, "splits": 0, "waits": 1, "unsent": 0, "sdk-payer": 0, "sdk-shop": 1}


class History:
    """What happens to the network, one kind of data at a time. `facts` collects what an upgrade must keep."""

    FORMAT: int
    # Whom the payments that get too few votes are for.
    PAID_IN_VAIN = "bob"

    def __init__(self, net: Devnet, checkout: Path) -> None:
        self.net = net
        self.checkout = checkout
        self.accounts = {name: self.balance(name)["account"] for name in ("alice", "bob")}
        self.facts: Json = {"accounts": self.accounts, "deposit": DEPOSIT}

    def steps(self) -> Sequence[Callable[[], None]]:
        raise NotImplementedError

    def balance(self, name: str) -> Json:
        return self.net.wallet(name, "wallet", "balance")[-1]

    def pay(self, name: str, amount: int, *more: object, to: str = "bob", expect: int = 0) -> Json:
        return self.net.wallet(name, "pay", "--to", self.accounts[to], "--amount", amount, *more, expect=expect)[-1]

    def pay_in_vain(self, name: str, reference: str) -> str:
        """Sends a payment to the validators that are up, which are too few. Returns its id."""
        failed = self.pay(
            name, 300, "--reference", reference, "--direct", "--timeout-s", 6, to=self.PAID_IN_VAIN, expect=1
        )
        if failed["error"] != "timed_out":
            raise RuntimeError(f"the payment was not signed: {failed}")
        return str(failed["id"])

    def request(self, label: str, *more: object, expect: int = 0) -> Json:
        return self.net.wallet("bob", "request", "--amount", 500, "--reference", label, *more, expect=expect)[-1]

    def archived(self, id: str, votes: int) -> Json:
        """A payment's status, once every archive has so many votes for it."""

        def status() -> Json | None:
            found = [ask(f"{archive['http']}/v1/payments/{id}") or {} for archive in self.net.of("archive")]
            return found[0] if all(it.get("votes") == votes for it in found) else None

        return until(f"{id} has {votes} votes", status)

    def open_accounts(self) -> None:
        for name, bank in (CUSTOMERS | {"unopened": 1}).items():
            self.accounts[name] = self.net.wallet(name, "wallet", "create", "--bank", bank)[-1]["account"]
        for name, bank in CUSTOMERS.items():
            self.net.order(bank, self.accounts[name])
            self.net.order(bank, f"{self.accounts[name]}/deposits/first", {"amount": str(DEPOSIT)})

    def pay_and_refund(self) -> None:
        bill = self.pay("alice", 1000, "--reference", "Miete März", "--receipt", "bill.receipt")
        refunds = [("refund", "--payment", bill["id"], "--amount", 100 * n, "--number", n) for n in (1, 2)]
        self.facts |= {
            "bill": bill,
            "unnamed": self.pay("alice", 7),
            "to_unopened": self.pay("alice", 11, "--reference", "too early", to="unopened"),
            "refunds": [self.net.wallet("bob", *refund)[-1] for refund in refunds],
        }

    def sell(self) -> None:
        self.net.wallet("alice", "pay", "--request", self.request("sold")["uri"])
        expired = self.request("expired", "--expires-in-s", 1, "--wait", expect=1)
        self.facts["late"] = self.pay("alice", 500, "--reference", expired["reference"])
        self.facts["requests"] = [
            self.request("sold", "--wait"),
            expired,
            self.request("open", "--expires-in-s", 10**9),
        ]
        self.facts["takings"] = self.net.wallet("bob", "wallet", "watch", "--count", 4)

    def use_the_sdk(self) -> None:
        script = Path(__file__).with_name("sdk-history.mjs")
        line = ["node", str(script), str(self.checkout), self.accounts["bob"], str(self.FORMAT)]
        ran = subprocess.run(line, cwd=self.net.folder, check=True, stdout=subprocess.PIPE, timeout=PATIENCE_S)
        self.facts["sdk"] = json.loads(ran.stdout)

    def amend(self) -> None:
        run, network = self.net.run, ("--network", "network.toml")
        run("member", "init", "--dir", "west", "--name", "west", "--data", "data", "--bank", "localhost", "--one-disk")
        run("amendment", "propose", *network, "--add", "west/public.toml", "--out", "amendment.json")
        self.facts["amendment"] = self.publish("amendment.json")
        run("amendment", "fetch", *network)

    def publish(self, draft: str) -> Json:
        for validator in self.net.of("validator"):
            config = validator["argv"][validator["argv"].index("--config") + 1]
            self.net.run("amendment", "sign", "--config", config, draft)
        return dict(self.net.run("amendment", "publish", "--network", "network.toml", draft)[-1]["amendment"])

    def cancel(self) -> None:
        with self.net.without(self.net.of("gateway") + self.net.of("validator")):
            id = self.pay_in_vain("cancels", "called off")
        self.facts["cancelled"] = self.net.wallet("cancels", "wallet", "cancel", id)[-1]

    def sign_twice(self) -> tuple[str, str]:
        """Two devices sign for the same money, and the vote splits four to two. Returns the ids."""
        net, validators = self.net, self.net.of("validator")
        net.wallet("splits-tablet", "wallet", "create", "--bank", CUSTOMERS["splits"])
        shutil.copy(net.folder / "wallets/splits/key.toml", net.folder / "wallets/splits-tablet")
        # An archive would pass the first payment on to the validators that missed it.
        with net.without(net.of("archive") + net.of("gateway")):
            with net.without(validators[4:]):
                phone = self.pay_in_vain("splits", "phone")
            with net.without(validators[:4]):
                tablet = self.pay_in_vain("splits-tablet", "tablet")
        return phone, tablet

    def settle(self) -> None:
        statement = self.net.run("settle", "--network", "network.toml", "--statements", "books")[-1]
        self.facts.setdefault("statements", []).append(statement)

    def stop_in_mid_flight(self) -> None:
        """One payment has half of the votes, and another has reached nobody."""
        validators = self.net.of("validator")
        self.net.kill(validators[3:])
        self.facts["pending"] = self.archived(self.pay_in_vain("waits", "pending"), 3)
        self.net.kill(validators[:3])
        self.facts["unsent"] = self.pay_in_vain("unsent", "unsent")


def write(kind: type[History]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path, help="a checkout of that release, with its programs and its SDK built")
    parser.add_argument("out", type=Path, help="the folder to make")
    parser.add_argument("--base-port", type=int)
    arguments = parser.parse_args()
    checkout, out = arguments.checkout.resolve(), arguments.out.resolve()
    out.mkdir()
    net = Devnet(checkout / "target/release/tallyline", out, arguments.base_port)
    with net.running():
        history = kind(net, checkout)
        for step in history.steps():
            print(step.__name__, flush=True)
            step()
    (out / "facts.json").write_text(json.dumps(history.facts, indent=1, ensure_ascii=False) + "\n")
