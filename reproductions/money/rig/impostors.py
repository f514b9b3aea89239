"""What stands between the network and its users: gateways that hold payments, an archive that lies, and links that stall."""

import asyncio
import base64
import contextlib
import http.client
import http.server
import json
import random
import threading
import time
import tomllib
from functools import partial

from blackbox.protocol.payment import Payment
from blackbox.protocol.signatures import SecretKey
from blackbox.protocol.wire import decode, listed
from blackbox.record.impostors.link import Link

from .network import Net, Node, begin, call, note

LOOP = asyncio.new_event_loop()
begin(LOOP.run_forever)
# The loop itself would let a task that waits be collected.
TASKS = set()


def start(work) -> asyncio.Task:
    TASKS.add(task := asyncio.create_task(work))
    task.add_done_callback(TASKS.discard)
    return task


def listen(serve) -> str:
    """`serve(reader, writer)` takes each TCP connection. Returns the address."""

    async def guarded(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            await serve(reader, writer)

    server = asyncio.run_coroutine_threadsafe(asyncio.start_server(guarded, "127.0.0.1", 0), LOOP).result()
    return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"


def proxy(real: str, answer) -> str:
    """`answer(request)` takes each HTTP request, and may `pass_on()` to `real`. Returns the URL."""

    class Request(http.server.BaseHTTPRequestHandler):
        def handle_one(self):
            self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
            self.upstream = http.client.HTTPConnection(real.removeprefix("http://"), timeout=60)
            with contextlib.closing(self.upstream), contextlib.suppress(OSError, http.client.HTTPException):
                answer(self)

        def pass_on(self) -> http.client.HTTPResponse:
            self.upstream.request(
                self.command,
                self.path,
                self.body or None,
                {it: self.headers[it] for it in ("content-type", "accept") if it in self.headers},
            )
            return self.upstream.getresponse()

        def reply(self, status: int, content: bytes | None, kind: str = "application/json"):
            self.send_response(status)
            self.send_header("content-type", kind)
            content is None or self.send_header("content-length", str(len(content)))
            self.end_headers()
            self.wfile.write(content or b"")

        do_GET = do_POST = handle_one

        def log_message(self, *_):
            pass

    http.server.ThreadingHTTPServer.request_queue_size = 256
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Request)
    server.handle_error = lambda *_: None
    begin(server.serve_forever)
    return f"http://127.0.0.1:{server.server_port}"


class Gateways:
    """They hold some payments, and release them late whether or not their wallets still live. Of others they swallow the receipt.

    They do so to a `share` of all payments, and to every one of their `victims`. `changes` puts them in a network file in place of the real ones.
    """

    def __init__(self, net: Net, seed: int):
        self.net, self.rng, self.lock = net, random.Random(f"{seed} gateways"), threading.Lock()
        self.share, self.silent_until, self.releases, self.is_over = 0.0, {}, [], threading.Event()
        self.changes, self.victims = {}, set()
        for node, entry in zip(net.gateways, net.entries["gateways"]):
            key = SecretKey(bytes.fromhex(tomllib.loads((node.home / "gateway.key").read_text())["link"]))
            self.changes[entry["address"]] = listen(partial(self.serve_link, key, entry["address"]))
            self.changes[entry["http"]] = proxy(entry["http"], self.serve_http)

    def is_silent_on(self, payment: Payment) -> bool:
        with self.lock:
            if payment.id not in self.silent_until:
                seconds = (
                    self.rng.choice([0.5, 3, 6, 15])
                    * self.rng.uniform(0.5, 1.5)
                    * (self.rng.random() < self.share or str(payment.payer) in self.victims)
                )
                self.silent_until[payment.id] = time.monotonic() + seconds
                if seconds:
                    is_held = self.rng.random() < 0.7
                    note(
                        f"the gateways {'hold' if is_held else 'swallow the receipt of'} {payment.id} {payment.reference[:24]} for {seconds:.1f} s"
                    )
                    self.releases.append(begin(self.release, payment, seconds * is_held))
        return time.monotonic() < self.silent_until[payment.id] and not self.is_over.is_set()

    def release(self, payment: Payment, after_s: float) -> None:
        self.is_over.wait(after_s)
        call("POST", f"{self.net.gateways[0].http}/v1/payments", {"payment": base64.b64encode(payment.encode()).decode()})

    def release_all(self) -> None:
        self.share = 0
        self.is_over.set()
        for thread in list(self.releases):
            thread.join()

    def serve_http(self, request) -> None:
        if request.path.startswith("/v1/payments"):
            content = base64.b64decode(json.loads(request.body)["payment"]) if "json" in request.headers["content-type"] else request.body
            payment = decode(content, partial(Payment.decode, self.net.network))
            while self.is_silent_on(payment):
                time.sleep(0.1)
        answer = request.pass_on()
        request.reply(answer.status, answer.read(), answer.headers["content-type"])

    async def serve_link(self, key: SecretKey, address: str, reader, writer) -> None:
        far_reader, far_writer = await asyncio.open_connection(*address.split(":"))
        near, far = Link(reader, writer), Link(far_reader, far_writer)

        async def carry_back():
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                while True:
                    near.send(await far.receive())

        async def submit(head: bytes, payment: Payment):
            while self.is_silent_on(payment) and not writer.is_closing():
                near.send(b"\2")  # Alive
                await asyncio.sleep(0.05)
            writer.is_closing() or far.send(head + listed([payment.encode()]))

        with contextlib.closing(far_writer):
            await asyncio.gather(near.accept(key), far.connect())
            start(carry_back())
            while frame := await near.receive():
                for payment in decode(frame[2:], lambda d: d.list(partial(Payment.decode, self.net.network))):
                    start(submit(frame[:2], payment))


class Liar:
    """An archive's API. It leaves out the share `hides` of all that it should show, and says that it has shown everything."""

    def __init__(self, archive: Node, seed: int):
        self.hides, self.rng = 0.0, random.Random(f"{seed} liar")
        self.changes = {archive.http: proxy(archive.http, self.serve)}

    def lies(self) -> bool:
        return self.rng.random() < self.hides

    def serve(self, request) -> None:
        if request.path.startswith("/v1/receipts") and self.lies():
            return request.reply(200, b"{}")
        if request.path.startswith("/v1/payments/") and self.lies():
            return request.reply(404, json.dumps({"status": 404, "title": "", "code": "unknown_payment", "retry": False}).encode())
        answer = request.pass_on()
        kind = answer.headers.get("content-type", "")
        if "event-stream" in kind:
            request.reply(answer.status, None, kind)
            event = b""
            for line in answer:
                event += line
                if not line.strip():
                    request.wfile.write(b":\n\n" if self.lies() else event)
                    event = b""
            return
        content = answer.read()
        if self.hides and answer.status == 200 and content[:1] == b"{":
            page = json.loads(content)
            if "caught_up_to" in page:
                page |= {"caught_up_to": time.time_ns() // 1000 + 60 * 10**6, "horizon": None}
            for items in {"payments", "proofs", "void"} & page.keys():
                page[items] = [it for it in page[items] if not self.lies()]
            if "extract" in page and self.lies():
                page["extract"] = base64.b64encode(b"\0\0").decode()
            content = json.dumps(page).encode()
        request.reply(answer.status, content, kind)


class Links:
    """A bank's links to the validators. What it sends on a stalled one arrives late, though the bank has died meanwhile."""

    def __init__(self, net: Net):
        self.stalled: set[int] = set()
        self.changes = {
            it["address"]: listen(partial(self.serve, index, it["address"])) for index, it in enumerate(net.entries["validators"])
        }

    async def serve(self, index: int, address: str, reader, writer) -> None:
        far_reader, far_writer = await asyncio.open_connection(*address.split(":"))

        async def carry_back():
            with contextlib.closing(writer), contextlib.suppress(OSError):
                while data := await far_reader.read(1 << 16):
                    writer.is_closing() or writer.write(data)

        with contextlib.closing(far_writer):
            back = start(carry_back())
            while data := await reader.read(1 << 16):
                while index in self.stalled:
                    await asyncio.sleep(0.02)
                far_writer.write(data)
            await asyncio.wait([back], timeout=0.5)
