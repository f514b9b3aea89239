# M8. A restored till changed outcomes, and paid back a sale

Status: partly fixed

**How it showed.** After a backup was put back, an expired request became paid. With a slow clock, a paid one became expired and its sale went back.

**Cause.** The till decided by its own clock, and after a restore guessed from the archives what it had decided. A till that saw a payment in time and
one that missed it can leave the same backup and the same log.

**Fix.** Whether a payment is in time is now read from its votes, by two thresholds of which no payment can meet both. Only a till that has run ever
since a request was opened ends it by its clock. Any other ends it only where the payments leave one answer, and otherwise says `undecided` and keeps
the money until the merchant settles it. A duplicate goes back only if the wallet, as it signs, has not returned the payment that was kept. An
optional mirror holds every request a second time. [The protocol](../../docs/protocol.md#requests-and-pay-backs) has the rules.

The first design let any timely payment pay such a request on the word of the archives that answered. That is unsafe after the expiry: an earlier run
may have returned the payment, and one archive can hide that, which gives "paid" with no money. Waiting for every archive was not enough, since none can
show a pay-back that is held on its way. So after the expiry only a payment that the till had saved before it pays a request, and any other leaves it
undecided. The other cure, never to return a timely payment unasked, would have missed one that the merchant had returned. Two smaller changes: a payment with a late receipt goes back at once, since it can pay nothing in any run, and a
duplicate that the wallet refuses to return becomes the sale, so that a third payment still goes back.

**Tests.** `cli: a_backup_that_cannot_tell_how_a_request_ended_keeps_the_money_until_it_is_settled`,
`with_a_mirror_no_outcome_changes_when_a_backup_is_put_back`, `a_sale_is_not_paid_back_when_a_snapshot_and_the_archives_hide_it`,
`of_two_right_payments_one_is_kept_though_a_snapshot_hears_them_in_the_other_order`, the same cases in the SDK, `wallet:
money_that_has_gone_back_pays_no_request_though_one_archive_hides_that`, `money_whose_pay_back_is_held_on_its_way_pays_no_request_after_a_snapshot` (both in
the SDK too), and `vectors/timeliness.jsonl`. The black box's exemption for a restored till
is deleted. `wallet/restored-till-changes-outcome` said BUG before, and says ok. Its third case, a backup that lacks the request, now gives the till a
mirror.

**Cost.** A request that was opened while no till ran, or that outlives a restart, needs an archive to expire. If its payment is first heard
of after the expiry, it needs the merchant's word, even with a mirror: so does a sale that a silent snapshot has forgotten. The judge of
`reproductions/promises` was not run again, and may report such a request. A frozen archive delays each such answer by 3 s. Without a mirror, a sale that was open in a backup needs the merchant's word. A till whose
clock is slow by more than a request's life returns every payment.

**What remains.** Without a mirror, an answer can still change: `reproductions/wallet/snapshot-changes-outcome.py` shows
both ways. After a snapshot that nobody declares, a paid request expires if the only archive that answers hides its payment, and with none it may name
a duplicate for a while. A request that the backup lacks is opened anew, and its old payment shows as unrequested. Nothing but a second record can
tell these from a till that never made the sale.

By reasoning only, such a snapshot can still give "paid" by money that has gone back, in two ways, unless an archive shows its pay-back number 0. The
till's clock may have gone back to before the expiry too, so that it believes that no run can have called the request expired. Or the snapshot holds a
payment that was saved in time, and the merchant had since settled the request as expired. A mirror prevents both.

Also by reasoning only, in Rust and the SDK alike, with no mirror:

- The second of those needs no silent snapshot. A known backup is paid too, once every archive has answered, if that is its only kept payment and the pay-back is held.
- One payment that was saved in time vouches for all the others. So a payment that is first heard of after the expiry can still pay a request unasked, though
  the protocol says never. Say that a snapshot has saved A and not yet ended the request. The lost run says "paid by A", then hears of B, which is dated earlier, and
  returns it. If that pay-back is held, the restored till says "paid by B", with every archive honest and answering. It then tries to return A, and only the wallet
  can stop both from going back. Letting only a payment that was itself saved in time pay after the expiry would close that case.
