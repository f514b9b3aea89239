# `status` counted validators whose clocks were hours fast

**Found by** a tester of the operator's tools (a model).

**How it showed.** Four validators and their witnesses were two hours fast. No payment confirmed, and `status` said `can_pay`, with every node ready.

**Cause.** It compared a seal's time with its own clock in one direction for every validator, and in the other only for those that were not ready. A pair that agrees on a wrong time is ready.

**Fix.** Both directions are checked for all. It costs nothing.

**Test.** The story `two-pairs-clocks-are-hours-fast`.
