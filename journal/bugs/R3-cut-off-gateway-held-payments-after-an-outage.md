# A gateway that was cut off during an outage held payments for good

- **Found by:** a tester of the review's leads (a model).
- **Cause:** the archives' silence never ended an outage in a gateway's eyes, since they might only be busy.
- **Fix:** it does after 9 s in which none has borne the outage out. The gateway then answers `no_quorum`.
- **Test:** `a_gateway_that_loses_the_archives_in_an_outage_finds_itself_cut_off`.
- **Cost:** if all archives hang for 9 s during a real outage, wallets lose their seats.
