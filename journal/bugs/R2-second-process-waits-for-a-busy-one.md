# A second process of a bank does not take over from a busy one

**Found by** a tester of the bank (a model).

**How it shows.** The second answers 503 for as long as the first gives orders without a pause. The first goes on serving, and no answer is wrong.

**Cause.** A process starts by a payment that follows the treasury's last. It learns of that from an archive, by when the first has signed another.

**Why it is open.** Starting without knowing the last order is what that payment rules out. The second would have to fence the first, which changes the protocol. `a_second_process_takes_over_from_one_that_is_never_idle` in `crates/bank` is expected to fail, and also shows that it takes over at the first pause.
