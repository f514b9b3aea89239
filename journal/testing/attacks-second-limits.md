# Second attack: connections, the start of a validator, quotas and a gateway's budgets

## What broke

Each has a test that was seen to fail.

| Fix | What was wrong | Now |
|---|---|---|
| Waiting for archives | An archive that refused the first connection counted as out of reach while it was asked again, for up to 30 s. So one that started a moment after the validator, and was opening its index, was not waited for. | Fixed |
| Budget for places | A flight kept room for all its payments even after an empty reply. A few replays in each of some 14 full bundles kept another client's retry from being confirmed. | Fixed |
| Budget for places | Any number of replies was taken on one loan, so a liar was not bound by its budget. | Fixed |
| Budget for votes | 4,000 open replays keep another client's retry from being confirmed, as the author had reasoned. | Open, with a test that is expected to fail. The bug before it was unbounded memory, so the fix stays. |

## What held, by reading

- **A cold start cannot deadlock.** An archive answers `NewestSeal` as soon as its folder is open, ready or not, and opening it needs no validator.
- **One hung or lying archive** stops no restart while another answers. It does when all the others are switched off, and so do two hung of three. A proxy that takes connections for an archive that is off looks like a hang. These are now written down.
- **The witness's flag** is set only by an entry that is saved after the logs agreed, so starting twice does not skip the wait. A forgotten seal reaches the node before its archive counts as having answered.
- **The quota** cannot be spent by a stranger, since each account needs its bank's allowance. One customer can spend half. The count is made from the table at each start, so recovery cannot change it.
  Validators that missed different payments have different counts, which can only make a payment wait. A cancel is refused only where its payment would be.
- **`over_quota`** agrees in the protocol's document, the Rust types and the SDK's table of messages. The SDK retries on `bank_refused` whatever the reason, and the black box does not read the reason. No vector has it,
  and `pay` does not name it while it waits. The table's keys and the witness's status are in no public format.
- **Places by prefix.** The counts stay in step on eviction and on drop. Addresses in 256 separate networks still take every place, which is now a known limit.

## The changed tests

| Test | Verdict |
|---|---|
| disks, `a_full_disk_on_either_side…` | Weaker: the rival had shown that nothing was stamped on the full disk. It now looks for the payment in the log's files, before and after. |
| crashes, `a_wallet_pays_a_bill_once…` | Needs one quick payment for each set of frozen archives, where it needed the first. A wallet that waits for them still fails. Accepted. |
| amending, `enact` | Stricter. |
| amending's suspension, status, the README's walk-through, a repaired entry, `dial`, amnesia's set-up | The same conditions, waited for within a limit. As strict. |
| link, `one_address_cannot_take_every_slot`; `security/seats-taken` | As strict with no clock; stricter. |

No race was found in the new tests. The one of a full validator needs a checkpoint cycle to have ended, and its five payments' entries ensure that whatever the machine's speed.
On a busy machine the tests of amnesia, full disks, signing, status and frozen archives passed eight times of eight, and the whole end-to-end suite once.
The scripts `validator/signs-before-a-slow-archive` and `security/seats-taken` said `ok`, with the programs of the test profile. Those of H15 and H19 were not run.
