# The purse: a log of entries, and bills named by their reference

The purse is now called `WalletState`.

Superseded in part by [Bills and receipts that outlive a backup](bills-and-receipts.md): a wallet now forgets nothing, and restores its whole history.

**Problem.** A wallet can be killed between any two steps, lose its disk, or be put back from an old copy. It must
never pay a bill twice or strand money.

**Storage.** Rewriting one file for each change is simple, but costs more the more payments are in flight. The purse
is instead a replay of entries in the same append-only log that validators use, which brings the folder lock and the
handling of torn writes with it. Whatever is decided during one fsync shares the next. Neither was measured. The price
is that the log is never pruned, and opening a wallet reads every entry's head.

**Saving before sending is not enough.** A person whose `pay` was killed runs it again, and the wallet would honestly
make a second payment. So a payee and a non-empty reference name a bill, and a bill that has a live payment gets that
payment back. This covers the last 100,000 payments. Without a reference, each call is a new payment.

**Restoring trusts nobody.** The wallet takes from the archives only payments that bear its own signature, back to the
highest floor among them, and treats every one as pending. The ordinary machinery then fetches each proof. Believing
an archive's "confirmed" would be quicker, but the floor would then pass over money on an archive's word. A range that
no archive knows is shown as unclaimed, and the payer gets it back with a cancel. An archive can still leave out the
newest payment. The wallet's next one then dies, with a proof that shows the rival, and the wallet restores itself
again before it signs anything more. That [is not enough for an old copy](old-copies.md). A restore goes back at most 100,000 payments.

**A cancel needs no archive.** Its receipt is already a proof of death for the payment that it beat.

**The floor** passes a point an hour after it was spent, refunded or contested. "Contested" has no proof, so it is
taken from an archive only if no other says "pending". That is the one place where an archive's word counts: if the
only archive that answers lies, and the payment also gets no receipt for an hour, its range is stranded. The floor
never passes what a dead payment left behind, since that could not be reclaimed afterwards.
