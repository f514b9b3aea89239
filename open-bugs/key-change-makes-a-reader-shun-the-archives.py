"""After a validator's key change, a running reader takes honest archives for forgers, and later never catches up.

Validator 0 changes its key as docs/operations.md says. For those few seconds a reader's HTTP calls fail, though its links are up. The
archives give it records signed with the new key, which it has yet to learn, and it stops asking each of them for records, for good.
It then learns the key, and is up to date. Later it is cut off for longer than the validators keep their logs (lowered here from an hour).
It never confirms another payment, though all three archives are up and have everything, and a new reader gets it all from them.

Breaks B2 and B18 (cutting off a node costs only time, and none hangs for good). With --control, no key is changed."""

from archive_rig import *


class Far:
    file = DIR / "far.toml"


def story():
    net = Net()
    prune_soon(net)
    net.start()
    text, lines = net.file.read_text(), []
    for port, entry in enumerate(net.entries["archives"] + net.entries["gateways"], BASE + 70):
        lines.append(Line(port, entry["http"]))
        text = text.replace(entry["http"], "http://" + lines[-1].address)
    links = []
    for port, entry in enumerate(net.entries["validators"] + net.entries["archives"], BASE + 80):
        links.append(Line(port, entry["address"]))
        text = text.replace(f'"{entry["address"]}"', f'"{links[-1].address}"')
    Far.file.write_text(text)
    reader = Follower(Far, *keys(net))
    need(until(reader.past_perfect, 20), "the reader did not start")

    [line.cut() for line in lines]
    if CONTROL:
        net.validators[0].stop(signal.SIGTERM), restart(net.validators[0])
    else:
        change_key(net, net.validators[0])
    time.sleep(1)
    [line.mend() for line in lines]
    time.sleep(6)
    need(now() - reader.past_perfect() < 2_000_000, "the reader is not up to date")

    [link.cut() for link in links]
    newest = net.validators[1].files()[-1]
    load(net, 300, 42).wait(90)
    need(not newest.exists(), "the validators have not pruned")
    [link.mend() for link in links]
    total, fresh = call(net.archives[0].http + "/v1/status")[1]["confirmed"], Follower(Far, *keys(net))
    need(until(lambda: len(fresh.ids("confirmed")) >= total > 1000, 30, 0.5), "a new reader does not catch up either")
    if not until(lambda: len(reader.ids("confirmed")) >= total, 15, 0.5):
        raise Bug(
            f"15 s after the cut has ended the reader has confirmed {len(reader.ids('confirmed'))} of {total} payments, and its past-perfect time "
            f"is {(now() - reader.past_perfect()) / 1e6:.0f} s old; a new reader has them all"
        )
    return "the reader caught up"


main(story)
