"""`tallyline webhook` is started while the last one, which seemed to hang, still lives. Nothing locks the `--state` file, so when the first
wakes, both post. They cut the stream into different pages, and the receiver gets the same events under different `webhook-id`s.

That breaks D51 (an event comes twice only under the same `webhook-id`, unless the state file is lost).
`--control` kills the first process in place of pausing it."""

import http.server

from bank_rig import *


def story():
    net, ids = Net().start(), {}
    bank, alice = net.banks[0], Wallet(net, "alice", 0, 100)

    class Core(http.server.BaseHTTPRequestHandler):
        log_message = lambda *_: None

        def do_POST(self):
            for event in json.loads(self.rfile.read(int(self.headers["content-length"])))["events"]:
                ids.setdefault(event["id"], set()).add(self.headers["webhook-id"])
            self.send_response(204), self.end_headers()

    beside(http.server.ThreadingHTTPServer(("127.0.0.1", BASE + 90), Core).serve_forever)
    start = lambda: spawn(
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
    first = start()
    need(until(lambda: ids, 20), "no post came")
    time.sleep(1)
    first.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    time.sleep(0.5), start(), time.sleep(1)
    for number in range(200):
        need(insist(alice, f"/deposits/wire-{number}", {"amount": "100"})[0] == 200, "no deposit")
        number == 100 and first.send_signal(signal.SIGCONT)
    need(until(lambda: len(ids) == 201, 20), "some events never came")
    time.sleep(3)
    if twice := sum(len(it) > 1 for it in ids.values()):
        raise Bug(f"{twice} of 201 events came under two different webhook-ids")
    return "each event came under one id"


main(story)
