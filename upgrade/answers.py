"""Questions about the sample of format 2, to which every later release must give the answers that it gave."""

from functools import partial

from upgrade.devnet import Devnet, Json, ask, until

# These wallets have no payment on its way when the sample stops.
AT_REST = ("alice", "bob", "cancels", "new-key")
# The pending payment moves money between the first two, and a new day raises the limit of the third.
MOVING = ("waits", "landlord", "limited")
# Payments that bob's till shows.
TAKINGS = 12


def only_id(payments: list[Json]) -> object:
    return payments[0]["id"] if len(payments) == 1 else None


def answers(net: Devnet, facts: Json) -> Json:
    found: Json = {}
    moving = [facts["accounts"][name] for name in MOVING]
    for name in AT_REST:
        found[f"{name}: balance"] = net.wallet(name, "wallet", "balance")
        found[f"{name}: list"] = net.wallet(name, "wallet", "list")
    for name in ("bob", "counter"):
        found[f"{name}: takings"] = net.wallet(name, "wallet", "watch", "--count", TAKINGS)
    for label in ("sold", "expired", "open"):
        lines = net.wallet("bob", "request", "--amount", 500, "--reference", label)
        # The recorded answers name a sale's payment, which is now the only one in a list.
        found[f"request {label}"] = [{"id": only_id(it.get("payments", []))} | it for it in lines]
    for bank, name in enumerate(("alice", "bob")):
        period = f"statement?from=0&to={facts['until']}"
        for path in (period, f"accounts/{facts['accounts'][name]}/{period}"):
            found[f"bank {bank}: {path}"] = net.ask_bank(bank, path)
        events, accounts = (net.ask_bank(bank, it)[it] for it in ("events", "accounts"))
        found[f"bank {bank}: events"] = [it for it in events if it["reference"] != "pending"]
        found[f"bank {bank}: accounts"] = [it for it in accounts if it["account"] not in moving]
    for index, archive in enumerate(net.of("archive")):
        paths = [f"payments/{id}" for id in (facts["bill"]["id"], *facts["split"])]
        for path in (*paths, f"accounts/{facts['accounts']['alice']}/payments"):
            url = f"{archive['http']}/v1/{path}"
            found[f"archive {index}: {path}"] = until(url, partial(ask, url))
    return found
