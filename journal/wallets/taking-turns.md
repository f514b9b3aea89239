# Taking turns between devices of one key

**The problem.** A device that pays without a pause beats a slower one every time, and [never hears of it](../bugs/R2-KC4-quick-device-shuts-out-a-slow-one.md).

| Option | Verdict |
|---|---|
| Every busy wallet pauses now and then. | Not built. It breaks the one-second promise for accounts that have only one device. |
| Validators record the loser's payment, and the winner polls for such records. | Not built. It changes the validators' rules, and adds work to every busy wallet. |
| The loser cancels a point ahead, and any other device's cancel causes a pause. | Not built. Restores, notes and ordinary collisions would cause pauses too. |
| The loser cancels a point ahead, with a reference that asks for a pause. | Chosen. A wallet that is alone does just what it did, and no node changes. |

**What failed.** At first the loser began to cancel the points below its knock at once. Each receipt of the other device moved the start of that range, so it signed a new cancel for each, and their deaths drove its own pause up to 8 s. It now reads the line until the other device stops.

At first only a device that had lately had a receipt made way. That left out a shell's loop, in which each payment has a new process. Now any device makes way, unless it sees a transfer that was signed above the knock.

The test that had pinned the bug could not pass with any pause: it let the slow device move only once for each finished payment of the quick one. Its replacement moves both by time.

**Numbers.** With 200 ms added to each request of the slow device, on a busy machine, the SDK's test took 13 s against one payment at a time, and 16 s against eight, set-up and reclaiming included.
Without the fix, the first timed out after 120 s, and the second got through.
With `tallyline pay` behind such a delay, against a loop of that command, the bill timed out after 32 s without the fix (one run). With it, it took 8.6 and 11.4 s, and the loop's slowest payments took 6.7 and 5.2 s. A third run says nothing, since the machine stalled the loop.

## The points below a knock

If the quick device stops before it reaches a knock, the points in between are cancelled, and only the bank gives them back ([Y5](../bugs/R2-Y5-knock-that-is-never-reached.md)).
That is twice what the other spent during one try, and at most half of the allowance. It is still open. These were weighed.

| Option | Why not |
|---|---|
| Pay in the hole below the knock, and sweep only for a bill that does not fit. | Small bills could then use it all, which makes this the next thing to try. But a payment is one range, so a bill for nearly the whole allowance still fails. Every device and every reopened log would have to tell a knock from other settled points. |
| Do not knock while the bank is silent. | The slow device is then shut out for the whole outage, and the bank may fail just after a knock. |
| Knock just above `known`. | The quick device has always passed that point. |
| Knock at the limit, and have every busy wallet look there. | It adds work to every busy wallet, and the point splits the line after the next deposit. |

### An attempt: a knock that lies only a little ahead

The lead of a first knock was capped, and the twelve tests of turns were run.

| Cap, in points | The allowance stays spendable | The slow device gets its turn |
|---|---|---|
| 1 | Yes | No: it is shut out at two steps to its one, and so are a note and a restore. |
| 50 | Yes, but for 50 | In these tests, whose quick device mostly pays 1 to 7 at a time. Bills of 2,000 are to this cap what those are to a cap of 1. |
| 1,000 | No | The same. |

So a cap of 50 makes the failing test pass, and fixes nothing: it trades money that waits for its bank against a device that cannot pay at all. It was not kept. A lead that starts small and doubles only moves the loss to a later knock.

No knock can do better. A busy wallet hears only the votes on its own payments, and those change only if a point that it has yet to claim is taken. That point must lie beyond all that it spends while the knock travels.
If it stops before that point, the line is cut there, and a payment is one range. So a bill that needs both pieces has to wait for the bank. A fix needs another channel: a busy wallet that polls, or payments of several ranges.
