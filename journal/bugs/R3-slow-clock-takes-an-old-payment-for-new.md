# A till with a slow clock said that nothing had gone back of a refunded payment

**Found by** a review of the journal, and a tester of the clients (models).

**How it showed.** Its events gave `returned` as 0 after a refund.

**Cause.** A payment that is dated within 2 s of the till's clock is not asked about. To a slow clock, one from a backlog looks like that.

**Fix.** What comes down a stream while the till is behind is always asked about. [A till says only what it knows](../wallets/what-a-till-knows.md) has what is left.

**Test.** `a_payment_that_comes_while_the_till_is_behind_is_not_taken_for_new`.

**Cost.** A till that starts while most archives are down has a null `returned` in its events, and gives them about 2 s late.
