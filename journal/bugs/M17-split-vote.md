# M17. An honest payer's split vote strands that amount

Status: fixed

[Archives now end a split vote](../endings/archives-as-proposers.md) in a later round. The rest of this entry is about format 1.

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Two devices with one key paid on either side of a short partition. Four validators of six stamped one payment and two the
other. The first is neither paid nor released, for good.

**Cause.** With today's proofs nothing can be done. Of 150 validators, say that 91 to 119 are seen to vote for a payment, and the rest for
rivals. Up to 29 of the rivals' voters may be liars who also gave the payer a vote, so a receipt may exist (91 + 29 = 120), and releasing
the money could make money. Equally, up to 29 of its own voters may be liars who also voted for a rival, so a proof of death may exist (31 +
29 = 60), and paying the payee could pay a bill twice. Both cases look the same as the honest one to everyone but the liars. With six
validators the numbers are 4 + 1 = 5 and 2 + 1 = 3.

**Fix.** None. A second round of voting would end it: the payer shows 120 votes, and validators vote again for the payment that has 61 of
them, or else for nothing. But `fatal` would have to rise to 119, the second round can split as well and so needs numbered rounds, and
second votes change evidence, timestamps, readers, audits and releases. That is another protocol, and it was not attempted. What is done
limits the harm. A wallet never cancels a live payment unasked, and finishes those that it knows before it sweeps. It shows nobody a payment
that is called off. It reports the stuck amount as contested, and goes on paying above it. A bank may make the amount good by a deposit
named after the payment, at its own risk: once rivals have 31 votes, any later receipt convicts a validator.

**Tests.** `wallet/split-vote` and `wallet/keep-splits-a-payment` show the bug, and are expected to fail. `after_a_split_of_four_to_two_only_that_amount_is_stuck` and
`a_vote_that_splits_unevenly_is_shown_as_contested_and_is_neither_paid_nor_released` check that nothing else is stuck.

**Cost.** None.

**What remains.** All of it. Two devices, a cancel of a payment that is half stamped, and a restore or a snapshot that meets such a payment
can each cause it. Give each device an account of its own.

**A till is such a device, though it never pays.** It signs a [keep](../wallets/keeps.md) for every request. With no fault, and gateways whose distances to the validators differed by 30 ms, a keep of
one unit took two votes from the other device's payment of 10,000, and all of that was stuck. It showed in each of three runs of at most twelve sales, with the Rust wallet. The SDK signs by the same rule.
In a fourth run the keep had the four votes, and nothing was lost. Two tills that only sold split votes too, and stranded nothing in 40 sales, since cancels' votes add up. Their pay-backs are payments, though.

No wallet's rule can prevent it. Each device must sign at the lowest point that is not taken, and neither can know that the other is doing so. Announcing a payment by a cancel only moves
the race to the other device's sweep. Keeps on a line of their own, which is never funded or released, would end both this and [the empty shop's wait](N-till-empty-shop-needs-its-bank.md). But a
keep would then no longer be ordered with refunds, so an old copy could keep a sale that had been refunded. It would also change validity, releases and restores, and was not built.
