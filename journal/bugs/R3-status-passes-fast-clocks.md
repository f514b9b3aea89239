# `status` counted validators whose clocks were hours fast

**Found by** a tester of the operator's tools (a model).

**How it showed.** Four validators and their witnesses were two hours fast. No payment confirmed, and `status` said `can_pay`, with every node ready.

**Cause.** It compared a seal's time with its own clock in one direction for every validator, and in the other only for those that were not ready. A pair that agrees on a wrong time is ready.

**Fix.** Both directions are checked for all. My first limit for a fast clock was the 30 s of a slow one, and a tester (a model) showed `status` failing while validators that were 45 s fast confirmed everything. The limit is now the longest deadline.

**Test.** The story `two-pairs-clocks-are-hours-fast`.
