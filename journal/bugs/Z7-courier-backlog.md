# Z7. A courier's backlog waited with room to spare

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** After an outage, gateways refused nothing while 140,000 payments sat in the courier, whose timers ran up to 11 s late.

**Cause.** The courier tried to send its whole backlog whenever it was due, and its only back-pressure was that the task which kept time starved. Each
release of its lock also handed that to a sleeping thread, which on a busy machine left it idle for milliseconds.

**Fix.** The backlog has a congestion window in the courier: 512 copies, and more while their verified receipts come within 300 ms. The rest wait their turn
and cost nothing. The lock is released in the ordinary way, and the table of payments holds pointers, so that growing it is quick.

**Tests.** `wallet: a_backlog_leaves_only_as_its_copies_are_answered_and_a_new_payment_does_not_wait_for_it` and
`a_gateway_that_keeps_the_backlog_s_copies_does_not_stop_the_rest`. The first fails without the window.

`overload/courier-timers-starve` [went on failing](../measurements/format-1.md#what-the-correctness-fixes-cost) on a quiet machine without IFMA, probably for want of cores. Its 24,000 a second kept
24 such cores 93% busy before the fault and 94 to 99% after it, so there was no room to drain in. With the same rate and no mischief, a backlog of 190,000 was gone 13 s after the return, at 40,000 a second.
The script's control is now the load together with the drain that it demands. At `RATE=6500` on ten of those cores it passed three times of three, with under 1% of the backlog left where it allows a quarter.

**Cost.** On a path that takes over 300 ms when it is empty, a courier's backlog drains at only 512 payments a round trip. A payment whose votes were cast
just before an outage can wait until validators have forgotten them, and its receipt then comes from an archive.

**What remains.** The script has never passed at its own rate, and with the new control it gives no verdict there. The passes were at about a quarter of that rate. The old code failed at
`RATE=6500` in one run, but on a crowded machine, where the control failed in every later run of either code.
`81a1c17` and `add81d4` [have since run so](../measurements/format-1.md#what-the-later-fixes-cost), and each passed three times of three. Both have the window, so that says nothing of the code without it.

Then the same build ran with the window and with it switched off, on ten cores each of a machine without IFMA, beside two other runs. A draft of the script lowered its rate by a quarter until the control
passed, and chose 5,695 a second every time. Of a backlog of about 59,000, it allows a quarter to be left.

| Left after 14 s | First pair | Second | Third |
|---|---|---|---|
| With the window | **19,875** | 335 | 13,536 |
| Without it | 12,271 | 287 | 5,580 |

So at a rate that the cores carry, the script does not tell the two apart, and the window drained no faster in any pair. The draft was dropped. The host kept the machine's cores waiting for 9.1, 0.5 and 4.7 s
in all during those pairs, so the result seems to follow the spare CPU. It is not shown that the window cures the starved timers on real processes, nor that a backlog takes all the room that there is.

In [the last check](../testing/check-after-the-last-fixes.md), the script passed three times at `RATE=6500`, with under 2% of the backlog left.

With parking it passed once more at that rate, with 229 of 46,586 left. At `RATE=10000`, on a busy machine, its control had failed.

**The last fix.** A refused payment rested for up to 4 s whatever happened meanwhile. Now each proof since the last refusal ends one rest, and the window halves only when no proof at all is prompt.
The test is `wallet: a_refused_backlog_rests_only_until_proofs_show_room`. At `RATE=10000` the script ran once, and a backlog of 75,924 was gone 8 s after the validators' return.
