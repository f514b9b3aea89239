"""Lines that lose packets or are narrow, made with `tc` on a loopback of the script's own. A proxy cannot lose a packet.

They need `tc` and a network namespace. Where those are missing or not allowed, a script says so and gives no verdict.
"""

import os
import re
import subprocess
import sys

FAR = "127.0.9.1"
NO_VERDICT = 77


def in_own_network() -> None:
    """Starts the script again where nobody else sees the loopback."""
    if not os.environ.get("TALLYLINE_OWN_NETWORK"):
        if subprocess.run("unshare -Urn true", shell=True).returncode:
            skip("a network namespace")
        os.execvpe("unshare", ["unshare", "-Urn", sys.executable, *sys.argv], os.environ | {"TALLYLINE_OWN_NETWORK": "1"})
    try:
        shell("ip link set lo up mtu 1500 && ip link add void type veth && ip link set void up && tc qdisc add dev lo clsact")
        cut(1)
        mend(1)
        narrow(1)
        shell("tc qdisc del dev lo root")
    except subprocess.CalledProcessError:
        skip("`ip` and `tc`, with veth, htb, u32 and mirred")


def skip(needed: str) -> None:
    print(f"SKIP: no verdict, since this needs {needed}")
    sys.exit(NO_VERDICT)


def shell(command: str) -> str:
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def link_port(net, name: str) -> int:
    return int(re.search(r'(?m)^listen = "[^"]*:(\d+)"', (net.dir / "config" / f"{name}.toml").read_text())[1])


def cut(port: int) -> None:
    """Every packet to or from this port is lost on its way."""
    add = f"tc filter add dev lo ingress protocol ip prio {port} u32 match ip %s {port} 0xffff action mirred egress redirect dev void"
    shell(f"{add % 'dport'} && {add % 'sport'}")


def mend(port: int) -> None:
    shell(f"tc filter del dev lo ingress prio {port}")


def far_network_file(net, names: list[str]):
    """Restarts these nodes to listen at `FAR` too, and returns a network file that reaches them there."""
    net.stop(*names)
    for name in names:
        net.configure(name, lambda text: text.replace('listen = "127.0.0.1', 'listen = "0.0.0.0'))
    net.start(*names)
    (net.dir / "far.toml").write_text((net.dir / "network.toml").read_text().replace("127.0.0.1", FAR))
    return net.dir / "far.toml"


def narrow(mbits: int) -> None:
    """All that comes from `FAR` shares a line of this width, whose queue holds 50 ms."""
    shell("tc qdisc del dev lo root 2>/dev/null; tc qdisc add dev lo root handle 1: htb")
    shell(f"tc class add dev lo parent 1: classid 1:1 htb rate {mbits}mbit quantum 60000")
    shell(f"tc qdisc add dev lo parent 1:1 bfifo limit {max(mbits * 6250, 131072)}")
    shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {FAR} flowid 1:1")


def carried() -> int:
    """The bytes that the narrow line has carried."""
    return int(re.search(r"Sent (\d+) bytes", shell("tc -s class show dev lo"))[1])
