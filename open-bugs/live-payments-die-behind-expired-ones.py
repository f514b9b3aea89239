"""After an outage, payments that could still be confirmed wait behind those that have expired, and so expire too.

It is `deadline-outage` of bench/one-machine.sh, made small. Payments have 5 s to live, and come at 200 a second. Two of six validators
are down for 20 s, and early in that time a rush leaves 160,000 payments, which all expire before the quorum is back. The courier and the
gateway have one backlog for both kinds, served in the order of the retry timers. So the few hundred live payments, a tenth of a
second's work, die seconds after new payments are being confirmed again, while the room goes to proofs of death.

Breaks B7 (beyond f, confirmation is only delayed, and a retry before the deadline confirms) and B6. With --control there is no rush."""

from stress_rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # On 32 cores the bug does not show.

MARGIN = 2


def story():
    net, rush = Net().start(), [] if CONTROL else ["--scale", "3..13=80"]
    load = Load(
        net,
        "--rate",
        200,
        *rush,
        "--seconds",
        30,
        "--within-s",
        5,
        "--shape",
        "new-payers",
        "--standalone-percent",
        0,
        lead=12,
    )
    load.at(2), [it.stop() for it in net.validators[:2]]
    load.at(22), [it.start() for it in net.validators[:2]]
    payments = load.payments()
    back = min(
        need(
            [it["at"] for it in payments if it.get("end") == "receipt" and it["due"] > 22],
            "the quorum did not come back",
        )
    )
    live = need([it for it in payments if it["due"] < back and it["deadline"] > back + MARGIN], "no payment was live")
    if lost := [it["deadline"] - back for it in live if it.get("end") != "receipt"]:
        raise Bug(
            f"{len(lost)} of {len(live)} payments died that had {MARGIN} to {max(lost):.1f} s left when the quorum was confirming again"
        )
    return f"all {len(live)} were confirmed, within {max(it['at'] for it in live) - back:.1f} s of the quorum's return"


main(story)
