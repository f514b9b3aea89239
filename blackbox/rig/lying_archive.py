"""An HTTP proxy that makes an archive's feed lie."""

import base64
import contextlib
import json
import random
import re
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def _spoiled(text: str) -> str:
    content = bytearray(base64.b64decode(text))
    if content:
        content[random.randrange(len(content))] ^= 1 << random.randrange(8)
    return base64.b64encode(content).decode()


def _fetch(url: str) -> dict:
    with urllib.request.urlopen(url, timeout=30) as answer:
        return json.load(answer)


def at_random(url: str, pages: list[dict]) -> dict:
    if random.random() < 0.25:
        url = re.sub(r"/banks/(\d)/", lambda bank: f"/banks/{int(bank[1]) ^ 1}/", url)
    if "extract" not in (page := _fetch(url)):
        raise OSError("it hangs up on any other question")
    pages.append(page)
    old = random.choice(pages)
    return page | random.choice(
        [
            {"extract": old["extract"], "proofs": old["proofs"] * 2},
            {"extract": _spoiled(page["extract"]), "proofs": list(map(_spoiled, page["proofs"]))},
            {"cursor": old["cursor"], "more": False, "caught_up_to": page["caught_up_to"] + 10**9},
        ]
    )


def without_payments(url: str, _pages: list[dict]) -> dict:
    """Its cursor is one that no honest archive takes, so a bank that goes back to them starts again."""
    return _fetch(url.partition("?")[0]) | {"extract": "AAA=", "proofs": [], "more": False, "cursor": "none"}


def lying_archive(honest: str, lie=at_random) -> str:
    """Serves until this process ends, and returns its URL."""
    pages: list[dict] = []

    class Liar(BaseHTTPRequestHandler):
        def do_GET(self):
            time.sleep(0.05)
            with contextlib.suppress(OSError):
                body = json.dumps(lie(honest + self.path, pages)).encode()
                self.send_response(200)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(body)

        def do_POST(self):
            """It hangs up on whatever is handed in."""

        def log_message(self, *_):
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Liar)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"
