"""A seat passes to a new operator, as docs/operations.md says."""

import shutil
import subprocess
from dataclasses import replace
from pathlib import Path
from urllib.parse import urlsplit

from ..processes import Pid
from . import Node, NotSetUp, Rig, amending, free_ports, wait_until


class Handover:
    """The newcomer makes its keys. Its nodes will run on the machines of the holder's, with other ports and folders."""

    def __init__(self, rig: Rig, seat: int, name: str) -> None:
        self.rig, self.name, self.member = rig, name, rig.folder / name
        self.nodes = rig.named("validator", seat) + rig.named("witness", seat)
        self.leaver, self.leavers_witness = (replace(node) for node in self.nodes)
        self.data = rig.folder / "data" / name / "validator"
        hosts, port = [urlsplit(node.http).hostname or "" for node in self.nodes], free_ports(4)
        places = f"--validator={hosts[0]}:{port}", f"--witness={hosts[1]}:{port + 2}", f"--data={self.data.parent}"
        amending.command(rig, "member", "init", "--dir", self.member, "--name", name, *places)
        for node, host in zip(self.nodes, hosts):
            config = self.config(node)
            config.write_text(config.read_text().replace("0.0.0.0", host).replace("127.0.0.1", host))

    def config(self, node: Node) -> Path:
        return self.member / f"{node.role}.toml"

    def draft(self) -> Path:
        options = "--config", self.leaver.argv[-1], "--to", self.member / "public.toml"
        amending.command(self.rig, "amendment", "hand-over", *options, "--out", draft := self.member / "draft.json")
        return draft

    def await_halt(self) -> None:
        if not wait_until(lambda: not self.nodes[0].is_alive(), 300):
            raise NotSetUp(f"{self.leaver} does not halt")

    def take_over(self, *layers: Path | str) -> subprocess.CompletedProcess[str]:
        """The newcomer's folder is a copy of the first of these, with the others' files over it."""
        shutil.rmtree(self.data, ignore_errors=True)
        for layer in layers:
            shutil.copytree(layer, self.data, dirs_exist_ok=True)
        shutil.copy(amending.fetch(self.rig), self.member / "network.toml")
        config = self.config(self.leaver)
        return amending.command(self.rig, "validator", "--config", config, "--take-over", must_succeed=False)

    def start(self, copies_for_witness: bool) -> None:
        """From now on the seat's nodes are the newcomer's."""
        amending.command(self.rig, "member", "check", "--dir", self.member)
        if copies_for_witness:
            shutil.copytree(self.data, self.data.with_name("witness"))
        self.rig.kill(self.nodes)
        for node in self.nodes:
            node.argv, node.pid = [*node.argv[:-1], str(self.config(node))], Pid(0)
            node.data, node.http = str(self.data.with_name(node.role)), f"http://{node.settings()['http']['listen']}"
        self.rig.start(self.nodes)

    def carry_out(self, copies_for_witness: bool) -> None:
        amending.complete(self.rig, self.draft())
        self.await_halt()
        if (taken := self.take_over(self.leaver.data)).returncode:
            raise NotSetUp(f"{self.name} cannot take over: {taken.stderr}")
        self.start(copies_for_witness)
