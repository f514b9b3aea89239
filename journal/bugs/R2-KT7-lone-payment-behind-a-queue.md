# A lone payment whose gateway fails behind a queue is late (KT7 and KF3)

Status: the withheld receipt's 4 s were the simulator's. The 1.6 s behind a gateway that hangs are open.

- **Found by:** the simulator's load tests. After the withholding gateway had failed its limit of 2 s, it was replaced by a frozen one, and kept as an expected failure.
- **Cause of the 4 s:** simulated validators prune bodies after 1 s, so the copy at the age of 1 s was answered `overlaps`. The simulated lone wallet was a load generator's courier, which then waits for a second gateway to say so.
  A real wallet asks the archives on the first one's word, and the SDK from 500 ms anyway.
- **Fix:** simulated lone wallets do as real ones do. The slowest went from 3,799 to 1,666 ms. With bodies kept for a minute it is 1,666 too, and no payment needs an archive.
- **Test:** `a_lone_payment_whose_gateway_withholds_behind_a_queue_is_as_quick`, with its first load and limit. The product did not change.
- **Wrong guess:** that a quiet gateway's serving of hedges made an overload. It adds 3 to 5% of work, and 50 ms.

## What stays open

`a_lone_payment_whose_gateway_hangs_behind_a_queue_keeps_its_second` is expected to fail, with 1.6 s. Every payment there takes 600 ms, so a copy must be *served* from an age of 400 ms, when no payment has its answer.
A gateway can give false signs of life, so that is a copy of every payment, at 96% load. These were argued, and not built:

| Option | Why not |
|---|---|
| Serve the hedge of 700 ms if this gateway is quicker than that | It gives 1.3 s, and still misses. |
| Keep the queue under 400 ms | The burst's excess is then parked, and many payments miss their second in place of a few. |
| A wallet asks validators whether they hold its payment, and one that they lack goes first | It could keep the second. It needs a new message, and a lane that nobody can abuse. |
