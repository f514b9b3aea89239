"""Times faults that someone else carries out, on other machines, and writes them into a record.

Only a fault that was announced excuses anything, and only from when its nodes stopped answering until they were ready
again. One that was announced and never seen fails the check, since the run then proves less than it claims.
"""

import asyncio
import json
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from .journal import SECOND, Journal, now
from .protocol.network import Network

POLL_S = 0.1
TIMEOUT_S = 1
CLOCKS_DIFFER = SECOND // 10
# How far a fault may stray from its announced time, and how long its nodes may then take to be ready.
EARLY, LATE, PATIENCE = 3 * SECOND, 5 * SECOND, 30 * SECOND


@dataclass
class Lapse:
    """A time in which a node was not ready: from its last good answer to its next."""

    start: int
    end: int | None = None


async def watch(network_file: Path, faults_file: Path, folder: Path, start_at: float, seconds: float) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    journal, zero = Journal(folder / "faults.jsonl"), int(start_at * SECOND)
    network = Network.load(network_file)
    roles = {"validator": network.validators, "gateway": network.gateways, "archive": network.archives}
    roles["bank"] = network.banks
    urls = {f"{role}-{index}": url for role, urls in roles.items() for index, url in enumerate(urls) if url}
    until = zero + int(seconds * SECOND)
    lapses = dict(zip(urls, await asyncio.gather(*(_poll(name, url, until, journal) for name, url in urls.items()))))
    for fault in json.loads(faults_file.read_text()):
        describe(fault, zero, lapses, journal)
    if missing := [name for name, own in lapses.items() if own and own[-1].end is None]:
        journal.write("not back", nodes=missing, kind="the end")


def describe(fault: dict, zero: int, lapses: dict[str, list[Lapse]], journal: Journal) -> None:
    kind, nodes = fault["kind"], fault["nodes"]
    start = zero + int(fault["at_s"] * SECOND)
    end = start + int(fault["for_s"] * SECOND)
    if kind == "skew":  # The check looks for it in the validator's votes and alarms.
        journal.write("fault", kind=kind, nodes=nodes, start=start, end=end, offset_ms=fault["offset_ms"])
        return
    # A witness has no public address, but its validator is not ready without it.
    seen = {
        node: [lapse for lapse in lapses[node.replace("witness", "validator")] if -EARLY <= lapse.start - start <= LATE]
        for node in nodes
    }
    if unseen := [node for node, own in seen.items() if not own and not node.startswith("witness")]:
        journal.write("not seen", nodes=unseen, kind=kind)
    if late := [node for node, own in seen.items() if any((lapse.end or now()) > end + PATIENCE for lapse in own)]:
        journal.write("not back", nodes=late, kind=kind)
    if found := [lapse for own in seen.values() for lapse in own]:
        start, end = min(lapse.start for lapse in found), max(lapse.end or now() for lapse in found)
        journal.write("fault", kind=kind, nodes=nodes, start=start, end=end)


async def _poll(name: str, url: str, until: int, journal: Journal) -> list[Lapse]:
    """A node whose port refuses connections is certainly dead, and so is written down as away."""
    lapses, last_good, refused = [], now(), []
    while (asked := now()) < until:
        state = await state_of(url)
        if state == "refused":
            refused = [refused[0] if refused else now(), asked]
        elif refused:
            start, end = refused[0] + CLOCKS_DIFFER, refused[1] - CLOCKS_DIFFER
            if start < end:
                journal.write("away", nodes=[name], start=start, end=end)
            refused = []
        lapsed = lapses and lapses[-1].end is None
        if state == "ready":
            last_good = asked
            if lapsed:
                lapses[-1].end = now()
        elif not lapsed:
            lapses.append(Lapse(last_good))
        await asyncio.sleep(POLL_S)
    return lapses


async def state_of(url: str) -> str:
    parts = urlsplit(url)
    secure = parts.scheme == "https"
    try:
        async with asyncio.timeout(TIMEOUT_S):
            port = parts.port or (443 if secure else 80)
            reader, writer = await asyncio.open_connection(parts.hostname, port, ssl=secure)
            try:
                writer.write(b"GET /ready HTTP/1.0\r\n\r\n")
                return "ready" if b" 200 " in await reader.readline() else "not ready"
            finally:
                writer.close()
    except ConnectionRefusedError:
        return "refused"
    except OSError:
        return "silent"
