# A replaced key could pay while a bank was being restored

**Found by** a reader of the manual (a model).

**How it showed.** After a skip, an operator repeated an account's daily limit before its new key. The limit began a generation above all that validators had revoked, and the first key got an allowance under it.

**Cause.** Only the order of the operator's steps kept that key out.

**Fix.** An account that has been changed since a skip gets no allowance until the operator says that every order has been repeated. The sequence no longer matters. Validators still shut out the old keys of any other account.

**Test.** `a_replaced_key_gets_no_new_generation_while_orders_are_repeated_after_a_skip` in `crates/bank`.

**Cost.** Those accounts cannot pay until the restore is complete.

**What no fix can reach.** A skip follows the loss of both disks and of every archive's copy. Validators keep which points were used, and not by whom or for what. So the bank cannot learn of a key that the operator
leaves out of an account's orders, nor tell a lost payment from a lost cancel, nor know of a lost pay-back or withdrawal, that of an overdraft included. A receipt that anyone hands in mends the balance.
