"""D18, D15, D16: one sector of an old entry gives EIO. The other copy is whole, yet the node stops, and again at every start.
--witness: the same for a witness. --control: the sector is zeroed instead, and is repaired."""

from disk_rig import *


def story():
    net = Members(gateways=1)
    v, w = net.validators[5], net.witnesses[5]
    w.set(segment_kib=16), v.config.write_text(v.config.read_text() + "\n[tuning]\nsegment_kib = 16\n")
    net.start()
    n = w if "--witness" in sys.argv else v
    need(
        until(
            lambda: (
                call(net.gateways[0].http + "/v1/payments", "POST", Payer(net).sign(0, 5)[1]) and len(n.files()) > 3
            ),
            60,
            0,
        ),
        "no old file",
    )
    n.stop()
    d, file = Disk("d"), n.files()[1]
    if CONTROL:
        with file.open("r+b") as f:
            f.seek(8192), f.write(bytes(512))
    else:
        d.set(3, file, 8192)
    said = []
    for _ in range(3):
        n.start(d.prefix), until(lambda: not n.lives(), 10)
        if n.lives() and until(n.ready, 10):
            return n.why() + str([line[-120:] for line in n.said().splitlines() if "damaged" in line][:1])
        said.append(n.why()), n.lives() and n.stop()
    raise Bug(f"three starts failed: {said[-1]}")


main(story)
