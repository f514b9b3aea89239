"""B19, B8: an archive on an empty disk tells a starting validator that it has no newer seal, before it has caught up, and counts towards the majority.
Archives 0 and 2 (a majority) hold the validator's newest seals. After a power cut its two disks are old, archive 2 is still off, and archive 0 is empty.
--control: archive 0 keeps its disk. --absent: archive 0 stays off (the validator must wait)."""

from core_rig import *


def story():
    net = Members().start()
    v, w, (a0, a1, a2) = net.validators[5], net.witnesses[5], net.archives
    a1.stop(signal.SIGTERM), time.sleep(1)
    v.stop(), w.stop()
    [shutil.copytree(it.data, DIR / f"old-{it.name}") for it in (v, w)]
    w.start(), v.start(), need(until(v.ready, 30), v.why()), time.sleep(2)
    id, body = Payer(net).sign(0, 5)
    need(call(net.gateways[0].http + "/v1/payments", "POST", body)[0] == 200, "not paid")
    need(
        until(lambda: all(call(f"{a.http}/v1/payments/{id}")[1].get("votes") == 6 for a in (a0, a2)), 10),
        "two archives should hold six votes",
    )
    time.sleep(2)
    [it.stop() for it in net.all if it.lives()]
    for it in (v, w):
        shutil.rmtree(it.data), shutil.copytree(DIR / f"old-{it.name}", it.data)
    CONTROL or empty(a0.data)
    [it.start() for it in [a1] + [a0] * ("--absent" not in sys.argv)]
    time.sleep(2), w.start(), v.start()
    signs = until(lambda: not v.lives() or metric(v, "validator_seals") or v.ready(), 12) and v.lives()
    said = f"{v.why()}; {a0.why() if a0.lives() else ''}"
    if signs:
        time.sleep(3)
        a2.start(), [it.start() for it in net.witnesses[:5] + net.validators[:5]]
        token = must("pass", "--network", net.file, "--keys", DIR / "m00/auditor.key", "--json").last["pass"]
        time.sleep(8)
        raise Bug(
            f"the validator signs again: {said}. Evidence: {[str(call(a.http + '/v1/evidence', token=token))[:200] for a in net.archives]}"
        )
    return said


main(story)
