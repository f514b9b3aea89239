"""Asks every validator twice a second whether it is ready, from the first line of its standard input to its end.

It is a process of its own, with a thread for each validator, so that busy customers cannot delay it. The kernel times
each wait, so `silent` means a reset or a second with no answer, however long this process itself has stalled.
"""

import socket
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

from ..journal import Journal, now
from ..watch import TIMEOUT_S

POLL_S = 0.5


def state_of(url: str) -> str:
    parts = urlsplit(url)
    try:
        with socket.create_connection((parts.hostname, parts.port or 80), TIMEOUT_S) as connection:
            connection.sendall(b"GET /ready HTTP/1.0\r\n\r\n")
            return "ready" if b" 200 " in connection.recv(4096).partition(b"\n")[0] else "not ready"
    except ConnectionRefusedError:
        return "refused"
    except OSError:
        return "silent"


def poll(journal: Journal, validator: int, url: str, after_s: float) -> None:
    """Writes down each answer but the usual one, and the first of those after any other."""
    time.sleep(after_s)
    was, last_good = "ready", now()
    while True:
        asked, state = now(), state_of(url)
        if state != "ready" or was != "ready":
            journal.write("poll", validator=validator, asked=asked, state=state, last_good=last_good)
        was, last_good = state, asked if state == "ready" else last_good
        time.sleep(POLL_S)


def main(file: str, *urls: str) -> None:
    journal = Journal(Path(file))
    print("ready", flush=True)
    sys.stdin.readline()
    for validator, url in enumerate(urls):
        arguments = journal, validator, url, POLL_S * validator / len(urls)
        threading.Thread(target=poll, args=arguments, daemon=True).start()
    sys.stdin.read()


if __name__ == "__main__":
    main(*sys.argv[1:])
