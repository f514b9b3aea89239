"""One lying validator with a long log makes every `audit` from an honest archive fail, and has the archive blamed.

It pads its log as fast as archives read it. An auditor on a link of 400 kB a second then needs far longer for that log than for
the others, so the deadline for stragglers ends it. That is taken for the archive's fault.
"""

from rig import *

RECORDS = 60


async def scenario(net):
    liar = await Liar(net).start()
    await net.start(without=Liar.NODES)
    await net.pay(payment := Customer(net).payment())
    liar.stamp(bundle := Bundle([payment]))
    for _ in range(RECORDS):
        liar.seal([Stamp(bundle.root, b"\xff" * 128)] * 1024)
    end, link = len(liar.records), await net.connect("archive-0")
    while True:
        link.send(b"\0\5")
        answer = await link.receive()
        if len(answer) > 2 and Seal.decode(Decoder(answer[2:])).sequence >= end:
            break
        await asyncio.sleep(0.5)

    far = await net.detour(["archive-0"], bytes_per_s=400_000)
    status, out, errors = await net.run("audit", "--from", "archive-0", "--json", network=far, seconds=70)
    assert status is not None, "the audit did not end"
    if status != 0:
        raise Bug(f"an audit from an honest archive failed: {errors.strip().splitlines()[-1]}")
    assert [flaw["validator"] for flaw in json.loads(out)["cut_short"]] == [5], out
    return "the audit cut the liar's log short, and said so"


main(scenario)
