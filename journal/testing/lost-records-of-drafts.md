# Lost records of drafts

An attack on `e63878f8`, which changed how a validator and its witness keep signed drafts. It ran release programs as separate processes, with six validators.

## Found

**The last resort for a lost record can forget a draft** (D10 and D44, `known/signing-again-forgets-a-draft`). A validator signs a bank for index 2, and the bank joins at index 3 instead.
Both copies of the record then rot. The operator removes both and signs the old draft again, as the page says. That is refused, since its key is now a member's, so the draft is not recorded.
The validator then signs another key for index 2. It showed in three runs of three, and in none of three where the bank had not joined.

## Held

- Two runs struck one pair 187 times under load, with kills, pauses, new disks, backups, and rotten or missing records. Each fault waited for the validator and then its witness to be ready.
  Rival commands signed all the while, and some were killed or paused. Of 279 versions that were signed, none was signed both ways. All 29,000 payments confirmed, and signing still worked at the end.
- With a quorum that needed this validator, 12,800 payments confirmed, each within 90 ms: while nothing happened, while it signed 57 drafts, while copies rotted, and while both were lost.
  The validator was always ready. Its witness was not ready for a moment, once during the signing and five times during the rot.
- With both copies lost, a backup on the witness's disk let it sign again. After an upgrade from the older format it refused to sign, and removing both files and signing again cured that.
- `known/paused-signer-stops-a-validator`, as changed in `d45d6e18`, still shows its bug on the older program, in two runs of two. On the new one it passed five runs of five.
  In each, the command was paused before its write, and still held the lock when the validator was ready.

## Seen once

- The witness's copy rotted while the validator was stopped, and the validator came back on an older backup. Both turned ready, and it signed a rival. Without the rot it refused.
  [The bug's record](../bugs/N-amendment-draft-on-one-disk.md) admits this, but the operator's page does not warn of it.
- While both copies are lost, both nodes are ready, and neither `status` nor any metric says so. Each node logs the damage about twice a second.
- A read of the witness's copy that never returns, made here with a named pipe, stops the comparison until the validator restarts. The witness stayed ready without an amendment that was published meanwhile.
  `publish` did name that validator.

## Since then

[The last resort](../bugs/N-amendment-signing-again.md) is fixed. [The three leads below, and the read that never returns](../bugs/N-amendment-folder-faults.md), were each reproduced and fixed.
The operator's page now covers an older backup beside a rotten copy, and says what shows when both copies are lost.

## Leads, by reading

- One passing `EIO` from the witness's whole copy, while the validator has an older backup, should make the witness write the older record over its own.
- The comparison does not reread `amendments/bank-N.json`, so rot there stays until that node restarts.
- `amendment sign` does not ask whether either folder has a log. With a new witness and a validator's disk that is not mounted, it should sign anything.
