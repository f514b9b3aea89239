# Backups, tokens and periods, tried from the manual

A tester (a model) that wrote none of it tried [a bank's backup](../banks/backup.md), [its tokens](../banks/token-scopes.md), and the archive's [dated cursors](../archives/dated-cursors.md) and [periods](../archives/periods.md).
The programs were real debug builds: a closed network of six validators, three archives and two banks, on three crowded cores, with 15 to 30 payments a second. So nothing here judges time or scale.
No deposit or order was repeated, no freeze was undone, and no reader missed a payment.

## Finds

| Find | At `967fb21b` |
|---|---|
| A comment in a file of tokens was itself a token, and made money. A token that was commented out worked with `#` before it. | Fixed, and tried again. |
| One flipped bit in the newest backup's last piece of the journal stopped a restore, and blamed the new disk. Two whole older backups were not tried. | Fixed, and tried again. |
| A label with no `#` on the first line of `bank.token`, above the real token, is a token with every scope. `member check` passes. | Open. Only a file of one line needs that line's exemption. |
| A missing or damaged piece of the journal's *first* file stops a restore, though a middle file's does not. Every backup shares that piece. A start without `backup` then fails too, since the folders keep `cold-files`, and nothing says to empty them. | Open. |
| A restore that finds no backup, as under a mistyped path or `s3://` alone, reads the whole history and logs nothing about it. | Seen before those fixes, which do not touch it. |
| A bank that has lost only `data` waits 181 s for a hung S3 server, though `mirror` is whole. A start that waits for the server does not answer `/ready`, and SIGTERM did not end it in 20 s. An unknown certificate authority shows only as `error sending request`. | The same. |

Afterwards the label was refused, a backup whose first file is damaged was passed over, and a restore that finds no backup logged that. The last two have no test of their own. The wait for a hung server is still open.

## The backup

A bank with a backup every 2 s took named deposits and withdrawals and their repeats, freezes and late unfreezes, payments in and out, and pay-backs. It gave statements and events. Every answer was compared with the clients' record.
Every few seconds it was killed, or lost one disk or both, or was killed eight times while it restored, or got one or two successors while it ran. Its key was replaced, and so were one or all of the archives. Its backup was put back, or lost a piece, or had a bit flipped in a piece or a catalogue.
With SeaweedFS as S3, the server was paused, and its line was cut during restores.

| Run | Payments | Deposits and withdrawals, with repeats | Late unfreezes | Statements |
|---|---|---|---|---|
| S3, on folders that `71bb985d` wrote | 1,708 | 603 | 137 | 9 |
| A folder, the same, and three clocks 2 s slow | 2,273 | 861 | 188 | 48 |
| S3 with outages, after 120,000 deposits | 2,004 | 546 | 122 | 40 |
| A folder, on those of `71bb985d`, after the fixes | 1,891 | 738 | 173 | 61 |

**The first run, which is not in the table, failed, and its check was changed.** It wanted a statement to stay the same in every field. After a restore from the archives a line's times moved by 0.4 ms, which [the manual](../../docs/bank.md) allows.
The check now leaves out `booked_at`, `timestamp` and the order of the lines, and compares the rest. Nobody else has reviewed that change. Both runs on S3 would have passed the first check too.

Single stories, all as the manual says:

- A paused process woke six times to a repeated deposit, a late unfreeze and a read, after its successor had taken a freeze. It stopped, and answered none.
- Restores onto disks of 1 to 50 MiB, and from a full backup volume, ended exactly once there was room. So did restores while a large piece was away and then came back.
- S3 over HTTPS with our own authority works. A wrong secret and a missing bucket are named.
- A backup under an earlier key is refused, with the remedy. A bank that was upgraded from format 1 restores, and a daily limit that came after the backup holds.
- When every archive has lost the history since the backup, a freeze in the hole keeps the bank from becoming ready. A payment in the hole leaves the balance too high, with a `horizon`. A withdrawal of that balance then got 503 for as long as we repeated it, about 100 s, and other customers were served.

## Tokens

Eleven requests with each scope gave what the manual's table says. A byte-order mark, CRLF, UTF-16 and spaces make no difference. `webhook` lost no event through twenty replacements of its token, and went on over TLS through a restore.
A long poll that began before its token was removed still gets its page.

## Cursors and periods

Archives with periods of 64 KiB were killed while they filled, emptied singly and all in turn, put back from a copy of `journal`, and given a full disk, a lost index or a flipped bit in a period.
To make confirmations late, two validators were paused, or an archive was cut off from two of them and from its peers, and was replaced meanwhile. One validator's clock was 2 s slow.

A real bank reads three archives, which would hide what one leaves out. So plain readers followed each archive alone, by a bank's feeds and by an account's stream, and kept every cursor with what they had seen by then.
At the end a sample of those was tried at all three archives, one of them newly filled. In three runs with 9,486 payments, none of 1,395 tries missed a payment. As a control, a date that was moved 30 s later missed 385 and 554.
Two runs began on folders of `71bb985d`. In two, a real till was killed at each fault, and it reported every payment. Each archive's audit had the validators' digest, and each confirmed a sample of 400 payments. `71bb985d` refuses a packed journal, and changes nothing.

## What could not be judged

- Kills and full disks fell at random moments, so no given step of packing or of a backup is known to have been hit. No power was cut.
- Liars, and payments whose votes are scattered over many bundles, which the dates' argument is mostly about.
- Periods of their default size, a distant S3 server, and a restore that takes longer than seconds.
- TLS on every node at once. Only a bank's API and S3 had it.
- Receipts from periods were fetched and audited, but not given to `tallyline verify`.
