"""D46. On a machine with no trusted certificates, `status` aborts, although this network has no HTTPS. With `--control` it has the system's."""

import sys

from rig import TALLYLINE, Bug, run


def main(net):
    bare = [] if "--control" in sys.argv else ["SSL_CERT_FILE=/nonexistent", "SSL_CERT_DIR=/nonexistent"]
    code, _, errors = net.command(["env", "RUST_BACKTRACE=0", *bare, TALLYLINE, "status", "--network", net.dir / "network.toml"])
    if code < 0:
        raise Bug(f"status dies of signal {-code}: {' '.join(errors.split())[:250]}")
    return f"status exits with {code}"


run(main)
