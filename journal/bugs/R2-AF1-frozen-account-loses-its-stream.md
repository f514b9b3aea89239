# With no archive, a frozen account's till heard nothing

- **Found by:** a tester of the operator's tools (a model). [The fix of D64](R2-D64-voided-pass-keeps-its-stream.md) had brought it.
- **How it showed:** with the archives down and the bank up, the streams of a frozen, closed or unopened account ended within 28 s.
- **Cause:** the bank refuses to show such an account, and the delivery node took that for no answer.
- **Fix:** those refusals come only after the pass has been accepted, so they count as saying that it holds.
- **Test:** `a_frozen_accounts_pass_keeps_a_delivery_nodes_stream_though_the_archives_are_down`.
