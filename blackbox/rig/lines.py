"""Lines between nodes that stall, break, narrow or change what they carry, while both ends stay up."""

import contextlib
import random
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from . import Node, Rig, faults, wait_until

OUT, BACK = "out", "back"
NARROW_BYTES_PER_S = 2000
DELAY_S = 2.2
GIVEN_UP_WITHIN_S = 30


class Line:
    """Passes each connection on to `target`, until this process ends."""

    def __init__(self, target: str) -> None:
        self._target, self._listener = target.rsplit(":", 1), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        # What is wrong with each direction.
        self.harm: dict[str, str] = {}
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        while True:
            near = self._listener.accept()[0]
            try:
                far = socket.create_connection((self._target[0], int(self._target[1])))
            except OSError:
                near.close()
                continue
            for ends in ((near, far, OUT), (far, near, BACK)):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket, direction: str) -> None:
        with contextlib.suppress(OSError), source:
            while content := bytearray(source.recv(100 if self.harm.get(direction) == "narrows" else 2**16)):
                while (harm := self.harm.get(direction)) == "stalls":
                    time.sleep(0.01)
                if harm == "narrows":
                    time.sleep(len(content) / NARROW_BYTES_PER_S)
                elif harm == "delays":
                    time.sleep(DELAY_S)
                elif harm == "garbles" and random.random() < 0.1:
                    content[random.randrange(len(content))] ^= 1
                elif harm == "breaks" and random.random() < 0.1:
                    sink.sendall(content[: len(content) // 2])
                    source.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                    break
                elif harm == "forgets":  # As a firewall does: this connection is dead, and neither end is told.
                    while source.recv(2**16):
                        pass
                    return
                sink.sendall(content)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def lay(rig: Rig) -> None:
    """From each validator to its witness, and from the gateways and archives to each validator."""
    validators, clients = rig.named("validator"), rig.named("gateway") + rig.named("archive")
    nodes = validators + rig.named("witness")
    rig.lines |= {str(node): Line(node.settings()["listen"]) for node in nodes}
    moved = {f'"{node.settings()["listen"]}"': f'"{rig.lines[str(node)].address}"' for node in nodes}
    rig.kill(validators + clients)
    for validator, witness in zip(validators, rig.named("witness")):
        address = f'"{witness.settings()["listen"]}"'
        validator.argv[-1] = str(rig.edited_config(validator, {address: moved[address]}))
    for client in clients:
        client.argv[-1] = str(rig.edited_config(client, {}, moved))
    rig.start(validators + clients)
    wait_until(lambda: all(node.is_ready() for node in rig.nodes.values()))


def spoil(rig: Rig, node: Node, harm: str, directions: list[str], seconds: float, loses: str | None = None) -> None:
    """The line to this node. With `loses`, that one of the pair loses its disk before the line is mended."""
    pair = rig.named("validator", node.index) + rig.named("witness", node.index)
    with rig.fault(f"the line to a {node.role} {harm}", pair):
        rig.lines[str(node)].harm = dict.fromkeys(directions, harm)
        time.sleep(seconds)
        if harm == "forgets":  # New connections work, and the fault lasts until the old ones have been given up.
            rig.lines[str(node)].harm = {}
            time.sleep(GIVEN_UP_WITHIN_S)
        victims = rig.named(loses, node.index) if loses else []
        rig.kill(victims)
        rig.wipe(victims)
        rig.lines[str(node)].harm = {}
        rig.start(victims)


def run(rig: Rig, role: str) -> None:
    """Two lines at a time, which is f. Whatever a validator has signed must then come back from the other disk."""
    harms = [(harm, [way]) for harm in ("stalls", "narrows", "garbles", "breaks") for way in (OUT, BACK)]
    harms += [("stalls", [OUT, BACK]), ("breaks", [OUT, BACK]), ("forgets", [OUT]), ("forgets", [BACK])]
    nodes = rig.named(role)

    def in_turn(lane: int) -> None:
        for turn, (harm, directions) in list(enumerate(harms))[lane::2]:
            time.sleep(2)
            loses = [None, "validator", "witness"][turn % 3] if harm != "forgets" else None
            spoil(rig, nodes[turn % 10], harm, directions, 4, loses)

    with ThreadPoolExecutor(2) as lanes:
        list(lanes.map(in_turn, range(2)))
    faults.kill(rig, rig.named("validator", 2, 3), 2)
