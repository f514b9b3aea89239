# A removed archive on an older disk acknowledges a receipt that nobody copies

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** On an open network, a removed archive starts on a disk from before its removal, while every other node is down. It answers 200 to a receipt, which the listed archives never get.
- **Cause:** By reading, it refuses only once it knows of its removal.
- **Fix:** it acknowledges a proof only once 2β + 1 validators have given it all their amendments since it started. A quorum holds each published amendment, so those include an honest one that has it.
  Waiting for a quorum would have refused receipts more often than is needed. Another archive's word is not enough, since it may be as old.
- **Test:** `no_receipt_is_acknowledged_before_enough_validators_have_given_their_amendments`.
- **Cost:** one greeting for each validator at a start. Until enough have answered, a posted receipt waits for 2 s and is refused, and its wallet offers it again.
- **Left:** an archive that is cut off while it runs, and is removed meanwhile, acknowledges until it hears of that. The listed ones copy from it until they restart.
