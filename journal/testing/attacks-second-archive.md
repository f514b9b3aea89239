# Attacks on the second fixes: archive, reader, audit and settlement

By a model that wrote none of them. "Ran" means that a test now holds it, and "read" that it is only reasoning.

## What broke

| | |
|---|---|
| A plain `audit` called a payment pending for ever that readers, archives and `settle` confirm. It was listed as a limit, but breaks B2. | Ran. [Fixed](../bugs/N-check-audit-lacks-handed-in.md). |
| `a_gateway_whose_links_cannot_be_reached_is_not_ready` ran `status` once, and needed the gateway to answer within 3 s. | Read. It now waits. Every other end-to-end use of `status` waits, or holds when nodes time out too. |
| Two of the archive's tests expected `unknown_payment` as soon as it was ready. It can be ready with five logs of six, and now says `catching_up` then. | Read. They wait for the first other answer, and assert the same of it. |

## What held

- **The limit on bodies** (ran). Payments behind a liar's padding, whose bodies fall to its log to fetch, are in the first statement. One that needs its vote is in a later one, once. A second settler
  who is given the cuts gets the same hashes. A named cut and `audit` have no limit, and a log that is stopped by it does not count against the quorum.
- **The 503 for unseen ids.** With a validator and the other archive out, old and new payments are confirmed, and a lookup by bytes is answered (ran). A lying archive can keep the 503 up as an absent one can,
  by naming a head that does not exist. No wallet, till, bank, gateway or settlement waits for a denial by id, in Rust or TypeScript (read). Only the error for an id with no receipt changes.
- **Posted receipts** (ran). Posting one again adds nothing to the journal and sends nothing more. A stranger needs a real quorum for each entry. A salvage drops `Logged` entries with their addresses (read).
- **The alarm** (read). A crash between two markers keeps the longer, and a marker for a stretch that is whole is removed.
- **The reader's refetching** (read). A question never exceeds its size, new payments go first, and ids that nobody proves stop the file at half of the room.
- **Slow disks** (read). The path only decides who is spared, so a liar that leaps is sent more, and changes no answer.

## Seen and left

- Near its limit on bodies, a log fetches fewer at a time, down to one. With tiny bundles that costs a settlement some thousands of round trips each time that the limit is reached (read).
- A lying validator can sign ever new votes for future seals, and have each journaled by posting it in a receipt. That is older than these fixes, and its log can grow as well. It has since been [shown](../bugs/N-archive-future-votes.md).
- The black box's `strangers` scenario also runs `status` once, and judges it strictly.

## Changed tests

`a_dead_payment_that_only_a_missing_log_shows_is_not_called_unknown` lost only its `should_panic`. The golden `Imported` message lost a field that the format no longer has. The `status` tests and the walk-through
wait for the conditions that they asserted. All are as strict as before.
