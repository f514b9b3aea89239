"""A receiver takes bodies of up to 100 KiB, and answers 413 to longer ones. After a backlog of 400 payments, `tallyline webhook` posts them
as one page, and repeats that page without end. No option makes pages smaller, so no later event comes until the receiver's limit is raised.
Against D51 (webhooks bring every page). `--control` has a backlog of 100."""

import http.server

from outside_rig import *


def story():
    office, count, seen, refused = Office(), 100 if CONTROL else 400, set(), []
    need(
        batch(office.firm, sheet("bills.csv", [(office.payee, 1, f"bill {at}") for at in range(count)])).code == 0,
        "the batch failed",
    )
    need(until(lambda: owned(office.payee) == count, 20), "not all were credited")

    class Core(http.server.BaseHTTPRequestHandler):
        log_message = lambda *_: None

        def do_POST(self):
            body = self.rfile.read(int(self.headers["content-length"]))
            fits = len(body) <= 100 << 10
            seen.update(it["id"] for it in json.loads(body)["events"]) if fits else refused.append(len(body))
            self.send_response(204 if fits else 413), self.end_headers()

    threading.Thread(
        target=http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 90), Core).serve_forever, daemon=True
    ).start()
    bank = office.payee.bank
    spawn(
        [
            T,
            "webhook",
            "--bank",
            bank.http,
            "--token",
            bank.home / "bank.token",
            "--to",
            f"http://127.0.0.1:{BASE + 90}",
            "--secret",
            DIR / "webhook.secret",
            "--state",
            DIR / "webhook.json",
        ],
        stderr=subprocess.DEVNULL,
    )
    if not until(lambda: len(seen) >= count, 10):
        need(refused, "no post came")
        raise Bug(f"{len(seen)} of {count} events came; {len(refused)} posts of {set(refused)} bytes got 413")
    return "every event came"


main(story)
