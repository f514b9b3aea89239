"""The product's own wallets and tills: bills, takings, requests and refunds."""

import base64
from collections import Counter, defaultdict

from ...protocol import proof
from ...protocol.wire import decode
from ..rig import call
from .verdict import TREASURIES, Verdict


def bills_and_requests(seen: Verdict) -> None:
    if not seen.log:
        return
    commands, accounts = [c for c in seen.events["command"] if "wallet" in c], seen.r.accounts
    for command in commands:
        seen.fail(
            "B18",
            "a command crashed",
            [f"{command['arguments']}: {command['error']}"] * (command["code"] not in (0, 1, -9)),
        )
        if command.get("step") == "balance":
            account, line = accounts[command["wallet"]], (command["lines"] or [command["error"]])[0]
            expected = seen.deposited[account] + seen.received[account] - seen.spent[account]
            seen.fail(
                "D38",
                "a wallet's balance is wrong at the end",
                [f"{command['wallet']} has {line}, not {expected}"]
                * (command["code"] or line["spendable"] != expected),
            )
    bills = defaultdict(list)
    for name, account in accounts.items():
        for payment in _outgoing(seen, account):
            bills[name, str(payment.payee), payment.reference].append(payment)
    seen.looked["wallets' bills"] = len(bills)
    seen.fail(
        "D3",
        "a bill was paid twice",
        (f"{bill}: {len(paid)}" for bill, paid in bills.items() if len(paid) > 1 and bill[1] != accounts[bill[0]]),
    )
    seen.looked["snapshots put back"] = len(seen.events["rolled back"])
    seen.fail(
        "D23",
        "an account's history differs from the audit",
        {p.id for paid in bills.values() for p in paid}
        ^ {id for id, row in seen.log.items() if row[0] in set(accounts.values())},
    )
    last = {(c["wallet"], *c["arguments"]): c for c in commands if c.get("bill") and not c.get("killed")}
    seen.fail(
        "B7",
        "a wallet never paid a bill",
        (f"{c['wallet']}: {c['lines']} {c['error']}" for c in last.values() if c["code"]),
    )
    backs = defaultdict(list)
    for payment in (p for paid in bills.values() for p in paid if p.pays_back):
        backs[payment.pays_back.id].append(payment)
    seen.looked["pay-backs and refunds"] = sum(map(len, backs.values()))
    seen.fail(
        "D34",
        "more went back than was paid",
        (id for id, back in backs.items() if sum(p.amount for p in back) > seen.log[id][3]),
    )
    for shop in (name for name in accounts if name.startswith("shop-")):
        shown = Counter(event["id"] for event in seen.events["taking"] if event["wallet"] == shop)
        real = Counter(id for id, row in seen.log.items() if row[1] == accounts[shop] != row[0] not in TREASURIES)
        seen.looked["takings"] += len(real)
        seen.fail(
            "D32",
            "a till did not show each payment once",
            (f"{shop}: {id[:12]} {shown[id]} times" for id in (shown - real) + (real - shown)),
        )
    _requests(seen, commands, bills, backs)


def _requests(seen: Verdict, commands: list[dict], bills: dict, backs: dict) -> None:
    def has_gone_back(id: str) -> bool:
        return sum(back.amount for back in backs[id]) == seen.log[id][3]

    outcomes = {}
    for line in (line for c in commands if c.get("request") for line in c["lines"] if "state" in line):
        key, outcome = (line["payee"], line["reference"].encode()), (line["state"], line["id"])
        before = outcomes.get(key, ("open", None))
        # Of two right payments it may come to name the other, but only if one of them goes back.
        is_exchanged = before[0] == outcome[0] == "paid" and any(map(has_gone_back, (before[1], outcome[1])))
        if before not in (outcome, ("open", None)) and not is_exchanged:
            seen.fail("D33", "a request's outcome changed", [f"{key}: {before}, {outcome}"])
        outcomes[key] = outcome
    seen.looked["requests"] = len(outcomes)
    seen.fail("D33", "a request never ended", (key for key, (state, _) in outcomes.items() if state == "open"))
    for (_, *key), paid in bills.items():
        for payment in paid if tuple(key) in outcomes else ():
            kept = outcomes[tuple(key)][1] == payment.id
            # Of one that paid no request, a refund may have returned a part already.
            returned = sum(back.amount for back in backs[payment.id] if back.pays_back.number == 0 or not kept)
            if returned != payment.amount * (not kept):
                seen.fail("D33", "money was both kept and returned, or neither", [f"{key[1]}: {payment.id[:12]}"])


def _outgoing(seen: Verdict, account: str):
    cursor = ""
    while cursor is not None:
        page = call("GET", f"{seen.r.network.archives[0]}/v1/accounts/{account}/payments?direction=outgoing{cursor}")[1]
        for row in (row for row in page.get("payments", []) if row["state"] == "confirmed"):
            yield decode(base64.b64decode(row["payment"]), lambda d: proof.Payment.decode(seen.r.network, d))
        cursor = page.get("next") and f"&cursor={page['next']}"
