# Every promise against a record of clients' requests, at 52014893

A tester (a model) who wrote none of the code ran the whole scheme under faults, recorded what clients sent and got, and compared that with its own count of the validators' signed logs.
**No confirmed payment was lost, doubled or taken back.** Of 162 promises, 80 held, 22 held in part, 10 broke and 50 were not judged.
"Held" means only that the named checks passed; it does not close a known issue. "Part" means that only some of the promise was tried, or that a miss was seen and not explained.

## The runs

Each numbered run had 6 validators with witnesses, 3 archives, 2 gateways, 2 delivery nodes, 2 banks, readers, wallets, tills, cheats and auditors, on a closed network. Nodes were killed, paused, cut off and given old or empty disks.
The load script and checker are an earlier tester's, changed so that a second `confirmed` line of `follow` fails. Two networks mostly shared six cores, so late answers in these runs prove little.

| `record_load.py` | Confirmed | Dead | Ended in a later round | Faults | Probes: median, p99, worst (ms) |
|---|---|---|---|---|---|
| `301 150 --devices --outages --banks --short --harsh --lines --prune --skew` | 6,005 | 549 | 123 | 344 | 191, 437, 456 |
| `302 150 --devices --power --banks --prune --short --lines` | 7,411 | 661 | 131 | 277 | 147, 750, 1164 |
| `303 100 --devices --outages --batch --prune` | 41,491 | 415 | 85 | 185 | 173, 1050, 1640 |
| `304 150 --lines` | 9,753 | 1,310 | 155 | 265 | 209, 754, 1126 |
| `305 30 --control` | 2,295 | 340 | 57 | 0 | 367, 872, 1117 |

The checker can fail. Of 28 errors planted in run 301 it caught 26. The other two (D51, D52) were caught in run 304; those checks are looser where a bank loses both disks.

The project's black box added liars, bad disks, amendments and new keys. Its heavy rates were scaled by 0.15.

| Black box | Failed, each on time alone |
|---|---|
| heavy/deadlines | B6 D29 E1 |
| heavy/splits-and-disks | B6 |
| local/amendments | B6 |
| local/bad-disks | none |
| local/closed-new-keys | none |
| local/closed-splits-and-liars | B6 D29 |
| local/delivery | none |
| stories/a-cut-off-gives-one-statement | none |
| stories/a-parked-payment-is-answered | D57 D43 |
| stories/a-parked-payment-is-answered | D57 D43 |
| stories/cut-off-gateways | none |
| stories/edges-lose-their-bundlers | D56 |
| stories/edges-lose-their-bundlers | none |
| stories/first-answers | none |
| stories/nodes-are-added-and-removed | none |
| stories/retired-keys-can-do-no-harm | none |
| stories/the-sdk-pays-while-gateways-are-frozen | none |

In local/closed-splits-and-liars the median payment took 4.6 s, and the recorder itself was seconds late. It was not repeated on quiet cores.

## Finds

| | What happens |
|---|---|
| Z1 | After one short stall, the SDK begins every payment at a hung or slow gateway. |
| Z2 | A delivery node that first hears the archives late skips payments, and shows no gap. |
| Z3 | Beside one slow validator, the start of another's pause costs up to 1.3 s at a light load. |
| Z4 | `wallet resume` calls a confirmed knock pending once the validators have forgotten it. |
| Z5 | A give-up that loses to its payment holds back the events of every other sale for 10 s. |
| Z6 | Rust and the SDK differ on three JSON wrappers of a true proof. |
| Z7 | A payment that comes 0.6 to 0.8 s into an outage is answered after 5 s. |

## The promises

A number in brackets is how often that check ran.

| | Verdict | With what |
|---|---|---|
| B1 | held | Runs 301, 302, 303, 304, 305: a reader confirms only on a quorum (597,666); an audit's verdict is the checker's (161,719). Also 7 of the black box. |
| B2 | held | Runs 301, 302, 303, 304, 305: a reader confirms all from its start (317,228); a reader's confirmation stays, and its range narrows (139,357). Also 7 of the black box. |
| B3 | held | Runs 301, 302, 303, 304, 305: every timestamp is in every range (791,489); a reader's confirmation stays, and its range narrows (139,357). Also 7 of the black box. |
| B4 | held | Runs 301, 302, 303, 304, 305: every timestamp is in every range (791,489). Also 7 of the black box. |
| B5 | held | Runs 301, 302, 303, 304, 305: nothing new is dated below past-perfect (551,319); past-perfect never falls (245,158). Also 7 of the black box. |
| B6 | **broke** | Z1 and Z3. Also 15 probes took 1.0 to 1.7 s in runs 302 to 305, and four runs of the black box were late, all on crowded cores; those were not traced. |
| B7 | **broke** | Z1: the SDK stays slow after a stall. Nothing was wrong during the outages of runs 301 to 303. |
| B8 | held | Runs 301, 302, 303, 304, 305: seals are signed, chained and never go back (187,349); each vote given out is in its log (102,116). Also 7 of the black box. |
| B9 | held | local/closed-splits-and-liars. |
| B10 | part | One miss in runs 301 to 304: in 302 a gap began 0.19 s after the cut was ordered, where the checker allows 0.15 s. The busy relay of the rig is the likely cause; it was not repeated. |
| B11 | held | Runs 301, 302, 303, 304, 305: an audit's verdict is the checker's (161,719); the last audit has everything (96,622). Also 7 of the black box. |
| B12 | not judged | It needs many machines. Z5 delays a payee by 10 s at any size. |
| B13 | held | Runs 301, 302, 303, 304, 305: no validator has a connection to another (36). Also 1 of the black box. |
| B14 | part | Readers caught up in runs 301 to 305, far below the peak. |
| B15 | **broke** | Z3. With clocks 2 s wrong (run 301), no probe was late. |
| B16 | held | Runs 301, 302, 303, 304, 305: a timestamp lies among the votes' times (66,955). |
| B17 | not judged | No run tried it. |
| B18 | held | Runs 301, 302, 303, 304, 305: an order is answered in the end (1,912); each node comes back unaided, and none ends by itself (1,071). Also 3 of the black box. |
| B19 | held | Runs 301, 302, 303, 304, 305: no limit falls (17,993); an archive never takes back an ending (17,299). Also 2 of the black box. |
| B20 | held | Runs 301, 302, 303, 304, 305: the log has every receipt, and confirms nothing that was proved dead (22,141); a wallet's 'paid' is in the log, for that bill and amount (21,001). Also 1 of the black box. |
| B21 | held | Runs 301, 302, 303, 304, 305: each archive, and an export, has the whole cut (47). Also 2 of the black box. |
| D1 | held | Runs 301, 302, 303, 304, 305: nothing is both confirmed and dead, so no two rivals are confirmed (4,388). Also 7 of the black box. |
| D2 | held | Runs 301, 302, 303, 304, 305: only valid payments get a yes (67,703); no account is overdrawn (2,425). Also 7 of the black box. |
| D3 | held | Runs 301, 302, 303, 304, 305: a bill, deposit, withdrawal or refund is paid once (61,082); wallets pay only what they were asked to (55,784). Also 5 of the black box. |
| D4 | **broke** | Z4, for a cancel in the Rust wallet. Every transfer that was sent again in runs 301 to 305 got its proof. |
| D5 | **broke** | Z6, only for odd JSON around a true proof. None of 366 altered proofs passed in Rust or the SDK (changes.py). |
| D6 | held | Runs 301, 302, 303, 304, 305: an archive's ending is true (28,043); each proof verifies, and is of the right payment (22,141). Also 7 of the black box. |
| D7 | held | Runs 301, 302, 303, 304, 305: in the end each device pays, and all money can be spent (2,793). Also 5 of the black box. |
| D8 | held | Runs 301, 302, 303, 304, 305: a transfer with a yes ends (65,288). Also 7 of the black box. |
| D9 | held | Runs 301, 302, 303, 304, 305: a reader confirms all from its start (317,228). |
| D10 | part | No failure in runs 301, 302, 303, 304, 305, which tried kills and lost or old folders, but no torn writes. |
| D11 | held | stories/retired-keys-can-do-no-harm. |
| D12 | held | Runs 301, 302, 303, 304, 305: no evidence (79). Also 7 of the black box. |
| D13 | held | Runs 301, 302, 303, 304, 305: a reader shows each gap (30); an audit shows each gap (5). Also 2 of the black box. |
| D14 | part | No failure in runs 301, 302, 303, 304, 305, which tried clocks up to 2 s wrong, but no leap. |
| D15 | held | Runs 301, 302, 303, 304, 305: each node comes back unaided, and none ends by itself (1,071); a validator with its disk is ready within 10 s (4). Also 2 of the black box. |
| D16 | part | Every node came back and stopped cleanly in runs 301 to 304. Once, in 302, `follow` ended by the SIGTERM itself and not with 0; not traced. |
| D17 | held | local/bad-disks. |
| D18 | held | local/bad-disks. |
| D19 | held | Runs 301, 302, 303, 304, 305: each archive, and an export, has the whole cut (47). Also 1 of the black box. |
| D20 | held | Runs 301, 302, 303, 304, 305: each node comes back unaided, and none ends by itself (1,071); each archive, and an export, has the whole cut (47). Also 2 of the black box. |
| D21 | **broke** | A cut-off bank gave figures up to 9.5 s old with no `horizon` (71 reads in runs 302 to 304). The fix of A5 records those 10 s as its cost. Archives held. |
| D22 | not judged | No run tried it. |
| D23 | held | Runs 301, 302, 303, 304, 305: a history has each payment once (603). Also 7 of the black box. |
| D24 | held | Runs 301, 302, 303, 304, 305: one cut gives one digest (42). Also 7 of the black box. |
| D25 | held | Runs 301, 302, 303, 304, 305: positions sum to zero (51); the statements have each payment once (5). Also 8 of the black box. |
| D26 | held | Runs 301, 302, 303, 304, 305: settle goes on after kills and faults, and --check passes (10). Also 8 of the black box. |
| D27 | held | Runs 301, 302, 303, 304, 305: a bill, deposit, withdrawal or refund is paid once (61,082); a bank never counts more than came (30,595). Also 7 of the black box. |
| D28 | held | Runs 301, 302, 303, 304, 305: no account is forgotten (32,851); no limit falls (17,993). Also 1 of the black box. |
| D29 | part | Held in runs 301 to 305. Credits were late in local/closed-splits-and-liars and heavy/deadlines, on crowded cores. |
| D30 | held | Runs 301, 302, 303, 304, 305: pay-backs go to the payer, and never exceed the payment (1,111); a payment to no account goes back (157). |
| D31 | not judged | No run tried it. |
| D32 | held | Runs 301, 302, 303, 304, 305: a till's event is true, and comes once (6,578); a till misses nothing (20). Also 7 of the black box. |
| D33 | part | The money was right in runs 301 to 305. In 301, a till that was put back from a backup named the other of two payments of one sale, which is a documented limit. |
| D34 | held | Runs 301, 302, 303, 304, 305: a bill, deposit, withdrawal or refund is paid once (61,082); pay-backs go to the payer, and never exceed the payment (1,111). Also 2 of the black box. |
| D35 | **broke** | Z4, first seen in run 303. |
| D36 | held | Runs 301, 302, 303, 304, 305: in the end each device pays, and all money can be spent (2,793); a balance in the end is exact (1,469). Also 2 of the black box. |
| D37 | held | Runs 301, 302, 303, 304, 305: a bill, deposit, withdrawal or refund is paid once (61,082). Also 3 of the black box. |
| D38 | held | Runs 301, 302, 303, 304, 305: a cancel says who won (92); a cancelled bill stays unpaid (40). Also 3 of the black box. |
| D39 | part | Gateways hung and were cut off, but none lied. After Z1 a hung one costs 500 ms on every payment. See B6. |
| D40 | held | heavy/deadlines. |
| D41 | not judged | No run tried it. |
| D42 | not judged | No run tried it. |
| D43 | held | Every error in runs 301 to 305 had a code and a `retry`. The story of D57 is filed under it too, but failed only on time. |
| D44 | held | local/amendments. |
| D45 | part | No failure in runs 301, 302, 303, 304, 305, which tried only that no secret is in a log. |
| D46 | held | Runs 301, 302, 303, 304, 305: status says whether wallets can pay (10). Also 1 of the black box. |
| D47 | held | local/amendments, local/bad-disks, local/closed-new-keys. |
| D48 | not judged | No run tried it. |
| D49 | not judged | No run tried it. |
| D50 | held | Runs 301, 302, 303, 304, 305: an event is true, and comes once (101,867); no event is missing (10). |
| D51 | held | Runs 301, 302, 303, 304, 305: a webhook is signed (5,652); webhooks bring each event, under one id (5). |
| D52 | held | Runs 301, 302, 303, 304, 305: a statement never changes (1,385); a statement is given in the end (578). |
| D53 | part | No failure in runs 301, 302, 303, 304, 305, which tried kills and backups, but no wrong rows. |
| D54 | held | Runs 301, 302, 303, 304, 305: a wallet's 'paid' is in the log, for that bill and amount (21,001); a till's event is true, and comes once (6,578). |
| D55 | held | stories/a-cut-off-gives-one-statement. |
| D56 | part | stories/edges-lose-their-bundlers failed with 1.21 s beside another network, and passed with 0.82 s alone. |
| D57 | **broke** | Z7: stories/a-parked-payment-is-answered failed twice of twice. |
| D58 | not judged | No run tried it. |
| D59 | held | local/closed-new-keys. |
| D60 | held | stories/retired-keys-can-do-no-harm. |
| D61 | held | local/closed-new-keys. |
| D62 | held | stories/nodes-are-added-and-removed. |
| D63 | held | Runs 302, 303, 304: a payment goes through with no gateway (26). Also 1 of the black box. |
| D64 | held | local/closed-new-keys, local/closed-splits-and-liars. |
| D65 | part | No failure in runs 301, 302, 303, 304, 305, which tried limits and closings, but no late copy of an order. |
| E1 | part | Every transfer ended, and in time in runs 301 to 305. In heavy/deadlines, on crowded cores, 87 proofs took over 5 s; not repeated. |
| E2 | held | Runs 301, 302, 303, 304, 305: in the end each device pays, and all money can be spent (2,793); a bank's books are exact in the end (1,733). Also 4 of the black box. |
| E3 | held | Runs 301, 302, 303, 304, 305: no yes after the deadline (377,486); a payment that is expired is never confirmed (110). Also 6 of the black box. |
| E4 | held | Runs 301, 302, 303, 304, 305: a freeze, key, limit or closing stays (12,143); a payment that is revoked is never confirmed (585). |
| E5 | held | Runs 301, 302, 303, 304, 305: a stranger's audit has no terms (67,703); one cut gives one digest (42). Also 2 of the black box. |
| E6 | not judged | No run tried it. |
| F1 | not judged | The cores were crowded: with no fault, 270 of 381 probes took over 300 ms in run 305. |
| F2 | **broke** | See D21. No balance of a wallet was too high in runs 301 to 305. |
| F3 | not judged | No run tried it. |
| F4 | held | Runs 301, 302, 303, 304, 305: a payment that is sent again at the end gets its proof (2,246). |
| F5 | part | Payments went on with one of six silent (runs 301 to 304). For their times see B6. |
| F6 | part | No failure in runs 301, 302, 303, 304, 305, which tried only delivery nodes that hide, and payers who cheat. |
| F7 | not judged | No run tried it. |
| F8 | held | Runs 302, 303, 304: a payment goes through with no gateway (26). |
| F9 | part | Customers paid and tills went on while banks were down (runs 301 to 304). For their times see B6. |
| F10 | held | Runs 301, 302, 303, 304, 305: an archive never takes back an ending (17,299). |
| F11 | held | Runs 301, 302, 303, 304, 305: a reader's confirmation stays, and its range narrows (139,357); only a confirmed payment is narrowed (139,357). |
| F12 | not judged | No run tried it. |
| F13 | **broke** | Z2. A node that was paused for over a minute did show its gap (changes.py). |
| F14 | part | With plain sales and one delivery node paused or hiding, tills heard within 0.5 s (till.py). In runs 302 to 305 events were often seconds late. Z5 explains the longest of the Rust till with no fault; the 3 to 8 s of the SDK till were not traced. |
| F15 | not judged | No run tried it. |
| F16 | not judged | No run tried it. |
| F17 | held | Runs 301, 302, 303, 304, 305: a bill that only ever failed is not paid (226); a cancelled bill stays unpaid (40). |
| F18 | not judged | No run tried it. |
| F19 | not judged | No run tried it. |
| F20 | held | Runs 301, 302, 303, 304, 305: a balance with no warning is not too high (557). |
| F21 | not judged | No run tried it. |
| F22 | part | No failure in runs 301, 302, 303, 304, 305, which tried only that a repeat opens no second request. |
| F23 | held | Runs 301, 302, 303, 304, 305: a paid sale has a right payment (4,896); `returned` is not too high (4,418). |
| F24 | held | Runs 301, 302, 303, 304, 305: wallets pay only what they were asked to (55,784); a payment goes back just if its event says so (2,585). |
| F25 | not judged | No run tried it. |
| F26 | held | Runs 301, 302, 303, 304, 305: each sale ends, as paid if it was (1,991). |
| F27 | held | Runs 301, 302, 303, 304, 305: a till's event is true, and comes once (6,578); a mark is refused only on an old or empty folder (19). |
| F28 | not judged | No run tried it. |
| F29 | held | Runs 301, 302, 303, 304, 305: a bill, deposit, withdrawal or refund is paid once (61,082); an order is answered in the end (1,912). |
| F30 | held | Runs 301, 302, 303, 304, 305: no account is forgotten (32,851); a freeze, key, limit or closing stays (12,143). |
| F31 | not judged | No run tried it. |
| F32 | not judged | No run tried it. |
| F33 | not judged | No run tried it. |
| F34 | held | Runs 301, 302, 303, 304, 305: booking the events gives the balance (2,425). |
| F35 | not judged | No run tried it. |
| F36 | not judged | No run tried it. |
| F37 | not judged | No run tried it. |
| F38 | not judged | No run tried it. |
| F39 | not judged | No run tried it. |
| F40 | part | No failure in runs 301, 302, 303, 304, 305, which tried only that nodes start in any order. |
| F41 | part | No failure in runs 303, which tried only the return of a witness. |
| F42 | not judged | No run tried it. |
| F43 | not judged | No run tried it. |
| F44 | held | Runs 301, 302, 303, 304, 305: each archive, and an export, has the whole cut (47). |
| F45 | not judged | No run tried it. |
| F46 | not judged | No run tried it. |
| F47 | not judged | No run tried it. |
| F48 | not judged | No run tried it. |
| F49 | not judged | No run tried it. |
| F50 | not judged | No run tried it. |
| F51 | not judged | No run tried it. |
| F52 | not judged | No run tried it. |
| F53 | not judged | No run tried it. |
| F54 | not judged | No run tried it. |
| F55 | not judged | No run tried it. |
| F56 | not judged | No run tried it. |
| F57 | not judged | No run tried it. |
| F58 | part | See B10. |
| F59 | held | Runs 301, 302, 303, 304, 305: a validator dates a payment once (378,995); no yes beside a no or a rival's yes (4,388). |
| F60 | held | Runs 301, 302, 303, 304, 305: an expired sale has no right payment (715). |
| F61 | held | Runs 301, 302, 303, 304, 305: each proof verifies, and is of the right payment (22,141). |
| F62 | held | Runs 301, 302, 303, 304, 305: in the end each device pays, and all money can be spent (2,793); a balance in the end is exact (1,469). |
| F63 | part | No failure in runs 301, 302, 303, 304, 305, which tried only that the list is whole. |
| F64 | not judged | No run tried it. |
| F65 | held | Runs 301, 302, 303, 304, 305: a sale keeps its request and its ending (6,237). |
| F66 | not judged | No run tried it. |
| F67 | not judged | No run tried it. |
| F68 | not judged | No run tried it. |
| F69 | not judged | No run tried it. |
| F70 | not judged | No run tried it. |
