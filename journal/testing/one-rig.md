# One rig for the open bugs

**Problem.** `open-bugs/` had five tests of 140 lines on 1,300 lines of rigs, with a second implementation of the protocol in Python. Each change of a format had to be made there too, and nothing ran them to notice if it was not.

**Choice.** They are now [stories of the black box](../../blackbox/stories/open_bugs.py), marked with `@open_bug`. The mark registers the story and its control. A marked story that fails is a good run which tries no promise, so an open bug can never make the table say `held`.
One that passes is a flawed run, which says to remove the mark. A plain "expected failure" flag among the other stories was the other option. It lost because the release check would then spend five minutes on what is known.

Limits, counts and the closed network are as they were. Three set-ups differ:

| Bug | Before | Now |
|---|---|---|
| KC14 | Two gateways with delayed lines split the vote four to two. | The bundles go straight to four validators and to two. |
| KT17 | The tills sold requests, and the nodes began to hide after one sound sale. | The tills are paid plain bills, and the nodes hide from the start. |
| AJ1 | One wallet paid until the validators had pruned. | Four pairs of customers trade until they have. |

In two runs each on a crowded machine, all ten controls held, and nine of the ten stories showed their bugs. AJ1 did not in its second run: the request ended within the 44 s, as `unknown`. That fault lasts a minute from the end of the lost history, so a slow set-up probably used up its margin.

**Not folded.** `bench/overload` pins the lab's own processes to cores and reads its report, and `upgrade` starts programs of older formats. The black box runs both as programs with verdicts of their own. Its rig would have to learn both things first, so little would be saved.
