# Checking a run at the peak

**Problem.** The runs on separate machines kept no history: at about 1 kB a payment, two minutes are 14 GB, on 18 machines.
So the runs that mattered most were the only ones that the checker had not judged.

**Options.** Gathering it all, or checking it where it lies by exchanging ids, would keep every machine waiting for minutes (not
measured; the checker takes 8.5 µs of CPU a payment). Sampling payments at random would miss double spends, which are pairs. Sampling
*accounts* does not, since payments clash only within one, and the checker needs no change. But a sample cannot show that nothing
was lost, so every honest payment is also counted and its id summed, by second. Cheats are few and are all kept.

**Its limits.** Sums show equality, not inclusion. If the fleet lacks some receipts of a second and a reader lacks others, the
reader is marked as behind, though it may have every payment that has a receipt. A reader may forget a payment and confirm it again,
which would count twice, so it keeps a bit for each row of the load: 1.8 MB for 14 million.

**A wrong guess.** To show that a wiped validator still refuses double spends, rivals were sent 20 s late, and any vote for one was
a failure. But a validator that never got the first payment may honestly stamp its rival. Readers now record who voted for each
side, and the checker looks for a validator that voted for both.

**The fleet was unlike the wallet.** It never asked an archive, so payments that were final counted as never answered once validators
had forgotten their votes. It now uses the wallet's own inquiry, but only ten at once for each shard, since each answer is a receipt to
verify alone. Millions of real wallets would press the archives far harder in an outage; that is not tested.

**A generator that started 4.9 s late** fits its waiting five seconds for every gateway, past the agreed start. That wait now ends
before the start. And the start is no longer chosen beforehand: the machines agree on it when the last is ready.
