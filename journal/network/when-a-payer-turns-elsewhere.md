# When a payer turns from the gateways to another way

*A wallet's single payment now [tries an archive first](one-connection.md#the-last-resort), and [believes two gateways for longer](../overload/holding.md).*

**Problem.** A payer used the validators or the archives only while no gateway spoke. So [a gateway that was cut off](../bugs/R2-H1-cut-off-gateway-stops-payments.md), or lied, stopped its payments for good.
But the other ways carry only about 900 payments a second, and an overload must not move there.

| Option | Verdict |
|---|---|
| Only `no_quorum` counts as silence | Not enough. A liar says `busy`, and a cut-off gateway kept a payment with a long deadline and gave signs of life. |
| Every copy from 400 ms on also goes the other way | Each stall, and each split vote, would have every Rust wallet dial 150 validators. |
| A gateway with no quorum refuses every payment | It now keeps those with long deadlines through a short outage, and confirms them at once afterwards. |
| A reason to wait is believed for 2.2 s, and `no_quorum` and `invalid_payment` are none | Chosen. It needs no new constant, since 2.2 s is how long a gateway parks a payment. |

A courier knows more than a lone payment does. It counts the 2.2 s from the last proof that a gateway brought for its backlog, so a backlog that is draining stays with the gateways.
Proofs for new payments do not count, or a gateway could keep one payment for ever by serving the rest.

The options were argued, and only the last was built. Its cost in an overload at full size has not been measured.
