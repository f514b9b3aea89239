# Counting votes at a gateway

## The problem

At 7,500 payments a second and 150 validators a gateway sees over a million votes for payments each second. Nearly all
come 48 at a time and leave nothing out. But any payment may have been in other bundles before, so that its quorum is
spread over them, and that happens in bulk exactly when the network is in trouble.

## Choices

**Count absences.** A tally holds the number of voters and, for each payment, how many of them leave it out. The usual
vote adds one to one number. A counter for each payment and vote was not built.

**Check once, late.** Votes are checked only when they could make a quorum, in one batch. In virtual time that is
exactly 120 checks a bundle. Checking on arrival would be 150, mostly one at a time at several times the price (not
measured). Links are authenticated, so a false signature names a liar, and a quorum needs no liar: it is ignored for
30 s. With 29 liars, one batch in that time is spoiled.

They are now checked in [two batches](legs.md#each-change), so that payments wait only for the second.

**Fetch earlier bundles lazily, and keep them.** A vote on another bundle is useless until that bundle's body says
which payments it covers. The body is asked for once more than β validators cite it, while the far validators are still
answering; or, if fewer do, only when a quorum has answered and the payment is still short. So liars cannot make a
healthy gateway fetch anything. Bodies and checked votes are kept for 131,000 payments.

| In virtual time; 150 validators, a quorum at 80 ms | Slowest receipt | Cost |
|---|---|---|
| The first gateway died after reaching 1 to 150 validators | under 110 ms | at most one fetch |
| 200 payments of one bundle come back in 20 bundles | under 90 ms | one fetch, 120 checks in all |
| Each validator was sent a different bundle | under 250 ms | a receipt in 120 parts |
| The nearest 29 withhold or falsify the body | under 600 ms, then under 300 | other payments are not delayed |

Earlier bundles have workers of their own, so a wave of retries does not hold up fresh payments.

## Wrong guesses

Remembering only who had failed to send a body was not enough: a fetch ends before most liars have been tried, and the
next one took 341 ms. Remembering who served it is what works. That in turn sent a whole wave of fetches to one
validator, whose votes share the link, so a wave is now spread out.

Giving up only when more than n − α validators refuse hid a real answer. With 29 away, two that have too many holes
block a payment, and the wallet, which could mend them, was never told. Those who are away now count towards that
answer, though never towards `Overlaps`.
