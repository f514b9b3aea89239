# After a new key, an old terminal opened sales that it could never hear of

**Found by** a tester of the manual (a model).

**How it showed.** The terminal stayed ready, customers paid its codes, and its `holdup` blamed the archives.

**Cause.** The bank's refusal of a pass was known, and only the wallet looked at it.

**Fix.** Both tills then refuse new sales with `other_key` and name the key in their `holdup`. `wallet serve` is not ready.

**Test.** `a_terminal_of_a_replaced_key_opens_no_sale`, and its twin in the SDK.

**Cost.** None.
