# Resuming from a past-perfect time

**The problem.** `follow` tells its user to resume from the last past-perfect time. But that time passes payments that are only pending, and one of those may be final on votes that the reader lacks:
they are in a log that it has yet to fetch, lie before its start, or were forgotten. A tester (a model) lost a payment between two runs in this way.

| Option | What is wrong with it |
|---|---|
| Read further back | No distance is enough. |
| Hold the time at the oldest pending payment | A cheat can leave one pending for ever. |
| Print a second time to resume from | Every program that follows today's advice stays wrong. |
| Hold the time until the archives have been asked | It needs an archive. |

**The choice** is the last. A resumed reader goes back 30 s, so the time need only stay within 30 s of the last sweep, and a reader that keeps up is never held.
A payment counts only if logs that are behind, votes that were missed, or votes that liars hide could complete its quorum. So an even split among validators that are all in reach holds nothing, even with every archive down.
A payment that the archives deny can become final only by a later vote, which a resumed reader meets.

A denial needs [half of the archives, up to date](../bugs/R2-one-archive-answers-a-sweep.md). A network whose file lists no archive has nobody to ask, and its readers hold nothing back.
Nor does one that a program starts from seals, or tells to skip holes. The first version held those too, and the simulator, whose archive is such a reader and has nobody to ask, found its past-perfect time stopped.
