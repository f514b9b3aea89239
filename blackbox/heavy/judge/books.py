"""Money in the log and the statements, and what banks and archives answered."""

import base64
import math
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

from ...journal import SECOND
from ...protocol import proof
from ...protocol.account import Account
from ...protocol.payment import pay_back_reference
from ...protocol.wire import decode
from ..rig import call
from .verdict import TREASURIES, Verdict


def money(seen: Verdict) -> None:
    lines = defaultdict(list)
    for id, (payer, _, offset, amount) in seen.log.items():
        lines[payer].append((offset, offset + amount, id))
    for ranges in map(sorted, lines.values()):
        seen.fail(
            "D1",
            "rivals are both confirmed",
            (f"{a[2]} and {b[2]}" for a, b in zip(ranges, ranges[1:]) if b[0] < a[1]),
        )
    seen.fail("D2", "a forgery or overdraft is confirmed", (seen.hopeless - seen.due.keys()) & seen.timing.keys())
    seen.looked["cheats"] = len(seen.cheats) + len(seen.hopeless)
    seen.received, seen.spent, seen.net_positions = Counter(), Counter(), Counter()
    payments = {id: (payer, payee, amount) for id, (payer, payee, _, amount) in seen.log.items()}
    for receipt in (receipt for statement in seen.r.statements for receipt in statement["receipts"]):
        payment = proof.Payment.from_json(seen.r.network, receipt["payment"])
        payments[payment.id] = str(payment.payer), str(payment.payee), payment.amount
    banks = {}
    bank = lambda address: banks.get(address[:7]) or banks.setdefault(address[:7], Account.parse(address).bank)
    for payer, payee, amount in payments.values():
        seen.net_positions[bank(payer)] -= amount
        seen.net_positions[bank(payee)] += amount
        if payer != payee and payer not in TREASURIES:
            seen.received[payee] += amount
            seen.spent[payer] += amount
    stated = Counter()
    for position in (position for statement in seen.r.statements for position in statement["positions"]):
        stated[position["bank"]] += position["net"]
    count, seen.settled = sum(statement["payments"] for statement in seen.r.statements), len(payments)
    seen.stated = payments.keys()
    seen.fail(
        "D25",
        "the statements differ from the log",
        [f"{count} against {len(payments)}"] * (count != len(payments) or stated != seen.net_positions),
    )
    seen.fail("D25", "a payment with a receipt is in no statement", seen.final - payments.keys())
    seen.looked["statements"] = len(seen.r.statements)


def _never_falls(seen: Verdict, promise: str, what: str, answers) -> None:
    """Each answer is (about what, asked, answered, value). A later question may not get a lower value."""
    earlier = defaultdict(list)
    for about, asked, at, value in sorted(answers, key=lambda answer: answer[2]):
        seen.looked[f"{promise} answers"] += 1
        most = next((old for answered, old in reversed(earlier[about]) if answered < asked), value)
        seen.fail(promise, what, [f"{about}: {most}, and at {seen.when(asked)} {value}"] * (value < most))
        earlier[about].append((at, max([value] + [old for _, old in earlier[about][-1:]])))


def _paid_back_by_a_bank(seen: Verdict, id: str, payee: str) -> int:
    page = call(
        "GET", f"{seen.r.network.archives[0]}/v1/payments?reference={pay_back_reference(id, 0).hex()}", timeout_s=10
    )[1]
    found = (
        decode(base64.b64decode(row["payment"]), lambda d: proof.Payment.decode(seen.r.network, d))
        for row in page["payments"]
    )
    return sum(str(back.payer) != payee or bool(back.allowance.signer) for back in found)


def unopened(seen: Verdict) -> None:
    """A pay-back is spent from the address itself. `banks` then finds a balance that still has it."""
    if not seen.r.scenario.unopened or not seen.log:
        return
    for event in (event for event in seen.events["unopened"] if event["id"] in seen.log):
        backs = [row[3] for row in seen.log.values() if row[1] == event["payer"]]
        seen.looked["unopened, and paid back" if backs else "unopened, and kept"] += 1
        seen.fail(
            "D30",
            "a bank paid back twice, or another amount",
            [event["id"]] * (backs not in ([], [event["amount"]])),
        )
        seen.fail(
            "D30",
            "a payment to an account that was never opened did not go back",
            [event["id"]] * (not backs and event["account"] not in seen.r.books),
        )
    sales = [(id, row[1]) for id, row in seen.log.items() if row[1] != row[0] and row[1] in seen.r.accounts.values()]
    seen.looked["payments to open accounts"] = len(sales)
    seen.fail(
        "D30",
        "a bank paid back a payment to an open account",
        (id for id, payee in sales if _paid_back_by_a_bank(seen, id, payee)),
    )


def hidden(seen: Verdict) -> None:
    """X16 ends once a receipt has been handed in."""
    losses = [(name, start) for name, kind, start, *_ in seen.net.away if kind in ("empty_disk", "old_disk")]
    for event in seen.events["hidden"]:
        id, taken = event["id"], event["taken"]
        everywhere = max(taken.values()) if len(taken) == len(seen.r.network.archives) else math.inf
        seen.looked["hidden receipts accepted" if event["accepted"] else "hidden receipts posted"] += 1
        seen.fail("D22", "a good receipt was never taken", [id] * (everywhere == math.inf and not event["accepted"]))
        for answer in (
            a
            for a in seen.events["archive"]
            if a["path"] == f"payments/{id}" and a["asked"] > taken.get(a["archive"], math.inf)
        ):
            # Until every archive has it, one disk may hold the only copy.
            alone = any(
                name == f"archive-{answer['archive']}" and taken[answer["archive"]] < start < everywhere
                for name, start in losses
            )
            if answer["status"] in (200, 404) and not alone:
                seen.looked["D22 answers"] += 1
                seen.fail(
                    "D22",
                    "an archive took back a posted receipt",
                    [f"archive-{answer['archive']} {id[:12]} at {seen.when(answer['asked'])}"]
                    * (answer["body"].get("state") != "confirmed"),
                )
        states = [call("GET", f"{url}/v1/payments/{id}")[1].get("state") for url in seen.r.network.archives]
        seen.fail(
            "B20",
            "an archive ends without a receipt that was handed in",
            [f"{id[:12]}: {states}"] * (set(states) != {"confirmed"}),
        )
        seen.fail(
            "D31",
            "a receipt that was handed in is not credited",
            [id] * (seen.r.bank(event["payee"], path=f"/credits/{id}?issued_at={event['issued_at']}")[0] != 200),
        )
        seen.fail("D25", "a receipt that was handed in is in no statement", [id] * (id not in seen.stated))


def banks(seen: Verdict) -> None:
    # B19: a bank that has lost both its folders may answer with less until it is ready, if it says so.
    restoring = lambda e: any(
        r["bank"] == Account.parse(e["account"]).bank and r["start"] < e["at"] and e["asked"] < r["at"]
        for r in seen.events["restore"]
    )
    answers = (
        e
        for e in seen.events["bank"]
        if e["status"] in (200, 404) and not (e["body"].get("horizon") is not None and restoring(e))
    )
    answers = ((e["account"][:16], e["asked"], e["at"], int(e["body"].get("limit", -1))) for e in answers)
    seen.fail(
        "B18",
        "a bank could not be restored",
        (f"bank-{r['bank']} at {seen.when(r['start'])}" for r in seen.events["restore"] if not r["done"]),
    )
    _never_falls(seen, "D28", "a limit fell", answers)
    seen.deposited = Counter()
    for event in seen.events["deposit"]:
        seen.deposited[event["account"]] += event["amount"]
        seen.fail("B18", "a deposit was never taken", [event["name"]] * (not event["saved"]))
    merchants = [a for a, _ in seen.received.most_common(3000) if Account.parse(a).bank < 2]
    accounts = list({*seen.r.accounts.values(), *merchants, *(event["account"] for event in seen.events["unopened"])})
    with ThreadPoolExecutor(16) as pool:
        bodies = list(pool.map(seen.r.opened, accounts))
    for account, body in zip(accounts, bodies):
        seen.looked["balances reconciled"] += 1
        owed = {"deposited": str(seen.deposited[account]), "received": str(seen.received[account])}
        # The load signs its own allowances, so its accounts may have paid more than they got.
        owed["balance"] = str(max(0, seen.deposited[account] + seen.received[account] - seen.spent[account]))
        if seen.log and {key: body.get(key) for key in owed} != owed:
            seen.fail(
                "D27",
                "a bank's totals are wrong at the end",
                [f"{account[:16]} is owed {owed}, and has { {key: body.get(key) for key in (*owed, 'code')} }"],
            )
    for bank in (0, 1):
        out = seen.outages + seen.no_archive + seen.times_with(lambda out: f"bank-{bank}" in out)
        credits = [e for e in seen.events["credit"] if e["bank"] == bank and seen.is_timed(e["paid"], out)]
        seen.looked["credits timed"] += len(credits)
        # It is asked at growing intervals, so the answer before the last came at five sixths of the time.
        late = [e for e in credits if e["at"] - e["paid"] > 1.25 * SECOND or e["refused"] - e["paid"] > SECOND]
        seen.fail_late("D29", f"bank {bank} took over 1 s to credit", [(e["at"] - e["paid"], e["paid"]) for e in late])


def archives(seen: Verdict) -> None:
    answers = []
    for event in seen.events["archive"]:
        about, body = f"archive-{event['archive']} {event['path'][:21]}", event["body"]
        if event["status"] not in (200, 404) or body.get("horizon") or body.get("ready") is False:
            continue
        if event["path"] == "status":
            values = {"confirmed": body["confirmed"], "past_perfect": body["past_perfect"]}
        elif event["path"] == "positions":
            values = {"paid": sum(int(bank["paid"]) for bank in body["banks"])}
        else:
            values = {"is confirmed": body.get("state") == "confirmed"}
            if body.get("state") == "confirmed":
                seen.fail(
                    "B3",
                    "an archive's timestamp lies outside somebody's range",
                    [about] * (not seen.timing[body["id"]][2] <= body["timestamp"] <= seen.timing[body["id"]][3]),
                )
        answers += [(f"{about} {key}", event["asked"], event["at"], value) for key, value in values.items()]
    _never_falls(seen, "D21", "an archive answers with less than before", answers)
    for last in seen.events["last"] if seen.log else ():
        net = Counter({bank["bank"]: int(bank["net"]) for bank in last["positions"].get("banks", [])})
        count = last["status"].get("confirmed", 0)
        wrong = (
            count < len(seen.final)
            if seen.liars
            else count != len(seen.final) or (net != seen.net_positions and seen.settled == count)
        )
        seen.fail(
            "B2",
            "an archive ends with other payments than are confirmed",
            [f"archive-{last['archive']} has {count} of {len(seen.final)}"] * wrong,
        )
