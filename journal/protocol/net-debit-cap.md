# Capping a bank's net debit: tried, and not built

**The problem.** A bank can sign an allowance for a trillion euros and pay that to another bank, finally, in one round trip. Today an alert and a suspension come afterwards.

**The design.** Validators never talk, so none knows what is confirmed. Each can only count its own yeses. An audited cut gives the bank's *room* R, its cap less its net debit. From that cut on, each validator gives yeses of round 0 to at most C
of the bank's payments to other banks, and refuses the rest. Payments that are still open at the cut stay counted. It must be a refusal and not a no, since the next cut raises the ceiling, and a no must last.
Money coming in counts only at a cut, since a yes for it may never become a receipt.

**The bound.** The 121 honest validators have 121 C between them. A receipt of round 0 uses the ceilings of 91, so at most 121/91 C = 1.33 C is confirmed that way.
But 60 yeses are support for a later round, and 29 of those may be liars'. So a lying archive can confirm **(n − β)/(s − β) C = 121/31 C = 3.9 C**, and 2.5 C even if no validator lies.
Charging later rounds too would give 1.33, but a payment with 61 yeses and no room could then end neither way. So a cap that must hold sets C = 31/121 R, and an honest bank can use only 26% of its room between two cuts.

**In the simulator** ([the patch](net-debit-cap.patch)), with C = 30 and 150 payments of one unit, as the mean of ten seeds:

| Each payment is shown to | Confirmed, of 6 validators | A lying archive could confirm | Confirmed, of 11 | A lying archive could confirm |
|---|---|---|---|---|
| Everyone | 30 | 30 | 30 | 30 |
| Just a quorum, in turn | 37.4 | 38 | 38.8 | 39 |
| Just enough for support, in turn | 19.5 | **75** | 0 | **90** |

The bounds are 5/2 C = 75 and 9/3 C = 90, so they are met exactly. The archive in these runs was honest, and its columns count the payments that had support.

**What one customer can do.** A ceiling counts gross yeses, so a customer uses it up without moving the bank's position. It can split its own balance among rivals, let them die, and have the points released.
In the simulator, 30 units split three ways left no room for any of 60 honest payments, and nothing at all was confirmed. Or it can pay an account of its own at another bank and back, which looks honest.
If a cycle takes a second and cuts are a minute apart, a balance of C/60, which is 0.4% of the room, stops every customer of the bank. Filling the ceilings of 31 validators is enough.

A bank's daily limit stops the round trips, but not the splits, since released points do not count against it. It would have to release slowly too.

**Why it is not built.** It gives any customer a way to stop its bank, to prevent what only a bank can do. A ceiling of many times a bank's busiest minute would keep most of the gain: it turns a trillion into a bounded loss, and no ordinary balance could use it up.
