"""One HTTP request on one connection, so that no answer can be taken for another's."""

import asyncio
import contextlib
import json
import re
from collections.abc import AsyncIterator
from dataclasses import dataclass
from urllib.parse import urlsplit

STEPS = 20


@dataclass
class Answer:
    status: int  # 0 if there was none
    body: dict | list


@contextlib.asynccontextmanager
async def patience(seconds: float) -> AsyncIterator[None]:
    """A time-out that passes in steps, so that a recorder which has stalled reads the answers that came meanwhile.

    With a plain one it would record them as silence, ask again, and fall ever further behind.
    """
    loop = asyncio.get_running_loop()

    def step(left: int) -> None:
        nonlocal timer
        if left:
            timer = loop.call_later(seconds / STEPS, step, left - 1)
        else:
            limit.reschedule(loop.time())

    async with asyncio.timeout(None) as limit:
        timer = loop.call_soon(step, STEPS)
        try:
            yield
        finally:
            timer.cancel()


async def call(method: str, url: str, body=None, token: str | None = None, timeout_s: float = 8) -> Answer:
    try:
        # Not `wait_for`, which in Python 3.11 swallows a cancellation that comes together with the answer.
        async with patience(timeout_s):
            raw = await _exchange(method, url, body, token)
        head, _, content = raw.partition(b"\r\n\r\n")
        return Answer(int(head.split()[1]), json.loads(content))
    except (OSError, ValueError, IndexError):
        return Answer(0, {})


async def text(url: str) -> str:
    """The whole answer, head included, or nothing."""
    try:
        async with asyncio.timeout(2):
            return (await _exchange("GET", url, None, None)).decode()
    except OSError:
        return ""


async def gauge(url: str, name: str) -> float | None:
    """One figure from a node's metrics, if it answers."""
    found = re.search(rf"^{name} (\S+)$", await text(f"{url}/metrics"), re.MULTILINE)
    return float(found[1]) if found else None


async def _exchange(method: str, url: str, body, token: str | None) -> bytes:
    parts = urlsplit(url)
    secure = parts.scheme == "https"
    content = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
    head = [
        f"{method} {parts.path}{'?' if parts.query else ''}{parts.query} HTTP/1.0",
        f"Host: {parts.netloc}",
        "Content-Type: application/json",
        f"Content-Length: {len(content)}",
    ]
    if token:
        head.append(f"Authorization: Bearer {token}")
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port or (443 if secure else 80), ssl=secure)
    try:
        writer.write("\r\n".join(head).encode() + b"\r\n\r\n" + content)
        return await reader.read()
    finally:
        writer.close()
