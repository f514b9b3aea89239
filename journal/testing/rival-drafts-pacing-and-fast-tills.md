# Rival drafts, a backlog's pace, and a till with a fast clock

Release programs as separate processes, with six validators, on a busy machine. The drafts and tills ran on d10d1d3e, and the readers and the unreadable file on f033ed53.

## Found

Each showed at least twice, and its control passed. By reading, none is new in 9d49669b. No run made two rival amendments take effect: that needs the same at more validators.

| What | Cause |
|---|---|
| A bit rots in the witness's `amendments/signed`, both nodes stay ready, and the validator's disk is replaced. It signs a second key for one index (`known/rot-in-the-drafts`). | Nothing rereads the file, and a damaged one counts as empty. |
| `amendment sign` is paused between the two disks while the witness's is replaced. After the validator's is replaced too, it signs a rival (`known/signer-outlives-a-witness`). | The witness is not asked again after the local write. |
| `amendment sign` is paused while it holds the folder's lock. The validator restarts and does not vote (`known/paused-signer-stops-a-validator`). | The start waits for the lock, and `/ready` says `replaying the log`. |
| Reads of the witness's `amendments/signed` fail with `EIO`. The validator restarts and does not vote until that file is removed. | Only a bad checksum is mended. `/ready` says the same as above. |

## Held

One run each.

- **Rival signers.** Three at once at each of three validators, through 235 kills of a validator or witness, most with its disk emptied or put back. Of 1,410 commands 221 signed, never two drafts of one version. Each pair turned ready again.
- **A bank's `not_credited`.** With both disks put back and no archive, its `horizon` covered a payment that was dated 25 s ahead.
- **A till whose clock is a day fast**, in Rust and the SDK, paid nothing back. Once the clock was put right under it, it paid back once, within a second. So did Rust's with a quick restart of one archive meanwhile.
- **A lying archive**, with the honest one 200 ms away. It denied bodies at once or late, gave wrong ones, dropped some or all, or gave pages 2.9 s late. 20 s of pruned history took 3.1 to 6.7 s, against 1.6 s, with the same 6,000 payments.
- **A backlog with clocks 2 s off either way**, and one validator down, at 1,000 payments a second. A reader paused for 25 s, a new one, and an archive that was killed three times as it caught up, all ended with the 55,000 payments.

## Since then

All four are fixed, and so are the first three leads below: an old file refuses a signature, no start waits for the drafts, and the pair compare their amendments every 5 s.

`rival_drafts_never_both_take_effect` was run eight times against each of four broken rules. It failed every time with no rule for versions, and with no draft remembered.
It failed seven times with no rule for keys, and four times when a validator ignored the versions of its own drafts. Two tests with fixed cases, beside it, fail for both of those.

## Leads, by reading

- A file of drafts in the format before 9d49669b should count as damaged, and so as empty, on both disks. Such an upgrade would forget every draft, with only a warning.
- A witness that lacks a draft and cannot save it drops the link, which should hold up its validator's start as the unreadable file does.
- `amendment sign` with a newer network file gives the witness an amendment that the running validator lacks, and the witness stays ready.
- The backlog's pace was not tried at the peak, with several liars, or short of memory.
