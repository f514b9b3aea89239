"""Faults that strike at set times, side by side. Each node's part in each goes in the journal."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import socket
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from ..journal import ABSENT, LIES, SECOND, indexes, now, sleep_until
from . import Node, Rig, packets, wait_until
from .planned import PAIR

# Only `tallyline-lab host` can do these, so with any of them it runs the validators and witnesses.
HOSTED = LIES | {"power_loss", "cut", "slow", "slow_disk", "skew"}
# A node that is held up by no more than this, or loses no more of its packets, lags. It is not out.
LAG_MS, LAG_PERCENT = 700, 2


@dataclass
class Fault:
    at_s: float
    for_s: float
    kind: str
    nodes: list[str]
    more: dict[str, Any] = field(default_factory=dict)

    def is_lag(self) -> bool:
        delay_ms = self.more.get("delay_ms", self.for_s * 1000 if self.kind == "pause" else 1000)
        return bool(delay_ms <= LAG_MS or self.more.get("percent", 100) <= LAG_PERCENT)


def for_the_host(faults: list[Fault]) -> list[dict[str, Any]]:
    """What it is to do to validators and witnesses, or nothing if the rig can do it all."""
    schedule = []
    for fault in (it for it in faults if it.kind != "loss"):
        whom = {"validators": indexes(fault.nodes, "validator"), "witnesses": indexes(fault.nodes, "witness")}
        if any(whom.values()):
            when = {"at_s": fault.at_s, "for_s": fault.for_s, "kind": fault.kind}
            schedule.append(when | {role: sorted(own) for role, own in whom.items()} | fault.more)
    return schedule * any(fault.kind in HOSTED for fault in faults)


class Schedule:
    def __init__(self, rig: Rig, zero: int) -> None:
        self.rig, self.zero = rig, zero
        for host in rig.hosts:
            assert host.stdin
            host.stdin.write(f"{zero // SECOND}\n".encode())
            host.stdin.flush()

    def carry_out(self, fault: Fault) -> None:
        """Returns once its nodes are back."""
        {"chaos": self._chaos, "disks_in_turn": self._disks_in_turn}.get(fault.kind, self._once)(fault)

    def _time(self, seconds: float) -> float:
        return self.zero + seconds * SECOND

    def _nodes(self, fault: Fault) -> list[Node]:
        return [self.rig.nodes[name] for name in fault.nodes]

    def _folder(self, node: Node, which: str) -> Path:
        return self.rig.folder / which / str(node)

    def _once(self, fault: Fault) -> None:
        rig, nodes, kind, which = self.rig, self._nodes(fault), fault.kind, fault.more.get("folder", "data")
        own = [node for node in nodes if not (rig.hosts and node.role in PAIR) and kind != "loss"]
        folders = [self._folder(node, it) for node in own for it in ("data", "mirrors") if which in (it, "both")]
        if kind == "old_disk" and own:
            sleep_until(self._time(fault.more["snapshot_at_s"]))
            start = now()
            rig.copy_at_one_instant(own, folders)
            for node in own:
                rig.note_fault("snapshot", [node], start, now())
        sleep_until(self._time(fault.at_s))
        start = now()
        with contextlib.ExitStack() as lines:
            if kind == "loss":
                lines.enter_context(packets.losing(rig, nodes, fault.more["percent"], fault.is_lag()))
            rig.signal(own, signal.SIGSTOP) if kind == "pause" else rig.kill(own)
            for folder in folders if kind in ("empty_disk", "old_disk") else ():
                _replace(folder, kind)
            if kind in ABSENT - {"pause"}:
                self._see_gone([node for node in nodes if node not in own], start, start + fault.for_s * SECOND)
            sleep_until(start + fault.for_s * SECOND)
        returned = now()
        rig.signal(own, signal.SIGCONT) if kind == "pause" else rig.start(own)
        # A bank that has lost both its folders must come back by itself.
        for bank in own if which == "both" else ():
            rig.journal.write("restore", bank=bank.index, start=start, done=wait_until(bank.is_ready))
        deadline, offset_ms = returned + 90 * SECOND, fault.more.get("offset_ms", 0)
        while nodes and not rig.has_ended:
            for node in list(nodes):
                if kind not in ABSENT or rig.is_back(node) or now() > deadline:
                    nodes.remove(node)
                    # The host keeps to the schedule, however long the rig has taken over its own nodes' disks.
                    back = returned if node in own or kind == "loss" else int(start + fault.for_s * SECOND)
                    rig.note_fault("lag" if fault.is_lag() else kind, [node], start, back, offset_ms=offset_ms)
            time.sleep(0.05)

    def _see_gone(self, alive: list[Node], start: int, until: float) -> None:
        """The lab's host kills one node at a time, which for dozens of them takes seconds."""
        while alive and now() < until:
            for node, address in [(node, urlsplit(node.http)) for node in alive]:
                try:
                    socket.create_connection((address.hostname, address.port or 80), 0.2).close()
                except ConnectionRefusedError:
                    alive.remove(node)
                    self.rig.journal.write("gone", node=str(node), start=start)
                except OSError:
                    pass
            time.sleep(0.02)

    def _disks_in_turn(self, fault: Fault) -> None:
        """Each disk is replaced as soon as the node before it is ready again."""
        sleep_until(self._time(fault.at_s))
        for name in itertools.cycle(fault.nodes):
            is_over = now() > self._time(fault.at_s + fault.for_s)
            if is_over or not all(wait_until(node.is_ready, 90) for node in self._nodes(fault)):
                return
            self._once(Fault((now() - self.zero) / SECOND, 0.1, "empty_disk", [name]))
            time.sleep(fault.more.get("rest_s", 0))

    def _chaos(self, fault: Fault) -> None:
        """One fault after another, each as soon as these nodes are ready again, and often a crash in mid-recovery."""
        rig, group, chance = self.rig, self._nodes(fault), random.Random(f"{fault.more['seed']} {fault.nodes}")
        disks = [(node, self._folder(node, which)) for node in group for which in ("data", "mirrors")]
        disks = [(node, folder) for node, folder in disks if folder.exists()]
        kinds = fault.more.get("kinds", ["kill", "pause", "empty_disk", "old_disk"])
        sleep_until(self._time(fault.at_s))
        while now() < self._time(fault.at_s + fault.for_s):
            (node, folder), kind, start = chance.choice(disks), chance.choice(kinds), now()
            if kind == "pause":
                rig.signal([node], signal.SIGSTOP)
                time.sleep(chance.uniform(0.1, 3))
                returned = now()
                rig.signal([node], signal.SIGCONT)
            elif kind == "old_disk" and not folder.with_suffix(".old").exists():
                rig.copy_at_one_instant([node], [folder])
                kind, returned = "snapshot", now()
            else:
                rig.kill([node])
                if kind != "kill":
                    _replace(folder, kind)
                time.sleep(chance.choice([0, 0.3, 2.5]))
                returned = now()
                rig.start([node])
                while chance.random() < 0.5:
                    time.sleep(chance.uniform(0.01, 0.5))
                    rig.kill(again := [chance.choice(group)])
                    rig.start(again)
                    rig.note_fault("crash in recovery", again, start, start)
            time.sleep(0.1)
            is_back = wait_until(lambda: all(each.is_ready() for each in group), 40)
            for each in group:
                rig.note_fault(kind if each is node else "waits", [each], start, returned, folder=folder.parent.name)
            if not is_back:
                return
            time.sleep(chance.uniform(0, fault.more.get("rest_s", 1)))


def _replace(folder: Path, kind: str) -> None:
    shutil.rmtree(folder)
    os.rename(f"{folder}.old", folder) if kind == "old_disk" else folder.mkdir()
