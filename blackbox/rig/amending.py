"""The operators change keys and nodes, as docs/operations.md says. Nobody's network file changes."""

import shutil
import subprocess
from collections.abc import Sequence
from functools import partial
from pathlib import Path

from ..processes import Pid
from ..protocol.network import AMENDED
from . import Node, NotSetUp, Rig, faults, free_ports, wait_until


def command(rig: Rig, *arguments: object, must_succeed: bool = True) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([rig.tallyline, *map(str, arguments)], cwd=rig.folder, capture_output=True, text=True)
    if must_succeed and done.returncode:
        raise NotSetUp(f"{arguments} ends with {done.returncode}: {done.stderr}")
    return done


def enact(rig: Rig, *drafting: object) -> None:
    """Has every validator sign the draft that `tallyline amendment` writes with these arguments, and publishes it."""
    draft = f"draft-{len(list(rig.folder.glob('draft-*')))}.json"
    command(rig, "amendment", *drafting, "--out", draft)
    complete(rig, draft)


def sign(rig: Rig, draft: Path | str) -> None:
    for validator in rig.named("validator"):
        command(rig, "amendment", "sign", "--config", validator.argv[-1], draft)


def complete(rig: Rig, draft: Path | str) -> None:
    sign(rig, draft)
    publish = partial(command, rig, "amendment", "publish", "--network", rig.network, draft)
    if not (rig.may_lack_a_quorum and wait_until(lambda: not publish(must_succeed=False).returncode)):
        publish()
    fetch(rig)


def propose(rig: Rig, *options: object) -> None:
    enact(rig, "propose", "--network", rig.network, *options)


def fetch(rig: Rig) -> Path:
    """Leaves in the record a network file with every amendment, from which the verifier learns the later keys."""
    shutil.copy(rig.network, copy := rig.folder / "fetching.toml")
    command(rig, "amendment", "fetch", "--network", copy)
    return copy.rename(rig.folder.parent / AMENDED)


def draft_a_bank(rig: Rig, name: str) -> Path:
    """Makes its folder, and returns a draft that adds it."""
    place = "--bank", f"127.0.0.1:{free_ports(1)}", "--data", f"../data/{name}", "--one-disk"
    command(rig, "member", "init", "--dir", name, "--name", name, *place)
    adding = "--network", rig.network, "--add", f"{name}/public.toml"
    command(rig, "amendment", "propose", *adding, "--out", draft := rig.folder / f"{name}.json")
    return draft


def key_file(rig: Rig, node: Node | str) -> Path:
    return rig.folder / "keys" / f"{node}.key"


def change_key(rig: Rig, validator: Node, emptied: Sequence[Node] = ()) -> None:
    """The `emptied` nodes lose their disks while it restarts."""
    keys = key_file(rig, validator)
    enact(rig, "new-key", "--config", validator.argv[-1])
    Path(f"{keys}.next").rename(keys)
    nodes = [validator, *(node for node in emptied if node is not validator)]
    faults.kill(rig, nodes, 0.3, "new key", lambda _: rig.wipe(list(emptied)))


def publish_bank_key(rig: Rig, bank: Node, overlap_s: int) -> None:
    """The bank has it from its next start."""
    propose(rig, "--bank-key", bank.index, "--new-keys", "new.key", "--overlap-s", overlap_s)
    (rig.folder / "new.key").rename(key_file(rig, bank))


def start_added(rig: Rig, role: str, index: int, member: Path) -> Node:
    """From the folder that `member init` made, with a network file that has every amendment."""
    shutil.copy(fetch(rig), member / "network.toml")
    node = Node(role, index, Pid(0), [str(rig.tallyline), role, "--config", str(member / f"{role}.toml")], "", "")
    node.http, rig.nodes[str(node)] = f"http://{node.settings()['http']['listen']}", node
    rig.start([node])
    return node
