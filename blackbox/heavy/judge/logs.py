"""The validators' signed logs, and the audits of them."""

import bisect
from collections import defaultdict

from ...journal import SECOND
from ...protocol import evidence
from ...protocol.log import Record as LogRecord
from ...protocol.log import Seal
from ...protocol.signatures import merkle_root
from ...protocol.wire import Decoder, decode, frames
from ..rig import ABSENT, indexes
from .verdict import BACK_WITHIN, Verdict


def signed_logs(seen: Verdict) -> None:
    logs = {}
    for v in set(range(seen.quorum.n)) - seen.liars:
        file = seen.r.folder / "books" / "log" / "logs" / f"{v}.bin"
        logs[v] = log = list(frames(file.read_bytes())) if file.exists() else []
        seals = [Seal.decode(Decoder(frame)) for frame in log]
        seen.looked["seals"] += len(seals)
        seen.fail(
            "B8",
            "a log goes back",
            (
                f"validator {v} at {b.sequence}"
                for a, b in zip(seals, seals[1:])
                if b.sequence != a.sequence + 1 or b.timestamp < a.timestamp
            ),
        )
        seen.gaps.setdefault("its signed log", ({}, 0))[0][v] = [seal.gap for seal in seals if seal.gap]
        seen.fail("B10", "a gap has stamps in it", (f"validator {v} at {s.sequence}" for s in stamped_in_gaps(seals)))
    for v, vote in (item for item in seen.votes if item[0] in logs):
        seen.looked["votes found in logs"] += 1
        seal, stamps = decode(logs[v][vote.sequence], LogRecord.decode) if vote.sequence < len(logs[v]) else (None, [])
        if vote.stamp not in stamps or seal.timestamp != vote.timestamp:
            seen.fail(
                "B8" if seal else "B11",
                "a vote that was given out is not in the audited log",
                [f"validator {v} at {vote.sequence}"],
            )
    _returns(seen, logs)
    skewed = {v for f in seen.net.faults if f.kind == "skew" for v in indexes(f.nodes, "validator")}
    for name, kind, start, end, _ in seen.net.away:
        for v in (
            indexes([name], "validator") - seen.liars - skewed if kind in ABSENT and end - start > 2 * SECOND else ()
        ):
            dead = max(start + SECOND // 2, seen.net.gone.get((name, start), 0))
            seen.looked["absences"] += dead < end - SECOND // 2
            for who, (gaps, began) in seen.gaps.items():
                reached = max(dead, began)
                for low, high in sorted(gaps.get(v, [])):
                    reached = max(reached, high) if low <= reached else reached
                seen.fail(
                    "B10" if who == "its signed log" else "D13",
                    "an absence is no gap",
                    [f"{name} at {seen.when(start)} in {who}"] * (reached < end - SECOND // 2),
                )
    convicted = {evidence.convicted(seen.r.network, file.read_bytes()) for file in seen.r.folder.glob("evidence/*")}
    forkers = {v for f in seen.net.faults if f.kind == "equivocate" for v in indexes(f.nodes, "validator")}
    seen.fail("D12", "an honest validator is accused", convicted - seen.liars)
    seen.fail("B9", "a forker was not caught", forkers - convicted)
    seen.looked["convicted"] = len(convicted)


def stamped_in_gaps(seals: list[Seal]) -> list[Seal]:
    """The seals that declare a gap in which some seal has stamps."""
    nothing = merkle_root([])
    times = sorted(seal.timestamp for seal in seals if seal.stamps != nothing)
    return [s for s in seals if s.gap and bisect.bisect_right(times, s.gap[0]) < bisect.bisect_left(times, s.gap[1])]


def _returns(seen: Verdict, logs: dict[int, list[bytes]]) -> None:
    """A validator votes within 10 s of its start, however soon it says that it is ready."""
    # Its clock may be 2 s slow.
    slack = 2 * SECOND * any(fault.kind == "skew" for fault in seen.net.faults)
    for name, kind, start, end, _ in seen.net.away:
        for v in indexes([name], "validator", "witness") & logs.keys() if kind in ABSENT else ():
            own = (a for a in seen.net.away if v in indexes([a[0]], "validator", "witness") and a[1] != "skew")
            disturbed = any(began < end + BACK_WITHIN and end + SECOND < over for _, _, began, over, _ in own)
            # It has nothing to vote on once the load has ended.
            if disturbed or end + BACK_WITHIN > seen.r.until or not logs[v]:
                continue
            time = lambda frame: Seal.decode(Decoder(frame)).timestamp
            low, high = (bisect.bisect(logs[v], at, key=time) for at in (end - slack, end + BACK_WITHIN))
            seen.looked["returns"] += 1
            seen.looked["returns after ten minutes"] += end - start >= 600 * SECOND
            if not any(decode(frame, LogRecord.decode).stamps for frame in logs[v][low:high]):
                seen.fail("D15", "no vote within 10 s of its return", [f"{name} after {kind}, at {seen.when(end)}"])


def audits(seen: Verdict) -> None:
    digests = defaultdict(set)
    for command in (c for c in seen.events["command"] if c["arguments"][0] in ("audit", "settle") and "step" in c):
        said, step = " ".join(command["arguments"]), command["step"]
        seen.looked["audits and settlements"] += 1
        # X18: a source may have the other side of a fork, unless it is helped by the export.
        excused = (
            "books/log" not in said
            and "--cut" in said
            and any(f"validator {v}," in command["error"] for v in seen.liars)
        )
        excused = excused or step == "settle meanwhile" or "--save-cut" in said
        if command["code"] and not excused:
            seen.fail("B11", "an audit or settlement failed", [f"{said}: {command['code']} {command['error'][-300:]}"])
        if command["code"] and step == "settle meanwhile":
            seen.figures.setdefault("settlements refused meanwhile", []).append(
                f"{seen.when(command['asked'])} {command['error'][-150:]}"
            )
        for line in (line for line in command["lines"] if "digest" in line):
            digests[step].add(line["digest"])
            seen.fail(
                "D12",
                "an honest validator is accused",
                (c for c in line["convictions"] if c["validator"] not in seen.liars),
            )
            if step == "newest":
                seen.fail(
                    "B11",
                    "an honest log is cut short",
                    (c for c in line["cut_short"] if c["validator"] not in seen.liars),
                )
    seen.fail("D24", "one cut has two digests", (step for step, found in digests.items() if len(found) > 1))
    seen.fail("B11", "there is no statement", ["none"] * (not seen.r.statements))
    seen.figures["loss notices in the last cut"] = sum(len(s["cut"].get("losses", [])) for s in seen.r.statements[-1:])
