# The black box's changed tests, reviewed

Somebody who wrote none of them read every change since `81a1c17` to the tests, judges, limits and scripts in `blackbox/`, `reproductions/`, `xtask/`, `bench/` and the explorer,
and to the SDK's `wallet.test.ts`. The heavy judge had moved, so it was compared function by function as syntax trees. Its 38 old scenarios were compared as values, and are equal.
**No network was run**, neither for the review nor for its changes.

The rule was that the self-tests assert outcomes, and that a limit of time may leave them only if the check still enforces it.

**For the record:** an earlier reviewer accepted the load of `amendments` going from 60 s to 80 s (`81a1c17`). That changed a fault test's timing to make it pass. It is back at 60 s,
and a fault that begins after those fails the check.

## Laxer than they needed to be, and now tightened

Each overrun below is a `SLOW` finding, so no self-test can fail by it. `blackbox/tests/test_limits.py` and `test_promises.py` have a test, seen to fail before, for those marked *.

| Change | What it let pass | Now |
|---|---|---|
| The wait for readers, archives and tills to catch up * | One that took 6 s was overdue, but one that took over 125 s was not, and passed if it then caught up. | Both are overdue. |
| More shops until a refund is made and one refused * | The planned shops could all fail to refund. | That is overdue. |
| `pay` is repeated until it reaches the liars | A wallet that asked no gateway in its 3 s. | A repetition is overdue. |
| The last reader waits for known gaps | A gap could come after the 30 s. | It is overdue. |
| The time for a node's return | It began after the first round of questions, of up to a second a node. | It begins before. |
| The 3 s and 8 s of the recorder beside a load became shares of `patience_s` | They grew threefold in `overload`, and at least sixfold in `trace`. | They are fixed again. Only the self-test adds `overtime_s`. |
| A deposit waits out any fault of over 90 s * | In `ten-minutes`, which never loses its quorum, it had 691 s. | Only a fault of more than f validators counts. |
| A hosted kill's gap is judged from when the port refused | A kill that was seen too late to judge still counted as a trial of B10 and D13. | It does not count. |
| The heavy rates are scaled by what the machine carries * | A slower product lowers its own load, and the table did not show it. | The table gives the lowest scale. |

## Rightly changed

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| Overruns are `SLOW`, and `STUCK` two minutes later | In the self-tests, yes: it judged the machine. | The limits are the same, and any `SLOW` finding fails `local` and breaks its promise in the table. Nothing tested that the recorder notes an overrun. Now something does. |
| `test_beside` waits 120 s | Yes, likewise. | Every other run of `bench/machines.py` has the patience that it had. But `promises` makes no record of this kind, so only a run with `record=1` enforces those limits. `promises/beside-a-load` now is one. |
| A wallet is restored once the archives have heard | Yes. It slept 1 s. | No archive fails in those scenarios, and D29 still times the archives in the same record. |
| The spoilers | Yes. They counted on who was quicker. | The same checks must catch them. Most are as fine or finer. The stamp for a bank that has not joined is now further from the boundary. |
| A wallet's funds include what was paid back; the forgery for another network | Yes. | As strict. Only confirmed pay-backs count, and another check bounds them. |
| `_most_releasable`, `a_reader_started_late` | Only slow. | The same values. |
| D15, D29, skewed clocks, undecided requests, the merchant with no mirror, `seats-taken` | Too loose. | Stricter. |
| `complete-with-an-account-missing` | It slept. | It waits for a later pay-back, and also demands the shop's takings. |
| `split-vote`, and the wallets' rig | Yes, now that a wallet can do without gateways. | Only the set-up changed. |
| The SDK's three tests, and the explorer's count | Yes. They raced. | As strict. The test of liars is stricter, since a time-out is no longer a setback. |
| `xtask`, the order of the scripts, the audits' priority | | No test is left out. |

The [four findings that were the check's own](one-black-box.md) were judged from the code, since their records are gone.

| Finding | Verdict |
|---|---|
| Kills dated by their plan | Sound. A validator that is still alive owes no gap. |
| A deposit given up after 90 s of a 120 s outage | Sound: orders need a quorum, as the operators' guide says. The remedy was too wide. |
| The recorder stalled by 600 payers | Plausible, and not shown. The cap of 150 is 30 s of its payments, and no older scenario has so long an outage. The load is not capped, and D29's limit is the same. |
| Two faults that overlap leave no archive | Sound, by D29's own premise. A test now shows that faults which do not overlap excuse nothing. |

## Not shown to be as strict

- **`overload/courier-timers-starve`.** Its control now needs 1.43 times the load, so where it failed it now says that it cannot judge. It passed at `RATE=6500`, about a quarter of its rate.
  The reason is sound, but the code with [the bug](../bugs/Z7-courier-backlog.md) has not been run at that rate, so nothing shows that the script can still fail. The wallet's own test of the window does.
- **A till in `checkouts`** may live longer than 2 s after four tries. No promise says that 2 s is enough, and the limit on the whole story stays. But a till that needs longer now passes. It has since been given longer only once the story is overdue.
- **The SDK's two tests of a burst** now fill it with payments that have no reference, rightly, since bills no longer go in bursts. Bills go in batches, and only Rust has a test that
  an old copy from any moment of a batch pays none of them twice. The SDK has one for twins.
