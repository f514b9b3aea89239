# X23. After a knock, a new daily limit shut a paying wallet out

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** A knock lay 300,000 ahead, and a new daily limit left 100. A `pay` of 50 cancelled 101 points at a time, and failed after 30 s. It also failed if the limit had killed the knock.

**Cause.** The bank cancels what is out of the holder's reach only once `known` has stood still for 100 to 200 ms, and each of the wallet's steps moved it. A knock that died with no yes stayed in the wallet's `top`, of which the bank knows nothing. The SDK also signed nearer knocks beyond its limit.

**Fix.** Both wallets rest for a second after every 16 steps, and count a knock only while it is open or is said to have a yes. The SDK signs no knock beyond its limit.

**Tests.** `cancelling_in_steps_leaves_the_bank_time_to_clear_the_line` and `a_knock_that_dies_with_no_yes_leaves_nothing_to_cancel` in `crates/payer`. Their namesakes, and "no nearer knock lies beyond…", in the SDK's `payer.test.ts`.

**Cost.** A range that only the wallet knows of takes a second longer for every 16 steps.
