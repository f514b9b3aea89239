# The story of parked payments could not be carried out

**Found by** runs of `stories/a-parked-payment-is-answered`, which ended as not set up.

**A wrong guess.** Shared cores were blamed, and then the gateway. But it failed the same way each time, with about 237 `no_quorum`, 63 receipts and no `busy`.

**Cause.** The story needed a `busy`. But a relay that has no quorum now says `no_quorum` instead, so that payers try another way. D57 allows either, so the story was at fault.

**Fix.** Dropping that need would have left nothing for its check that no payment which got `busy` is paid. So the long silence now also has a backlog of 100 at once. That is wider than the gateway's window for backlog, and 36 get `busy`.
The story needs all three answers. Its load is otherwise the same, and so is its limit of 3 s.

**Test.** The story itself, which held in four runs of four on three busy cores. The slowest answer took 2.67 s.

**Left as it is.** That window says `busy` even with no quorum. A wallet heeds it only until its payment is 2.2 s old, and the answer comes after a second's wait.
