"""An employer's files, a shop's server and a settlement's cut-off, each killed again and again while nodes fail."""

import asyncio
import csv
import itertools
import json
import resource
import shutil
from collections import Counter
from datetime import UTC, datetime
from subprocess import DEVNULL, Popen
from typing import Any

from ..check.ledger import Ledger
from ..journal import SECOND, now
from ..protocol.log import Export
from ..record.customer import Customer
from ..record.http import Answer, call
from ..rig import free_ports
from .registry import story
from .stage import Stage, expect, need, verdict

START = 1_000_000
FILES, ROWS = 8, 400


@story("D53 D3 D37")
async def a_batch_pays_each_row_once(stage: Stage) -> str:
    folder, chance, (option, wallet) = stage.session.folder, stage.chance, stage.wallet("alice")
    staff = [await Customer(stage.session, bank=index % 2).open() for index in range(4)]
    file, report, due, said = folder / "wages.csv", folder / "paid.csv", dict[str, tuple[str, int]](), dict[str, str]()

    def write(month: int) -> dict[str, tuple[str, int]]:
        rows = {
            f"wage {month} no {n}": (str(chance.choice(staff).account), chance.randint(1, 200)) for n in range(ROWS)
        }
        file.write_text(
            "address,amount_minor,reference\n" + "".join(f"{to},{it},{name}\n" for name, (to, it) in rows.items())
        )
        return rows

    async def pay(life_s: float) -> int:
        report.unlink(missing_ok=True)
        options = option, wallet, "--batch", file, "--report", report, "--timeout-s", 2, "--new-since", begun_at
        done = await stage.session.command("pay", *options, timeout_s=life_s)
        if done["code"] in (0, 1) and (report.exists() or not done["code"]):
            rows = list(csv.DictReader(report.read_text("utf-8-sig").splitlines()))
            states = {row["state"] for row in rows}
            verdict(len(rows) == ROWS and (states == {"confirmed"}) != done["code"], f"{done['code']} with {states}")
            verdict("failed" not in states, f"a row has failed: {done['error']}")
            for row in (row for row in rows if row["state"] == "confirmed"):
                verdict(said.setdefault(row["reference"], row["id"]) == row["id"], f"{row} had another id")
        return int(done["code"])

    begun_at = now()
    write(0)
    file.write_text(file.read_text() + f"{str(staff[0].account)[:-1]},1,a typo\n")
    verdict(await pay(120) == 2, "a file with a wrong row is not refused")
    async with stage.upset("gateway", "archive", "bank", "quorum"):
        for month in range(1, FILES + 1):
            # The months are seconds apart, so the last one's wages would pass for this one's.
            begun_at = now()
            due |= write(month)
            backup = shutil.copytree(wallet, folder / "backup")
            for turn in itertools.count():
                code = await pay(chance.uniform(0.02, 0.5) if turn < 6 else 120)
                verdict(code != 2, f"the file of month {month} is refused")
                if turn == 2:
                    shutil.rmtree(wallet)
                    backup.rename(wallet)
                elif turn > 2 and not code:
                    break
    paid = await stage.paid_by(await stage.account("alice"), set(said.values()))
    wrong = [it.id for it in paid if due.get(it.reference.decode()) != (str(it.payee), it.amount)]
    verdict(
        not wrong and sorted(it.id for it in paid) == sorted(said.values()), f"{len(paid)} are paid, {wrong} wrongly"
    )
    for one in staff:
        total = sum(amount for to, amount in due.values() if to == str(one.account))
        await expect(lambda: stage.has_balance(one, total), f"an employee has {total}")
    return verdict(said.keys() == due.keys(), f"{len(said)} of {len(due)} rows were each paid once")


class Server:
    """`wallet serve` on one of Bob's folders, and a client that does as docs/shop.md says."""

    def __init__(self, stage: Stage, name: str = "bob", life_s: float = 2) -> None:
        self.name, self.life_s = name, life_s
        self.stage, self.address, self.token = stage, f"127.0.0.1:{free_ports(1)}", ""
        self.events: list[dict[str, Any]] = []
        self.is_killed_often, self.kills = True, 0

    async def run(self) -> None:
        rig = self.stage.rig
        argv = [rig.tallyline, "wallet", "serve", *self.stage.wallet(self.name), "--network", rig.network]
        while True:
            process = rig.spawn("serve", [*argv, "--listen", self.address])
            while (await call("GET", f"http://{self.address}/openapi.json")).status == 0 and process.poll() is None:
                await asyncio.sleep(0.02)
            await asyncio.sleep(self.stage.chance.uniform(0.1, self.life_s))
            while not self.is_killed_often and process.poll() is None:
                await asyncio.sleep(0.1)
            verdict(process.poll() is None, f"the server ends: {rig.last_words('serve')}")
            process.kill()
            await asyncio.to_thread(process.wait)
            self.kills += 1

    async def ask(self, method: str, path: str, body: dict[str, Any] | None = None) -> Answer:
        """Again after any error that allows it, and now and then after a success."""
        while True:
            answer = await call(method, f"http://{self.address}/v1/{path}", body, self.token)
            if answer.status not in (0, 202) and not answer.body.get("retry") and self.stage.chance.random() < 0.7:
                return answer
            await asyncio.sleep(0.05)

    async def get(self, method: str, path: str, body: dict[str, Any] | None = None) -> Any:
        answer = await self.ask(method, path, body)
        verdict(answer.status == 200, f"{method} {path} gets {answer}")
        return answer.body

    async def read_events(self) -> None:
        await need(lambda: self.token, "the client has the token")
        while True:
            after = f"&after={self.events[-1]['mark']}" if self.events else ""
            self.events += (await self.get("GET", f"events?wait_s=1{after}"))["events"][
                : self.stage.chance.choice((1, 99))
            ]


@story("D54 D3 D32 D33 D34")
async def a_shops_server_is_safe_to_ask_again(stage: Stage) -> str:
    server, alice, bob = Server(stage), await stage.account("alice"), await stage.account("bob")
    # What must have gone back of each payment.
    owed: dict[str, int] = {}
    kept: set[str] = set()

    async def sell(number: int) -> str:
        path = f"sales/order-{number}"
        code = await server.get("PUT", path, {"amount": "100", "expires_in_s": 900})
        uri = code["uri"]
        paying = asyncio.create_task(stage.command("pay", *stage.wallet("alice"), "--request", uri, "--timeout-s", 100))
        if number % 2:  # The shop gives up at about the moment when the customer pays.
            await asyncio.sleep(stage.chance.uniform(0, 0.2))
            is_kept = (await server.ask("DELETE", f"sales/{code['reference']}")).status != 200
        id, sale = (await paying)["id"], await server.get("GET", f"{path}?wait_s=60")
        expected = "given_up" if number % 2 and not is_kept else "paid"
        ids = [it["id"] for it in sale["payments"]]
        verdict(sale["state"] == expected and ids in ([id], [id] * (expected == "paid")), f"it was {expected}: {sale}")
        owed[id] = 30 if expected == "paid" else 100
        if expected == "paid":
            kept.add(id)
            await server.get("PUT", f"{path}/refunds/1", {"amount": "30"})
        return str(
            (await server.get("POST", "payments", {"to": alice, "amount": "7", "reference": f"bill-{number}"}))["id"]
        )

    async def trade() -> str:
        token = stage.wallet("bob")[1] / "api-token"
        await need(token.exists, "the server has made its token")
        theft = await server.ask("POST", "payments", {"to": alice, "amount": "9", "reference": "no token"})
        verdict(theft.status == 401, f"a payment with no token gets {theft}")
        server.token = token.read_text().strip()
        async with stage.upset("gateway", "archive", "bank", "delivery", "quorum"):
            bills = {await sell(number) for number in range(16)}
        server.is_killed_often = False

        async def has_returned_all() -> bool:
            paid, back = await stage.paid_by(bob, bills), Counter[str]()
            for it in paid:
                back[it.pays_back.id if it.pays_back else "bills"] += it.amount
            verdict(
                back <= (right := Counter(owed | {"bills": 7 * len(bills)})), f"it has paid {back - right} too much"
            )
            return back == right

        await expect(has_returned_all, "each refund, pay-back and bill is paid")
        await expect(lambda: len(server.events) >= len(owed), "the events have every payment")
        verdict(sorted(it["id"] for it in server.events) == sorted(owed), "the events have a payment twice")
        delivered = {it["id"] for it in server.events if it["disposition"] in ("paid", "unrequested")}
        verdict(delivered == kept, f"the events and the sales differ on {delivered ^ kept}")
        return f"{len(kept)} sales stayed and {len(owed) - len(kept)} went back, through {server.kills} kills"

    tasks = map(asyncio.create_task, (trade(), server.run(), server.read_events()))
    return str((await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0].pop().result())


@story("D54")
async def a_shops_failed_disk_refuses_nothing_for_good(stage: Stage) -> str:
    rig, server, alice, bob = stage.rig, Server(stage), await stage.account("alice"), await stage.account("bob")
    argv = [rig.tallyline, "wallet", "serve", *stage.wallet("bob"), "--network", rig.network]

    async def start() -> Popen[bytes]:
        # It inherits Python's deafness to SIGXFSZ, and so sees the error. Its own messages go to no disk.
        process = rig.spawn("serve", [*argv, "--listen", server.address], restore_signals=False, stderr=DEVNULL)
        token = stage.wallet("bob")[1] / "api-token"
        await need(lambda: token.exists() and token.read_text(), "the server has made its token")
        server.token = token.read_text().strip()
        await server.get("PUT", "sales/first", {"amount": "1"})
        return process

    bill, seen = {"to": alice, "amount": "7", "reference": "rent"}, list[int]()
    process = await start()
    for method, path, body in ("PUT", "sales/tea", {"amount": "100"}), ("POST", "payments", bill):
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1, 1))
        answer = await call(method, f"http://{server.address}/v1/{path}", body, server.token)
        # It may exit before it answers.
        verdict(answer.status == 0 or (answer.status == 503 and answer.body["retry"]), f"{path} gets {answer}")
        seen.append(answer.status)
        process.kill()
        await asyncio.to_thread(process.wait)
        process = await start()
        repeat = await server.get(method, path, body)
    paid = await stage.paid_by(bob, {repeat["id"]})
    return verdict(len(paid) == 1, f"a sale and a bill got {seen}, and their repeats made {len(paid)} payment")


@story("D54 D32 D33", is_in_ci=False)
async def several_tills_agree_with_the_money(stage: Stage) -> str:
    """Two have the key, and one is a terminal. Sales are given up while they are paid, or are paid twice."""
    bob = await stage.account("bob")
    await stage.command("wallet", "terminal", *stage.wallet("bob"), "--out", stage.wallet("lane")[1])
    shutil.copytree(stage.wallet("bob")[1], stage.wallet("office")[1])
    tills = [Server(stage, name, life_s=8) for name in ("bob", "office", "lane")]

    async def pay(uri: str, after_s: float = 0) -> str:
        await asyncio.sleep(after_s)
        async with purse:
            return str((await stage.command("pay", *stage.wallet("alice"), "--request", uri, "--timeout-s", 100))["id"])

    async def sell(number: int) -> tuple[list[str], bool]:
        """Its payments, and whether one of them must stay."""
        path, sellers = f"sales/order-{number}", tills[: 2 + number % 2] if number % 3 == 0 else [tills[number % 2]]
        kills = sellers[0].kills
        codes = [await it.get("PUT", path, {"amount": "100", "expires_in_s": 900}) for it in sellers]
        uris = [code["uri"] for code in codes]
        if len(uris) > 1:
            return [await pay(uri) for uri in uris], True
        # Paying is quicker than giving up, so the last customers dawdle.
        paying = asyncio.create_task(pay(uris[0], stage.chance.uniform(0, 5) if number >= 30 else 0))
        await asyncio.wait([paying], timeout=stage.chance.choice((0, 0.05, 0.2, 1, 3)))
        answer, id = await sellers[0].ask("DELETE", f"sales/{codes[0]['reference']}"), await paying
        refusals = ["already_paid", *["cannot_give_up"] * (sellers[0].kills > kills)]
        verdict(answer.status == 200 or answer.body["code"] in refusals, f"giving up gets {answer}")
        wait_s = 60 * (answer.body.get("code") == "cannot_give_up")
        state = (await sellers[0].get("GET", f"{path}?wait_s={wait_s}"))["state"]
        verdict(state == ("given_up" if answer.status == 200 else "paid"), f"it is {state} after {answer}")
        return [id], state == "paid"

    async def trade() -> str:
        for till in tills:
            token = stage.wallet(till.name)[1] / "api-token"
            await need(token.exists, "the server has made its token")
            till.token = token.read_text().strip()
        async with stage.upset("gateway", "archive", "bank", "delivery", "quorum"):
            sales = [
                it for first in range(0, 48, 3) for it in await asyncio.gather(*map(sell, range(first, first + 3)))
            ]
        for till in tills:
            till.is_killed_often = False
        count, back = sum(len(ids) for ids, _ in sales), Counter[str]()

        async def has_returned_all() -> bool:
            back.clear()
            back.update(it.pays_back.id for it in await stage.paid_by(bob, set()) if it.pays_back)
            return all(sum(back[id] for id in ids) == len(ids) - is_sold for ids, is_sold in sales)

        await expect(has_returned_all, "the shop keeps one payment of each sale, and none that was given up")
        await expect(lambda: all(len(it.events) >= count for it in tills), "each till has every payment")
        for till, (ids, is_sold) in itertools.product(tills, sales):
            said = {it["id"]: it["disposition"] for it in till.events if it["id"] in ids}
            verdict(("paid" in said.values()) == is_sold, f"{till.name} says {said}")
            verdict(all(back[id] == 1 for id in ids if said[id] not in ("paid", "doubtful")), f"some of {said} stays")
        sold = sum(is_sold for _, is_sold in sales)
        return (
            f"{sold} sales stayed and {len(sales) - sold} were given up, through {sum(it.kills for it in tills)} kills"
        )

    purse = asyncio.Lock()
    work = [trade(), *(it.run() for it in tills), *(it.read_events() for it in tills)]
    return str(
        (await asyncio.wait(map(asyncio.create_task, work), return_when=asyncio.FIRST_COMPLETED))[0].pop().result()
    )


@story("D55 D25 D26")
async def a_cut_off_gives_one_statement(stage: Stage) -> str:
    """One clerk settles at each cut-off, whatever is down then. Another does it all afterwards."""
    folder, cut_offs, errors = stage.session.folder, list[int](), list[str]()

    async def settle(books: str, until: int, life_s: float = 120) -> bool:
        options = "--statements", books, "--until", datetime.fromtimestamp(until // SECOND, UTC).isoformat()
        errors.append((await stage.session.command("settle", *options, timeout_s=life_s))["error"])
        return len(list(folder.glob(f"{books}/statement-*.json"))) > cut_offs.index(until)

    async with stage.trading(), stage.upset("gateway", "archive", "validator", "quorum"):
        for _ in range(6):
            cut_offs.append(until := (now() // SECOND + 2) * SECOND)
            await asyncio.sleep((until - now()) / SECOND + stage.chance.uniform(0, 0.3))
            if not await settle("prompt", until, stage.chance.uniform(0.02, 0.2)):
                await expect(lambda: settle("prompt", until), "a cut-off is settled")
    for until in cut_offs:
        verdict(await settle("later", until), f"a past cut-off is not settled: {errors[-1]}")
    await stage.command("settle", "--statements", "whole")
    stage.session.learn_keys()
    export, settled = Export.load(stage.session.network, folder / "whole" / "log"), set[str]()
    for number, until in enumerate(cut_offs):
        lengths = [sum(record.seal.timestamp < until for record in log) for log in export.logs]
        final, net = Ledger(stage.session.network, export, lengths).confirmed, Counter[int]()
        for payment in (new := [final[id] for id in final.keys() - settled]):
            net[payment.payer.bank] -= payment.amount
            net[payment.payee.bank] += payment.amount
        for books in ("prompt", "later"):
            it = json.loads((folder / books / f"statement-{number:06}.json").read_text())
            stated = it["payments"], Counter({position["bank"]: int(position["net"]) for position in it["positions"]})
            verdict(stated == (len(new), net), f"{books} statement {number} has {stated}, and the logs {len(new), net}")
        settled |= final.keys()
    return f"both clerks' {len(cut_offs)} statements have just what the logs give, {len(settled)} payments in all"
