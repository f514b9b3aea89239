# A wallet asks no archive for an ordinary payment

**Problem.** A relaunched wallet asked every archive whether it had the payment, and that set off a canvass for amendments: seven requests on as many new connections. At a round trip of 300 ms its one-second timer also ran out during the handshakes,
and it asked every archive for the payment, the time, amendments and its line. That was 96 of the 215 cores that each archive would have needed at the peak.

**Result.** Through a proxy that counts, a relaunched SDK wallet makes one connection and one request, and `pay` one link. That held for eight sales each at round trips of 100 and 300 ms, on a crowded machine.
In runs where the machine was so starved that payments took over a second, the wallets turned to the archives, as they should.

It took three tries at 300 ms. The SDK learns how long its line is from a hedged first copy that wins. A new device's canvass had warmed another gateway, so the hedge won, and the next launch was overdue again.
A new device now times its first request to its bank, and leaves the gateways out of that canvass. Closing also failed to save that a debt was paid, so one late payment had every later launch ask again.

## What those requests guarded, and who does it now

| Fault | Now |
|---|---|
| A liar's vote is in the receipt and in no log. | [Delivery nodes hand in.](delivery-hands-in.md) |
| The same, and the network has no delivery node, or the SDK was given an archive that is not listed, or the wallet pays past the gateways | The wallet hands in every receipt, as before. |
| The receipt came from an archive, or by the last resort, so no delivery node has it. | The courier calls the payment overdue before it turns to either, and the wallet hands in. A note of the debt is saved before the receipt. |
| The gateway hides the bundle from the delivery nodes too. | See below. |
| A release or a cancel rests on hidden votes. | Always handed in, as before. |
| A node has been removed. | The bank's answer has `node_changes`. A wallet that has fewer canvasses. |
| A fast clock, or a suspension, keeps validators from voting. | As before, but the second counts from the courier's write. |

## A gateway that hides the bundle

Only the payer and that gateway then have the receipt. The honest votes in it are in logs, so the archives hold the payment as pending, send it to the validators that have not voted, and propose later rounds. With at most f out, liars included, that confirms it in seconds with no receipt at all.
With more out, it stays pending until an honest validator returns. It cannot die meanwhile, since α yeses of one round exist, and its floor cannot rise, since no archive has a proof. So the stake is the payee's time, and no money.

The simulator has no delivery nodes, and its dishonest gateway answers with the liars' hidden votes. Its devices used to hand in every receipt. They now hand in only what surprised them, and make no checkup, which is less than a real wallet does.
So every scenario with wallets is this attack. All of the seeds that CI runs still keep every promise, among them that each payment ends in time and that no money is made or stuck.

Three things shorten the wait beyond f: the payer repeats the bill or runs `wallet resume`, the payer shows the till the receipt, or the checkup comes.

| Option for catching it sooner | Why not |
|---|---|
| The gateway adds a delivery node's signed word that it has the bundle | It puts a hop and a second untrusted party on every payment's path, and one lying node defeats it. |
| One wallet in 1,000 hands in | It finds a lying gateway, but not the victim's receipt, and nothing would act on the finding. |
| Hand in after any hedge | When one of two gateways dies, half of all wallets would turn to the archives together. A hedged receipt comes from a gateway like any other. |

The Rust wallet first saved its debt as a flag. One surprise beside a dead archive then had every later launch ask the live ones about its new payment. It now saves how many entries are owed.
Until that archive returns or is removed, each launch still tries it, but [no longer canvasses](../overload/late-payments.md) on that account.

## Why the timer asks the bank

The first design had a wallet canvass the archives daily. A benchmark would never have shown its cost, since its phones pay every few seconds. But a real phone pays about once a day, so a daily timer runs out at a large share of all payments, and each archive would still have had tens of thousands of connections a second.
Banks share the customers among them, where every archive gets everyone. So the checkup is the one request that a wallet makes of its bank anyway. Its answer shows whether the receipts have arrived (`paid`) and whether nodes have changed, and it brings the day's allowance.

- The bank may not have heard of the last few payments. The wallet compares with what it had spent when it asked, and else with what it had spent at its opening or at the answer before. A wallet that is never idle may therefore find a hidden receipt only at its second checkup.
- A silent bank is asked again at the next payment. Falling back on the archives would send all its customers there at once.
- A payer's bank that lies about `paid` defeats the checkup. The payee's copy of the receipt still works.
- We first meant to read removals from passes, which count them. They leave out gateways, and an open network has none.

## Asking ahead for an allowance

A payment that does not fit the limit waits for the bank: three more round trips on a new connection. The wallet now asks beside any payment that leaves less than it takes. What is left at least halves between two such questions, so an account that gets no new money asks a few times in all, and the rule needs nothing saved.
A payment that is far larger than the last can still find the limit too low. The checkup covers that for money which came in before the day's first payment, if the app connects ahead.
Over loopback the lab cannot show the gain, since a bank answers in 2 ms. Tests count the requests.

## A batch of equal rows

`pay --batch` with 20,000 equal rows to one payee had been seen to take 8.5 s, against 3.5 for `5de9e3f4`. We could not repeat that as a difference between the programs. On three crowded cores, two batches took 3.9 and 8.3 s with that release, and 7.1 and 8.2 s with `1365d217`.
On all cores they took 1.3 and 2.0 s, 1.4 and 1.8 s, and 1.4 and 1.8 s with today's. The command's own CPU was within a quarter for all three. Nothing was changed.

## A debt to an archive that hangs

A wallet owes a surprising payment's receipt to every archive. So while one hung, each later launch waited for it before it exited: [0.6 s in place of 0.06](../testing/record-after-the-requests-were-cut.md). The SDK's `close` did the same.

| Option | Verdict |
|---|---|
| Forgive the debt once most archives have the receipt | It weakens the promise that each archive gets it. |
| Offer an old debt only in the background | A phone's launch can be shorter than a handshake with a distant archive, so the debt might never be paid. |
| **That, but the launch with the daily checkup waits as before** | Chosen. It needs no new timer, and nothing more is saved. |

A launch also waits as before if it has added to the debt, or if no archive has the proofs yet. So an archive that is back may get a receipt up to a day later than it did, unless another archive gives it first. The tests count waits, and we did not time a launch again.
