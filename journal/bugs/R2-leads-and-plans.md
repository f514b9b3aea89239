# Leads, and plans for open bugs

Testers and a fixer (models) left these. None has been isolated or tried, unless it says so.

## Plans

- **M5.** `judge` in `teller/treasury.rs` gives no new generation to a change that changes nothing. Issuing an `Order::Change` when `replaces` is the present
  generation would fence older orders. One with no `replaces`, or a stale one, would still fence nothing.
- **M6.** `grant` forgets the old day's total at midnight, and `count_for_the_day` drops payments dated before `last_day`. Counting those toward the latest day would make the
  books depend on the order of facts. A second day's total in `Standing` would not, but needs a migration.
- **U1.** `Opened::add` in `migrate/src/bank/orders.rs` writes `paid_before` only for an account that the old books have as open. M9 is in the same branch.
- **U2.** `migrate` does nothing for a bank with no old data, and the new bank ignores payments of format 1 without asking whether opening orders cover them.
- **U3.** An archive answers `NewestSeal` before it has caught up. Waiting for its `/ready` would probably deadlock after a power cut, since that needs a quorum of validators.

## Leads

- An archive whose disk hung for 12 s said ready, with 101 ms of lag. Seen once.
- After a bank's new key, `migrate` of its older backup exits with 2 and asks for `amendment fetch`.
- A restored till calls a returned `duplicate` `late` or `wrong_amount`.
- In a recorded run at `5de9e3f4`, an SDK till's `paid` payment went back while its `duplicate` stayed. The SDK has not been given the fix of T2 and T3.
- `wallet accept` of a second payment, with no archive in reach, wrongly prints a sentence about the bank.
