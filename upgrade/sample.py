"""Copies of the samples, for today's programs to upgrade."""

import json
import os
import random
import re
import shutil
import socket
import subprocess
import tempfile
from functools import cache
from pathlib import Path

from upgrade.devnet import PATIENCE_S, Devnet, Json

HERE = Path(__file__).parent
PROGRAM = Path(os.environ.get("TALLYLINE_BIN", HERE.parent / "target/debug")).resolve() / "tallyline"
# A sample's nodes take up to 63, and the rest are for nodes that a test adds.
PORTS = 66
# A sample goes by its format. "2b" is format 2 as 71bb985d wrote it.
Name = int | str


@cache
def workshop() -> tempfile.TemporaryDirectory[str]:
    """Holds the samples as they were, and the library that kills a program."""
    folder = tempfile.TemporaryDirectory(prefix="tallyline-upgrade-")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", f"{folder.name}/kill.so", HERE / "kill.c", "-ldl"], check=True)
    return folder


@cache
def unpacked(format: Name) -> Path:
    folder = Path(workshop().name, f"format{format}")
    if fresh := os.environ.get(f"FORMAT{format}"):
        shutil.copytree(fresh, folder)
    else:
        folder.mkdir()
        subprocess.run(["tar", "--no-same-owner", "-xf", HERE / f"format{format}.tar.xz", "-C", folder], check=True)
    return folder


def original(format: Name = 1) -> Path:
    return unpacked(format)


def facts(format: Name = 1) -> Json:
    return dict(json.loads((original(format) / "facts.json").read_text()))


def is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True


def copy(format: Name = 1) -> Devnet:
    """A copy whose nodes are on free ports."""
    folder = Path(tempfile.mkdtemp(dir=workshop().name), "net")
    shutil.copytree(original(format), folder)
    plan = json.loads((folder / "plan.json").read_text())
    # Other tests, which may run meanwhile, take ports from 10,000 up.
    lowest = int(os.environ.get("LOWEST_PORT", "9300"))
    bases = random.sample(range(lowest, lowest + 10 * PORTS, PORTS), 10)
    base = next(base for base in bases if all(is_free(port) for port in range(base, base + PORTS)))
    shift = base - plan["base_port"]
    for path in [folder / "network.toml", *folder.glob("config/*")]:
        path.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + shift), path.read_text()))
    (folder / "plan.json").write_text(json.dumps(plan | {"base_port": base}))
    return Devnet(PROGRAM, folder, base)


def migrate_until(net: Devnet, step: int) -> bool:
    """Kills `migrate --dir` at that sync or rename. Says whether it ended by itself first."""
    killer = os.environ | {"LD_PRELOAD": f"{workshop().name}/kill.so", "KILL_AT": str(step)}
    line = [str(PROGRAM), "migrate", "--dir", str(net.folder)]
    ran = subprocess.run(line, env=killer, capture_output=True, text=True, timeout=PATIENCE_S)
    if ran.returncode not in (0, -9):
        raise RuntimeError(f"migrate ended with {ran.returncode} before step {step}: {ran.stderr}")
    return ran.returncode == 0


def files(folder: Path) -> dict[str, bytes]:
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}
