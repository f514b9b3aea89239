# With two gateways cut off, a payment took 1.1 s

- **Found by:** the check among liars (a model), with `stories/cut-off-gateways`. It had been 625 ms.
- **Cause:** a gateway that heard no validator refused a hedge as `busy` for 4 s, both before it knew that it had no quorum and while it asked the archives. To a wallet that means that the whole network is full, so it sent no further hedge. The gateway did not know that.
- **Fix:** it asks for 1 s, which ends no hedges, until the archives have borne out an outage.
- **Test:** `stories/cut-off-gateways`, unchanged.
- **Cost:** in the first 2 s of an outage, a payment that is shown no notice calls four gateways, where it called two.
