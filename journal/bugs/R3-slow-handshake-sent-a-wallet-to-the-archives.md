# A slow handshake kept a wallet asking the archives through an outage

- **Found by:** a reviewer of the design (a model), by reading. A tester (a model) counted 27 calls to archives in an outage of 9 s.
- **Cause:** a copy that had no link after a second raised a doubt, and nothing cleared it.
- **Fix:** under [the new retry rule](../overload/one-retry-rule.md), lateness raises no doubt.
- **Test:** `a_slow_handshake_does_not_keep_a_notice_from_sparing_the_archives`.
- **Cost:** a payment whose gateways all hang is not looked up. Its copies for the archives bring the proof.
