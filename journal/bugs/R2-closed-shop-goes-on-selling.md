# A closed shop went on selling

Partly superseded: a running till [asks by a timer](../wallets/a-sale-asks-nothing.md#waiting), and no sale waits for that.

Status: fixed

**Found by.** A tester (a model), as a lead.

**How it showed.** After its bank had closed the account, a till opened new sales, though it could return no duplicate or wrong payment.

**Cause.** A till asked its bank only until it had once answered.

**Fix.** Before it opens a new label, a till of either language asks the bank, at most once a minute. It refuses with `account_closed` once the bank has said
so. Its earlier sales can still be asked about. A frozen account goes on selling, since its pay-backs only wait.

**Tests.** `a_closed_shop_opens_no_new_sale_and_still_shows_its_old_ones`, and the same in `several-tills.test.ts`.

**Cost.** One sale a minute waits for the bank, for at most 250 ms. A till must sell while its bank is down, so it does until it hears. What a closed shop owes,
only its bank can return.
