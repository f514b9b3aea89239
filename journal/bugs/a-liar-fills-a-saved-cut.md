# A liar can use up the memory of `audit --save-cut` and `--since`

Status: open

**Found by** [a review](../testing/review-of-cold-storage-and-faster-tills.md#finds), by reading. It has not been run.

**Cause.** A saved cut carries every payment that has a yes and can still be confirmed. One that is dated next year stays so for a year, and a liar can stamp any number of them.

These were weighed on paper, and none was built.

| Option | What is wrong with it |
|---|---|
| Drop a yes that was cast over 30 s before its payment's date, which no honest validator does | A receipt may count that yes. An audit with `--cut` asks for no receipts, so its periods would lack a payment that a whole audit has. That trades a stoppage for a wrong count. A liar can also date its payments for the hour of the cut. |
| Carry only so many payments for each lone voter | The same wrong count, and an honest validator is the lone voter of a million payments after an outage. |
| Refuse with a clear message beyond a budget | The audit would end cleanly, but the liar would need fewer payments to stop it than it does now. |
| Keep them on disk, and stream the file | Memory would be bounded. But the file has one string under one checksum, so it needs a new layout, and every payment of a period would cost a lookup. Each later cut and audit would still grow with what the liar has stamped. |
| Make such an early yes count for nothing, in receipts too | This removes the cause, and the first option is then exact. It changes what a receipt is, in both implementations and the black box. |

An audit with neither option is not affected.
