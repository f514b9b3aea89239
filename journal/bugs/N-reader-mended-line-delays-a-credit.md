# After lost packets, archives did not hear a validator, and a credit took 2 s

Status: fixed

**Found by.** The developer of [the same fix for gateways](N-link-mended-line-stays-silent.md), by reading.

**How it showed.** A validator's packets were lost for about 3.3 s. Half a second after its return another was paused, and a payment had its receipt. The payee's bank credited it up to 2.3 s later, which breaks D29.

**Cause.** TCP had backed off on the link that carries the validator's log to each reader and archive. A link was watched only after its owner had written to it, and there it is the validator that writes.

**Fix.** That link is also watched while its reader waits for the next record, since a validator seals ten times a second. It is replaced by the same rule: only if an attempt to connect was lost, a later one got through, and it is still silent.
A log that the reader has stopped reading is not watched, so a backlog does not pass for a cut.

**Tests.** `storage/mended-line-delays-a-credit`, also with `--all`, and `link: a_link_that_only_listens_is_given_up_too_but_not_while_it_is_left_unread`. The script's slowest credits took 1.7 to 2.3 s before the fix, and at most 0.16 s after it, in both forms.
Only the script shows that a reader uses that rule.

**Cost.** A validator that stops sealing gets one bare connection from each reader for each silence. One that is out of reach gets five packets a second from each.

**What remains.** A reader's links to archives still wait for TCP, for 10 s at most. They carry old history and receipts, for which no time is promised.
