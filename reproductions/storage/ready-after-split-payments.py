"""B2, B19, D21, D23. Payments have their votes in six bundles each, so that only a review confirms them, and others are dead. An archive comes back again and
again: empty, on a backup, or with no index, while a validator is down, paused or late, and the other archive is up, down or paused. From its first answer
on, no history, search, position or status may show less than before without a `horizon`. It takes `--seed` and `--seconds`.
"""

import argparse
import asyncio
import collections
import random
import shutil
import signal
import threading
import time
import tomllib

from rig import VALIDATORS, Bug, Customer, Payment, call, need, run

from blackbox.protocol.signatures import merkle_root
from blackbox.protocol.wire import listed, sized
from blackbox.record.impostors.link import Link

parser = argparse.ArgumentParser()
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=int, default=60)
options = parser.parse_args()
chance = random.Random(options.seed)


async def stamp(net, bundles: dict[int, list[Payment]]) -> None:
    """Gives each validator its own bundle."""

    async def give(index, bundle):
        address = tomllib.loads((net.dir / "network.toml").read_text())["validators"][index]["address"]
        reader, writer = await asyncio.open_connection(*address.rsplit(":", 1))
        await (link := Link(reader, writer)).connect()
        link.send(b"\0" + net.network.id + b"\0\0\0")
        await link.receive()
        link.send(b"\1" + merkle_root([it.leaf(it.signature) for it in bundle]) + sized(listed([it.encode() for it in bundle])))
        await link.receive()
        writer.close()

    await asyncio.wait_for(asyncio.gather(*(give(*it) for it in bundles.items())), 20)


def main(net):
    payer, shop = Customer(net, 0).open(1_000_000), Customer(net, 1).open()
    get = lambda path: call("GET", f"{net.http('archive-0')}/v1/{path}")
    fates, answers, backup = {}, collections.Counter(), net.root / "backup"

    def sign(offset, reference):
        terms = dict(offset=offset, amount=1, floor=0, issued_at=time.time_ns() // 1000, reference=reference, **payer.allowance)
        return Payment.signed(net.network, payer.key, payer=payer.account, payee=shop.account, **terms)

    def pay(count):
        """One validator votes for a rival of each payment, so that the payment needs all of the other five logs."""
        offsets = range(payer.spent, payer.spent + count)
        payer.spent += count
        sales, rivals, odd = ([sign(at, b"sale") for at in offsets], [sign(at, b"rival") for at in offsets], chance.randrange(6))
        asyncio.run(stamp(net, {index: chance.sample(rivals if index == odd else sales, count) for index in range(6)}))
        fates.update({it.id: "confirmed" for it in sales} | {it.id: "dead" for it in rivals})

    def listing(path):
        """The confirmed ids, or None if the archive says that it may lack some."""
        ids, cursor = [], ""
        while cursor is not None:
            status, page = get(f"{path}&limit=500&cursor={cursor}")
            if status != 200 or page["horizon"]:
                return None
            ids += [it["id"] for it in page["payments"] if it["state"] == "confirmed"]
            cursor = page["next"]
        return sorted(ids)

    def position():
        status, page = get("positions")
        return int(page["banks"][1]["received"]) if status == 200 and not page["horizon"] else None

    def state(id):
        status, page = get(f"payments/{id}")
        return page.get("state", "unknown") if status in (200, 404) and not page.get("horizon") else None

    def questions():
        """Each with its right answer."""
        sales = sorted(id for id, fate in fates.items() if fate == "confirmed")
        yield "position", position, len(sales)
        yield ("incoming", lambda: listing(f"accounts/{shop.account}/payments?direction=incoming"), sales)
        yield ("outgoing", lambda: listing(f"accounts/{payer.account}/payments?direction=outgoing"), sales)
        yield "search", lambda: listing(f"payments?reference={b'sale'.hex()}"), sales
        for id in chance.sample(sorted(fates), 4):
            yield "status", lambda id=id: state(id), fates[id]

    def watch(kind, ask, right, done, wrong):
        while not done.wait(0.005):
            answer = ask()
            answers[kind] += answer is not None
            if answer not in (None, right):
                wrong.append(f"{kind}: {len(answer)} of {len(right)}" if isinstance(answer, list) else f"{kind}: {answer} for {right}")

    end, rounds = time.monotonic() + options.seconds, 0
    while time.monotonic() < end:
        for _ in range(2):
            pay(chance.choice([1, 20, 150]))
        need(lambda: all(ask() == right for _, ask, right in questions()), "the archive has everything", 40)
        disk, fault = (chance.choice(["empty", "backup", "index", "kept"]), chance.choice(["up", "down", "paused", "late"]))
        other, validator = (chance.choice(["up", "down", "paused"]), chance.choice(VALIDATORS))
        net.stop("archive-0", *["archive-1"] * (other == "down"), *[validator] * (fault in ("down", "late")), number=signal.SIGKILL)
        paused = ["archive-1"] * (other == "paused") + [validator] * (fault == "paused")
        for name in paused:
            net.nodes[name]["pid"].signal(signal.SIGSTOP)
        if not backup.exists():
            shutil.copytree(net.data("archive-0"), backup)
        if disk != "kept":
            shutil.rmtree(net.data("archive-0") / ("index" if disk == "index" else ""))
        if disk == "backup":
            shutil.copytree(backup, net.data("archive-0"))
        done, wrong, began = threading.Event(), [], time.monotonic()
        watchers = [threading.Thread(target=watch, args=(*it, done, wrong), daemon=True) for it in questions()]
        net.start("archive-0", ready=False)
        [it.start() for it in watchers]
        if fault == "late":
            time.sleep(chance.uniform(0, 3))
            net.start(validator, ready=False)
        need(lambda: net.is_ready("archive-0"), "the archive is ready", 40)
        print(f"disk {disk}, validator {fault}, other archive {other}: ready after {time.monotonic() - began:.1f} s", flush=True)
        time.sleep(0.5)
        for name in paused:
            net.nodes[name]["pid"].signal(signal.SIGCONT)
        net.start(*["archive-1"] * (other == "down"), *[validator] * (fault == "down"))
        need(lambda: net.is_ready(validator), "the validator is back")
        done.set()
        [it.join() for it in watchers]
        if wrong:
            raise Bug(f"with no horizon the archive answered {collections.Counter(wrong).most_common(5)}")
        rounds += 1
    return f"{rounds} starts with up to {len(fates)} payments took nothing back in {dict(answers)} answers"


run(main)
