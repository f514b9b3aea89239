# The same payments from many origins, and skips past a lost bundle

Run on 77e65d0f, with real processes and six validators, on eight cores of a very busy machine.

## Found

**A crowd around one batch stalls a gateway** (D41, `security/crowd-around-a-bundle`). 1,500 links each sent the same 1,000 payments once. In five runs of five, another payer's slowest payment took 3.9 to 5.5 s,
and the gateway grew from 50 MiB to between 460 and 690. Three runs filled the allowance of 2²⁰ sessions. A build from before each origin had its own place took 1.2 to 1.7 s in four runs and 4.2 s in one.
The same frames over 64 links took under 1 s, twice. By reading, `Clients::confirm` builds every session's receipts in one call on the dispatcher's task. A profile later showed [another cause](../bugs/N-gateway-crowd-stalls-it.md).

## Held

- `security/same-payments-many-origins`, for 3 rounds, and for 10 with forgeries: 200 links and 60 HTTP clients, 7,400 hang-ups, 427,000 joins, 13,000 shed, and stalls of up to 6 s. Nothing panicked,
  every client that stayed was answered, and every payment got a receipt afterwards. Memory stayed between 86 and 106 MiB from the third round on, which cannot rule out a slow leak.
- `security/forger-or-crowd-has-the-payment`: the payer got a receipt 13 times of 13. It was not run on the older build, so it may not tell them apart.
- `storage/skip-of-a-bundle-that-is-lost`, once each with `--absent`, `--gone` and `--salvage`: the archive named the validator that was down, skipped nothing meanwhile, and then became ready
  and confirmed the sales before and after. The salvage logged no skip at all, and why was not looked into.

## Leads, by reading

- Void copies count in `Intake::due`, so 256 links that send one payment may have a bundle of one cut ahead of the cadence.
  A second reading bears that out, and it is left so. Each such cut uses up 256 copies, and one link gets the same cut with 256 payments, which cost the network more. The window still limits both.
- `unread_log` takes a log that has stood for 2 s at a pruned record as read, even if another archive can give that record. Other logs could then be skipped just before it reaches the bundle. That was real, and is [fixed](../bugs/N-archive-skip-of-a-bundle-that-is-away.md).
