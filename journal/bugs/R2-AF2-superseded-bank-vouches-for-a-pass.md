# A superseded bank process let a voided pass open a stream

[The bank's word has since been deleted](../network/passes-with-no-archive.md).

- **Found by:** a tester of the operator's tools (a model). [The fix of D64](R2-D64-voided-pass-keeps-its-stream.md) had brought it.
- **How it showed:** with every archive down, a standby took over from a paused bank and acknowledged a new key. The first process went on, and told delivery nodes that the old pass held. It read a new payment.
- **Cause:** a delivery node asked the bank just when no archive answered, and a bank's process learns of its successor from the archives.
- **Fix:** only an archive's word opens a stream. The bank's word keeps one that is open, which is all that it was added for.
- **Test:** `a_banks_word_alone_opens_no_stream`.
- **Cost:** on a closed network, a till that starts while every archive is down hears nothing until one is back.
- **What stays:** a stream that was open before can last while every archive is down and such a process answers. The tester saw that once in five runs. Ending every stream would silence all tills in any outage of the archives.
