"""The promises about time and memory."""

from statistics import median

from ...journal import SECOND
from ..rig import indexes
from .verdict import BACK_WITHIN, Verdict, steal

# The default of `follow --memory-mib`, and what a process may need besides: its code, threads and buffers.
READER_MIB, SPARE_MIB = 1200, 64


def speed(seen: Verdict) -> None:
    waits = [(seen.got[id] - due, due) for id, due in seen.due.items() if id in seen.got]
    timed = sorted(wait for wait in waits if seen.is_timed(wait[1]))
    seen.looked["timed"] = len(timed)
    if timed:
        seen.figures["p50, p99 and slowest of those timed, ms"] = [
            timed[int(q * (len(timed) - 1))][0] // 1000 for q in (0.5, 0.99, 1)
        ]
    if seen.outages:
        seen.figures["more than f out"] = seen.when(seen.outages[0][0]), seen.when(seen.outages[-1][1])
        seen.figures["last receipt of the backlog"] = seen.when(
            max((t + due for t, due in waits if not seen.is_timed(due)), default=0)
        )
    seen.figures["the generator's own lateness, ms"] = seen.r.report["fleet_lateness"]["max_ms"]
    seen.figures["load average"] = round(max(m["load"] for m in seen.events["machine"]))
    seen.figures["stolen from these cores, %"] = steal([m for m in seen.events["machine"] if m["at"] < seen.r.until])
    seen.fail_late(
        "B6", "an honest payment took over 1 s with at most f out", [wait for wait in timed if wait[0] > SECOND]
    )
    drained = seen.drained(seen.outages)
    backlog = [(took, due) for took, due in waits if not seen.is_timed(due) and due + took > drained]
    seen.fail_late("B7", "a payment of an outage still waited long after it", backlog)
    commands = [
        (c["at"] - c["asked"], c["asked"], c) for c in seen.events["command"] if c.get("timed") and not c.get("killed")
    ]
    seen.looked["`pay` timed"] = len(commands := [c for c in commands if seen.is_timed(c[1])])
    seen.fail_late(
        "B6", "`pay` took over 1 s with at most f out", [(took, due) for took, due, _ in commands if took > SECOND]
    )
    for name, kind, _, end, back in seen.net.away:
        if indexes([name], "validator", "witness") and back - end > BACK_WITHIN:
            seen.fail("D15", "not ready 10 s after its return", [f"{name} after {kind}: {(back - end) / SECOND:.0f} s"])


def memory(seen: Verdict) -> None:
    """Each comparison is across a doubling of time or history, which would double whatever is never freed."""
    if not (span := seen.r.scenario.steady_s):
        return
    begin, end = (seen.zero + seconds * SECOND for seconds in span)
    third, weights = (end - begin) // 3, {}
    for name, samples in seen.r.memory.items():
        during = lambda low, high: [mib for at, mib in samples if low <= at < high]
        first, last = during(begin, begin + third), during(end - third, end)
        if name in (readers := seen.r.scenario.readers):
            options = dict(zip(readers[name][::2], readers[name][1::2]))
            most, allowed = max(mib for _, mib in samples), options.get("--memory-mib", READER_MIB)
            seen.figures[f"MiB of {name}, at most"] = most
            seen.fail(
                "D48",
                "a reader outgrows --memory-mib",
                [f"{name}: {most} MiB of {allowed}"] * (most > allowed + SPARE_MIB),
            )
        elif first and last:
            weights[name] = median(first), median(last)
    if seen.r.audit_mib["halfway"]:
        weights["audit"] = seen.r.audit_mib["halfway"], seen.r.audit_mib["newest"]
    seen.looked["processes weighed"] = len(weights)
    seen.figures["MiB, earlier and later"] = weights
    grown = (f"{name}: {a} MiB, then {b}" for name, (a, b) in weights.items() if b > 1.5 * a + SPARE_MIB / 2)
    seen.fail("D48", "memory goes on growing", grown)
