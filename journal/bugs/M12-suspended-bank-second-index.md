# M12. A suspended bank went on paying under a second index

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A draft that added a bank stuck one signature short. The bank joined at another index, and was later suspended. A liar
then completed the old draft, and the bank's key funded a final payment under the first index.

**Cause.** A draft never lapses, and one that added a bank also let it pay. Refusing a repeated key would not do, since the second draft can
name another key.

**Fix.** For an index that it does not know to be in effect, a validator signs only a draft that says `suspended`. It takes a second
amendment, signed once the first is in effect, to let the bank pay. So an abandoned draft gives nobody anything.

**Tests.** `no_draft_lets_a_bank_pay_until_its_index_is_in_effect`, in the protocol's tests. `known/suspended-bank-second-index` showed the
bug, and now passes.

**Cost.** Adding a bank takes two rounds of signatures. With that round, and with slower resyncs and starts of banks, the faults of the black box's `amendments` outlasted
its load of 60 s on a busy machine, by up to 5 s, which fails the record. The recording now [goes on until they have ended](../testing/self-tests-that-hold.md).

**What remains.** An abandoned draft of a resumption can be completed later too, until a suspension with a higher version replaces it. The
operators' instructions say to publish one.
