"""Those who only look: readers, a till, and someone who keeps asking the archives and banks."""

import asyncio
import json
import os
from pathlib import Path

from .customer import ask_bank
from .http import call, gauge
from .session import Session

PAGE = 7
POLL_S = 0.1


def past_perfect(file: Path) -> int:
    """The last that a reader has written there."""
    with file.open("rb") as lines:
        lines.seek(max(0, file.stat().st_size - 65536))
        whole = lines.read().split(b"\n")[1:-1]
    return next((json.loads(line)["timestamp"] for line in reversed(whole) if b'"past_perfect"' in line), 0)


async def archives_have_passed(session: Session, time: int) -> None:
    for url in session.network.archives:
        while (await call("GET", f"{url}/v1/status")).body.get("caught_up_to", 0) < time:
            await asyncio.sleep(POLL_S)


class Observers:
    def __init__(self, session: Session):
        self.session = session
        self.followers: dict[str, asyncio.subprocess.Process] = {}

    async def follow(self, name: str, *arguments, **how) -> None:
        folder = self.session.folder
        with (folder / f"{name}.jsonl").open("w") as out, (folder / f"{name}.log").open("w") as log:
            self.followers[name] = await self.session.start(*arguments, **how, stdout=out, stderr=log)

    async def reader(self, name: str, start: str, after_s: float = 0) -> None:
        await asyncio.sleep(after_s)
        await self.follow(f"reader-{name}", "follow", "--from", start, "--evidence", f"evidence/{name}")

    async def catch_up(self, time: int) -> None:
        """Until the archives and the readers have read the logs up to that time."""
        await archives_have_passed(self.session, time)
        for name, process in self.followers.items():
            file = self.session.folder / f"{name}.jsonl"
            while name.startswith("reader-") and process.returncode is None and past_perfect(file) < time:
                await asyncio.sleep(POLL_S)

    async def stop(self) -> None:
        for name, process in self.followers.items():
            if process.returncode is None:
                process.terminate()
                await process.wait()
            else:
                self.session.journal.write("quit", name=name, code=process.returncode)
        self.followers.clear()

    async def ask_archives(self, _due: int) -> None:
        """About one of the last few payments, one of the first few again and again, or any."""
        sent, chance = self.session.sent, self.session.random
        if sent:
            payment = chance.choice(chance.choice([sent[-10:], sent[:10], sent]))
            await asyncio.gather(*(self.session.look_up(payment, i) for i in range(len(self.session.network.archives))))

    async def ask_status(self, _due: int) -> None:
        for archive, url in enumerate(self.session.network.archives):
            answer = await call("GET", f"{url}/v1/status")
            answer.body.pop("validators", None)
            self.session.journal.write("status", archive=archive, **vars(answer))

    async def ask_banks(self, _due: int) -> None:
        if self.session.sent:
            await ask_bank(self.session, str(self.session.random.choice(self.session.sent).payer))

    async def ask_for_alarms(self, _due: int) -> None:
        async def ask(index: int, url: str) -> None:
            if await gauge(url, "tallyline_validator_clock_alarm"):
                self.session.journal.write("alarm", validator=index)

        await asyncio.gather(*(ask(index, url) for index, url in enumerate(self.session.network.validators) if url))

    async def read_history(self, account: str, direction: str, archive: int) -> None:
        url = f"{self.session.network.archives[archive]}/v1/accounts/{account}/payments"
        rows, cursor = [], ""
        while True:
            answer = await call("GET", f"{url}?direction={direction}&limit={PAGE}{cursor}")
            rows += [[row["id"], row["state"]] for row in answer.body.get("payments", [])]
            if not answer.body.get("next"):
                break
            cursor = f"&cursor={answer.body['next']}"
        self.session.journal.write("history", account=account, direction=direction, archive=archive, rows=rows)

    async def note_load(self, due: int) -> None:
        self.session.journal.write("load", average=os.getloadavg()[0], cores=os.cpu_count(), due=due)
