"""D21, D46. An archive's disk hangs. It stores nothing more, but it stays ready, and its lag gauges keep their last values, so no rule of
deploy/prometheus/alerts.yml can fire. With --control three validators stop instead, and the gauge rises.
"""

import json
import random
import signal
import subprocess
import sys
import time

from rig.network import FOLDER, Bug, Net, call, main, tallyline, until
from rig.people import Operator, Passer


def story() -> str:
    net, rng = Net().start(), random.Random(1)
    archive, library, switch = net.archives[0], FOLDER / "hung_disk.so", FOLDER / "hung"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "reproductions/money/hung_disk.c"], check=True)
    archive.stop(signal.SIGTERM)
    archive.start(LD_PRELOAD=str(library), HUNG_WHILE=str(switch)).expect_ready()
    shop, payer = (Passer(net, Operator(net.banks[0])) for _ in range(2))
    lag = lambda: archive.metric("archive_past_perfect_lag_ms")
    if not until(lambda: (lag() or 1e9) < 3000, 120):
        raise RuntimeError("the archive does not keep up")

    if "--control" in sys.argv:
        for validator in net.validators[:3]:
            validator.stop()
    else:
        switch.touch()
        payer.pay(rng, shop.account)
    time.sleep(30)
    if (shown := lag()) is not None and (shown <= 5000 or ("--control" not in sys.argv and archive.is_ready())):
        status = call("GET", f"{archive.http}/v1/status")[1]
        behind = (status["now"] - status["past_perfect"]) // 10**6 if "now" in status else "?"
        rows = json.loads(tallyline("status", "--network", net.file, "--json").stdout)["nodes"]
        row = next(it["ready"] for it in rows if (it["role"], it["index"]) == ("archive", 0))
        raise Bug(f"of an archive that is {behind} s behind, `status` says that ready is {row}, and the gauge of ArchiveBehind says {shown:.0f} ms")
    said = f"the gauge of ArchiveBehind says {shown} ms, and ready is {archive.is_ready()}"
    switch.unlink(missing_ok=True)
    if "--control" not in sys.argv and not until(archive.is_ready, 120):
        raise Bug("the archive is not ready again once its disk works")
    return said


main(story)
