# T4. Only one till knew that a sale was given up

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** A sale that a terminal gave up kept its money. One that the key's till gave up was `paid` at a terminal while it went
back, and `paid` at an old copy afterwards.

**Cause.** Giving up was a flag on one disk, and a payment that had gone back unasked could still be the sale.

**Fix.** Giving up is two cancels in the log, for which every other till looks. Only the folder that opened the request does it, and only
with the key. See [the design](../wallets/one-judgement-of-a-sale.md).

**Tests.** `a_shop_with_no_money_gives_a_sale_up_at_its_terminal_and_its_old_copy_too`,
`neither_a_terminal_nor_a_copy_acknowledges_giving_up`, and the simulator's `every_tills_word_agrees_with_the_money`.

**Cost.** A terminal cannot give up. Other tills, and a restarted one, need a majority of the archives to call a sale of `wallet serve`
paid.

**What remains.** What an earlier release gave up is known only to its own till, until that has paid it back. A till of an earlier release
does not look for the cancels.
