"""What every part of a recording shares: the network, the journal, and the ways to reach the system."""

import asyncio
import base64
import contextlib
import itertools
import json
import os
import random
import signal
import tomllib
from collections.abc import Callable
from functools import cached_property
from pathlib import Path

from ..journal import OVERTIME_S, SECOND, Journal, json_lines, now
from ..nowhere import nowhere
from ..processes import Pid
from ..protocol.network import AMENDED, Network
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from .auditor import become_auditor
from .http import Answer, call

# How long the clients have to open their accounts, and to finish after the recording's end.
PATIENCE_S = 30
HEDGE_AFTER_S = 0.25
RETRY_AFTER_S = 0.25
# By then readers have sent a pending payment to the validators that lacked it.
RESENT_WITHIN = 3 * SECOND
# Runs a program whose every write to a file fails.
NO_ROOM = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]
SDK_CLIENT = Path(__file__).with_name("sdk_client.mjs")


class Session:
    def __init__(self, folder: Path, keys: Path, tallyline: str, tokens: dict[int, str], seed: int):
        self.folder, self.keys = folder, keys
        self.network_file = folder / "network.toml"
        self.network = Network.load(self.network_file)
        self.tallyline = tallyline
        self._as_auditor = become_auditor(self.network, keys)
        self.tokens = tokens
        self.random = random.Random(seed)
        self.journal = Journal(folder / "clients.jsonl")
        self.confirmed: list[Payment] = []
        self.sent: list[Payment] = []
        self.kinds: dict[Payment, str] = {}
        self.receipts: dict[Payment, str] = {}
        # The banks whose allowances the checker signs itself, and how every id of its payments begins.
        self.bank_keys: dict[int, SecretKey] = {}
        self.id_prefix = b""
        # Validators that may give a vote which is in no log.
        self.suspects: set[int] = set()
        self.finished_accounts: set[str] = set()
        # Called with the votes of each split that the recorder makes.
        self.on_split: Callable[[list], None] = lambda _: None
        self.began = self.until = 0
        # While this is set, the recording goes on though its time is up.
        self.prolonged = False
        self.closed = False

    def running(self) -> bool:
        return self.prolonged or now() < self.until

    @property
    def amended(self) -> Path:
        """The network file for a command that is offline, and so cannot fetch later keys."""
        return self.folder / AMENDED if (self.folder / AMENDED).exists() else self.network_file

    def learn_keys(self) -> None:
        self.network.learn(self.amended)

    @contextlib.asynccontextmanager
    async def within(self, allowed_s: float, what: str):
        """Notes that it is overdue if it takes longer, and raises `TimeoutError` if it takes far longer."""
        due = now() + int(allowed_s * SECOND)
        try:
            async with asyncio.timeout(allowed_s + OVERTIME_S):
                yield
        finally:
            self.journal.note_if_overdue(what, due)

    async def every(self, interval_s: float, story, until: int | None = None) -> None:
        """Starts `story` at a fixed rate whatever becomes of the earlier ones, then waits for them all."""
        due, planned = now(), until or self.until
        async with asyncio.TaskGroup() as stories:
            while due < planned or (self.prolonged and not until):
                if due >= planned:  # Only a slow machine gets here for long, and missed turns would slow it further.
                    due = max(due, now())
                await asyncio.sleep((due - now()) / SECOND)
                stories.create_task(story(due))
                due += int(interval_s * SECOND)

    def announce(self, payment: Payment, kind: str, due: int | None = None, **more: int) -> None:
        self.sent.append(payment)
        self.kinds[payment] = kind
        self.journal.write("sent", payment=encoded(payment), kind=kind, due=due or now(), **more)

    async def post(self, payment: Payment, gateway: int, attempt: str = "first") -> Answer:
        assert not self.closed, "its votes could lie beyond the last cut"
        url = f"{self.network.gateways[gateway]}/v1/payments?attempt={attempt}"
        return await call("POST", url, {"payment": encoded(payment)})

    async def submit(self, payment: Payment, gateway: int, attempt: str = "first") -> Answer:
        gateway %= len(self.network.gateways)
        asked = now()
        answer = await self.post(payment, gateway, attempt)
        if answer.status == 200:
            self.receipts[payment] = answer.body.get("receipt")
        if answer.status:
            self.journal.write("answer", payment=encoded(payment), gateway=gateway, asked=asked, **vars(answer))
        else:
            self.journal.write("silence", id=payment.id, gateway=gateway, asked=asked)
        return answer

    async def look_up(self, payment: Payment, archive: int, **notes) -> Answer:
        asked = now()
        url = f"{self.network.archives[archive]}/v1/payments/lookup"
        answer = await call("POST", url, {"payment": encoded(payment)})
        self.journal.write("lookup", payment=encoded(payment), archive=archive, asked=asked, **vars(answer), **notes)
        return answer

    async def hand_in(self, payment: Payment, rival: Payment) -> None:
        """Sees its receipt into every archive, but only once honest logs cannot confirm it.

        Any sooner would hide a reader that cannot confirm the winner of a double spend from logs alone.
        """
        if not self.suspects or payment not in self.receipts:
            return
        quorum, deadline = self.network.quorum, max(self.until, now() + RESENT_WITHIN)
        while True:
            won, lost = [await self._votes_in_archives(each) for each in (payment, rival)]
            against = {vote["validator"] for answer in lost for vote in answer.get("votes", [])}
            if all("votes" in answer and answer["status"]["state"] == "confirmed" for answer in won):
                return self.journal.write("archived", id=payment.id)
            if quorum.n - len(self.suspects | against) < quorum.alpha:
                break
            if now() > deadline:
                return
            await asyncio.sleep(RETRY_AFTER_S)
        for url in self.network.archives:
            while (await call("POST", f"{url}/v1/receipts", {"proof": self.receipts[payment]})).status in (0, 503):
                await asyncio.sleep(RETRY_AFTER_S)
        self.journal.write("handed in", id=payment.id)

    async def _votes_in_archives(self, payment: Payment) -> list[dict]:
        return [(await call("GET", f"{url}/v1/payments/{payment.id}/votes")).body for url in self.network.archives]

    async def deliver(self, payment: Payment, gateway: int | None = None) -> None:
        """As a wallet does: the same bytes to one gateway after another, hedged, until there is a receipt."""
        gateway = self.random.randrange(len(self.network.gateways)) if gateway is None else gateway
        copies: dict[int, asyncio.Task] = {}
        try:
            while not any(copy.done() and copy.result().status == 200 for copy in copies.values()):
                gateway %= len(self.network.gateways)
                if gateway not in copies or copies[gateway].done():
                    copies[gateway] = asyncio.create_task(self._attempt(payment, gateway))
                gateway += 1
                waiting = [copy for copy in copies.values() if not copy.done()]
                await asyncio.wait(waiting, timeout=HEDGE_AFTER_S, return_when=asyncio.FIRST_COMPLETED)
        finally:
            for copy in copies.values():
                copy.cancel()
        self.confirmed.append(payment)

    async def see_out(self, payment: Payment) -> bool:
        """Delivers a payment that may die, and says whether it was confirmed."""
        delivery = asyncio.create_task(self.deliver(payment))
        try:
            for turn in itertools.count():
                if (await asyncio.wait([delivery], timeout=RETRY_AFTER_S))[0]:
                    return True
                if now() > payment.deadline:
                    status = await self.look_up(payment, turn % len(self.network.archives))
                    if "dead" in (status.body.get("state"), (await self.submit(payment, turn)).body.get("code")):
                        return False
        finally:
            delivery.cancel()

    async def _attempt(self, payment: Payment, gateway: int) -> Answer:
        answer = await self.submit(payment, gateway)
        if answer.status != 200:
            await asyncio.sleep(RETRY_AFTER_S)
        return answer

    async def command(
        self, *arguments, timeout_s: float = 60, network: Path | None = None, sdk: bool = False, **notes
    ) -> dict:
        """Runs `tallyline` and records what it says. At the timeout it is killed with no warning."""
        arguments = [str(argument) for argument in arguments]
        pipe, asked = asyncio.subprocess.PIPE, now()
        how = {"network": network, "sdk": sdk, "no_room": notes.get("no_room", False)}
        how["as_stranger"] = notes.get("step") == "as a stranger"
        process = await self.start(*arguments, **how, stdout=pipe, stderr=pipe)
        pid = Pid(process.pid)
        talk = asyncio.ensure_future(process.communicate())
        try:
            await asyncio.wait([talk], timeout=timeout_s)
        finally:
            if process.returncode is None:
                pid.signal(signal.SIGKILL)  # `process.kill` may reap it, and so lose its exit code.
        out, error = await talk
        result = {"code": process.returncode, "lines": json_lines(out.decode()), "error": error.decode()[-600:]}
        self.journal.write("command", arguments=arguments, asked=asked, sdk=sdk, **result, **notes)
        return result

    async def start(
        self,
        *arguments,
        network: Path | None = None,
        sdk: bool = False,
        no_room: bool = False,
        as_stranger: bool = False,
        **streams,
    ) -> asyncio.subprocess.Process:
        program = ["node", SDK_CLIENT] if sdk else [self.tallyline]
        program = NO_ROOM * no_room + program
        arguments = [*map(str, arguments), "--network", network or self.network_file, "--json"]
        environment = os.environ | ({"TALLYLINE_KEYS": ""} if as_stranger else self._as_auditor)
        return await asyncio.create_subprocess_exec(*program, *arguments, cwd=self.folder, env=environment, **streams)

    def network_with(self, name: str, **roles: list[dict] | None) -> Path:
        """A copy of the network file, with these changes to each member of a role, or with the role out of reach."""
        file, ports = tomllib.loads(self.network_file.read_text()), itertools.count()
        if "archives" in roles:  # Or a till would not need them.
            file.pop("delivery", None)
        for role, changes in roles.items():
            for index, member in enumerate(file[role][: len(changes or file[role])]):
                closed = {"address": nowhere(next(ports)), "http": f"http://{nowhere(next(ports))}"}
                member |= changes[index] if changes else {key: closed[key] for key in closed.keys() & member.keys()}
        tables = [("", {key: value for key, value in file.items() if not isinstance(value, list | dict)})]
        tables += [(f"[{key}]", value) for key, value in file.items() if isinstance(value, dict)]
        tables += [(f"[[{role}]]", member) for role, own in file.items() if isinstance(own, list) for member in own]
        lines = [[head, *(f"{key} = {json.dumps(value)}" for key, value in table.items())] for head, table in tables]
        (self.folder / f"{name}.toml").write_text("\n".join(itertools.chain(*lines)) + "\n")
        return self.folder / f"{name}.toml"

    @cached_property
    def offline(self) -> Path:
        """With this, a wallet gets its allowance and saves its payment, and can send it nowhere."""
        return self.network_with("offline", validators=None, gateways=None, archives=None)


def encoded(payment: Payment) -> str:
    return base64.b64encode(payment.encode()).decode()
