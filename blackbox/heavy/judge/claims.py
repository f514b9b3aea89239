"""What one observer said, against what the others and the log say. The audit alone may agree with itself."""

from collections import defaultdict
from urllib.parse import parse_qsl, urlsplit

from .verdict import Verdict


def outcomes(seen: Verdict) -> None:
    """With liars, a cheat's payment may be confirmed outside the audit (X16). It still has no confirmed rival."""
    lines = defaultdict(list)
    for id in seen.double_spends.keys() & seen.timing.keys():
        payer, offset, amount = seen.double_spends[id]
        lines[payer].append((offset, offset + amount, id))
    for line in map(sorted, lines.values()):
        rivals = (f"{a[2]} and {b[2]}" for a, b in zip(line, line[1:]) if b[0] < a[1])
        seen.fail("D1", "observers confirm rivals", rivals)
    answers = (event["body"] for event in seen.events["archive"])
    dead = seen.dead | {body["id"]: "an archive" for body in answers if body.get("state") == "dead"}
    alive = (f"{who}: {id}" for id, who in dead.items() if id in seen.timing or id in seen.due)
    seen.fail("D6", "an honest or confirmed payment is called dead", alive)


def wallets(seen: Verdict) -> None:
    """What a wallet calls paid, or a till shows, is in the log with those parties and that amount."""
    if not seen.log:
        return

    def terms(id: str) -> tuple:
        payer, payee, _, amount = seen.log.get(id, [None] * 4)
        return payer, payee, amount

    for command in (c for c in seen.events["command"] if c["arguments"][0] in ("pay", "refund") and not c["code"]):
        asked = dict(zip(command["arguments"][1::2], command["arguments"][2::2]))
        if "--request" in asked:
            uri = urlsplit(asked["--request"])
            asked |= {"--to": uri.path, "--amount": dict(parse_qsl(uri.query))["amount"]}
        payee = asked.get("--to") or terms(asked["--payment"])[0]
        bill = seen.r.accounts[command["wallet"]], payee, int(asked["--amount"])
        if bill not in [terms(line.get("id")) for line in command["lines"]]:
            seen.fail("D6", "a wallet calls a bill paid that is not", [command["arguments"]])
    false = (t["id"] for t in seen.events["taking"] if terms(t["id"]) != (t["payer"], t["payee"], t["amount"]))
    seen.fail("D32", "a till shows other terms than the log", false)


def limits(seen: Verdict) -> None:
    for event in (event for event in seen.events["bank"] if "limit" in event["body"]):
        if int(event["body"]["limit"]) > sum(int(event["body"][key]) for key in ("deposited", "received", "released")):
            seen.fail("D27", "a limit is more than its parts", [f"{event['account'][:16]} at {seen.when(event['at'])}"])
