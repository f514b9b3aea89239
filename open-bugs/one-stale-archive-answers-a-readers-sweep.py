"""B2, A8 again: `follow`, resumed as its help says, never confirms a payment. The reader counts denials and not deniers, so one cut-off archive
that answers three times ends the sweep before the two sound archives, whose lines take 0.5 s, have been asked. Never is more than
one validator out. --control: no archive is cut off."""

from archive_rig import *


def story():
    net = Net()
    lines = lines_of(net, net.archives[0])
    net.start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    alice.view = without_archive(net, 0)
    CONTROL or [line.cut() for line in lines]
    paid = paid_without(net, net.validators[5], lambda: alice.paid(bob, 777, "rent"))
    time.sleep(32)
    net.validators[0].stop(signal.SIGTERM)
    text = net.file.read_text()
    for port, entry in enumerate(net.entries["archives"][1:], BASE + 90):
        text = text.replace(f'"{entry["address"]}"', f'"{relay(port, entry["address"], 0.5)}"')
    net.file = DIR / "reader.toml"
    net.file.write_text(text)

    stop_from = now() - 1_000_000
    first = Follower(net, *keys(net), stop_at=lambda it: it["event"] == "past_perfect" and it["timestamp"] > stop_from)
    need(until(lambda: first.kid.poll() is not None, 30), "the reader did not catch up")
    first.stop()
    second = Follower(net, *keys(net), "--from", first.past_perfect())
    restart(net.validators[0])
    later = alice.paid(bob, 1, "later")["id"]
    need(until(lambda: later in second.ids("confirmed"), 20), "the second reader does not work")
    if not until(lambda: any(paid in run.ids("confirmed", "earlier") for run in (first, second)), 15):
        said = [event["event"] for run in (first, second) for event in run.events if event.get("id") == paid]
        raise Bug(f"neither run confirms a payment that has a receipt; all that they say of it is {said}")
    return "the payment was confirmed"


main(story)
