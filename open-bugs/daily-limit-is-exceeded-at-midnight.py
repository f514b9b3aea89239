"""Three validators' clocks are 2 s slow, and never more than one validator is paused. At midnight the bank begins a new day, while payments
are still dated in the old one. It counts each of those for yesterday, whose total it never checks, and at once signs a whole daily limit
more. So a plain wallet pays its daily limit again and again, for as long as the clocks disagree about the day.

That breaks D65 (an account pays at most its daily limit), with the clock skew that the brief and B15 allow.
It needs libfaketime, to bring midnight near. `--control` has every clock right."""

from bank_rig import *

LIMIT = 10_000


def story():
    library = need(next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1"), None), "no libfaketime")
    net, midnight = Net(), int(time.time()) + 25
    ahead = 86400 + -midnight % 86400
    os.environ.update(LD_PRELOAD=str(library), FAKETIME=f"+{ahead}", FAKETIME_DONT_FAKE_MONOTONIC="1")
    for node in [] if CONTROL else net.validators[:3]:
        node.start = lambda node=node: Node.start(node, ["env", f"FAKETIME=+{ahead - 2}"])
    net.start()
    alice, shop = Wallet(net, "alice", 0, 100 * LIMIT), Wallet(net, "shop", 1)
    net.validators[0].kid.send_signal(signal.SIGSTOP)
    need(insist(alice, "/daily-limit", {"amount": str(LIMIT)})[0] == 200, "no limit")
    net.validators[0].kid.send_signal(signal.SIGCONT)
    phone, count = Served(alice, BASE + 90), 0
    need(time.time() < midnight - 5, "the set-up took too long")
    time.sleep(midnight - 3 - time.time())
    net.validators[5].kid.send_signal(signal.SIGSTOP)
    while time.time() < midnight + 6:
        count += phone.pay(shop, LIMIT, f"bill {count}")[0] == 200
    time.sleep(2)
    days = {}
    for event in events(net.banks[0])[0]:
        if event["kind"] == "payment":
            day = time.strftime("%F", time.gmtime(event["timestamp"] / 1e6))
            days[day] = days.get(day, 0) + int(event["amount"])
    need(count, "nothing was paid")
    if sum(days.values()) > 2 * LIMIT:
        raise Bug(f"with a daily limit of {LIMIT}, the account paid {sum(days.values())} in two days: {days}")
    return days


main(story)
