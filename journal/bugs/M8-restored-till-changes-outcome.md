# M8. A restored till changed outcomes, and paid back a sale

Status: partly fixed

**How it showed.** After a backup was put back, an expired request became paid. With a slow clock, a paid one became expired and its sale went back.

**Cause.** The till decided by its own clock, and after a restore guessed from the archives what it had decided. A till that saw a payment in time and
one that missed it can leave the same backup and the same log.

**Fix.** Whether a payment is in time is read from its votes, and no clock of the till's ends a request. Before it counts a payment that a lost run
may have returned, the till has a [keep](../wallets/keeps.md) confirmed, which no pay-back can stand beside. A known backup that finds no keep says `undecided`
and keeps the money, unless the payments leave one answer. A duplicate goes back only if the wallet, as it signs, has not returned the payment that was kept. An
optional mirror holds every request a second time. [The protocol](../../docs/protocol.md#requests-and-pay-backs) has the rules.

The first design let any timely payment pay on the word of the archives that answered. That gave "paid" with no money, since an archive can hide a pay-back,
and none can show one that is held. The second left all such requests to the merchant, so that [they never ended](N-check-request-never-ends.md). It also had three
ways left to call returned money paid, which are now closed: a payment that was saved in time vouched for an earlier one, a known backup trusted the archives
about held pay-backs, and the merchant could overrule a payment that a snapshot would count unasked.

**Tests.** `cli: a_backup_that_cannot_tell_how_a_request_ended_keeps_the_money_until_it_is_settled`,
`with_a_mirror_no_outcome_changes_when_a_backup_is_put_back`, `a_sale_is_not_paid_back_when_a_snapshot_and_the_archives_hide_it`,
`of_two_right_payments_one_is_kept_though_a_snapshot_hears_them_in_the_other_order`, the same cases in the SDK, `wallet:
money_that_has_gone_back_pays_no_request_though_one_archive_hides_that`, `money_whose_pay_back_is_held_on_its_way_pays_no_request_after_a_snapshot` (both in
the SDK too), and `vectors/timeliness.jsonl`. The black box's exemption for a restored till
is deleted. `wallet/restored-till-changes-outcome` said BUG before, and says ok. Its third case, a backup that lacks the request, now gives the till a
mirror. `wallet/src/till/model.rs` and the SDK's `model.test.ts` run the real decisions through random restarts, old disks, lies, held pay-backs, wrong clocks and
receipts that differ. With the keep left out, the SDK's finds returned money called paid within ten lives. `a_payment_is_never_both_kept_and_paid_back` does the same for real wallets.

**Cost.** That of [keeps](N-check-request-never-ends.md). A frozen archive delays each answer that needs the archives by 3 s. Without a mirror or a keep, a sale that was open in a
known backup needs the merchant's word. A till whose clock is slow by more than a request's life returns every payment.

**What remains.** All of it needs a disk that has gone back in time, and no mirror. [No till can avoid](../wallets/keeps.md#what-no-till-can-do-without-a-second-record) the first two.

- A paid request expires if the backup lacks it, or if every archive that answers hides its payment. The money is kept. `reproductions/wallet/snapshot-changes-outcome.py` shows both.
- Of two right payments, the till can name the other. Before the expiry, with no honest archive in reach, that can be one which has gone back; the first is then kept
  in its place. See `a_snapshot_that_reaches_no_archive_names_the_same_payment`.
- The answer can differ if one receipt of the payment is late and another is not, or if it was still gathering votes a second after the expiry. The keep then
  settles where the money goes, and a payment that was called paid stays.
- If such a payment, or one that archives hid, has gone back, and the till's clock then goes back to before the expiry along with its disk, the till takes it for plain
  and signs no keep. If no archive shows the pay-back, that is "paid" with no money. See `a_clock_that_goes_back_with_the_disk_makes_no_returned_payment_a_sale`. Only a keep for every sale after a restart would close it, and a till
  with no archive or no key could then not be paid.
