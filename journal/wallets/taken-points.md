# A bill's turn

Superseded by [A wallet as one state machine](../endings/wallet.md): validators now refuse a payment whose signer did not know the earlier ones.

This replaces the rules of [old copies](old-copies.md) and [a frozen archive](frozen-archive.md). The rules themselves are in
[the protocol](../../docs/protocol.md#a-wallet).

## The problem

A wallet on an old disk paid bills twice in three ways: when archives lagged, when they were silent for 750 ms, and when a gateway held
a payment across a restore. Each earlier fix had added a question to the archives or a timer, and neither is a proof.

## The options

| | Why not |
|---|---|
| Believe an archive only once its `caught_up_to` has passed the question | It rests on the wallet's clock, and does nothing for a held payment. |
| A flag by which validators refuse a payment that is not the account's highest | A refusal with no rival's vote behind it can leave a payment with neither a receipt nor a proof of death. It does not stop held payments either. |
| A generation number for each account | Memory in every validator, and a round trip at each opening. |
| **Sign only above points that votes show to be taken** | Chosen. No validator and no payment changes. |

## What changed as it was built

- **A restore sweeps one point, and not the whole balance.** Nothing can be confirmed above a free point unless a known payment's reach covers
  it, so one point is proof enough. A wallet that was merely moved then keeps its balance while its bank is away.
- **A wallet becomes busy only if another bill is waiting,** and not whenever one has had to wait. Otherwise a command that resumed an
  earlier payment, and was then killed, would have swept the whole balance.
- **It becomes quiet in the same write as its last receipt.** That needs no timer and no step at closing.
- **`Past` is gone.** A restored wallet used to skip the proofs below a floor. An archive could then hide the rent under that floor.

## The cost

- A single payment takes one round trip, and no longer asks an archive.
- Bills go in batches, and pay-backs one to a round trip, since [a permission can be copied](../bugs/N-wallet-same-instant.md).
- A burst of payments with no reference that starts from idle takes up to three: the payment in flight, the one that sets the reach, and then all the rest together.
- A payment with no votes holds up later bills until it ends or is cancelled. That includes one which validators refuse for its date, or for its bank's suspension.
- Adopting a payment, or opening after a crash in a burst, sweeps the balance. It can be spent again once the bank has released it.
  Two devices that share a key pay this at every change of device.
- A restore from the key fetches and verifies every receipt.
- The wallet's log has new entries, and a cancel can end as `released`.

## What it does not do

A sweep can split the vote
on a lost payment that is half stamped ([a split vote](../bugs/M17-split-vote.md)).

## How it was checked

`crates/wallet/tests/copies.rs` runs copies of one wallet against validators that vote by the real rule. Nine of its eleven tests fail if
a bill does not wait for its turn, and three if adopting a payment does not skip to its reach. That second trial first showed that the test of a held
payment could not fail, since the held range happened to overlap the old copy's next. The tests of a released cancel, a wrong date and an unfinished refund
were also seen to fail with their fixes taken out. The other new tests were not. The scripts in `reproductions/` ran on a debug build.
