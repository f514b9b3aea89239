"""A bank's core system reads its events, webhooks and statements, while the bank and its sources fail."""

import asyncio
import base64
import collections
import csv
import hmac
import io
import itertools
import json
import shutil
import signal
from collections.abc import Coroutine, Iterable
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from ..journal import now
from ..protocol.account import TREASURY, Account
from ..protocol.payment import pay_back_reference
from ..record.customer import Customer, ask_bank, change, deposit, insist, withdraw
from ..record.http import Answer, call, fetch
from ..rig import Node, mirrors
from .registry import story
from .stage import FUNDS, Stage, expect, verdict

Row = dict[str, Any]
ODD_REFERENCES = (
    *("", " ", "=1+1", "'=1", "007", "1e5", "Jan-27", 'a,"b";c', "a\r\nb", "a\tb", "\0", "<a>&amp;]]>", "\uffff"),
    *("\ufeffx", "\u202eabc", "é" * 18, "x" * 36, "🧾" * 9, "0x41", "format-1", "NOTPROVIDED"),
)


def changes(events: Iterable[Row]) -> list[tuple[str, str, int]]:
    """The id, account and amount of each line that a core system books."""
    sides = (("debit", "payer", -1), ("credit", "payee", 1))
    return sorted(
        (it["id"], it[who], sign * int(it["amount"])) for it in events for flag, who, sign in sides if it[flag]
    )


def balance_of(account: str, events: Iterable[Row]) -> int:
    """Each side is booked once for each id, or for each deposit's name."""
    named = (it | {"id": it["reference"]} if it["kind"] == "deposit" else it for it in events)
    return sum(change for _, owner, change in set(changes(named)) if owner == account)


def lines_of(statement: Row) -> list[tuple[str, str, int]]:
    return sorted((line["id"], line["account"], int(line["change"])) for line in statement["lines"])


class Core:
    """It does as docs/bank.md says. Only the loss of both disks lets the bank take anything back."""

    def __init__(self, stage: Stage, bank: Node) -> None:
        self.stage, self.bank, self.token = stage, bank, stage.session.tokens[bank.index]
        self.events: dict[str, Row] = {}
        self.posted: dict[str, Row] = {}
        self.statements: list[Row] = []
        # How often both disks have been lost or put back.
        self.losses = 0

    async def get(self, path: str) -> Answer:
        return await call("GET", f"{self.bank.http}/v1/{path}", token=self.token, timeout_s=70)

    async def read_events(self) -> None:
        after, seen, restarts = "", set(), 0
        while True:
            answer = await self.get(f"events?wait_s=1&limit={self.stage.chance.choice((1, 7, 1000))}{after}")
            if answer.status == 409:
                after, seen, restarts = "", set(), restarts + 1
                verdict(restarts <= self.losses, f"{self.bank} refuses a mark, though a disk was whole")
            elif answer.status != 200:
                verdict(answer.status in (0, 429, 503), f"{self.bank} answers {answer}")
                await asyncio.sleep(0.1)
            else:
                # Some stop within the page, as after a crash.
                events = answer.body["events"]
                taken = events[: self.stage.chance.choice((3, len(events)))]
                for event in taken:
                    verdict(event["id"] not in seen, f"{self.bank} gives an event twice: {event}")
                    seen.add(event["id"])
                    self.events.setdefault(event["id"], event)
                after = f"&after={answer.body['next'] if taken == events else taken[-1]['mark']}"

    async def take_webhooks(self) -> None:
        """The receiver refuses some posts, and the sender is killed now and then."""
        folder, bodies, seen, twice = self.stage.session.folder, {}, set(), []

        async def receive(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            try:
                head = (await reader.readuntil(b"\r\n\r\n")).decode().splitlines()
                headers = dict(line.split(": ", 1) for line in head if ": " in line)
                body, name = await reader.readexactly(int(headers["content-length"])), headers["webhook-id"]
                secret = base64.b64decode(Path(f"{state}-secret").read_text().removeprefix("whsec_"))
                digest = hmac.digest(secret, f"{name}.{headers['webhook-timestamp']}.".encode() + body, "sha256")
                forged.extend([name] * (headers["webhook-signature"] != f"v1,{base64.b64encode(digest).decode()}"))
                is_taken = self.stage.chance.random() < 0.8
                if is_taken and bodies.get(name) != body:
                    bodies[name], events = body, {event["id"]: event for event in json.loads(body)["events"]}
                    twice.extend(seen & events.keys())
                    seen.update(events)
                    self.posted = events | self.posted
                writer.write(b"HTTP/1.1 %d \r\ncontent-length: 0\r\nconnection: close\r\n\r\n" % (500, 200)[is_taken])
            except (OSError, EOFError, asyncio.CancelledError):
                pass
            writer.close()

        state, restarts, forged = folder / f"{self.bank}.webhook", 0, []
        async with await asyncio.start_server(receive, "127.0.0.1") as server:
            argv = [self.stage.rig.tallyline, "webhook", "--bank", self.bank.http, "--state", state]
            argv += ["--token", self.stage.session.keys / f"{self.bank}.token", "--secret", f"{state}-secret"]
            argv += ["--to", f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"]
            while True:
                sender = self.stage.rig.spawn(f"webhook-{self.bank}", argv)
                await asyncio.sleep(self.stage.chance.uniform(0.5, 3))
                sender.kill()
                verdict(not forged, f"{self.bank}'s webhooks {forged} are not signed")
                verdict(not twice, f"{self.bank}'s webhooks bring {twice} under two ids")
                if await asyncio.to_thread(sender.wait) != -signal.SIGKILL:
                    verdict((restarts := restarts + 1) <= self.losses, f"{self.bank}'s webhook ends")
                    state.unlink()
                    bodies.clear()
                    seen.clear()

    async def statement(self, query: str, owner: str = "") -> Row:
        while (answer := await self.get(f"{owner}statement?{query}")).status != 200:
            verdict(answer.status in (0, 409, 429, 503), f"{self.bank} answers {answer}")
            await asyncio.sleep(0.2)
        it = answer.body
        change = sum(int(line["change"]) for line in it["lines"])
        verdict(int(it["opening_balance"]) + change == int(it["closing_balance"]), "a statement does not add up")
        verdict(all(it["from"] <= line["booked_at"] < it["to"] for line in it["lines"]), "a line is out of its period")
        return it

    async def take_statement(self) -> None:
        """The next period's, and an earlier one again."""
        losses, last = self.losses, self.statements[-1:]
        new = await self.statement(f"from={last[0]['to'] if last else 0}")
        old = self.stage.chance.choice(self.statements or [new])
        again = await self.statement(f"from={old['from']}&to={old['to']}")
        if losses == self.losses:
            opening = last[0]["closing_balance"] if last else "0"
            verdict(new["opening_balance"] == opening, f"{self.bank} opens at {new['opening_balance']}, not {opening}")
            verdict(again == old, f"{self.bank}'s statement up to {old['to']} has changed")
            self.statements.append(new)

    async def take_statements(self) -> None:
        while True:
            await self.take_statement()

    async def check(self, rows: list[Row], customers: list[Customer]) -> None:
        """Against an audit's rows, and the balances."""
        own = [row for row in rows if self.bank.index in (Account.parse(row[it]).bank for it in ("payer", "payee"))]
        due = {row["id"]: row for row in own if row["kind"] not in ("order", "cancel")}
        for name, got in (("events", lambda: self.events), ("webhooks", lambda: self.posted)):
            await expect(lambda: got().keys() >= due.keys(), f"{self.bank}'s {name} have every payment")
            verdict(got().keys() == due.keys(), f"{self.bank}'s {name} have {got().keys() - due.keys()} too")
            for event, field in itertools.product(got().values(), ("kind", "payer", "payee", "amount", "reference")):
                verdict(event[field] == str(due[event["id"]][field]), f"{event} is not {due[event['id']]}")
        booked = changes(self.events.values())
        await self.take_statement()
        listed = sorted(line for statement in self.statements for line in lines_of(statement))
        verdict(listed == booked == changes(self.posted.values()), f"{self.bank}'s statements differ from its events")

        end = self.statements[-1]["to"]
        for customer in (it for it in customers if it.account.bank == self.bank.index):
            closing = int((await self.statement(f"to={end}", f"accounts/{customer.account}/"))["closing_balance"])
            balance = balance_of(str(customer.account), self.events.values())
            verdict(closing == balance, f"a statement closes at {closing}, and the events at {balance}")
            await expect(lambda: self.stage.has_balance(customer, balance), f"an account has {balance}")
        await self.check_formats(await self.statement(f"to={end}"))

    async def check_formats(self, statement: Row) -> None:
        url = f"{self.bank.http}/v1/statement?to={statement['to']}&format="
        sheet, xml = [(await fetch("GET", url + it, b"", self.token, 60))[1] for it in ("csv", "camt053")]
        rows = list(csv.reader(io.StringIO(sheet.decode("utf-8-sig"), newline="")))[2:-1]
        entries = ElementTree.fromstring(xml).findall(".//{*}Ntry")
        verdict(len(rows) == len(entries) == len(statement["lines"]), "the formats have different numbers of lines")
        for line, row, entry in zip(statement["lines"], rows, entries):
            sign = "-" * (entry.findtext("{*}CdtDbtInd") == "DBIT")
            amounts = {int(it.replace(".", "")) for it in (line["change"], row[2], sign + entry.findtext("{*}Amt"))}
            ids = {line["id"], row[7], entry.findtext("{*}AddtlNtryInf")}
            reference, text = line["reference"], "".join(it.text for it in entry.findall(".//{*}Ustrd"))
            is_kept = row[4] in (reference, f"'{reference}") and text == reference.replace("\uffff", "\ufffd")
            verdict(len(amounts) == len(ids) == 1 and (is_kept or line["pays_back"]), f"{line} is {row} and {text!r}")


class Trade:
    """Payments of every kind, within and between the banks."""

    def __init__(self, stage: Stage, payers: list[Customer], shops: list[Customer]) -> None:
        self.stage, self.payers, self.shops, self.is_open = stage, payers, shops, True
        self.withdrawals = 0

    async def pay(self, payer: Customer) -> None:
        session, chance = self.stage.session, self.stage.chance
        while self.is_open:
            rare = [payer.account, Customer(session).account, Account(chance.randrange(2), TREASURY)]
            payee = chance.choice(rare if chance.random() < 0.1 else [it.account for it in self.payers + self.shops])
            refund = pay_back_reference(chance.randbytes(32).hex(), 1)
            reference = chance.choice([chance.choice(ODD_REFERENCES).encode(), chance.randbytes(36), refund])
            amount = chance.randint(1, 999)
            await session.deliver(payer.sign(payee, payer.claim(amount), amount, reference=reference))
            await asyncio.sleep(0.05)

    async def give_orders(self, shop: Customer) -> None:
        session, account = self.stage.session, str(shop.account)
        while self.is_open:
            await deposit(session, account, name := f"wire-{now()}", 70)
            await insist(session, account, "PUT", "/frozen")
            await withdraw(session, account, name, 50)
            self.withdrawals += 1
            await change(session, account, "DELETE", "/frozen")
            await asyncio.sleep(0.3)

    def tasks(self) -> list[Coroutine[Any, Any, None]]:
        return [*map(self.pay, self.payers), *map(self.give_orders, self.shops)]


async def lose(stage: Stage, core: Core, copies: tuple[str, ...], to_backup: bool) -> None:
    """Kills the bank, and empties these folders or puts them back."""
    rig, bank = stage.rig, core.bank
    folders = [mirrors.folder(bank, copy) for copy in copies]
    if to_backup:
        rig.kill([bank])
        for folder in folders:
            shutil.copytree(folder, f"{folder}.backup")
        rig.start([bank])
        await stage.ready(bank)
        await asyncio.sleep(3)
    rig.kill([bank])
    for folder in folders:
        mirrors.empty(folder)
        if to_backup:
            folder.with_name(f"{folder.name}.backup").replace(folder)
    if len(copies) == 2:
        core.losses, core.statements = core.losses + 1, []
    rig.start([bank])
    await stage.ready(bank)


async def upset_sources(stage: Stage, trade: Trade) -> None:
    rig, chance = stage.rig, stage.chance
    while trade.is_open:
        nodes = [chance.choice(stage.named("archive")), *chance.sample(stage.named("delivery"), chance.randrange(3))]
        is_paused = chance.random() < 0.5
        rig.signal(nodes, signal.SIGSTOP) if is_paused else rig.kill(nodes)
        await asyncio.sleep(chance.uniform(0.5, 4))
        rig.signal(nodes, signal.SIGCONT) if is_paused else rig.start(nodes)
        await stage.ready(*nodes)


@story("B18 B20 D27 D30 D50 D51 D52", options=("--private",))
async def cores_book_each_payment_once(stage: Stage) -> str:
    session, banks = stage.session, stage.named("bank")
    await stage.stop(*banks)
    for bank in banks:
        stage.configure(bank, "pay_back", None)
    stage.rig.start(banks)
    await stage.ready()
    payers = [await Customer(session, bank=index % 2).open(FUNDS) for index in range(8)]
    trade = Trade(stage, payers, [await Customer(session, bank=index).open() for index in range(2)])
    cores = [Core(stage, bank) for bank in banks]

    async def strike() -> None:
        for copies in (("orders", "mirror"), (), ("orders",), ("mirror",)):
            for to_backup in (False, True):
                await asyncio.sleep(4)
                await lose(stage, cores[1], copies, to_backup)
        trade.is_open = False

    async def judge() -> str:
        keepers = [asyncio.create_task(core.take_statements()) for core in cores]
        work = asyncio.gather(strike(), upset_sources(stage, trade), *trade.tasks())
        for task in (await asyncio.wait([work, *keepers], return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
        for keeper in keepers:
            keeper.cancel()
        rows = await final_rows(stage, trade)
        for core in cores:
            await core.check(rows, trade.payers + trade.shops)
        kinds = collections.Counter(row["kind"] for row in rows)
        return f"{dict(kinds)} were each booked once, in {sum(len(core.statements) for core in cores)} statements"

    tasks = [judge(), *(core.read_events() for core in cores), *(core.take_webhooks() for core in cores)]
    done, _ = await asyncio.wait(map(asyncio.create_task, tasks), return_when=asyncio.FIRST_COMPLETED)
    return done.pop().result()


async def final_rows(stage: Stage, trade: Trade) -> list[Row]:
    """An audit's, once it has all that the customers had confirmed, and every pay-back."""
    file, paid, rows = stage.session.folder / "rows.jsonl", stage.session.confirmed, []
    opened = {it.account for it in trade.payers + trade.shops}
    strays = sum(it.payee not in opened and not it.pays_back for it in paid)

    async def is_whole() -> bool:
        await asyncio.sleep(2)
        await stage.command("audit", "--jsonl", file)
        rows[:] = (row for row in map(json.loads, file.read_text().splitlines()) if row["state"] == "confirmed")
        kinds = collections.Counter(row["kind"] for row in rows)
        has_orders = kinds["withdrawal"] == trade.withdrawals and kinds["pay_back"] == strays
        return has_orders and {row["id"] for row in rows} >= {it.id for it in paid}

    await expect(is_whole, f"an audit has every payment, and {strays} pay-backs")
    return rows


@story("B19 D21 D27 D50")
async def cores_are_told_nothing_false_once_history_is_lost(stage: Stage) -> str:
    """The bank and every archive lose their disks. The bank must refuse, and the core keep what it has booked."""
    rig, archives, bank = stage.rig, stage.named("archive"), stage.named("bank")[1]
    stage.prune_soon(3)
    core, (payer, shop) = Core(stage, bank), await stage.customers()
    account, reader = str(shop.account), asyncio.create_task(core.read_events())
    await deposit(stage.session, account, "wire", 5000)
    sale = await stage.pay(payer, shop, 700)
    await expect(lambda: sale.id in core.events, "the core has the sale")
    pruning = asyncio.create_task(stage.outlast_retention())
    while not (await asyncio.wait([pruning], timeout=0.02))[0]:
        await stage.pay(payer, payer)
    await pruning

    await stage.stop(*archives)
    rig.wipe(archives)
    rig.kill([bank])
    for copy in ("orders", "mirror"):
        mirrors.empty(mirrors.folder(bank, copy))
    core.losses += 1
    rig.start([bank])
    while (answer := await core.get("events")).status != 200:
        await asyncio.sleep(0.1)
    verdict("horizon" in answer.body, f"a bank that has lost its events answers {answer.body}")
    for archive in archives:
        stage.configure(archive, "skip_lost_history", "true")
    rig.start(archives)
    await stage.ready(*archives)

    for request in (("PUT",), ("PUT", "/deposits/wire", {"amount": "5000"}), ("GET",)):
        answer = await ask_bank(stage.session, account, *request)
        verdict(answer.status == 503, f"a bank that has lost its orders answers {answer.body}")
    booked = reader.result() if reader.done() else balance_of(account, core.events.values())
    return verdict(booked == 5700, f"the core has booked {booked} of 5700")
