"""Listening on loopback, and the least of HTTP."""

import asyncio
import base64
import contextlib
import json
import re

from ...protocol.network import Network
from ...protocol.payment import Payment
from ...protocol.wire import decode

BINARY = "application/octet-stream"
_SERVERS: list[asyncio.Server] = []
# The event loop alone does not keep a task alive.
_SERVING: set[asyncio.Task] = set()


async def listen(serve, port: int = 0) -> str:
    """Runs `serve(reader, writer)` for each connection until the process ends, and returns the address."""

    async def quietly(reader, writer):
        _SERVING.add(task := asyncio.current_task())
        task.add_done_callback(_SERVING.discard)
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            await serve(reader, writer)

    _SERVERS.append(await asyncio.start_server(quietly, "127.0.0.1", port))
    return f"127.0.0.1:{_SERVERS[-1].sockets[0].getsockname()[1]}"


async def raw_request(reader: asyncio.StreamReader) -> tuple[str, bytes]:
    """Its head and its body."""
    head = (await reader.readuntil(b"\r\n\r\n")).decode()
    length = re.search(r"content-length: *(\d+)", head, re.IGNORECASE)
    return head, await reader.readexactly(int(length[1])) if length else b""


async def request(network: Network, reader: asyncio.StreamReader) -> tuple[str, Payment | None]:
    """Its path, and the payment that it posts, if any."""
    head, content = await raw_request(reader)
    content = content if head.split()[1].startswith("/v1/payments") else b""
    # The SDK sends the bare encoding with no content type.
    if content and re.search("content-type: *application/json", head, re.IGNORECASE):
        content = base64.b64decode(json.loads(content).get("payment", ""))
    return head.split()[1], decode(content, lambda d: Payment.decode(network, d)) if content else None


def head(status: int, kind: str) -> bytes:
    return f"HTTP/1.1 {status} -\r\nContent-Type: {kind}\r\nConnection: close\r\n\r\n".encode()


def respond(writer: asyncio.StreamWriter, status: int, body: dict) -> None:
    if status == 200:
        writer.write(head(status, "application/json") + json.dumps(body).encode())
    else:
        problem = {"status": status, "title": "-", "detail": "-", "retry": False} | body
        writer.write(head(status, "application/problem+json") + json.dumps(problem).encode())
