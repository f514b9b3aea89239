"""On a closed network the checker is a listed auditor, since it has to read every payment."""

import tomllib
from pathlib import Path

from ..journal import SECOND, now
from ..protocol import passes
from ..protocol.network import Network
from ..protocol.signatures import SecretKey
from .http import show_pass

DAY = 86_400 * SECOND


def key_in(file: Path, kind: str) -> SecretKey:
    return SecretKey(bytes.fromhex(tomllib.loads(file.read_text())[kind]))


def become_auditor(network: Network, keys: Path) -> dict[str, str]:
    """Shows its pass to the archives from now on. Returns what its commands need in their environment."""
    if not network.is_closed:
        return {}
    file = (keys / "auditor.key").resolve()
    show_pass(passes.of_member(network, key_in(file, "link"), now() + DAY), network.archives)
    return {"TALLYLINE_KEYS": str(file)}
