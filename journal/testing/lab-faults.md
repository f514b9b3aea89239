# Faults from outside the product

**Problem.** The promises must be tested against skewed clocks, lost writes and liars, on real processes, and the product
must have no code that lies. None of the options below was measured; the choice was by what each can show.

**Liars.** A second, dishonest validator would drift from the real one, and hooks would put lies in the product. Instead a
relay that holds the validator's keys stands before an honest one and re-signs what it says. It keeps one false chain for
each client, so it needs no state that outlives a link. Its limit: it cannot put into a log a stamp whose body the honest
validator refused, so its votes for double spends go to submitters only.

**Power loss.** `kill -9` loses nothing, since the kernel has the writes. A device mapper needs root. So the validator gets
a `Disk` that keeps what each write replaced until a sync has returned, and puts it back on a signal. Holding writes back
until the sync was the other way, but then reads need an overlay. Only validators have this; for other nodes it is a kill.

**Cuts.** A firewall needs root too. A proxy that stops moving bytes, and closes nothing, leaves each side to find out for
itself. The proxy's kernel still acknowledges until its buffer is full, so this is not quite a pulled cable.

**Control.** A wrapped validator reads the faults and the start time from two files, and works out its own condition from
the clock. So faults survive its restarts, and work the same on many machines with no channel between them.

**The checker** compares no pairs of payments for P2: if every observer's timestamp lies in every observer's range, they all
agree on the order. So it is linear. Three files of 960,000 payments (1 GB) took 3.9 s, and 9 s of CPU, on a busy machine.

**A wrong guess.** The first run with an equivocator ended with both readers lacking one confirmation. That fits a double
spend whose receipt holds a vote that the liar put in no log, which no reader can get by asking validators. The protocol's
answer is that readers accept receipts, and the lab had given them none. It now shows them the receipts of double spends
that they have not confirmed, and reports how many. Honest payments are never shown: readers must find those alone.
A review found that too lenient: it would also have covered for a reader that missed an honest vote. Now a receipt is shown
only if it has a vote of a liar or of a validator that is down, and the reader already holds all its other votes.
A reader that has forgotten the payment is excused that, but not one that never saw it; and a validator counts as down
only while a fault lasts, not on the reader's word.

**A race in the lab itself.** One power loss ended with a validator exiting by itself. The lab sends SIGUSR2 and then SIGCONT, in
case the validator is paused. If it had stopped itself between the two, it woke on a dead disk, and rightly gave up. It now stops again.

**The same on several machines.** There nothing showed readers those receipts, and `liars` failed with 26 double spends unconfirmed
at each of two readers. Each had a receipt and eight of the nine votes needed, and the equivocator's log held the other payment.
Now the shards' receipts go by way of the meeting to the readers, which apply the same rule. All are sent, since only a reader knows
which it lacks; asking first would save bytes and cost a second exchange (not measured). On loopback, with 11 validators at 20,000 a
second, the run failed before with 12 unconverged, and passes with 15 receipts shown to each reader. If the readers get the receipts but
are not told who lied, it still fails, as it must.

**A second reading of that.** The checker was unchanged, and the rule for showing was the one for one machine. But at the peak a
reader forgets a payment within seconds, and a forgotten one was excused everything. So in a long run nearly any receipt with a liar's
vote was shown, whatever the reader had missed. A reader that held every vote and failed to confirm was covered for too. Now
a forgotten payment is judged by what the reader held when it was polled, and a receipt must have a vote that the reader lacked.
One that is forgotten within 3 s, before its poll, is still excused.
