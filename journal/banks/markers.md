# Markers: the validators remember what a bank has decided

Superseded by [the treasury](treasury.md): whatever a bank decides is now a payment.

**Problem.** A payment to an account that is not open goes back, and one to an open account is credited. A bank made that choice from
its journal. When the journal might be old, it filled the gap from its clock, from the birth times of its files, and from the archives'
silence. None of those is a proof, and [five](../bugs/M2-credited-and-paid-back.md) [ways](../bugs/M1-restored-bank-pays-back.md) to make money or
return a sale followed. A snapshot of both disks leaves no sign at all, so the fact has to be kept outside the bank.

| Option | |
|---|---|
| Patch each way: a flag to create the journal, the validators' time, honouring the horizon | It cannot close the snapshot, nor a pay-back that a gateway holds. |
| Pay back only from an account that the operator has closed | Payments no longer go back by themselves. A snapshot also forgets the closing, and the account can then be opened. |
| Two rival markers for each address, "opened" and "closed" | It doubles the accounts that validators remember. |
| **One line of markers for each bank** | One account for each bank. Validators order openings and pay-backs, and need no change. |

[The protocol](../../docs/protocol.md#a-bank) has the rules. They rest on one fact: the signer of a confirmed marker knew every confirmed
marker below it. So whoever opens an account knows every earlier pay-back, and whoever pays back knows every account that was
opened earlier, since markers [name them](../bugs/M1-restored-bank-pays-back.md).

Markers are separate from pay-backs, since a suspended bank's pay-back would block the line.

## What looks simpler, and is wrong

- **Any receipt for the orders' marker will do.** A snapshot may hold that marker in flight, and its receipt turn up after a later
  pay-back. The marker must be random, signed by the process that acts on it, and the highest that this process knows.
- **Orders that wait can be dropped at a restart.** An earlier process may have carried them out. They block pay-backs until they take effect.
- **A marker that an archive shows without a quorum has failed.** The archive may be hiding votes. Only a proof of death frees its payment.
- **A split marker can always be repeated.** Above a later opening, its payment may have been credited.

`crates/bank/tests/markers.rs` has a test for each, and a random one over the real ledger with restores, held markers and archives that show any part of the votes.

## How it is built

A restored bank needs no list of its markers. The confirmed ones are cancels of its own account, so its feeds bring them, in bulk.
For any other offset it signs a marker of its own there, and asks the archives about it: the proof of death holds the rivals.

A marker with enough votes to take its offset and no receipt may be split, or only slow. Moving on after a fixed time would never end on a network
whose receipts take longer, so that time doubles. It decides only when another marker is signed.

If markers are lost with the archives' history, waiting would stop the bank for good. The operator can order a skip. Its floor ends all
voting below it, and most of its votes are by honest validators that had voted for any lower marker that is ever confirmed. Those stamp nothing
issued more than 30 s ahead, and a marker that sends a payment back has that payment's `issued_at`. So the skip's timestamp bounds which payments are in doubt, and the bank holds those.

## Cost

Starts and orders need a quorum and a round trip, and two more writes to the journal. Pay-backs go one to a round trip, and new accounts three. A payment to an account
that is not open takes two more rows in the books while it waits. Logs, audits and statements count the markers among their payments.

## What remains

- The operator is trusted to repeat every deposit, once.
- A payment stays uncredited if its marker is split under a later one, and liars hide the votes that killed it. `BankMarkerUndecided` shows that.
- After a skip, the operator decides each held payment by hand.
