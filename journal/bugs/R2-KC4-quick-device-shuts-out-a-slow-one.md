# KC4. A device that pays without a pause shuts out a slower one

Status: open

**Found by.** A tester (a model).

**How it showed.** Each payment of the slower device is signed on a point that the quicker has just used, and dies. Its bill fails unpaid.

**Cause.** A payment must know all that lies below it. The loser gets no yes, so the quick device never learns that another waits.

**What might fix it.** Nothing has been tried. A cancel needs no such knowledge, so the slow device could cancel a point well ahead, and a device that meets another's cancel could pause. That kills honest payments, so it needs the simulator first.

**Test.** `a_device_that_pays_without_a_pause…` in `crates/payer/tests`, which is expected to fail.
