"""How the machines of a run keep in step: they meet at one of them, and leave their results there.

Only numbers and result files pass this way. Nothing is authenticated, so it is for a private network.
"""

import http.client
import json
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

#: A request is answered within this long, so that a broken connection is soon noticed.
POLL_S = 2


class Venue(ThreadingHTTPServer):
    """The one machine's side. A meeting ends when all who are needed have come, or its patience has run out."""

    request_queue_size = 1024

    def __init__(self, port, folder):
        super().__init__(("", port), Visit)
        self.folder, self.meetings, self.changed = folder, {}, threading.Condition()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def attend(self, name, host, value, needed, patience_s):
        with self.changed:
            meeting = self.meetings.setdefault(name, {"values": {}, "deadline": time.monotonic() + patience_s})
            if "time" not in meeting:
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
        self.answer(self.server.attend(**json.loads(self.body())))

    def do_PUT(self):
        run, host = re.fullmatch(r"/(\w[\w.-]*)/(\w[\w.-]*)", self.path).groups()
        (self.server.folder / run).mkdir(parents=True, exist_ok=True)
        (self.server.folder / run / f"{host}.tar.zst").write_bytes(self.body())
        self.answer(True)

    def body(self):
        return self.rfile.read(int(self.headers["Content-Length"]))

    def answer(self, value):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(json.dumps(value).encode())

    def log_message(self, *_):
        pass


class Visitor:
    """Every machine's side."""

    def __init__(self, host, venue, port):
        self.host, self.address = host, (venue, port)

    def meet(self, name, value, needed, patience_s):
        """Returns the meeting's `time` by the venue's clock, everybody's `values`, and who was `missing`."""
        visit = {"name": name, "host": self.host, "value": value, "needed": needed, "patience_s": patience_s}
        return self.ask("POST", "/", json.dumps(visit).encode(), patience_s + 30)

    def leave(self, run, results):
        self.ask("PUT", f"/{run}/{self.host}", results, 15)

    def ask(self, method, path, body, patience_s):
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline:
            connection = http.client.HTTPConnection(*self.address, timeout=2 * POLL_S)
            try:
                connection.request(method, path, body)
                if answer := json.load(connection.getresponse()):
                    return answer
            except (OSError, ValueError, http.client.HTTPException):
                time.sleep(0.1)
            finally:
                connection.close()
        raise TimeoutError(f"{self.address[0]} does not answer")
