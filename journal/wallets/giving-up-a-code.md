# Giving up a code, in the run that made it

## The problem

Giving up had made two claims that no till can know to be true. Testers (models) showed both on the real programs.

1. "This is the original folder." A server on a snapshot of the whole disk has the same inode and time of birth. It gave a sale up, and the first server, which never asks about its own codes, said `paid` while the money went back.
2. "The sale is given up at every till." The mark names one code. Another till's code for the label was still paid and kept, and so was the code that a restored server had forgotten.

## Who may give up

The run that opens a code says `paid` without asking. That is safe only if nobody else can give the code up.

| Option | Verdict |
|---|---|
| A better test of the folder | A snapshot copies whatever is on the disk, so there is none. |
| The opener asks the archives before each `paid` | Every sale of `wallet serve` would cost two searches at three archives, and stop while they are down. |
| **Only the run that opened it** | Chosen. Its name is drawn at the start, and is never read from a disk. |

The row keeps its layout. The field that held the folder now holds the run, and an older row's folder equals no run.
A run that finds that an earlier one had come as far as the decision answers 503 and not 409, since that decision may still be confirmed.

The cost is that a restarted server cannot give up its earlier codes. They expire, by default in five minutes.

## Why a label cannot be given up

Take a terminal that has made a code for a label, and is handed a right receipt for it. Compare two histories: in one the server gave the label up a moment ago, and in the other it did not.
Unless the terminal asks someone, it sees the same in both, and in the second it must say `paid`. So either every sale at every till asks a majority of the archives first, or giving up does not bind that code.
The server cannot tell whether such a code exists either, since opening a sale leaves no trace in the log.

| Option | Verdict |
|---|---|
| Every till asks before `paid` | It adds two round trips to each sale, and the archives carried about 900 such sales a second each, of 120,000. |
| Pay back the other code's payment afterwards | Its till has said `paid`, so the shop would deliver and keep nothing. |
| Refuse a label only in a folder that has made a terminal | It is another guess. It misses a second server with the key, and a restored one. |
| Keep answering 200 for a label, and change the manual | A program that relies on the old promise would go on being wrong, unwarned. |
| **The request names the code** | Chosen. A label gets 409 `cannot_give_up`, with the `reference` to use. |

The route has always taken a reference, so a program that makes the change works with both releases.

## What is left

[Two runs that draw the very same code](twin-requests.md) each take it for their own. So do two copies of one running process, such as a virtual machine that is cloned with its memory.
