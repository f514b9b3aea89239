"""Lines that lose packets, which no proxy can, or are narrow. `tc` makes them, in namespaces of the run's own."""

import contextlib
import os
import random
import re
import subprocess
from collections.abc import Iterator
from urllib.parse import urlsplit

from . import Node, NotSetUp, Rig

# It is set for a process that has a network namespace to itself. No other may change its lines.
OWN_NETWORK = "TALLYLINE_OWN_NETWORK"
APART = ["unshare", "--user", "--map-root-user", "--net", "env", f"{OWN_NETWORK}=1"]
APART += ["sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
# The machines' addresses begin so, and the clients have the switch's.
PREFIX = "10.9"
CLIENTS = f"{PREFIX}.0.1"
# An interface whose other end is down.
DISCARD = "action mirred egress redirect dev void"


def shell(command: str) -> str:
    done = subprocess.run(["sh", "-e"], input=command, capture_output=True, text=True)
    if done.returncode:
        raise NotSetUp(f"this needs `ip` and `tc`, with veth, bridge, htb, u32 and mirred: {command}: {done.stderr}")
    return done.stdout


def prepare() -> None:
    if not os.environ.get(OWN_NETWORK):
        raise NotSetUp("this needs a network namespace of its own")
    shell("ip link set lo up mtu 1500; ip link add void type veth; ip link set void up; tc qdisc add dev lo clsact")


def _line(machine: str) -> str:
    return "to" + machine.removeprefix(PREFIX)


def connect(rig: Rig, machines: list[str]) -> None:
    """Makes a namespace for each address, with a line to a switch in this one."""
    prepare()
    shell(f"ip link add switch address 02:00:00:00:00:01 type bridge; ip address add {CLIENTS}/16 dev switch")
    shell("ip link set switch up")
    for machine in machines:
        # It ends with the rig, which holds its input open.
        argv = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        holder = rig.spawn("machines", argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not (holder.stdout and holder.stdout.readline()):
            raise NotSetUp(f"no namespace: {rig.last_words('machines')}")
        rig.entrances[machine] = ["nsenter", f"--target={holder.pid}", "--net"]
        line, ip = _line(machine), " ".join([*rig.entrances[machine], "ip"])
        shell(f"ip link add {line} type veth peer name eth0 netns {holder.pid}; ip link set {line} master switch up")
        shell(f"{ip} link set lo up; {ip} link set eth0 address {_card(machine)} up")
        shell(f"{ip} address add {machine}/16 dev eth0; tc qdisc add dev {line} clsact")
        # The kernel learns only about a thousand neighbours for all namespaces together. It does not count these.
        neighbours = "".join(f"neighbour add {it} lladdr {_card(it)} dev eth0\n" for it in machines if it != machine)
        shell(f"{ip} -batch - <<END\n{neighbours}END")


def _card(machine: str) -> str:
    return "02:00:" + ":".join(f"{int(part):02x}" for part in machine.split("."))


@contextlib.contextmanager
def losing(rig: Rig, nodes: list[Node], percent: float, spares_clients: bool) -> Iterator[None]:
    """These machines' lines lose that share each way. Packets are picked by their IP id, which a resent one changes."""
    lines, rules = [_line(urlsplit(node.http).hostname or "") for node in nodes], []
    ends = [f"dev {line} {way}" for line in lines for way in ("ingress", "egress")]
    for end in ends:
        add = f"filter add {end} protocol ip"
        rules += [f"{add} prio 1 u32 match ip {it} {CLIENTS} flowid 1:1" for it in ("src", "dst") if spares_clients]
        picks = [f"{id} 0xff at 5" for id in random.Random(end).sample(range(256), round(2.56 * percent))]
        rules += [f"{add} prio 2 u32 match u8 {pick} {DISCARD}" for pick in (picks if percent < 100 else ["0 0"])]
    shell("tc -batch - <<END\n" + "\n".join(rules) + "\nEND")
    yield
    counts = re.findall(r"bytes (\d+) pkt", shell("; ".join(f"tc -s filter show {end}" for end in ends)))
    rig.journal.write("packets lost", count=sum(map(int, counts)))
    shell("tc -batch - <<END\n" + "".join(f"filter del {end}\n" for end in ends) + "END")
