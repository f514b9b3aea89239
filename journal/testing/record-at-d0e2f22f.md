# Every promise against a record of clients' requests, at d0e2f22f

A model ran and wrote this. No run showed a confirmed payment lost, doubled or taken back.
Runs 401 to 405 are judged by `record_check.py` (an earlier tester's, adapted), and `cases_*` by their own assertions. Runs with a slash, which include all those with liars and the one with 150 validators, are the project's black box with its own judge.

*held*: the named checks passed, which closes no known issue. *part*: only some of the promise was tried. *late*: missed on time alone, with two to four networks on five cores. *lead*: a check that fails nothing was missed.

- **D43** is AA1.
- **B10, F58**: one miss, in 402, probably the rig's. The gap began 0.26 s after the cut was ordered, where 0.15 s is allowed, but exactly at the validator's last stamp. Not repeated.
- **D21, F2** look like the known A5.
- **F14** was missed even with no fault (405: 279 of 513 events over 1 s). The load has the trigger of the known Z5. Not traced.
- **B6**: in 404 one `pay` took 10.7 s, with two of 11 validators, one gateway, a bank and all three archives struck or recovering. Not traced. Other probes of 401 to 405 took at most 2.1 s.
- **D57**: its story failed twice on "some are refused and some pass" (236 and 237 `no_quorum` of 300). Not traced.
- F7, F42, F43, F54, F56 and F68 are credited to black-box stories by their names alone.

| Promise | Verdict | What was run |
|---|---|---|
| B1 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B2 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B3 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B4 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B5 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B6 | late | heavy/full-size (missed), 402 (missed), 404 (missed), local/closed-splits-and-liars (missed), local/floods (missed), and 17 more |
| B7 | held | heavy/full-size, 401, 402, 403, 404, 405. a wallet's 'paid' is in the log, for that bill and amount; a bill that only ever failed is not paid |
| B8 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B9 | held | local/closed-splits-and-liars, local/closed-liars, heavy/liars-and-services.  |
| B10 | BROKE | 402 (missed), heavy/full-size, 401, 403, 404. a time away is a declared gap |
| B11 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| B12 | not judged | .  |
| B13 | held | 401, 402, 403, 404, local/bad-disks, 405. no validator has a connection to another |
| B14 | part | 401, 402, 403, 404, 405. a reader catches up |
| B15 | late | heavy/full-size (missed), 402 (missed), 404 (missed), heavy/full-size, 401, 403, 405. a payment takes at most 1 s with at most f out |
| B16 | held | 401, 402, 403, 404, local/closed-liars, 405. a timestamp lies among the votes' times |
| B17 | not judged | .  |
| B18 | late | local/closed-splits-and-liars (missed), heavy/full-size, 401, 402, 403, and 4 more |
| B19 | held | heavy/full-size, 401, 402, 403, 404, and 4 more |
| B20 | held | heavy/full-size, 401, 402, 403, 404, and 6 more |
| B21 | held | heavy/full-size, 401, 402, 403, 404, local/bad-disks, heavy/liars-and-services, heavy/posted-receipts, 405, stories/folder-is-replaced-under-a-bank. each archive, and an export, has the whole cut |
| F1 | lead | 401 (missed), 402 (missed), 403 (missed), 404 (missed), 405. 300 ms with no fault |
| F2 | lead | 401 (missed), 402 (missed), 404 (missed), 401, 402, 403, 404, 405. a bank that is 5 s behind says so; a balance with no warning is not too high |
| F3 | part | cases_clients, cases_ops. a receipt is settled once, across a damaged index; a damaged index and books are rebuilt |
| D1 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D2 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D3 | held | heavy/full-size, 401, 402, 403, 404, and 5 more |
| D4 | held | heavy/full-size, 401, 402, 403, 404, heavy/liars-and-services, heavy/posted-receipts, 405. a payment that is sent again at the end gets its proof |
| D5 | part | heavy/full-size, local/closed-new-keys, local/closed-splits-and-liars, local/bad-disks, local/floods, and 6 more |
| D6 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D7 | held | 401, 402, 403, 404, local/closed-new-keys, and 7 more |
| D8 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D9 | held | 401, 402, 403, 404, 405. a reader confirms all from its start |
| D10 | held | heavy/full-size, 401, 402, 403, 404, local/closed-new-keys, 405, stories/folder-is-replaced-under-a-bank. seals are signed, chained and never go back; a validator dates a payment once |
| D11 | held | stories/retired-keys-can-do-no-harm.  |
| D12 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D13 | held | heavy/full-size, 401, 402, 403, 404, 405. a reader shows each gap; an audit shows each gap |
| D14 | held | heavy/full-size, 401, 402, 403, 404, 405, stories/a-pairs-clocks-leap. a timestamp lies among the votes' times |
| D15 | held | heavy/full-size, 401, 402, 403, 404, local/closed-new-keys. each node comes back unaided, and none ends by itself; a validator with its disk is ready within 10 s |
| D16 | held | heavy/full-size, 401, 402, 403, 404, heavy/liars-and-services, heavy/posted-receipts. each node comes back unaided, and none ends by itself; SIGTERM stops cleanly |
| D17 | held | 402, 404, local/bad-disks, stories/a-pairs-clocks-leap. a node whose disk was full is whole again |
| D18 | held | local/bad-disks, stories/archives-are-mended-as-documented, stories/banks-are-mended-as-documented.  |
| D19 | held | 401, 402, 403, 404, heavy/liars-and-services, 405. each archive, and an export, has the whole cut |
| D20 | held | 401, 402, 403, 404, local/closed-new-keys, and 4 more |
| D21 | lead | 401 (missed), 402 (missed), 404 (missed), 401, 402, and 6 more |
| D22 | part | heavy/posted-receipts, stories/every-copy-of-a-sales-bundle-rots.  |
| D23 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D24 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D25 | held | heavy/full-size, 401, 402, 403, 404, and 12 more |
| D26 | held | heavy/full-size, 401, 402, 403, 404, and 12 more |
| D27 | held | heavy/full-size, 401, 402, 403, 404, and 12 more |
| D28 | held | 401, 402, 403, 404, heavy/liars-and-services, heavy/posted-receipts, 405, stories/banks-are-mended-as-documented, stories/folder-is-replaced-under-a-bank. no account is forgotten; no limit falls |
| D29 | late | local/closed-splits-and-liars (missed), local/floods (missed), heavy/full-size, 401, 402, and 12 more |
| D30 | held | 401, 402, 403, 404, 405. pay-backs go to the payer, and never exceed the payment; a payment to no account goes back |
| D31 | held | heavy/posted-receipts, stories/every-copy-of-a-sales-bundle-rots.  |
| D32 | held | heavy/full-size, 401, 402, 403, 404, and 10 more |
| D33 | held | heavy/full-size, 401, 402, 403, 404, local/closed-splits-and-liars, heavy/liars-and-services, heavy/posted-receipts, 405. a sale keeps its request and its ending; each sale ends, as paid if it was |
| D34 | held | heavy/full-size, 401, 402, 403, 404, heavy/liars-and-services, heavy/posted-receipts, 405. a bill, deposit, withdrawal or refund is paid once; pay-backs go to the payer, and never exceed the payment |
| D35 | held | heavy/full-size, 401, 402, 403, 404, local/closed-splits-and-liars, heavy/liars-and-services, heavy/posted-receipts, 405. resume finishes what was saved |
| D36 | held | heavy/full-size, 401, 402, 403, 404, heavy/liars-and-services, heavy/posted-receipts, 405. in the end each device pays, and all money can be spent; a key alone lists all its payments |
| D37 | held | heavy/full-size, 401, 402, 403, 404, local/closed-splits-and-liars, heavy/liars-and-services, heavy/posted-receipts, 405. a bill, deposit, withdrawal or refund is paid once |
| D38 | held | heavy/full-size, 401, 402, 403, 404, local/closed-splits-and-liars, heavy/liars-and-services, heavy/posted-receipts. a cancel says who won; a cancelled bill stays unpaid |
| D39 | late | 402 (missed), 404 (missed), 401, 403, 405. a payment takes at most 1 s with at most f out |
| D40 | held | heavy/full-size, local/overload.  |
| D41 | late | local/floods (missed), local/floods, stories/crowd-beside-a-payer.  |
| D42 | held | local/holes.  |
| D43 | BROKE | 402 (missed), 404 (missed), cases_AA1 (missed), 401, 402, and 10 more |
| D44 | held | cases_ops. a suspended bank pays only itself, and is paid |
| D45 | part | 401, 402, 403, 404, local/bad-disks, cases_clients, 405. no secret is in a log; a pass gives no orders |
| D46 | held | 402, 403, 404, 405, stories/hung-disk-of-a-validator. status says whether wallets can pay |
| D47 | held | local/closed-new-keys, local/closed-splits-and-liars, local/bad-disks, local/floods, local/closed-liars, local/overload, local/holes.  |
| D48 | part | stories/feeds-are-left-unread.  |
| D49 | not judged | .  |
| D50 | held | 401, 402, 403, 404, 405. an event is true, and comes once; a mark is refused only if both disks were lost |
| D51 | held | 401, 402, 403, 404, 405. a webhook is signed; webhooks bring each event, under one id |
| D52 | held | 401, 402, 403, 404, 405. a statement never changes; a statement is given in the end |
| D53 | held | 401, 402, 403, 404, cases_clients, 405. a bill, deposit, withdrawal or refund is paid once; exit 0 means that every row is confirmed |
| D54 | held | 401, 402, 403, 404, 405. a wallet's 'paid' is in the log, for that bill and amount; a sale keeps its request and its ending |
| D55 | held | stories/a-cut-off-gives-one-statement.  |
| D56 | held | stories/edges-lose-their-bundlers.  |
| D57 | not judged | .  |
| D58 | not judged | .  |
| D59 | held | local/closed-new-keys.  |
| D60 | held | stories/retired-keys-can-do-no-harm.  |
| D61 | held | local/closed-new-keys.  |
| D62 | held | stories/nodes-are-added-and-removed.  |
| D63 | held | 403. so it does with no gateway; a payment goes through with no gateway |
| D64 | held | local/closed-new-keys, local/closed-splits-and-liars, local/closed-liars.  |
| D65 | held | 401, 402, 403, 404, 405. a payment that is revoked is never confirmed |
| E1 | late | local/closed-splits-and-liars (missed), 401, 402, 403, 404, and 10 more |
| E2 | held | heavy/full-size, 401, 402, 403, 404, and 5 more |
| E3 | held | 401, 402, 403, 404, local/closed-new-keys, and 7 more |
| E4 | held | 401, 402, 403, 404, 405. a payment that is revoked is never confirmed; a freeze, key, limit or closing stays |
| E5 | held | 401, 402, 403, 404, local/closed-new-keys, local/closed-splits-and-liars, local/closed-liars, 405. one cut gives one digest; a stranger's audit has no terms |
| E6 | not judged | .  |
| F4 | held | 401, 402, 403, 404, 405. a payment that is sent again at the end gets its proof |
| F5 | late | 402 (missed), 404 (missed), 401, 403, 405. a payment takes at most 1 s with at most f out |
| F6 | part | 401, 402, 403, 404, 405. a till misses nothing |
| F7 | part | stories/crowd-beside-a-payer.  |
| F8 | held | 403. so it does with no gateway; a payment goes through with no gateway |
| F9 | late | 402 (missed), 404 (missed), 401, 403, 405. a payment takes at most 1 s with at most f out |
| F10 | held | 401, 402, 403, 404, 405. an archive never takes back an ending |
| F11 | held | 401, 402, 403, 404, 405. a reader's confirmation stays, and its range narrows; only a confirmed payment is narrowed |
| F12 | not judged | .  |
| F13 | not judged | .  |
| F14 | lead | 402 (missed), 403 (missed), 404 (missed), 405 (missed). a till hears within 1 s while a delivery node is sound |
| F15 | not judged | .  |
| F16 | held | cases_clients. with no reference it pays anew; an equal payment on its way is finished |
| F17 | held | 401, 402, 403, 404, 405. a bill that was paid before the call is not refused; a wallet's 'dead' is never confirmed |
| F18 | held | 401, 402, 403, 404, cases_clients, 405. no odd refusal; a look-alike or another amount is refused |
| F19 | held | cases_clients. a refund with no number is not repeated, even from the key alone |
| F20 | held | 401, 402, 403, 404, 405. a balance with no warning is not too high |
| F21 | part | 401, 402, 403, 404, 405. in the end each device pays, and all money can be spent |
| F22 | held | 401, 402, 403, 404, cases_clients, 405. a sale keeps its request and its ending; --expires-at gives one request at any till |
| F23 | held | 401, 402, 403, 404, 405. a paid sale has a right payment; `returned` is not too high |
| F24 | held | 401, 402, 403, 404, 405. wallets pay only what they were asked to; pay-backs go to the payer, and never exceed the payment |
| F25 | not judged | .  |
| F26 | held | 401, 402, 403, 404, 405. each sale ends, as paid if it was |
| F27 | held | 401, 402, 403, 404, 405. a till's event is true, and comes once; a mark is refused only on an old or empty folder |
| F28 | part | cases_clients. a terminal cannot spend; a pass gives no orders |
| F29 | held | 401, 402, 403, 404, 405. a bill, deposit, withdrawal or refund is paid once; an order is answered in the end |
| F30 | held | 401, 402, 403, 404, 405. no account is forgotten; a freeze, key, limit or closing stays |
| F31 | part | cases_ops. an idle bank stops for a second process |
| F32 | held | cases_ops. an opening deposit is there once, in the first answer after both disks are lost |
| F33 | held | cases_ops. a suspended bank pays only itself, and is paid |
| F34 | held | 401, 402, 403, 404, 405. booking the events gives the balance |
| F35 | part | cases_ops. archives that all lost their disks get the amendment |
| F36 | held | cases_ops. no rival draft is signed after a lost disk |
| F37 | held | cases_clients. a change voids the pass; the client renews unasked |
| F38 | held | cases_clients. a pass opens only its account, for 28 days |
| F39 | part | cases_clients. wallet serve refuses clear text off loopback |
| F40 | held | 401, 402, 403, 404. each node comes back unaided, and none ends by itself |
| F41 | held | 402, 404. a validator with its disk is ready within 10 s; a node whose disk was full is whole again |
| F42 | part | stories/history-is-skipped-as-documented, stories/archives-are-mended-as-documented, stories/banks-are-mended-as-documented.  |
| F43 | part | stories/history-is-skipped-as-documented.  |
| F44 | held | 401, 402, 403, 404, 405. each archive, and an export, has the whole cut |
| F45 | held | cases_clients. a receipt is settled once, across a damaged index |
| F46 | not judged | .  |
| F47 | held | cases_ops. an unknown key exits 2 |
| F48 | not judged | .  |
| F49 | held | cases_ops. equal parts give one file; init keeps keys |
| F50 | held | cases_clients, cases_ops. the SDK refuses a busy journal; the SDK refuses a foreign journal |
| F51 | not judged | .  |
| F52 | part | cases_clients. a pasted address is read; no CSV cell is a formula |
| F53 | part | cases_clients. each GET and POST route answers with a listed status |
| F54 | part | stories/folder-is-replaced-under-a-bank.  |
| F55 | held | cases_clients. Python twice and Rust show one payment |
| F56 | part | stories/hung-disk-of-a-validator.  |
| F57 | part | cases_ops. payments go on after each restart in turn |
| F58 | BROKE | 402 (missed), 401, 403, 404. a time away is a declared gap |
| F59 | held | 401, 402, 403, 404, 405. a validator dates a payment once; no yes beside a no or a rival's yes |
| F60 | held | 401, 402, 403, 404, 405. an expired sale has no right payment |
| F61 | held | 401, 402, 403, 404, 405. each proof verifies, and is of the right payment |
| F62 | held | 401, 402, 403, 404, 405. no 'insufficient' with the money there for 3 s; in the end each device pays, and all money can be spent |
| F63 | held | 401, 402, 403, 404, cases_clients, 405. a key alone lists all its payments; accepted twice, listed once |
| F64 | part | cases_clients. a wrong row is named, with exit 2; nothing of a wrong file is paid |
| F65 | held | 401, 402, 403, 404, 405. a sale keeps its request and its ending |
| F66 | held | cases_clients. a terminal that lost its disk knows a paid sale |
| F67 | part | cases_clients. a payment and a deposit under its id count once |
| F68 | part | stories/archives-are-mended-as-documented.  |
| F69 | held | cases_clients. the SDK follows no redirect, and takes a page for an outage |
| F70 | part | cases_ops. a devnet resumes its folder |

{'held': 109, 'late': 9, 'BROKE': 3, 'not judged': 13, 'part': 24, 'lead': 4}

- missed: heavy/full-size: B6: late: each_pay_exits_within_a_second: 9, such as 2673 ms, due at 39.3 s, during ['skew', 'withhold']; load average 128, and the recorder itself up to 345 ms late
- missed: heavy/full-size: B15: late: each_pay_exits_within_a_second: 9, such as 2673 ms, due at 39.3 s, during ['skew', 'withhold']; load average 128, and the recorder itself up to 345 ms late
- missed: 401: ?D21 F2: a bank that is 5 s behind says so (22)
- missed: 401: ?F1: 300 ms with no fault (2)
- missed: 402: D43: an error has a code and a retry, and is not internal (4)
- missed: 402: ?D21 F2: a bank that is 5 s behind says so (11)
- missed: 402: B6 B15 D39 F5 F9: a payment takes at most 1 s with at most f out (8)
- missed: 402: ?F1: 300 ms with no fault (5)
- missed: 402: ?F14: a till hears within 1 s while a delivery node is sound (119)
- missed: 402: B10 F58: a time away is a declared gap (1)
- missed: 403: ?F1: 300 ms with no fault (23)
- missed: 403: ?F14: a till hears within 1 s while a delivery node is sound (40)
- missed: 404: D43: an error has a code and a retry, and is not internal (10)
- missed: 404: ?D21 F2: a bank that is 5 s behind says so (24)
- missed: 404: B6 B15 D39 F5 F9: a payment takes at most 1 s with at most f out (9)
- missed: 404: ?F1: 300 ms with no fault (12)
- missed: 404: ?F14: a till hears within 1 s while a delivery node is sound (71)
- missed: local/closed-splits-and-liars: B18: late: everything_comes_back_and_ends_in_the_time_allowed: 7, such as bill-2 of purses/cli-household-3-0 was 155 ms overdue at 45.4 s, during []; load average 0, and the recorder itself up to 0 ms late
- missed: local/closed-splits-and-liars: B6: late: honest_payments_take_a_second_at_most: 1356, such as 309ebe0c83b4 took 1077 ms at 0.8 s, during ['deny']; load average 27, and the recorder itself up to 672 ms late
- missed: local/closed-splits-and-liars: D29: late: received_money_can_be_spent_within_a_second: 40, such as 540101c495bb took 1662 ms at 3.1 s, during ['deny']; load average 36, and the recorder itself up to 5720 ms late
- missed: local/closed-splits-and-liars: E1: late: a_request_ends_five_seconds_after_its_expiry: 12, such as terminal-3-0 took 5673 ms at 12.1 s, during ['withhold']; load average 53, and the recorder itself up to 37477 ms late
- missed: local/floods: B6: late: honest_payments_take_a_second_at_most: 369, such as 8e7f8f2304ee took 1041 ms at 5.8 s, during ['forged-churn']; load average 83, and the recorder itself up to 264 ms late
- missed: local/floods: D41: late: honest_payments_take_a_second_at_most: 369, such as 8e7f8f2304ee took 1041 ms at 5.8 s, during ['forged-churn']; load average 83, and the recorder itself up to 264 ms late
- missed: local/floods: D29: late: received_money_can_be_spent_within_a_second: 3, such as 389472922493 took 1158 ms at 17.1 s, during ['forged-listed']; load average 88, and the recorder itself up to 125 ms late
- missed: local/closed-liars: B6: late: honest_payments_take_a_second_at_most: 70, such as 103b2f78b715 took 1003 ms at 5.8 s, during ['backdate', 'postdate']; load average 53, and the recorder itself up to 299 ms late
- missed: heavy/liars-and-services: B6: late: each_pay_exits_within_a_second: 4, such as 1445 ms, due at 16.5 s, during ['empty_disk', 'equivocate', 'kill', 'snapshot', 'waits']; load average 30, and the recorder itself up to 45 ms late
- missed: heavy/posted-receipts: B6: late: each_pay_exits_within_a_second: 2, such as 1600 ms, due at 14.0 s, during ['crash in recovery', 'kill', 'old_disk']; load average 106, and the recorder itself up to 49 ms late
- missed: 405: ?F14: a till hears within 1 s while a delivery node is sound (279)
- not carried out: stories/a-parked-payment-is-answered: not so after 0 s: some are refused and some pass: Counter({'no_quorum': 237, 'confirmed': 63})
- missed: cases_AA1: D43: an SDK till on a full disk gives a code and a retry (1)
