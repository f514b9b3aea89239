"""An archive that is told to stop within its first tenth of a second sometimes logs `stopped` and then dies of SIGABRT, with no message.

The listener's thread is still shaking hands while the exit tears down the TLS library's random generator.
It is tried for up to 150 s. With `--control` each stop comes once the archive is ready.
"""

import random
import shutil
import signal
import sys
import time

from rig import Bug, run


def main(net):
    net.stop("archive-0")
    stops, deadline = 0, time.monotonic() + 150
    while time.monotonic() < deadline:
        shutil.rmtree(net.data("archive-0") / "index", ignore_errors=True)
        net.start("archive-0", ready="--control" in sys.argv)
        time.sleep(random.uniform(0.005, 0.08))
        (archive := net.children[-1]).terminate()
        code, stops, net.nodes["archive-0"]["pid"] = archive.wait(30), stops + 1, None
        if code not in (0, -signal.SIGTERM):
            raise Bug(f"stop {stops} ended with {code}, after {net.log('archive-0').splitlines()[-1]}")
    return f"{stops} stops were clean"


run(main)
