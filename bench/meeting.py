"""How the machines of a run keep in step: they meet at one of them, and leave their results there.

Only numbers, receipts and result files pass this way. Nothing is authenticated, so it is for a private network.
"""

import http.client
import json
import math
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

#: A request is answered within this long, so that a broken connection is soon noticed.
POLL_S = 2
#: How long a file may take, since all machines send theirs at once.
FILE_S = 15


class Venue(ThreadingHTTPServer):
    """The one machine's side. A meeting ends when all who are needed have come, or the patience of any has run out."""

    request_queue_size = 1024

    def __init__(self, port, folder):
        super().__init__(("", port), Visit)
        self.folder, self.meetings, self.changed = folder, {}, threading.Condition()
        #: What machines have offered, by name and machine. Unlike a meeting's values, it goes only to whoever asks.
        self.offers = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def attend(self, name, host, value, needed, patience_s):
        with self.changed:
            meeting = self.meetings.setdefault(name, {"values": {}, "deadline": math.inf})
            if "time" not in meeting:
                meeting["deadline"] = min(meeting["deadline"], time.monotonic() + patience_s)
                meeting["values"][host] = value
                missing = sorted(set(needed) - set(meeting["values"]))
                if not missing or time.monotonic() >= meeting["deadline"]:
                    meeting.update(time=time.time(), missing=missing)
                    self.changed.notify_all()
            self.changed.wait_for(lambda: "time" in meeting, POLL_S)
            return meeting if "time" in meeting else None

    def handle_error(self, request, client_address):
        """A visitor whose connection broke comes again."""


class Visit(BaseHTTPRequestHandler):
    def do_POST(self):
        self.answer(json.dumps(self.server.attend(**json.loads(self.body()))).encode())

    def do_PUT(self):
        kind, run, host = self.subject()
        if kind == "offer":
            self.server.offers[run, host] = self.body()
        else:
            (self.server.folder / run).mkdir(parents=True, exist_ok=True)
            (self.server.folder / run / f"{host}.tar.zst").write_bytes(self.body())
        self.answer(b"")

    def do_GET(self):
        _, run, host = self.subject()
        self.answer(self.server.offers.get((run, host), b""))

    def subject(self):
        return re.fullmatch(r"/(offer|results)/(\w[\w.-]*)/(\w[\w.-]*)", self.path).groups()

    def body(self):
        length = int(self.headers["Content-Length"])
        if len(body := self.rfile.read(length)) < length:
            raise ConnectionError("the request was cut short")
        return body

    def answer(self, body):
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Visitor:
    """Every machine's side."""

    def __init__(self, host, venue, port):
        self.host, self.address = host, (venue, port)

    def meet(self, name, value, needed, patience_s):
        """Returns the meeting's `time` by the venue's clock, everybody's `values`, and who was `missing`."""
        visit = {"name": name, "host": self.host, "value": value, "needed": needed, "patience_s": patience_s}
        return json.loads(self.ask("POST", "/", json.dumps(visit).encode(), patience_s + 30, 5 * POLL_S))

    def offer(self, name, data):
        self.ask("PUT", f"/offer/{name}/{self.host}", data)

    def take(self, name, host):
        """What `host` has offered under this name, which may be nothing."""
        return self.ask("GET", f"/offer/{name}/{host}", None)

    def leave(self, run, results):
        self.ask("PUT", f"/results/{run}/{self.host}", results)

    def ask(self, method, path, body, patience_s=FILE_S, attempt_s=FILE_S):
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline:
            connection = http.client.HTTPConnection(*self.address, timeout=attempt_s)
            try:
                connection.request(method, path, body)
                # A meeting that is not over yet is answered with null.
                if (answer := connection.getresponse().read()) != b"null":
                    return answer
            except (OSError, http.client.HTTPException):
                time.sleep(0.1)
            finally:
                connection.close()
        raise TimeoutError(f"{self.address[0]} does not answer")
