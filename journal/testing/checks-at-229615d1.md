# The checks after the last fix

All used the programs of `229615d1`. Models wrote and ran them.

## The release check

`python3 -m blackbox promises release` ran from end to end, in 29 minutes on 32 cores that nothing else of ours used. Of 92 promises, 84 held, six broke and two were not checked. Three of its 143 runs could not be carried out.

| Run | Promises | What it showed |
|---|---|---|
| `overload/stand-alone-rebound` | B6, D40 | A new payment took 3.3 s after the outage. This is [known](../bugs/R2-KT6-late-just-after-an-outage.md). |
| `heavy/memory` | B6 | A reader was late, by 1.8 s in the example given. |
| `stories/full-disk-is-pruned-by-a-validator` | D16, D17, D19 | After 120 s, "it starts, and prunes nothing" was not so. It also failed [the check before](release-check.md). |
| `local/disks` | B18 | One witness was not ready at the end, so the run was not carried out. |
| `overload/courier-timers-starve`, `overload/outage-rebound` | | Not carried out: the machine did not carry their load with no fault. |

There was no time to trace any of these.

## The record of clients' requests

A tester's checker, which catches all of 118 planted faults, judged 34 runs against 162 promises. They ran beside the project's tests, at a load average near 100.
It showed no payment lost, doubled or taken back. 112 promises held, 26 held in the part tried, seven were late, four gave leads, and 12 were not judged.
D41 broke: beside a crowd, 13 of 80 payments were refused or late. That story did not fail in the release check.

## The scripts of fixed bugs

Under the same kind of load, 90 of 93 passed. One found a port taken, one was late with an account's split votes, and one is [a new bug](../bugs/R2-AJ1-request-is-late-after-a-skip.md).
