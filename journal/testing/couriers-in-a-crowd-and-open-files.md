# Couriers in a crowd, and a validator that is short of descriptors

Run on the programs of 2d307f12, with real processes and six validators, on a very busy machine.

## Found

**A moment with no free descriptor stops a validator** (D41, `storage/flood-stops-a-validator`). Strangers open connections faster than the evicted ones are closed. The scrubber now opens its files twice a second,
and any failure there ends the process. It stopped in one run of four with a hard limit of 1,024 open files, and in one of two with 256. A build from before that check ran on in one run at each limit, which is too few to prove much.
With no flood it never lacked a descriptor. By reading, the systemd unit's limit of 65,536 leaves too much room for this.

**A crowd still delays a courier by seconds** (D41, `security/crowd-delays-a-courier`). The crowd was that of `security/crowd-around-a-bundle`, and the courier sent 300 payments a second to the same gateway.
Its slowest payment took 8.6 and 4.1 s, and 4.3 and 3.3 s on a build from before sessions took short turns. With a silent crowd it took 57 ms, and with a second gateway that the crowd left alone, 429 ms.
By reading, a link gets 16 payments for each round of all the links, and its hedges and retries share that turn.

## Held

- Two runs at 900 and 950 payments a second had files of 64 KiB and a retention of 2 s. Validators and witnesses were killed, paused, emptied and put back, and validators were cut off, 88 times in all and one at a time.
  No node stopped by itself. All 283,250 payments were confirmed within a second, a reader listed them all, and the lab's check found nothing.
- A bank's oldest file was removed from both copies, once. The bank went on from its books. A repeated deposit did not count twice, and an account that was opened after its payment had been paid back got nothing.
  The limits were the same with older books and an empty mirror. With no books it refused to start, also with half of that file, and the whole file brought the same limits back.
- `storage/narrow-line-never-catches-up` passed once, with the new rules for a reader's links and its requests to archives.
- The changed test `what_neither_copy_has_is_named` is as strict as before. It now demands of the oldest file what it demands of any older one, and the bank's own test covers the refusal without books.

## Leads

- A new payment to an account that was not open had not been paid back after some 10 s and three restarts. That bank had just taken 166,250 payments for another such account, which may be the reason.
- By reading, a folder whose oldest file is empty no longer says whose journal it is. Another bank that is given that folder by mistake would mix the two sets of files before it noticed.
- Liars that hold back bodies, and a rebound after an outage, were not tried.
