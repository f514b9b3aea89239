# After a skip, one of two deposits with like names is refused

**Found by** a tester of the operator's tools (a model).

**How it showed.** `5de9e3f4` took `tx-4fA` and `tx-4fa` as two deposits. After a skip, the second got 409, with the advice to spell it as the first.

**Why the bank cannot take it.** A skip means that no copy of those orders is left. The bank sees the same two requests whether they were two deposits, or one that a file has respelled.
Taking both would make money in the second case, and refusing loses none in the first. Allowing like names only during a restore would switch the check off just when whole files are sent again.

**What changed.** The refusal and step 2 of the manual now say what to do. Under another name, the deposit counts.
