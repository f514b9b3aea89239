"""On a closed network an employer pays salaries, and those who have no right to see them ask about them in every way.

The routes are those of each server's own `/openapi.json`. Each question about an account is also put about one that
was never opened. The payee asks too, so that the check can tell that it would find what is there.
"""

import asyncio
import base64
import contextlib
import itertools
import json
import os
import tomllib
from collections.abc import Iterator
from typing import Any

from ..journal import SECOND, now
from ..protocol import passes, proof
from ..protocol.account import Account
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from ..protocol.wire import integer, listed, sized
from .auditor import DAY, key_in
from .customer import Customer, change
from .http import WAITING_PAGE, call, fetch, stream
from .impostors.link import Link
from .observers import Observers, archives_have_passed
from .session import RETRY_AFTER_S, Session, encoded

# Every sum that follows from these is far above any count, and far below any time.
FUNDS, FIRST_SALARY = 2**47, 51_234_567_890_123
PAYEE, OLD_KEY = "the payee", "a replaced key"
LISTEN_S, REST_S, AT_ONCE = 0.3, 1, 4
# The statuses of a server that is down or behind.
NO_ANSWER = {0, 503}


def _text(content: bytes) -> str:
    return base64.b64encode(content).decode()


class Outsiders:
    def __init__(self, session: Session, observers: Observers) -> None:
        self.session, self.observers = session, observers
        self.file = tomllib.loads(session.network_file.read_text())
        # An archive that has turned liar is a member, and may tell anyone anything.
        self.file["archives"] = self.file["archives"][: len(session.network.archives)]
        self.employer, self.employee = Customer(session, bank=0), Customer(session, bank=1)
        self.neighbour = Customer(session, bank=0)
        self.salaries: list[Payment] = []
        # For each visitor, the pass that it shows when it asks about the employer, and about the employee.
        self.passes: dict[str, dict[Account, str]] = {}
        self.old: dict[Account, Customer] = {}
        self.routes: dict[str, list[tuple[str, str]]] = {}
        self.streams: list[asyncio.Task[None]] = []
        # Pairs of a visitor and a route.
        self.asked: set[tuple[str, str]] = set()
        self.answered: set[tuple[str, str]] = set()

    async def open(self) -> None:
        session, parties = self.session, (self.employer, self.employee)
        await asyncio.gather(self.employer.open(FUNDS), self.employee.open(), self.neighbour.open(100))
        await self._pay(now(), FIRST_SALARY)
        old = {party.account: await self._pass(party) for party in parties}
        session.journal.write("employer", payer=str(self.employer.account), payee=str(self.employee.account))
        for role, route in (("archives", "incoming"), ("archives", "receipts"), ("delivery", "receipts")):
            for url in (member["http"] for member in self.file.get(role, [])):
                opened, account = asyncio.Event(), self.employee.account
                listening = self._keep_listening(f"{url}/v1/accounts/{account}/{route}", old[account], opened)
                self.streams.append(asyncio.create_task(listening))
                await opened.wait()
        await asyncio.gather(*map(self._replace_the_key, parties))
        await archives_have_passed(session, now())
        session.journal.write("passes revoked")

        def signed(party: Customer, key: SecretKey | None, expires_at: int) -> str:
            key = key or key_in(session.keys / f"bank-{party.account.bank}.key", "signing")
            return passes.of_account(session.network, key, party.account, party.allowance.generation, expires_at)

        self.passes = {
            "a stranger": dict.fromkeys(old, ""),
            "another customer": dict.fromkeys(old, await self._pass(self.neighbour)),
            OLD_KEY: old,
            "an expired pass": {party.account: signed(party, None, now() - SECOND) for party in parties},
            "a forged pass": {party.account: signed(party, SecretKey(), now() + DAY) for party in parties},
            "an unlisted auditor": dict.fromkeys(old, passes.of_member(session.network, SecretKey(), now() + DAY)),
            PAYEE: dict.fromkeys(old, await self._pass(self.employee)),
        }
        for role in ("validators", "gateways", "archives", "delivery", "banks"):
            for member in self.file.get(role, [])[:1]:
                described = (await call("GET", f"{member['http']}/openapi.json")).body
                paths = dict(described).get("paths", {}) | {"/metrics": ["get"], "/ready": ["get"]}
                self.routes[role] = [(method.upper(), path) for path, methods in paths.items() for method in methods]
        await self.observers.follow("reader-stranger", "follow", "--from", "oldest", as_stranger=True)

    async def run(self) -> None:
        await asyncio.gather(self.session.every(0.5, self._pay), self._keep_asking())

    async def close(self) -> None:
        for task in self.streams:
            task.cancel()
        await asyncio.wait(self.streams)

    async def _pass(self, customer: Customer) -> str:
        network, account = self.session.network, customer.account
        url = f"{network.banks[account.bank]}/v1/accounts/{account}/pass"
        while (got := await call("POST", url, passes.application(network, customer.key, account, now()))).status != 200:
            await asyncio.sleep(RETRY_AFTER_S)
        return str(dict(got.body)["pass"])

    async def _replace_the_key(self, party: Customer) -> None:
        self.old[party.account] = old = Customer(self.session, party.key, party.account.bank)
        old.allowance, party.key = party.allowance, SecretKey()
        await change(self.session, str(party.account), "PUT", "/signer", {"key": party.key.public.hex()})
        await party.refresh()

    async def _pay(self, due: int, amount: int = 1234) -> None:
        reference = b"salary-" + os.urandom(8).hex().encode()
        salary = self.employer.sign(self.employee.account, self.employer.claim(amount), amount, reference=reference)
        self.session.announce(salary, "honest", due)
        await self.session.deliver(salary)
        self.salaries.append(salary)

    async def _keep_listening(self, url: str, old_pass: str, opened: asyncio.Event) -> None:
        """From before the key is replaced. When the stream ends it asks again."""
        while True:
            asked, last = now(), 0
            try:
                async for _ in stream("GET", url, token=old_pass):
                    opened.set()
                    last = now()
            finally:
                if last:
                    self.session.journal.write("old stream", url=url, asked=asked, last=last)
            await asyncio.sleep(1 if opened.is_set() else RETRY_AFTER_S)

    async def _keep_asking(self) -> None:
        """Until every route has answered every visitor, however slow the machine is and whenever nodes are down."""
        for turn, visitor in enumerate(itertools.cycle(self.passes)):
            if turn >= len(self.passes) and not self.session.running():
                if not (waiting := {each for each, _ in self.asked - self.answered}):
                    return
                if visitor not in waiting:
                    continue
            self.session.learn_keys()
            salary = self.session.random.choice([self.salaries[0], *self.salaries[-2:]])
            receipt = proof.verify(self.session.network, base64.b64decode(self.session.receipts[salary]))
            assert isinstance(receipt, proof.Endorsement)
            questions = self._questions(visitor, receipt, turn)
            askers = [self._ask_in_turn(visitor, questions) for _ in range(AT_ONCE)]
            await asyncio.gather(*askers, self._ask_on_links(receipt, turn))
            await asyncio.sleep(REST_S * (turn >= len(self.passes)))

    def _questions(self, visitor: str, receipt: proof.Endorsement, turn: int) -> Iterator[dict[str, Any]]:
        for (role, routes), account in itertools.product(self.routes.items(), self.old):
            servers, nobody = self.file[role], account._replace(key=SecretKey().public)
            url = servers[account.bank if role == "banks" else turn % len(servers)]["http"]
            for method, path in routes:
                ways = (self._ways(visitor, method, path, receipt, each) for each in (account, nobody))
                for (target, body), (twin, twins_body) in zip(*ways):
                    if twin != target or twins_body != body or account == self.employer.account:
                        route, token = f"{method} {path} of {role}", self.passes[visitor][account]
                        requests = [(method, url + target, body, token), (method, url + twin, twins_body, token)]
                        yield {"route": route, "requests": requests[: 1 + (requests[0] != requests[1])]}

    def _ways(
        self, visitor: str, method: str, path: str, receipt: proof.Endorsement, account: Account
    ) -> list[tuple[str, bytes]]:
        salary, bundle = receipt.payment, next(iter(receipt.votes.values())).stamp.bundle.hex()
        target = path.format(
            account=account, bank=account.bank, id=salary.id, root=bundle, index=0, name="opening", topic=account.bank
        )
        reference, paying = salary.reference.hex(), f"payee={account}&amount={salary.amount}"
        searches = [f"{kind}={reference}{rest}" for kind in ("reference", "label") for rest in ("", f"&{paying}")]
        queries = {
            "GET /v1/payments": [*searches, f"reference={reference}&cancels_of={account}", f"pays_back={salary.id}"],
            "GET /v1/expiry": [f"reference={reference}&{paying}"],
            "GET /v1/payments/{id}": ["", "proof=true"],
            "GET /v1/accounts/{account}/payments": ["direction=outgoing", "direction=incoming"],
            "GET /v1/accounts/{account}/credits/{id}": [f"issued_at={salary.issued_at}"],
            "GET /v1/validators/{index}/log": ["limit=3"],
        }
        bodies = self._bodies(visitor, method, path, salary, account)
        asked = itertools.product(queries.get(f"{method} {path}", [""]), bodies)
        return [(f"{target}?{query}", body) for query, body in asked]

    def _bodies(self, visitor: str, method: str, path: str, salary: Payment, account: Account) -> list[bytes]:
        """A visitor signs in the account's name with the old key if it has that, and else with any."""
        if method == "GET":
            return [b""]
        if path.endswith("/receipts") and "{" in path:
            return [bytes.fromhex(salary.id)]
        signer = self.old.get(account, self.neighbour) if visitor == OLD_KEY else self.neighbour
        if path.endswith("/pass"):
            return [json.dumps(passes.application(self.session.network, signer.key, account, now())).encode()]
        if path.startswith("/v1/payments"):
            rival = signer.sign(self.neighbour.account, 0, 1, payer=account)
            as_json = json.dumps({"payment": encoded(rival)}).encode()
            return [listed([rival.encode()]) if path.endswith("batch") else as_json]
        return [b"{}"]

    async def _ask_in_turn(self, visitor: str, questions: Iterator[dict[str, Any]]) -> None:
        for question in questions:
            answers, in_query = [], self.session.random.random() < 0.5
            for method, url, body, token in question["requests"]:
                target, header = (f"{url}&pass={token}", "") if token and in_query else (url, token)
                status, content = await fetch(method, target, body, header, LISTEN_S)
                if status == 202 and WAITING_PAGE.startswith(content):  # The pass has yet to be judged.
                    status = 0
                answers.append({"request": _text(url.encode() + body), "status": status, "content": _text(content)})
            self.session.journal.write("outsider", visitor=visitor, route=question["route"], answers=answers)
            self.asked.add((visitor, question["route"]))
            if answers[0]["status"] not in NO_ANSWER:
                self.answered.add((visitor, question["route"]))

    async def _ask_on_links(self, receipt: proof.Endorsement, turn: int) -> None:
        """With no key, or with one that is not listed. A gateway is asked nothing, as a delivery node would do."""
        voter, vote = list(receipt.votes.items())[turn % len(receipt.votes)]
        ids, root = listed([bytes.fromhex(receipt.payment.id)]), vote.stamp.bundle
        start, sequence = integer(voter), integer(vote.sequence)
        greeting = b"\0" + self.session.network.id + b"\0\0\0"
        to_validators = {
            "Follow": [greeting, b"\2\0" + sequence],
            "GetBodies": [greeting, b"\3" + listed([sequence + root])],
            "GetPlaces": [greeting, b"\7" + root + ids + listed([sequence + root + vote.stamp.ballot.encode()])],
            "Describe": [b"\5"],
        }
        to_archives = {"NewestSeal": start, "Heads": b"", "Records": start + sequence, "Bodies": listed([root])}
        to_archives |= {"RecordsSince": start + integer(vote.timestamp), "Receipts": ids, "Imported": sized(b"")}
        to_archives |= {"FirstHeld": listed([b"\0"]), "Deaths": ids, "Confirmed": sized(b"") + b"\0", "Parcels": ids}
        asks = [self._converse("validators", voter, name, frames, turn) for name, frames in to_validators.items()]
        for number, (name, fields) in enumerate(to_archives.items()):
            asks.append(self._converse("archives", turn, name, [integer(number) + fields], turn))
        await asyncio.gather(*asks, self._converse("gateways", turn, "nothing", [], turn))

    async def _converse(self, role: str, index: int, name: str, frames: list[bytes], turn: int) -> None:
        heard, address = b"", self.file[role][index % len(self.file[role])]["address"]
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(4 * LISTEN_S):
                with contextlib.closing(await Link.to(address, SecretKey() if turn % 2 else None)) as link:
                    for frame in frames:
                        link.send(frame)
                    while len(heard) < 2**14:
                        heard += await link.receive()
        answers = [{"request": "", "status": 200 * bool(heard), "content": _text(heard)}]
        self.session.journal.write(
            "outsider", visitor="a stranger", route=f"{name} on a link to {role}", answers=answers
        )
