# Attacks on the tills that end every request by a keep

These runs used the programs of 8a66c20, on a machine with a load average of 50 to 400. So they judge outcomes, and not times.

## What was found

| What happened | Tills | Repeats | Control |
|---|---|---|---|
| A backup lacks a request, the till runs, and the merchant then opens the label again. The till calls a payment `late`, and never pays it back: its queue had passed it as `unrequested`. | Rust, SDK | 5 of 5 | Paid back if the label is opened first |
| One validator is down and another is 3 s away. Payments confirm, but the request is still open after 45 s, with over 30 confirmed keeps. The wallet settles each as released before its receipt comes. The SDK did so at 1.5 s too. | Rust, SDK | 4 of 4 | One keep with no validator down, or at 0.5 s |
| A stranger makes 8,000 cancels with a request's reference, which cost nothing. A till 200 ms from its archives does not expire the request, since it cannot read them all in 3 s. | Rust, SDK | 4 of 4 | Expires if they have another reference |
| A shop that has paid out its balance ends only one request while its bank is down. | Rust | 2 of 2 | Both end if it has kept some money |
| A keep that was signed under a clock a day fast holds its request open after the clock is put right, until something else sweeps. | Rust | 2 of 2 | Paid with a right clock |

On later programs, in which a pending payment holds an archive's search back (67a3615), a stranger needs only one cancel while a validator is down. He has one validator stamp a rival, and four stamp the cancel.
The request was open 25 s past its expiry, and expired once the validator was back, in 3 of 3 runs. With another reference it expired at once.

No run showed a second answer, an unpaid request that was called paid, a sale that went back, or money that was made.

## What else was run

- `money/randomised`, five times. Three ended with payments that were neither sales nor returned, all at shops with no mirror. In the one run that was kept, both named requests
  that the shop had lost and opened again, which is the first row. The harness needed no change.
- `heavy/till-snapshots` and `heavy/till-snapshots-unmirrored` at a scale of 0.2. D32, D33 and D34 held. B6, and D29 in the second, were missed only by lateness.
- A shop with no money expired 16 requests, eight at a time, and still could not pay one unit. It then made 60 sales and 20 payments, and had exactly the difference.
- A stranger made 600 payments of one unit for an open request. While they went back, with gateways 200 ms away, other sales took 3 to 6 s to be called paid, and 0.5 s without them.
- The checkout tests passed four times in Rust and four times in the SDK.

## The changed tests

The bank's tests of the point at the limit still pin the exact limit. The black box and the randomised runs now excuse less. The checkout tests demand the first answer, or `open` while the sale is hidden.
The deleted models and the wallet's own tests were not reviewed.

`a_backup_gives_the_answers_that_the_lost_run_gave` asserted its sale inside the part that is repeated when it overruns the expiry, so a slow machine would have failed it before the second try.
That was found by reading. `a_till_with_no_archive_says_so_and_is_paid_by_a_receipt` needs a keep within the wallet's five seconds, and did not fail.

## Leads

- Two devices on one key now collide at every sale, since each sale signs a keep.
- The command line opens the wallet, and so replays its log, for each keep. A shop with a long history was not tried.
- Two different keeps at one point, with a liar among the validators.
