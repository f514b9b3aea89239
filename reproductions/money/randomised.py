"""Money is paid once, credited once and never made, whatever happens to those who hold it.

    python3 reproductions/money/randomised.py [--seed N] [--seconds N]

Wallets and tills, in Rust and on the SDK, and banks are killed, put back from silent snapshots and from backups, and restored from their keys.
Meanwhile gateways hold payments and release them late, banks' links stall, one archive lies, and the others lag or are down. Then the
faults end, and rig/judge.py counts the money. The seed decides every choice, but not the timing, so two runs of one seed differ.
"""

import argparse
import random
import time
from collections import Counter, defaultdict

from rig.impostors import Gateways, Liar, Links
from rig.judge import reconcile
from rig.network import Net, Node, Snapshot, empty, frozen, main, note, until
from rig.people import Operator, Town
from rig.wallets import Wallet


class Faults:
    def __init__(self, town: Town, gateways: Gateways, liar: Liar):
        self.town, self.gateways, self.liar = town, gateways, liar
        self.snapshots, self.done, self.last_lost = defaultdict(list), Counter(), {}
        self.usual = town.wallets[0].network
        net, nowhere = town.net, {it.http: f"http://127.0.0.1:{1 + it.index}" for it in town.net.archives}
        deceiver = Liar(net.archives[0], town.seed)
        deceiver.hides = 1
        self.lonely = [net.view(gateways.changes | nowhere), net.view(gateways.changes | nowhere | deceiver.changes)]

    def do(self, name: str, fault: str, snapshot: Snapshot | None = None) -> None:
        note(f"FAULT {name}: {fault} {snapshot.name if snapshot else ''}")
        self.done[f"{name.partition('-')[0]} {fault}"] += 1

    def rest(self, seconds: float) -> None:
        self.town.is_closed.wait(seconds)

    def photograph(self, rng: random.Random, wallet: Wallet) -> None:
        for folder in filter(None, (wallet.folder, wallet.mirror)):
            self.snapshots[folder].append(snapshot := wallet.snapshot(folder))
            note(f"{folder.name} is copied to {snapshot.name}")

    def strike_wallet(self, rng: random.Random, wallet: Wallet) -> None:
        """It may come back alone for a while: with no honest archive, and often with gateways that hold all that it sends."""
        fault = rng.choices(["killed", "snapshot", "backup", "key"], [3, 6, 1, 1])[0]
        folder = wallet.mirror if wallet.mirror and rng.random() < 0.25 else wallet.folder
        # A till has to have started, and mended one of its two folders, before the other is lost.
        if wallet.mirror and self.last_lost.get(wallet, folder) != folder and not wallet.has_run_till:
            fault = "killed"
        snapshot = rng.choice(self.snapshots[folder][-rng.choice([2, 4, 12]) :])
        with wallet.killed():
            self.do(folder.name, fault, snapshot)
            mirrors = [it for it in folder.iterdir() if it.is_dir() and folder == wallet.mirror]
            if fault == "key":
                wallet.lose_all_but_the_key() if folder == wallet.folder else empty(folder)
            elif fault != "killed":
                snapshot.put_back(silently=fault == "snapshot")
            # A till never makes its mirror again by itself. The merchant makes the empty folder, as docs/operations.md says.
            for mirror in mirrors:
                mirror.mkdir(exist_ok=True)
            if fault != "killed":
                self.last_lost[wallet] = folder
            self.rest(rng.choice([0, 0, 1, 4]))
            if is_alone := rng.random() < 0.4:
                self.do(wallet.name, "alone")
                wallet.network = rng.choice(self.lonely)
                self.gateways.victims |= {wallet.account} if rng.random() < 0.6 else set()
        wallet.wake()
        if fault != "killed" and rng.random() < (0.6 if fault == "key" else 0.15):
            wallet.ask("restore")
        if fault != "killed":
            self.town.repeat_bills(rng, wallet)
        if is_alone:
            self.rest(rng.uniform(0, 3))
            with wallet.killed():
                wallet.network = self.usual
                self.gateways.victims.discard(wallet.account)

    def strike_bank(self, rng: random.Random, operator: Operator, links: Links) -> None:
        """Its operator hears of a loss only from the bank's alert, and another fault may come first."""
        bank, snapshots = operator.bank, self.snapshots[operator]
        with frozen([bank.process]):
            snapshots.append([Snapshot(bank.data), Snapshot(bank.mirror)])
        note(f"{bank.name} is copied to {snapshots[-1][0].name}")
        self.rest(rng.uniform(0, 4))
        if rng.random() < 0.4:
            links.stalled = set(rng.sample(range(6), rng.randrange(2, 7)))
            self.do(bank.name, "links stall")
            self.rest(rng.uniform(0.5, 2))
        fault = rng.choices(["killed", "snapshot", "key", "one snapshot", "one disk"], [2, 5, 2, 1, 1])[0]
        disks = rng.choice(snapshots[-3:])
        bank.stop()
        self.do(bank.name, fault, disks[0])
        for disk in (struck := rng.sample(disks, 0 if fault == "killed" else 1 if fault.startswith("one") else 2)):
            disk.put_back() if "snapshot" in fault else empty(*disk.folders)
        late, links.stalled = links.stalled, links.stalled if rng.random() < 0.5 else set()
        bank.start()
        # One copy may now be from before both were last lost.
        until(lambda: bank.process.poll() is not None or bank.metric("bank_incomplete") is not None, 5)
        if fault == "one snapshot" and "gone different ways" in bank.said() and until(bank.has_ended, 10):
            empty(*struck[0].folders)
            bank.start()
        self.rest(rng.uniform(0, 2) if late else 0)
        links.stalled = set()
        self.rest(rng.uniform(0.5, 5))
        if rng.random() < 0.7 and bank.metric("bank_incomplete") != 0:
            operator.restore(10)

    def strike_archives(self, rng: random.Random, honest: list[Node]) -> None:
        """Often both, which leaves only the liar."""
        lagging, down = [], []
        for archive in rng.sample(honest, rng.choice([1, 2, 2])):
            self.do(archive.name, fault := rng.choice(["lags", "down"]))
            (lagging if fault == "lags" else down).append(archive)
        for archive in down:
            archive.stop()
        with frozen([it.process for it in lagging]):
            self.rest(rng.uniform(1, 10))
        for archive in down:
            archive.start()

    def change_the_weather(self, rng: random.Random) -> None:
        self.gateways.share, self.liar.hides = rng.choice([0, 0.05, 0.1, 0.3]), rng.choice([0, 0.3, 1, 1])
        note(f"the gateways hold {self.gateways.share}, and the liar hides {self.liar.hides}")


def story(seed: int, seconds: float) -> str:
    net = Net()
    gateways, liar, links = Gateways(net, seed), Liar(net.archives[0], seed), [Links(net) for _ in net.banks]
    for bank, own in zip(net.banks, links):
        bank.configure(network=str(net.view(liar.changes | own.changes)))
    town = Town(net.start(), seed, net.view(liar.changes | gateways.changes), mirrors=not options.no_mirrors)
    faults = Faults(town, gateways, liar)
    # Faults get in each other's way: nobody pays while the banks are down. So each seed makes some kinds rare.
    rng = random.Random(seed)
    calm = {kind: rng.choice([1, 1, 5]) for kind in ("payer", "shop", "bank", "archive")}
    for wallet in town.wallets:
        wallet.ask("balance")
        faults.photograph(random.Random(), wallet)
        town.keep(f"{wallet.name} is copied", faults.photograph, wallet, rest_s=2)
        town.keep(f"{wallet.name} is struck", faults.strike_wallet, wallet, rest_s=7 * calm["shop" if wallet.is_shop else "payer"])
    for operator, own in zip(town.operators, links):
        town.keep(f"{operator.bank.name} is struck", faults.strike_bank, operator, own, rest_s=7 * calm["bank"])
    town.keep("archives are struck", faults.strike_archives, net.archives[1:], rest_s=5 * calm["archive"])
    town.keep("weather", faults.change_the_weather, rest_s=3)
    town.open()
    time.sleep(seconds)
    town.close()
    note("the faults are over")
    # In half of the runs the liar never stops: the honest archives have to be enough.
    liar.hides = seed % 2
    gateways.release_all()
    for operator in town.operators:
        operator.restore(60)
    print(f"seed {seed}: {len(gateways.releases)} payments held or unanswered, {dict(sorted(faults.done.items()))}")
    return reconcile(town)


parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--seed", type=int, default=random.randrange(10**6))
parser.add_argument("--seconds", type=float, default=60, help="how long the faults go on")
parser.add_argument("--no-mirrors", action="store_true", help="for programs whose tills have none")
options = parser.parse_args()
main(lambda: story(options.seed, options.seconds))
