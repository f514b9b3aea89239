"""Records beside a load that is too large to read in Python: the checker's own customers, and a sample of the rest.

Its payments all have ids that begin with `PREFIX`, so a reader's output is cut down by `grep` to those, the one in 256
of everybody else's that happen to begin so too, and every event that is not about one payment.
"""

import asyncio
import base64
import contextlib
import json
import os
import shutil
import sys
import tempfile
import tomllib
import traceback
from collections import Counter
from collections.abc import Awaitable, Iterable
from pathlib import Path

from ..journal import ABSENT, SECOND, json_lines, liars, now, read
from ..protocol.account import Account
from ..protocol.allowance import Allowance
from ..protocol.log import cut_lengths
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from ..protocol.wire import decode
from . import roll_call
from .books import save_evidence
from .customer import insist, withdraw
from .http import call
from .impostors import server
from .impostors.accounts import standing
from .last_cut import cut_before
from .observers import Observers, archives_have_passed, past_perfect
from .session import Session, encoded
from .stories import Stories
from .wallets import FUNDS, Wallets

PREFIX = b"\0"
SIEVE = ["grep", "--line-buffered", "-vP", '"id":"(?!00)']
BYTEWISE = os.environ | {"LC_ALL": "C"}
# Cheating ends this long before the load does, so that what it leaves half done is over by then.
QUIET_S = 4
POLL_S = 0.5
# How many of the payments confirmed last before validators went away are afterwards sent again, each with a rival.
AT_RISK = 30
LOOKUPS_AT_ONCE = 32
PAGE = 300
# How long after the load the wallet may hold up the end, and how long its till or an audit may after that.
GRACE_S, LAST_STEPS_S = 3, 8
# How long readers and archives get to catch up. Afterwards the recording goes on without them.
CATCH_UP_S = 10
# For an audit of a whole run at the peak.
LAST_AUDIT_S = 360
# No fault strikes this early, so the validators alone can give a cut.
NO_FAULT_S = 3
# The retry rule (protocol.md, section 9).
HEDGES_S, LONGEST_WAIT_S, LONGEST_PAUSE_S = (0.5, 0.6, 0.7), 4, 30


class LargeSession(Session):
    """It leaves a gateway no sooner than a wallet should. With no `bank`, it signs its customers' allowances itself.

    With one, they all have their accounts there and empty them in the end, so the load's books still balance.
    """

    def __init__(self, network: Path, keys: Path, folder: Path, tallyline: str, seed: int, bank: int | None):
        folder.mkdir(parents=True, exist_ok=True)
        shutil.copy(network, folder / "network.toml")
        super().__init__(folder, keys, tallyline, {}, seed)
        secrets = [SecretKey(bytes.fromhex(tomllib.loads(f.read_text())["signing"])) for f in keys.glob("bank-*.key")]
        self.bank_keys = {self.network.bank_keys.index(secret.public): secret for secret in secrets}
        if bank is not None:
            self.bank_keys, self.tokens = {}, {bank: (keys / f"bank-{bank}.token").read_text().strip()}
        self.id_prefix = PREFIX
        self.confirmed_at: dict[str, int] = {}

    async def deliver(self, payment: Payment, gateway: int | None = None) -> None:
        gateway = self.random.randrange(len(self.network.gateways)) if gateway is None else gateway
        began, copies, awaited, is_as_new = now(), [], None, True

        async def send(gateway: int, attempt: str):
            answer = await self.submit(payment, gateway, attempt)
            if answer.status == 200:
                done.set()
            return answer

        def age_s() -> float:
            return (now() - began) / SECOND

        def next_hedge_s(otherwise: float) -> float:
            return next((at - age_s() for at in HEDGES_S if at > age_s() + 0.005), otherwise)

        done = asyncio.Event()
        finished = asyncio.create_task(done.wait())
        try:
            while not done.is_set():
                attempt = "backlog" if age_s() >= 1 else "first" if is_as_new else "retry"
                copies.append(asyncio.create_task(send(gateway + len(copies), attempt)))
                is_as_new = False
                if not awaited or attempt == "backlog":
                    awaited, marked = copies[-1], attempt
                wait_s = next_hedge_s(LONGEST_WAIT_S)
                await asyncio.wait([awaited, finished], timeout=wait_s, return_when=asyncio.FIRST_COMPLETED)
                if awaited.done() and not done.is_set():
                    answer, awaited = awaited.result(), None
                    is_as_new = not answer.status and marked == "first" and len(copies) < len(self.network.gateways)
                    asked_s = min(max(answer.body.get("retry_after_ms", 0) / 1000, LONGEST_WAIT_S), LONGEST_PAUSE_S)
                    await asyncio.wait(
                        [finished], timeout=0 if marked == "first" else next_hedge_s(min(age_s(), asked_s))
                    )
        finally:
            for task in [*copies, finished]:
                task.cancel()
        self.confirmed.append(payment)
        self.confirmed_at[payment.id] = now()


@contextlib.asynccontextmanager
async def _softly(session: Session, what: str, until: float | None = None):
    """What breaks or overruns in here becomes a finding, and the rest of the recording goes on."""
    try:
        async with asyncio.timeout(until and (until - now()) / SECOND):
            yield
    except Exception:
        session.journal.write("broken", what=what, error=traceback.format_exc()[-600:])


async def _within(session: Session, what: str, seconds: float, step: Awaitable) -> None:
    async with _softly(session, what, now() + seconds * SECOND):
        await step


class LargeWallets(Wallets):
    """The product's wallet and till. Where no bank runs, the checker answers for one."""

    KILL_ONE_IN = 3
    payer = ""

    async def open(self) -> None:
        if self.session.tokens:
            return await super().open()
        session, bank = self.session, min(self.session.bank_keys)
        url = f"http://{await server.listen(self._give_allowance)}"
        session.network_file = session.network_with("wallets", banks=[{"http": url}] * len(session.network.banks))
        self.payer, self.shop = await self._create("payer", bank), await self._create("shop", bank)
        session.journal.write("wallets", payer=self.payer, shop=self.shop, funds=FUNDS)

    async def _give_allowance(self, reader, writer) -> None:
        path, _ = await server.request(self.session.network, reader)
        account = Account.parse(path.split("/")[3])
        allowance = Allowance(FUNDS).signed(self.session.network, self.session.bank_keys[account.bank], account)
        server.respond(writer, 200, standing(str(account), FUNDS, allowance.signature))

    async def look_up(self) -> None:
        """All that the archive has from the wallet."""
        session, rows, cursor = self.session, [], ""
        url = f"{session.network.archives[0]}/v1/accounts/{self.payer}/payments?direction=outgoing"
        while cursor is not None:
            page = (await call("GET", url + cursor)).body
            rows, cursor = rows + page["payments"], page["next"] and f"&cursor={page['next']}"
        for row in rows:
            payment = decode(base64.b64decode(row["payment"]), lambda d: Payment.decode(session.network, d))
            await session.look_up(payment, 0, last=True)

    async def await_the_till(self) -> None:
        while len(read(self.session.folder / "till.jsonl")) < len(self.bills):
            await asyncio.sleep(0.1)


class Customers:
    def __init__(self, session: LargeSession, faults: list[dict]):
        self.session, self.stories, self.observers = session, Stories(session), Observers(session)
        self.wallets = LargeWallets(session)
        self.faults, self.polls = faults, session.folder / "faults.jsonl"

    async def pay(self, rate: float, patience_s: float, overtime_s: float) -> None:
        session, stories = self.session, self.stories
        quiet = session.until - QUIET_S * SECOND
        mischief = [
            (1.0, stories.double_spend),
            (0.5, stories.spend_again),
            (2.0, stories.cancel),
            (0.5, stories.forge),
            (2.0, stories.walk_away),
            (1.5, stories.pay_by_a_wrong_clock),
            *[(1.0, stories.spend_received_money), (2.0, stories.deposit_twice)] * bool(session.tokens),
        ]

        async def every(interval_s: float, story, until: int | None = None) -> None:
            async def tell(due: int) -> None:
                async with _softly(session, story.__name__):
                    await story(due)

            await session.every(interval_s, tell, until)

        try:
            async with asyncio.timeout((session.until - now()) / SECOND + patience_s):
                await asyncio.sleep((session.began - now()) / SECOND)
                await asyncio.gather(
                    every(1 / rate, stories.pay),
                    *(every(interval_s, story, quiet) for interval_s, story in mischief),
                    self._try_their_memory(quiet),
                    self._use_the_wallet(overtime_s),
                    every(0.5, self.observers.ask_archives, quiet),
                    every(0.2, self.observers.ask_status, quiet),
                    every(0.1, self.observers.note_load),
                )
        except TimeoutError:
            session.journal.write("out of patience")

    async def _use_the_wallet(self, overtime_s: float) -> None:
        async with _softly(self.session, "the wallet", self.session.until + (GRACE_S + overtime_s) * SECOND):
            await self.wallets.open()
            await self.observers.follow("till", "wallet", "watch", "--wallet", "shop")
            await self.wallets.run()

    async def _try_their_memory(self, at: int) -> None:
        """Of the last payments before any validator was seen away, and before each absence of the schedule."""
        session, at_risk = self.session, list[Payment]()
        await asyncio.sleep((at - now()) / SECOND)
        polls = (it for it in read(self.polls) if it["state"] != "ready" and it["asked"] > session.began)
        failures = Counter((poll["last_good"], poll["validator"]) for poll in polls)
        first_seen = sorted(last_good for (last_good, _), count in failures.items() if count > 1)[:1]
        planned = [session.began + fault["at_s"] * SECOND for fault in self.faults if fault["kind"] in ABSENT]
        for absence in sorted(first_seen + planned):
            before = [p for p in session.confirmed if session.confirmed_at[p.id] < absence + SECOND]
            last = [payment for payment in before if payment.payer in self.stories.signers][-AT_RISK:]
            at_risk += [payment for payment in last if payment not in at_risk]
        gateway = session.random.randrange(len(session.network.gateways))
        rivals = [self.stories.spend_once_more(payment) for payment in at_risk]
        await asyncio.gather(*rivals, *(session.submit(payment, gateway, "retry") for payment in at_risk[-5:]))

    async def open(self) -> None:
        command = [sys.executable, "-m", roll_call.__name__, self.polls, *self.session.network.validators]
        pipes = dict.fromkeys(("stdin", "stdout"), asyncio.subprocess.PIPE)
        self.roll_call = await asyncio.create_subprocess_exec(*command, **pipes, cwd=Path(__file__).parents[2])
        await asyncio.gather(self.stories.open(), self.roll_call.stdout.readline())

    @contextlib.asynccontextmanager
    async def calling_the_roll(self):
        self.roll_call.stdin.write(b"\n")
        try:
            yield
        finally:
            self.roll_call.stdin.close()
            if code := await self.roll_call.wait():
                self.session.journal.write("broken", what="the roll call", error=f"it ended with {code}")

    async def ask_about_everything(self) -> None:
        session, turns = self.session, asyncio.Semaphore(LOOKUPS_AT_ONCE)
        kinds, cheats = session.kinds, {cheat.account for cheat in self.stories.cheats}
        doubted = [payment for payment in session.sent if kinds[payment] in ("rival", "hopeless")]
        contested = {p.id for p in session.sent if any(map(p.is_rival, doubted))}

        async def ask(payment: Payment, archive: int, url: str) -> None:
            async with turns:
                if payment.payer in cheats or kinds[payment] == "hopeless":
                    await session.look_up(payment, archive, last=True)
                else:  # The same answer, without ten kilobytes of proof.
                    asked, answer = now(), await call("GET", f"{url}/v1/payments/{payment.id}")
                    notes = {"payment": encoded(payment), "archive": archive, "asked": asked, "last": True}
                    session.journal.write("lookup", **notes, **vars(answer), bare=True)
                if payment.id in contested:
                    answer = await call("GET", f"{url}/v1/payments/{payment.id}/votes")
                    session.journal.write("votes", id=payment.id, archive=archive, **vars(answer))
                    answer = await call("GET", f"{url}/v1/payments/{payment.id}/endorsement")
                    session.journal.write("endorsement", **vars(answer))

        archives = list(enumerate(session.network.archives))
        await asyncio.gather(*(ask(payment, *archive) for payment in session.sent for archive in archives))


class Logs:
    """Copies a few validators' signed logs, whole, from the first archive."""

    def __init__(self, session: Session, validators: list[int]):
        self.session, self.lengths = session, dict.fromkeys(validators, 0)

    async def catch_up(self) -> None:
        for validator in self.lengths:
            url = f"{self.session.network.archives[0]}/v1/validators/{validator}/log?limit={PAGE}&from="
            while records := (await call("GET", f"{url}{self.lengths[validator]}")).body.get("records"):
                self.lengths[validator] += len(records)
                self.session.journal.write("log", validator=validator, records=records)
                if len(records) < PAGE:
                    break

    async def follow(self) -> None:
        while True:
            await self.catch_up()
            await asyncio.sleep(1)


async def _told() -> int:
    return int(await asyncio.to_thread(sys.stdin.readline))


@contextlib.asynccontextmanager
async def _meanwhile(*jobs):
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        yield tasks
    finally:
        for task in tasks:
            if not (task.cancel() or task.cancelled()):
                task.result()


async def customers(
    session: LargeSession, faults: list[dict], seconds: float, rate: float, patience_s: float, overtime_s: float
) -> None:
    """Says `ready`, is told the start, says `paid` when it has, and ends when it has asked the archives."""
    actors, journal = Customers(session, faults), session.journal
    session.suspects = liars(faults)
    await actors.open()
    print("ready", flush=True)
    session.began = await _told() * SECOND
    session.until = session.began + int(seconds * SECOND)
    journal.write("started", at=session.began, until=session.until, extras=["beside"])
    journal.write("schedule", zero=session.began, faults=[f | {"for_s": f.get("for_s") or seconds} for f in faults])
    try:
        async with actors.calling_the_roll():
            await actors.pay(rate, patience_s, overtime_s)
            print("paid", flush=True)
            await _within(session, "the archives", CATCH_UP_S + overtime_s, archives_have_passed(session, now()))
            until = now() + (LAST_STEPS_S + overtime_s) * SECOND
            async with _softly(session, "the archive's evidence, or the wallet's history", until):
                await save_evidence(session)
                await actors.wallets.look_up()
            left_s = (until - now()) / SECOND
            async with _softly(session, "asking the archives"):
                await actors.ask_about_everything()
                journal.write("finished")
        steps = [_within(session, "the till", left_s, actors.wallets.await_the_till())]
        if session.tokens:
            steps += [_within(session, "emptying accounts", LAST_STEPS_S + overtime_s, _empty_the_accounts(session))]
        await asyncio.gather(*steps)
    finally:
        await actors.observers.stop()


def balances(deposits: Iterable[dict], payments: Iterable[Payment]) -> Counter[str]:
    """What each account has after these, of which any may be listed twice."""
    found = Counter[str]()
    for (account, _), amount in {(it["account"], it["name"]): it["amount"] for it in deposits}.items():
        found[account] += amount
    for payment in {payment.id: payment for payment in payments}.values():
        found[str(payment.payer)] -= payment.amount
        found[str(payment.payee)] += payment.amount
    return found


async def _empty_the_accounts(session: Session) -> None:
    events = read(session.folder / "clients.jsonl")
    paid = {it["payment"] for it in events if it["event"] == "lookup" and it["body"].get("state") == "confirmed"}
    payments = (decode(base64.b64decode(it), lambda d: Payment.decode(session.network, d)) for it in paid)
    due, until = balances((it for it in events if it["event"] == "deposit"), payments), now() + LAST_STEPS_S * SECOND

    async def empty(account: str) -> None:
        while (await insist(session, account))["balance"] != str(due[account]) and now() < until:
            await asyncio.sleep(POLL_S)
        if balance := int((await insist(session, account, last=True))["balance"]):
            await withdraw(session, account, "closing", balance)

    session.journal.write("emptying")
    await asyncio.gather(*map(empty, due))


async def _audit_the_cut(session: Session, *options: str, **notes) -> None:
    """Of its payments it keeps the same sample as of a reader's. All of them would take gigabytes."""
    out, into = os.pipe()
    with (session.folder / "audit.jsonl").open("w") as kept:
        grep = await asyncio.create_subprocess_exec(*SIEVE, stdin=out, stdout=kept, env=BYTEWISE)
    try:
        listing = f"/proc/{os.getpid()}/fd/{into}"
        await session.command("audit", *options, "--cut", "cut.json", "--jsonl", listing, **notes)
    finally:
        os.close(out)
        os.close(into)
        await grep.wait()


async def _audit_early(session: Session, name: str, start: int, at_s: float, overtime_s: float) -> None:
    """One cut from two sources."""
    first, second = ("validators", "archive-0") if at_s < NO_FAULT_S else ("archive-0", "network")
    await asyncio.sleep((start - now()) / SECOND + at_s)
    notes = {"step": "cut", "auditor": name, "timeout_s": 60 + overtime_s}
    async with _softly(session, "an audit"):
        await session.command("audit", "--from", first, "--save-cut", "cut.json", **notes)
        await _audit_the_cut(session, "--from", second, **notes)


@contextlib.asynccontextmanager
async def _auditing_it_all(session: Session, name: str, archive: int | None, until: int):
    """Each reader audits the same cut from another archive. This says `read` once it needs the network no more."""

    async def audit(export: str) -> None:
        async with _softly(session, "an audit", now() + LAST_AUDIT_S * SECOND):
            cut = await cut_before(session.network, archive, until)
            (session.folder / "cut.json").write_text(json.dumps(cut))
            notes = {"step": "cut", "auditor": name, "timeout_s": LAST_AUDIT_S}
            await _audit_the_cut(session, "--from", f"archive-{archive}", "--export", export, **notes)

    def is_fetched(manifest: Path) -> bool:
        return manifest.exists() and any(cut_lengths(json.loads(manifest.read_text())["cut"]))

    if archive is None:
        yield
        return
    with tempfile.TemporaryDirectory() as export:
        async with _meanwhile(audit(export)) as [auditing]:
            yield
            while not (auditing.done() or is_fetched(Path(export, "export.json"))):
                await asyncio.sleep(0.1)
            print("read", flush=True)
            await auditing


async def _await_receipts(session: Session, file: Path) -> None:
    """A reader asks the archives about stuck payments with backoff. This waits while one has a receipt for it."""
    stuck, unfinished = set(), ""
    with file.open() as lines:
        while True:
            whole, _, unfinished = (unfinished + lines.read()).rpartition("\n")
            for event in (event for event in json_lines(whole + "\n") if "id" in event):
                (stuck.discard if event["event"] in ("confirmed", "narrowed", "dead") else stuck.add)(event["id"])
            asks = [call("GET", f"{url}/v1/payments/{id}") for id in stuck for url in session.network.archives]
            if all(answer.body.get("state") != "confirmed" for answer in await asyncio.gather(*asks)):
                return
            await asyncio.sleep(0.25)


async def reader(
    session: Session,
    name: str,
    validators: list[int],
    audit_at_s: float | None,
    audit_archive: int | None,
    overtime_s: float,
    nice: int,
) -> None:
    """Says `ready`, is told the start, and is told a time up to which it must read."""
    file, (out, into) = session.folder / f"reader-{name}.jsonl", os.pipe()
    with file.open("w") as kept, (session.folder / f"reader-{name}.log").open("w") as log:
        grep = await asyncio.create_subprocess_exec(*SIEVE, stdin=out, stdout=kept, env=BYTEWISE)
        follow = await session.start("follow", "--evidence", f"evidence/{name}", stdout=into, stderr=log)
    os.close(out)
    os.close(into)
    os.nice(nice)  # Beside a large load, the audits take only what the reader leaves.
    logs = Logs(session, validators if session.network.archives else [])

    async def catch_up(until: int) -> None:
        while follow.returncode is None and past_perfect(file) < until:
            await asyncio.sleep(0.1)
        await archives_have_passed(session, until)

    try:
        print("ready", flush=True)
        start = await _told() * SECOND
        audits = [_audit_early(session, name, start, audit_at_s, overtime_s)] if audit_at_s else []
        async with contextlib.AsyncExitStack() as to_the_end:
            async with _meanwhile(logs.follow(), *audits) as (_, *audits):
                until = await _told() * SECOND
                await to_the_end.enter_async_context(_auditing_it_all(session, name, audit_archive, until))
                await _within(session, f"{name}, or an archive", CATCH_UP_S + overtime_s, catch_up(until))
                async with _softly(session, "an audit", until + (LAST_STEPS_S + overtime_s) * SECOND):
                    await asyncio.gather(*audits)
            await _within(session, "copying logs", CATCH_UP_S + overtime_s, logs.catch_up())
            await _within(session, "the wait for receipts", CATCH_UP_S + overtime_s, _await_receipts(session, file))
            session.journal.write("read", name=name, code=follow.returncode, took=now() - until)
            with contextlib.suppress(ProcessLookupError):
                follow.kill()
    finally:
        with contextlib.suppress(ProcessLookupError):
            follow.kill()
        await asyncio.gather(follow.wait(), grep.wait())
