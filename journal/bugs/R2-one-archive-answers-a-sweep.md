# One stale archive made a resumed reader lose a payment

**Found by** a tester of the bank's fixes (a model). A8's fix was incomplete.

**How it showed.** As A8, with one archive cut off from the validators, and the other two half a second from the reader.

**Cause.** The reader counted denials, not who gave them. The near archive denied the payment three times before the others were connected.

**Still open.** A fix was built in which a sweep's question stands until most of the archives have each denied it, and the tester's script passed. It was taken back:
the simulator connects a reader to only one of three archives, and requires its past-perfect time to go on (seed 85, with wallets). That test has to be reviewed first.

**Test.** `open-bugs/one-stale-archive-answers-a-readers-sweep.py`, which is expected to fail.
