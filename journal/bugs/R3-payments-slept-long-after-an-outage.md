# After an outage of 17 s, payments slept for up to 24 s more

- **Found by:** a tester of the new retry rule (a model). SDK payments ended 18 to 24 s after an outage in which the archives hung, where they had taken 2.5 s. Small batches ended 2 to 14 s after one, where they had taken 0.4 s.
- **Cause:** doubling waits cost nothing while a gateway holds the payment, but nobody held these. A gateway that cannot tell an outage from being cut off answers `no_quorum`, and one that knows of an outage answers a run `busy`. Both doubled the wait, and a move to a hung archive spent a whole doubling with no copy at any gateway.
- **Fix:** such an errand is *stranded*, in Rust and in the SDK. It moves within 4 s, or an eighth of its age if that is more, and its move to an archive calls a gateway too. A flat 4 s would have made its work grow with the outage's length, and not with the logarithm. Single payments that meet `busy`, and all refusals at the gate, wait as before, so the crowd's figures stand.
- **Wrong guess:** that `no_quorum` explained both. With only that mended, batches still ended up to 15 s late.
- **Tests:** `what_no_gateway_holds_through_an_outage_comes_back_within_four_seconds_or_an_eighth_of_its_age`, and the SDK's "a payment that no gateway holds through an outage…".
- **Cost:** a stranded errand makes about 45 moves in ten minutes, where it made about nine, and a move after a prompt `no_quorum` calls up to four gateways and an archive. A run cannot tell an outage's `busy` from an overload's, so it comes back as often in an overload. No crowd of runs has been measured.
- **Left:** a batch can still end up to 4 s after a short outage. And if *every* gateway keeps a payment and shows no notice, it waits for an archive's turn, up to eight times the outage and 28 s. The tests of a holder now require payment in that case too, and within twice the outage and 4 s if gateways that are called after it are sound.
