# A wallet as one state machine

## The problem

The wallet of format 1 had ten rules for old copies: taken points, reaches, Busy and Quiet, leaders, twins and salted signatures. Half of its decisions were in async code, which the
simulator could not run. A second device cancelled the whole balance, even to show it, and two that paid at once stranded money in 29 races of 120. Now that validators end every payment and enforce
`known`, none of that is needed.

`crates/payer` is the replacement. It depends on `protocol` alone, so a bank can use it too. It holds back each output until the entries before it are saved, so "save, then send" is part of what is simulated.

## Choices

| Question | Options | Choice |
|---|---|---|
| Who adds up a release? | The wallet, from each void payment's votes, as before. Or an archive, whose proof the wallet verifies. | The archive. The first design kept votes and proofs of death in memory and cut them into proofs. But a wallet only ever got partial votes from archives, so it gained nothing, and that design was dropped before it was written. |
| Where does the next run start? | A saved `next`, or `known`. | `known`. Using a dead run's range again then needs no rule of its own. |
| When is a range used again without an archive? | Once between receipts, if no death showed a yes. Or whenever the noes' median is past the deadline. | The second. Every other reason for a no lasts for ever, so a device that is behind would always waste its one try. The signed times tell the cases apart, and no counter is needed. |
| How is a fast clock noticed? | Signed times, or the archives' clocks. | A majority of the archives. A signed time shows only that it is no earlier, and a payment that is dated ahead gets no vote that could show more. A false answer costs one cancel. |
| A slow clock kills a payment with a 20 s deadline at once. | Report the death, or sign again. | Sign again, within the caller's 20 s as the steady clock counts them. It did not die of the deadline that the caller gave. |
| When does it sweep? | As soon as it learns of dead yeses, or when a bill needs it. | When a bill needs it. An idle device then never cancels what another is paying. So a balance counts those points as spendable. |
| A wrong amount was paid for a request. | Make the amount part of the bill, or wait for proof that it came back. | The proof. A payer cannot check a nonce, so it cannot tell which amount is right, and the first option would let one reference be paid at any number of prices. |
| `pay` with no reference is repeated after a time-out. | Refuse, or finish the equal payment. | Finish it, and say so. Only the command asks for that, since a program may well make many equal payments at once. |
| A run has two pay-backs that bear on each other. | Judge each against the others, or put off the second. | Put it off. It costs a round trip in a rare case, and judging then looks only at saved payments. |

## Wrong guesses

- A backup with an open payment of 90 for the rent refused the right rent of 9 for good. It had read the release of that range, but still counted the payment as alive until an archive proved its death.
  A receipt or a release now ends its rivals at once, since its votes are their proof of death.
- A cancel under a revoked generation counted as on its way for its whole hour, and held up every bill. The simulator found that.
- Pay-backs first shared a bill's three seconds of waiting for a credit. A till then kept other programs out of the wallet for that long.
- After repeated deaths it first read the list and then paused, and so signed on stale knowledge. It now pauses first. The numbers below are from before that change.
- Asking for the list at the first refusal, beside the lookup, looked necessary for devices that take turns. It was not built, since a turn costs only 3 to 18 ms more than a lone payment.

## Numbers

All are from one 32-core machine that other work kept at a load of about 80, so they are upper bounds on times. The networks had six validators and the development build.

| What | Result |
|---|---|
| Two devices pay at once, with gateways 10 ms apart, 30 times | Both bills paid every time, and nothing stranded |
| One device pays 450 bills while another shows the balance 496 times | None died |
| Median `pay`, three runs of 11: alone, taking turns with equal amounts, and with growing ones | 52, 44, 45 ms; 68, 62, 60 ms; 55, 57, 59 ms |
| Seven devices of three accounts pay for 45 s, with pauses of up to 300 ms and gateways 10 ms apart | 443 bills, no error, slowest command 1.9 s |
| The same with no pauses | 557 bills, no error, slowest 6.2 s |
| With pauses, while a validator, an archive and a gateway are paused or killed | 349 bills, no error, slowest 2.0 s |
| Judging and signing full runs on one thread, release build (`examples/runs.rs`) | 42,700, 47,600 and 43,600 bills a second |

After each of the three long runs, every device showed the right balance, and the rest of each account was spent.

## Left for a bank's treasury

A payer keeps every payment in memory, and signs on one thread, which fell short of 50,000 a second here. Neither is forced by the rules. Ended payments are only looked up by id or by bill, and never scanned, so they can move to an
index on disk. `Entry::Skipped` already starts a line above zero. `handle_confirmation` takes no receipt from a caller that keeps extracts. A run is planned before it is signed, so its signatures can be made in parallel.
