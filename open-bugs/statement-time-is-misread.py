"""A statement is asked for up to a moment in ISO 8601's basic form, such as `to=20270108T160000%2B0000`. Any text with no colon is parsed
as a day, and its time and offset are dropped. So the bank answers 200 with the statement of another period: `from` becomes that day's
first moment, and `to` its end. A time with a zone in brackets, `2027-01-08T16:00[Asia/Tokyo]`, loses its zone likewise.

That breaks D43 (bad input gets an error) and docs/bank.md (`from` and `to` are moments, or days). `--control` writes the colons."""

from datetime import datetime, timedelta, timezone
from urllib.parse import quote

from bank_rig import *


def story():
    net = Net().start()
    alice = Wallet(net, "alice", 0, 1000)
    time.sleep(2)
    moment = datetime.now(timezone.utc).replace(microsecond=0)
    need(insist(alice, "/deposits/second", {"amount": "7"})[0] == 200, "no deposit")
    forms = (
        [moment.isoformat()]
        if CONTROL
        else [
            f"{moment:%Y%m%dT%H%M%S%z}",
            f"{moment:%Y-%m-%dT%H%M%S%z}",
            f"{moment + timedelta(hours=-9):%Y-%m-%dT%H:%M:%S}[Etc/GMT+9]",
        ]
    )
    wrong = []
    for text in forms:
        status, answer = order(alice, f"/statement?from={quote(text)}&wait_s=30", method="GET", timeout=40)
        need(status == 200 or (status == 400 and not CONTROL), f"no statement: {answer}")
        if status == 200 and answer["from"] != int(moment.timestamp()) * 10**6:
            wrong.append(
                f"from={text} begins at {datetime.fromtimestamp(answer['from'] / 1e6, timezone.utc)} with {len(answer['lines'])} lines"
            )
    if wrong:
        raise Bug(f"asked from {moment}, which has 1 line: " + "; ".join(wrong))
    return "each moment is read rightly, or refused"


main(story)
