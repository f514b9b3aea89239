"""An office with an uplink of 2 Mbit/s pays 12,000 rows, which are about 2.8 MB, or 12 s of that line. Every node is up and idle.
The wallet sends each run whole, again to the other gateway, and hangs up on the one that is serving it, until the line carries only copies.

Breaks B18 and D53's plain use: `pay --batch` ends with most rows pending. With --control the line has 100 Mbit/s. With --old the wallet is 2d09edc7's.
It needs `tc`, and a network namespace of its own. RATE, ROWS and QUEUE_BYTES change the line and the file."""
import re
from retry_rig import *


def story():
    net, rows = Net("--open").start(), int(os.environ.get("ROWS", 12000))
    office, staff = Wallet(net, "office", 0, 10**6), Wallet(net, "staff", 1)
    lines = {it: Line(it) for it in set(re.findall(r"127\.0\.0\.1:\d+", net.file.read_text()))}
    office.view = view(net, "view", {old: it.address for old, it in lines.items()})
    narrow([it.address.split(":")[1] for it in lines.values()], "100mbit" if CONTROL else os.environ.get("RATE", "2mbit"))
    ran = batch(office, staff, rows, OLD if "--old" in sys.argv else T, limit=150)
    sent = int(re.search(r"Sent (\d+)", subprocess.check_output("tc -s class show dev lo".split(), text=True))[1])
    links = {role: sum(len(lines[it["address"]].links) // 2 for it in entries(net, role)) for role in ("gateways", "validators")}
    result = f"exit {ran.code} after {ran.seconds:.0f} s with {ran.states}; {sent / 1e6:.1f} MB sent, {ran.cpu:.1f} s of CPU, links left {links}"
    if ran.code or ran.states != {"confirmed": rows}:
        raise Bug(result)
    return result


main(story)
