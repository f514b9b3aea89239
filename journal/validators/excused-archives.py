"""An exhaustive model of when a validator on doubtful disks may sign. See excused-archives.md beside it.

    python3 journal/validators/excused-archives.py

One validator runs beside some archives. At some moment both of its disks are copied. Later it stops, and starts on its own
disks or on the copies. The search visits every history of up to FAULTS events, and judges each rule at every possible start.
Time is the order of events. `notice` is the moment at which the validator has heard the others again after a failure.
"""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import NamedTuple

Set = frozenset[int]
History = tuple[str, ...]
NONE: Set = frozenset()
FAULTS = 7


class World(NamedTuple):
    listed: Set
    up: Set  # In reach, and following the validator while that runs.
    liar: Set  # It answers whatever lets the validator sign.
    excused: Set = NONE  # What the newest entry says.
    copied: Set | None = None  # What the entry in the copies says, once they are made.
    in_step_then: Set = NONE  # The archives that were following when the copies were made, and had been noticed.
    proof: Set = NONE  # The archives that hold a seal which the copies lack.
    is_running: bool = True
    lost_unnoticed: Set = NONE  # The archives that have failed since the validator last noticed anything.


def is_majority(some: Set, listed: Set) -> bool:
    return 2 * len(some & listed) > len(listed)


def free_steps(w: World) -> Iterator[tuple[str, World]]:
    """What the validator does, and the operator's copy."""
    if not w.is_running:
        return
    excused = w.listed - w.up if is_majority(w.up, w.listed) else (w.excused & w.listed) - w.up
    yield "notice", w._replace(excused=excused, lost_unnoticed=NONE)
    yield "stop", w._replace(is_running=False)
    if w.copied is None:
        yield "copy", w._replace(copied=w.excused, in_step_then=w.up - w.excused)
    else:
        yield "sign", w._replace(proof=w.proof | (w.up - w.liar))


def faults(w: World, spare: int) -> Iterator[tuple[str, World]]:
    for a in w.listed:
        if a in w.up:
            yield f"down {a}", w._replace(up=w.up - {a}, lost_unnoticed=w.lost_unnoticed | {a})
        else:
            yield f"up {a}", w._replace(up=w.up | {a})
        if a in w.proof:
            yield f"old disk {a}", w._replace(proof=w.proof - {a})
        if len(w.listed) > 1:
            yield f"remove {a}", w._replace(listed=w.listed - {a}, up=w.up - {a}, proof=w.proof - {a})
    if spare not in w.listed:
        yield f"add {spare}", w._replace(listed=w.listed | {spare}, up=w.up | {spare})


Rule = Callable[[World, Set], bool]  # Whether it signs, given that no answer shows a newer seal.
RULES: dict[str, Rule] = {
    "every archive": lambda w, _: w.listed <= w.up,
    "a majority": lambda w, _: is_majority(w.up, w.listed),
    "a majority, none of them excused": lambda w, excused: is_majority(w.up - excused, w.listed),
    "all but the excused": lambda w, excused: w.listed - excused <= w.up,
    "all but the excused, and a majority": lambda w, excused: w.listed - excused <= w.up and is_majority(w.up, w.listed),
}
BUILT = "all but the excused, and a majority"


def explore(archives: int, liars: int) -> dict[World, History]:
    """Every world, with a history that reaches it by the fewest faults."""
    everyone = frozenset(range(archives))
    seen: dict[World, History] = {}
    shapes: set[object] = set()
    level: list[tuple[World, History]] = [(World(everyone, everyone, frozenset(range(liars))), ())]
    for _ in range(FAULTS + 1):
        found = []
        for w, history in level:
            if (key := shape(w, archives)) not in shapes:
                shapes.add(key)
                found.append((w, history))
                level += [(after, (*history, step)) for step, after in free_steps(w)]
        seen.update(found)
        level = [(after, (*history, step)) for w, history in found for step, after in faults(w, archives)]
    return seen


def shape(w: World, spare: int) -> object:
    """The same for two worlds that differ only in how their archives are numbered."""
    sets = (w.listed, w.up, w.liar, w.excused, w.copied or NONE, w.in_step_then, w.proof, w.lost_unnoticed)
    rows = sorted(tuple(a in it for it in sets) for a in w.listed)
    return (tuple(rows), spare in w.listed, w.copied is None, w.is_running)


def cost(history: History) -> int:
    return sum(" " in step for step in history)


def view(w: World, excused: Set) -> object:
    """What a starting validator can see: who answers, and what its log excuses."""
    return tuple(sorted((a in w.up, a in excused) for a in w.listed))


def judge(archives: int, liars: int) -> None:
    worlds = {w: history for w, history in explore(archives, liars).items() if not w.is_running}
    print(f"\n{archives} archives, {liars} lying: {len(worlds)} starts")
    for name, signs in RULES.items():
        counts: Counter[str] = Counter()
        shortest: dict[str, History] = {}
        for w, history in worlds.items():
            found = []
            # A fork that "every archive" would not prevent is no rule's fault: no listed archive has the proof.
            if w.copied is not None and w.proof and not w.proof & w.up and signs(w, w.copied):
                found.append("forks")
                if w.proof & w.in_step_then:
                    found.append("forks, though an archive that was in step has the proof")
            if w.copied is None and is_majority(w.up, w.listed) and not signs(w, w.excused):
                found.append("waits")
                if not (w.listed - w.up) & w.lost_unnoticed and w.listed - w.up <= w.excused:
                    found.append("waits, though it had noticed every failure beside a majority")
            for kind in found:
                counts[kind] += 1
                if kind not in shortest or cost(history) < cost(shortest[kind]):
                    shortest[kind] = history
        print(f"  {name}")
        for kind in sorted(counts):
            print(f"    {counts[kind]:6} {kind}; from {cost(shortest[kind])} faults: {', '.join(shortest[kind])}")
        assert name != BUILT or set(counts) <= {"forks", "waits"}

    deadly = {
        view(w, w.copied) for w in worlds if w.copied is not None and w.proof & w.in_step_then and not w.proof & w.up
    }
    waits = {
        view(w, w.excused)
        for w, history in worlds.items()
        if w.copied is None and cost(history) <= 1 and is_majority(w.up, w.listed) and not RULES[BUILT](w, w.excused)
    }
    print(f"  {len(waits & deadly)} of its {len(waits)} waits after one fault look the same as a fork that it prevents")


if __name__ == "__main__":
    for archives, liars in [(1, 0), (3, 0), (3, 1), (4, 0), (4, 1), (5, 0)]:
        judge(archives, liars)
