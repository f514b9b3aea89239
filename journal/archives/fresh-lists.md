# How a client knows that an absence is not old

**The problem.** For the first 10 s of a cut an archive answers as if it were whole. Wallets then called paid bills unpaid, and a till said that nothing had gone back. A shorter tolerance only makes the window smaller.

| Option | Why not |
|---|---|
| The client compares `caught_up_to` with its clock | A slow clock believes anything. That was the till's bug. |
| It compares with the archive's clock | That trusts another clock, and needs a tolerance. It also needs a quorum of logs, so every refusal in an outage would be `unknown`. |
| The archive waits for the next record of 2β + 1 logs | This was the first guess. A record that arrives after the question may have been in a buffer for seconds, so it fails just when a cut heals or the archive is overloaded. |
| A new message on the follower's link | It would take one round trip instead of three. But validators of the last release hang up on it, and the follower would then lose its logs whenever a client asked. |
| **The archive greets each validator on a new link** | Chosen. `Welcome` already says where the log ends, and TLS shows that it is no replay. |

These were weighed by argument, and only the last was built.

A receipt has votes of all but β validators, so any 2β + 1 include an honest voter, whose record was published before its vote was shown. An archive that holds those logs to their stated ends has seen the payment.
A list of outgoing payments shows it in any state. A search shows only confirmed ones, so it also waits for those that are undecided at that moment, and for no later ones: otherwise a stranger who kept paying under the reference could keep it from ever being fresh.

A page that cannot be made fresh is still given, since its receipts prove themselves. An archive of an earlier release ignores the question, and its pages count as not fresh.

**Cost.** Three round trips to the (2β + 1)th nearest validator, for refusals, balances and questions about pay-backs. Questions share calls, and an archive makes at most 500 a second.

**What it cannot show.** A payment that another device has signed, and that has no receipt yet, may be confirmed just after any answer.
