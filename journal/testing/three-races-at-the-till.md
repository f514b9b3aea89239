# Three races in the tests of tills and refunds

A full run of `dde07410`, on a machine with a load of about 400, failed four times in tests of tills and wallets. In each case the product had kept its promise, and the test had assumed more.

| Failure | Cause | Change |
|---|---|---|
| A paid sale named no payment just after its archives came back. | One archive's receipt makes a sale paid, but [naming the payment](../wallets/naming-a-payment.md) takes fresh lists from a majority. The test read the name from the first answer that was not `open`. | The tests ask until there is a name, and every answer meanwhile must be `paid`. The first name must be the right one. Three upgrade tests had the same race. |
| The gateway gave no final answer for two minutes. | The request lived for 6 s, and the archives were down. A deadline that falls among the votes splits them, and only an archive ends a split vote. We forced that with three votes before the deadline, and the gateway said `split` each time. The failed run did not log the gateway's answer, so this is the likely cause and not a proven one. | After the deadline, `split` ends the wait. The test then starts again with a longer life, as it does when the payment dies. |
| On a closed network, a refund made while all validators were paused had no id. | An archive that has heard no validator for 10 s cannot know whether a pass is void, so it withholds the sale's receipt. With a pause of 12 s the refund was `unknown`. With none it was signed after 5.1 s, of the 7 s that the command allows. | The validators keep running, and only the merchant is cut off, by a network file with dead addresses. |
| A balance's warning had other words. | With the archives down, the bank [now gives a horizon](../banks/a-poll-for-each-read.md) at once, and the command has another sentence for that. | The test expects that sentence. |

We considered having `request --wait` wait until it can name the payment. It would then hang while most archives are down, for a sale that is final, and a shop delivers on its exit code. So it still returns with a null `id`, and the caller asks again.
