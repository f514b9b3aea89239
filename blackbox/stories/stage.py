"""What stories do with a running devnet."""

import asyncio
import base64
import contextlib
import inspect
import json
import random
import re
import signal
import subprocess
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path
from typing import Any

from ..journal import OVERTIME_S, now
from ..protocol import proof
from ..protocol.payment import Payment
from ..protocol.wire import Refused, decode
from ..record import new_session
from ..record.customer import Customer, ask_bank
from ..record.http import Answer, call, gauge
from ..record.purse import Purse
from ..rig import Node, NotSetUp, Rig

FUNDS = 10**9


class Broken(Exception):
    """A promise."""


async def comes_true(condition: Callable[[], Any], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not (await it if inspect.isawaitable(it := condition()) else it):
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.02)
    return True


async def expect(condition: Callable[[], Any], what: str, seconds: float = OVERTIME_S) -> None:
    if not await comes_true(condition, seconds):
        raise Broken(f"not so after {seconds} s: {what}")


async def need(condition: Callable[[], Any], what: str, seconds: float = OVERTIME_S) -> None:
    if not await comes_true(condition, seconds):
        raise NotSetUp(f"not so after {seconds} s: {what}")


def verdict(holds: bool, seen: str) -> str:
    if not holds:
        raise Broken(seen)
    return seen


def flip(file: Path, at: int) -> None:
    with file.open("r+b") as opened:
        opened.seek(at)
        byte = opened.read(1)[0]
        opened.seek(at)
        opened.write(bytes([byte ^ 1]))


def resident_mib(pid: int, figure: str = "VmRSS") -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{figure}:")[1].split()[0]) // 1024


class Stage:
    # Whether nodes may be out of reach even outside `upset`.
    is_always_upset = False

    def __init__(self, rig: Rig) -> None:
        self.rig, self.named = rig, rig.named
        self.session = new_session(rig.network, rig.folder / "keys", rig.folder.parent, str(rig.tallyline), 1)
        self.chance = self.session.random
        # What `trading` has had confirmed.
        self.sales: list[Payment] = []

    async def customers(self) -> tuple[Customer, Customer]:
        """A payer, and a shop at the other bank."""
        return await Customer(self.session, bank=0).open(FUNDS), await Customer(self.session, bank=1).open()

    async def pay(self, payer: Customer, payee: Customer, amount: int = 1) -> Payment:
        await self.session.deliver(payment := payer.sign(payee.account, payer.claim(amount), amount))
        return payment

    def receipt(self, file: bytes) -> proof.Endorsement:
        self.session.learn_keys()
        with contextlib.suppress(Refused):
            if isinstance(receipt := proof.verify(self.session.network, file), proof.Endorsement):
                return receipt
        raise Broken(f"this is no receipt: {file.hex()}")

    async def pay_bill(self, purse: Purse, payee: str, bill: str) -> tuple[str, int]:
        """A cent, at the first attempt. Returns the id in its verified receipt, and the ms that it took."""
        file, asked = self.rig.folder / "bill.receipt", now()
        file.unlink(missing_ok=True)
        terms = "--to", payee, "--amount", 1, "--reference", bill, "--receipt", file
        said = await self.command("pay", "--wallet", purse.name, *terms, sdk=purse.sdk)
        # Node's own start is not the SDK's time.
        took_ms = said["elapsed_ms"] if purse.sdk else (now() - asked) // 1000
        paid = self.receipt(file.read_bytes()).payment
        verdict((str(paid.payee), paid.amount, paid.reference) == (payee, 1, bill.encode()), f"{bill} paid {paid}")
        return paid.id, took_ms

    async def balance(self, customer: Customer) -> int | None:
        answer = await ask_bank(self.session, str(customer.account))
        return int(answer.body["balance"]) if answer.status == 200 else None

    async def has_balance(self, customer: Customer, amount: int) -> bool:
        return await self.balance(customer) == amount

    async def get(self, node: Node, path: str) -> Answer:
        return await call("GET", f"{node.http}/v1/{path}")

    async def confirms(self, archive: Node, *payments: Payment) -> bool:
        for payment in payments:
            if (await self.get(archive, f"payments/{payment.id}/receipt")).status != 200:
                return False
        return True

    async def metric_is(self, node: Node, name: str, value: float) -> bool:
        return await gauge(node.http, f"tallyline_{name}") == value

    async def ready(self, *nodes: Node) -> None:
        for node in nodes or self.rig.nodes.values():
            await expect(lambda: asyncio.to_thread(self.rig.is_back, node), f"{node} is ready")

    def hears(self, node: Node, words: str) -> Callable[[], bool]:
        """Whether it logs them from now on."""
        log = self.rig.folder / "logs" / f"{node}.log"
        start = log.stat().st_size
        return lambda: words.encode() in log.read_bytes()[start:]

    async def start(self, node: Node, saying: str = "", **options: Any) -> None:
        has_said = self.hears(node, saying)
        self.rig.start([node], **options)
        await expect(has_said, f"{node} says {saying!r}")

    async def stop(self, *nodes: Node) -> None:
        self.rig.signal(list(nodes), signal.SIGTERM)
        await expect(lambda: not any(node.is_alive() for node in nodes), "they stop on SIGTERM")

    def configure(self, node: Node, key: str, value: str | None) -> None:
        """A key at the top of its config, for its next start."""
        config = Path(node.argv[-1])
        rest = re.sub(rf"(?m)^{key} = .*\n", "", config.read_text())
        config.write_text(rest if value is None else f"{key} = {value}\n{rest}")

    async def command(self, *arguments: Any, **how: Any) -> dict[str, Any]:
        """It must succeed. Returns its last line."""
        done = await self.session.command(*arguments, timeout_s=OVERTIME_S, **how)
        verdict(not done["code"], f"{arguments} ends with {done['code']}: {done['error']}")
        return done["lines"][-1] if done["lines"] else {}

    def wallet(self, name: str) -> tuple[str, Path]:
        return "--wallet", self.rig.folder / "wallets" / name

    async def account(self, name: str) -> str:
        return str((await self.command("wallet", "balance", *self.wallet(name)))["account"])

    async def paid_by(self, account: str, ids: set[str]) -> list[Payment]:
        """Its confirmed transfers, once the first archive's list has these."""
        paid: list[Payment] = []

        async def has_them() -> bool:
            paid[:], cursor = [], ""
            while cursor is not None:
                path = f"accounts/{account}/payments?direction=outgoing&limit=500{cursor}"
                page = (await self.get(self.named("archive")[0], path)).body
                rows = (
                    base64.b64decode(it["payment"]) for it in page.get("payments", []) if it["state"] == "confirmed"
                )
                paid.extend(decode(row, partial(Payment.decode, self.session.network)) for row in rows)
                cursor = page.get("next") and f"&cursor={page['next']}"
            return ids <= {it.id for it in paid}

        await expect(has_them, "an archive lists every payment that was called confirmed")
        return [it for it in paid if not it.is_cancel]

    def preloading(self, name: str, **files: Path) -> dict[str, str]:
        """The environment for a node that is to load this folder's C file of that name."""
        library, source = self.rig.folder / f"{name}.so", Path(__file__).with_name(f"{name}.c")
        if not library.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        return self.rig.environment | {key: str(file) for key, file in (files | {"LD_PRELOAD": library}).items()}

    @contextlib.asynccontextmanager
    async def upset(self, *roles: str) -> AsyncIterator[None]:
        """One node of each role at a time is killed or paused, again and again. `quorum` is two validators."""
        rig, is_over = self.rig, asyncio.Event()

        async def strike(role: str) -> None:
            chance, validators = random.Random(role), self.named("validator")
            choices = validators[2:] if role == "validator" else self.named(role)
            while not await comes_true(is_over.is_set, chance.uniform(2, 5) if role == "quorum" else chance.random()):
                nodes, kind = [chance.choice(choices)] if choices else validators[:2], chance.choice(["kill", "pause"])
                start = now()
                rig.signal(nodes, signal.SIGSTOP) if kind == "pause" else rig.kill(nodes)
                await asyncio.sleep(chance.uniform(0.2, 2.5))
                rig.signal(nodes, signal.SIGCONT) if kind == "pause" else rig.start(nodes)
                rig.note_fault(kind, nodes, start, now())
                await self.ready(*nodes)

        lanes = asyncio.gather(*map(strike, roles))
        yield
        is_over.set()
        await lanes

    async def load(self, rate: int, seconds: int, *options: Any) -> dict[str, Any]:
        """The report of the lab's load."""
        argv = [self.rig.lab, "load", "--network", self.rig.network, "--rate", rate, "--seconds", seconds, *options]
        load = self.rig.spawn("load", [*argv, "--no-check", "--json"], stdout=subprocess.PIPE)
        lines = (await asyncio.to_thread(load.communicate))[0].splitlines()
        await need(lambda: lines, "the load has made a report", 0)
        return json.loads(lines[-1])

    def prune_soon(self, retention_s: int, **more: int) -> None:
        tuning, retention = {"checkpoint_cycle_kib": 4, "segment_kib": 4, **more}, f"retention_s = {retention_s}"
        self.rig.reconfigure(self.named("validator"), "tuning", tuning, {"retention_s = 60": retention})

    async def outlast_retention(self, validators: list[Node] | None = None) -> None:
        """Until they have dropped all that they have now. That takes new payments."""
        for node, end in [(v, await self._sequence(v, "next")) for v in validators or self.named("validator")]:

            async def has_pruned() -> bool:
                return await self._sequence(node, "first") > end

            await need(has_pruned, f"{node} has pruned")

    async def _sequence(self, validator: Node, which: str) -> float:
        while (sequence := await gauge(validator.http, f"tallyline_validator_{which}_sequence")) is None:
            await asyncio.sleep(0.1)
        return sequence

    async def let_payments_pass(self) -> None:
        enough = len(self.sales) + 100
        await expect(lambda: len(self.sales) > enough, "payments go on")

    @contextlib.asynccontextmanager
    async def trading(self, per_second: int = 80) -> AsyncIterator[None]:
        """Customers pay throughout. In the end their banks must have counted each payment once."""
        pairs, is_open = [await self.customers() for _ in range(4)], True

        async def trade(payer: Customer, shop: Customer) -> None:
            while is_open:
                self.sales.append(await self.pay(payer, shop, self.chance.randint(1, 100)))
                await asyncio.sleep(len(pairs) / per_second)

        traders = asyncio.gather(*(trade(*pair) for pair in pairs))
        await self.let_payments_pass()
        yield
        await self.let_payments_pass()
        is_open = False
        await traders
        for payer, shop in pairs:
            await expect(lambda: self.has_balance(shop, payer.offset), f"a shop has {payer.offset}")
            await expect(lambda: self.has_balance(payer, FUNDS - payer.offset), "its payer has the rest")

    async def audit(self, archive: Node) -> None:
        """It must have every sale so far, and find no evidence."""
        sales, rows = list(self.sales), self.session.folder / "rows.jsonl"

        async def has_all() -> bool:
            report = await self.command("audit", "--from", archive, "--jsonl", rows)
            verdict(not report["evidence"], f"an audit of {archive} finds {report['evidence']}")
            listed = map(json.loads, rows.read_text().splitlines())
            return {row["id"] for row in listed if row["state"] == "confirmed"} >= {sale.id for sale in sales}

        await expect(has_all, f"an audit of {archive} has every sale")
