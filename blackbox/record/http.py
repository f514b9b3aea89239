"""One HTTP request on one connection, so that no answer can be taken for another's."""

import asyncio
import contextlib
import http.client
import json
import re
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

STEPS = 20
# Its length, no parcels, no ids, no cursor, `more`, and no gap.
WAITING_PAGE = bytes([0, 0, 0, 5, 0, 0, 0, 1, 0])
# By server, the pass that a request carries unless it is given a token.
_PASSES: dict[str, str] = {}


@dataclass
class Answer:
    status: int  # 0 if there was none
    body: Any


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


def show_pass(text: str, urls: list[str]) -> None:
    _PASSES.update({urlsplit(url).netloc: text for url in urls})


async def call(method: str, url: str, body=None, token: str | None = None, timeout_s: float = 8) -> Answer:
    try:
        # Not `wait_for`, which in Python 3.11 swallows a cancellation that comes together with the answer.
        async with patience(timeout_s):
            raw = await _exchange(method, url, body, token)
        head, _, content = raw.partition(b"\r\n\r\n")
        return Answer(int(head.split()[1]), json.loads(content))
    except (OSError, ValueError, IndexError):
        return Answer(0, {})


def ask(method: str, url: str, body=None, token=None, timeout_s: float = 3) -> tuple[int, dict]:
    """`call` for a thread. The status is 0 if there was no answer."""
    host, _, path = url.removeprefix("http://").partition("/")
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    connection = http.client.HTTPConnection(host, timeout=timeout_s)
    try:
        connection.request(method, "/" + path, body and json.dumps(body), headers)
        answer = connection.getresponse()
        content = answer.read()
        return answer.status, json.loads(content) if content[:1] in (b"{", b"[") else {"text": content.decode()}
    except (OSError, ValueError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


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


async def fetch(method: str, url: str, body: bytes, token: str, listen_s: float) -> tuple[int, bytes]:
    """The status, and all the content that comes within `listen_s` of it."""
    status, content = 0, b""
    with contextlib.suppress(OSError, EOFError):
        async with asyncio.timeout(8) as limit, _answer_to(method, url, body, token) as reader:
            status = await _status(reader)
            limit.reschedule(asyncio.get_running_loop().time() + listen_s)
            while piece := await reader.read(2**16):
                content += piece
    return status, content


async def stream(method: str, url: str, token: str) -> AsyncIterator[bytes]:
    """The content as it comes, if the status is 200. After a 202, it is all but the empty page that comes first."""
    with contextlib.suppress(OSError, EOFError):
        async with _answer_to(method, url, None, token) as reader:
            status = await _status(reader)
            if status == 202 and (first := await reader.readexactly(len(WAITING_PAGE))) != WAITING_PAGE:
                yield first
            while status in (200, 202) and (piece := await reader.read(2**16)):
                yield piece


async def _status(reader: asyncio.StreamReader) -> int:
    return int((await reader.readuntil(b"\r\n\r\n")).split()[1])


async def _exchange(method: str, url: str, body, token: str | None) -> bytes:
    async with _answer_to(method, url, body, token) as reader:
        return await reader.read()


@contextlib.asynccontextmanager
async def _answer_to(method: str, url: str, body, token: str | None) -> AsyncIterator[asyncio.StreamReader]:
    parts = urlsplit(url)
    secure = parts.scheme == "https"
    content = body if isinstance(body, bytes) else b"" if body is None else json.dumps(body).encode()
    head = [
        f"{method} {parts.path}{'?' if parts.query else ''}{parts.query} HTTP/1.0",
        f"Host: {parts.netloc}",
        "Content-Type: application/json",
        f"Content-Length: {len(content)}",
    ]
    if token := _PASSES.get(parts.netloc) if token is None else token:
        head.append(f"Authorization: Bearer {token}")
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port or (443 if secure else 80), ssl=secure)
    try:
        writer.write("\r\n".join(head).encode() + b"\r\n\r\n" + content)
        yield reader
    finally:
        writer.close()
