# Two webhook senders posted events twice, and a large page stuck

**Found by** testers of the bank and of its connectors (models).

**How it showed.** A second sender on one state file posted the same events under other ids. A page that got 413 was repeated without end.

**Cause.** Nothing locked the state, and a page's size was fixed.

**Fix.** The sender locks a file beside its state. After 413 it saves the first half of the page as its post, and asks for no longer pages.

**Test.** `a_webhook_halves_a_post_that_is_too_large_and_keeps_a_second_sender_out` in `crates/cli`.

**Cost.** A sender that hangs must be stopped before another starts. Each start finds the receiver's limit anew.
