"""With one validator down, `audit` and `settle --until` take its log from the first archive alone, however far behind that is.

Archive 0 loses its lines to the other nodes. Alice pays Bob while validator 5 restarts, and after that validator 0 is stopped, as
in a rolling upgrade. Never is more than one validator out, and archives 1 and 2 are up and hold every log. Yet:

- A stranger's `audit` of the network leaves the confirmed payment out, prints a `past_perfect` above its timestamp, has nothing under
  `cut_short`, gives no warning and exits with 0. An audit a moment earlier had listed it.
- `settle --until`, with a cut-off just after the payment, writes a statement without it, again with no warning. The same command a
  moment earlier wrote one with it.

Breaks B2 and B11 (an audit confirms every payment that has a receipt, and takes none back), B5 (nothing unlisted lies below a
past-perfect time) and D55 (`--until` holds what a quorum had voted for by then, whenever it is run). With --control, no line is cut."""

from archive_rig import *


def story():
    net = Net()
    lines = lines_of(net, net.archives[0])
    net.start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    alice.paid(bob, 1, "first")
    time.sleep(1)
    CONTROL or [line.cut() for line in lines]

    paid = paid_without(net, net.validators[5], lambda: alice.paid(bob, 777, "rent"))
    row = audit(net)[1].get(paid)
    need(row and row["votes"] == 5, f"the payment should have five votes: {row}")
    votes = call(f"{net.archives[1].http}/v1/payments/{paid}/votes")[1]["votes"]
    cut_off = max(vote["timestamp"] for vote in votes) + 200_000
    first = settle(net, "books-a", "--until", cut_off)
    need(first.code == 0 and int(first.last["positions"][0]["paid"]) == 778, f"settle: {first}")

    net.validators[0].stop(signal.SIGTERM)
    time.sleep(1)
    wrong, rows = [], DIR / "again.jsonl"
    ran = Ran("audit", "--network", net.file, "--json", "--jsonl", rows)
    if ran.code == 0 and paid not in rows.read_text() and ran.last["past_perfect"] > row["timestamp"]:
        wrong.append(
            f"the audit lacks a confirmed payment that is {(ran.last['past_perfect'] - row['timestamp']) / 1e6:.1f} s below "
            f"its past_perfect (cut_short {ran.last['cut_short']}, stderr {ran.err.strip()!r})"
        )
    second = settle(net, "books-b", "--until", cut_off)
    if second.code == 0 and second.last["positions"] != first.last["positions"]:
        wrong.append(
            f"for one cut-off, bank 0 owes 778 in one statement and {second.last['positions'][0]['paid']} in the other "
            f"(stderr {second.err.strip()!r})"
        )
    if wrong:
        raise Bug("; ".join(wrong))
    need(not CONTROL or ran.code == second.code == 0, f"{ran} {second}")
    return "neither left the payment out"


main(story)
