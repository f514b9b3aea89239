# An archive that missed a bank's new key went on taking a voided pass

**Found by** a tester of the record (a model).

**How it showed.** While an archive was paused, a bank changed its key and then a customer's. The archive read the order before the amendment, and the stolen pass still worked 35 s after it had both.

**Cause.** It took an order under an unknown key for a forgery, and remembered that until the account's next order.

**Fix.** What it remembers holds only for the keys that it knew. While more than β validators have voted for an order that it cannot check, the passes that it would void get `catching_up`.

**Test.** `an_order_under_a_key_that_comes_later_voids_a_pass_and_a_liars_alone_holds_none_up`.

**Cost.** An account's orders are read again for each request while one of them names an unknown key. Only an account's lowest 65,536 orders are read, as before.
