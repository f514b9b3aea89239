"""What must never happen: a validator calling another, and a secret in a log."""

import asyncio
import base64
import re
import socket
import subprocess
import threading
import tomllib
from pathlib import Path

from ..record.http import text
from . import PATIENCE_S, Rig

SECRET = re.compile(r'^(?:\w+ = ")?([0-9a-f]{64})', re.MULTILINE)
OUTPUTS = ("*.log", "*.jsonl", "*.json", "net/logs/*")


def tripwires(rig: Rig) -> dict[str, str]:
    """Edits for the validators' own network file, after which each can find the others only at a tripwire."""

    def watch(wire: socket.socket, address: str) -> None:
        while True:
            wire.accept()[0].close()
            rig.journal.write("tripped", address=address)

    edits = {}
    for validator in tomllib.loads(rig.network.read_text())["validators"]:
        for address in filter(None, (validator["address"], validator.get("http", "").removeprefix("http://"))):
            wire = socket.create_server(("127.0.0.1", 0))
            threading.Thread(target=watch, args=(wire, address), daemon=True).start()
            edits[f'{address}"'] = f'127.0.0.1:{wire.getsockname()[1]}"'
    return edits


def _spoil_key_files(rig: Rig) -> None:
    """A parser that quotes the line at fault would print the secret."""
    for node in (node for node in rig.nodes.values() if node.index == 0):
        keys = rig.folder / "keys" / f"{node}.key"
        spoiled = keys.with_suffix(".spoiled")
        spoiled.touch(0o600)
        for old, new in (('"\n', "\n"), ('"\n', 'x"\n'), (" = ", "s = ")):
            spoiled.write_text(keys.read_text().replace(old, new))
            config = rig.folder / "config" / "spoiled.toml"
            settings = Path(node.argv[-1]).read_text().replace(keys.name, spoiled.name)
            config.write_text(settings.replace("/data/", "/data/spoiled-"))
            rig.spawn("spoiled-keys", [rig.tallyline, node.role, "--config", config]).wait(PATIENCE_S)


def leaks(secrets: dict[str, str], outputs: list[Path]) -> list[str]:
    """Looks for the start of each secret in hex, in base64, and as a list of bytes."""
    owners = {}
    for secret, owner in secrets.items():
        start = bytes.fromhex(secret)[:12]
        forms = [start.hex(), start.hex().upper(), base64.b64encode(start).decode(), str(list(start))[1:-1]]
        owners |= dict.fromkeys(forms, owner)
    argv = ["grep", "--text", "--fixed-strings", "--only-matching", "--with-filename", "--file=-", *outputs]
    search = subprocess.run(argv, input="\n".join(owners), capture_output=True, text=True)
    if search.returncode > 1:
        raise RuntimeError(search.stderr)
    found = (line.rpartition(":") for line in search.stdout.splitlines())
    return sorted({f"{owners[form]} in {Path(file).name}" for file, _, form in found})


def look_for_secrets(rig: Rig) -> None:
    """Nodes' keys, banks' tokens, wallets' keys and passes, in all that nodes, wallets, readers and servers said."""
    _spoil_key_files(rig)
    record = rig.folder.parent
    metrics = [asyncio.run(text(f"{node.http}/metrics")) for node in rig.nodes.values()]
    (rig.folder / "logs" / "metrics.txt").write_text("".join(metrics))
    files = [*rig.folder.glob("keys/*.key"), *rig.folder.glob("keys/*.token"), *record.glob("**/key.toml")]
    secrets = {secret: str(f.relative_to(record)) for f in files for secret in SECRET.findall(f.read_text())}
    outputs = [file for pattern in OUTPUTS for file in record.glob(pattern)]
    passes = [f"a pass in {file.name}" for file in outputs if b"tlpass." in file.read_bytes()]
    rig.journal.write("secrets", secrets=len(secrets), outputs=len(outputs), leaks=leaks(secrets, outputs) + passes)
