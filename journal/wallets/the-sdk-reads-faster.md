# The SDK reads faster

**Problem.** The SDK's till read a backlog at about 250 payments a second, where the busiest merchant sells 7,200. A new phone with 500 earlier payments took 2.9 to 3.9 s to pay, against a goal of 3.

Everything here ran on four threads of an EPYC whose load average was 75 to 110, with Node 20. Its CPU times are about twice those of a quiet machine, and vary by a fifth. So compare only figures in one row, which ran in turn.

## The roofline

A till must check a quorum's signatures for each seal that it meets, and save each receipt.

| One check of a signature | µs of CPU |
|---|---|
| Node's WebCrypto, which is OpenSSL, on up to four other threads | 124 to 157, and 12 more on the main thread |
| Node's `crypto.verify` with a callback | The same, and 9 |
| `ed25519-zebra` as WebAssembly, on the main thread, in a batch of 120 keys | 62 |
| The same with each key met 8 or 64 times | 25 to 27 |

| Backlog | Checks a sale | The most a second on these four threads | Reached |
|---|---|---|---|
| 6 validators, no seal shared | 5 | 5,700 | 730 to 820 |
| 6 validators, 16 sales under a seal | 0.3 | Whatever one thread decodes, judges and saves | 1,500 to 2,500 on the lab's history, and 700 to 1,200 in a short scripted one |
| 150 validators, no seal shared | 120 | 240 | 58 |
| 150 validators, 16 sales under a seal | 7.5 | 3,800. But each receipt is 26 kB to encode, hash and write. | 236 |

**So the SDK is two to eight times as quick as it was, and is not near its roofline.** A shop like the busiest still needs the Rust till. The main thread has 0.35 ms of work a sale with six validators, in a profile where nothing has over a tenth.
It is mostly the price of keeping hashes as hex strings: each is converted as it is read, again to be hashed, and again to be saved.

## What was slow

| Cause | Change | CPU a sale without this change alone, against 0.65 and 0.75 ms with all |
|---|---|---|
| The stream outran the caller by more than 1,024 receipts. Each was then read back, with two files opened, and verified again, with its payer's key imported. That kept the caller behind. | A receipt that this run has verified is only decoded again. Those of earlier runs are still verified. | 1.79 |
| A seal's signature was checked again for each bundle under it. | The last 4,096 verdicts are kept, and so are checks that are under way. | 0.82 |
| SHA-256, base64 and signing ran in JavaScript, which is slow and starts cold. | Node's own, where there is that. A test holds both to the same bytes. | 0.80 |
| While one archive's page was being verified, the others' turns timed out, and they sent the same payments. | The till's own work does not count as a source's stalling. | 0.79 |
| An order's row was parsed a dozen times for each payment. | The latest orders are kept. | 0.79 |
| Every integer went through a bigint, every encoding allocated 512 bytes, and a receipt was copied byte by byte. | Numbers below 2⁵³, one spare buffer, and no spreading in the hot codecs | Not measured alone |

Those ran on 10,000 sales from the lab, at 2,500 a second through 16 gateways. There the old code did not finish in 50 s, and took 6.0 ms for each of 8,000. Only the first row stands out from the noise, since that history has few seals for its sales.
We had expected signatures to be the cause, and the first profile agreed. It was of 4,500 sales, which is too few for the caller to fall behind.

| Before and after, in turn | Before | After |
|---|---|---|
| A real archive's 4,500 sales, most alone in their bundles: a second | 286, 281, 237 | 772, 733, 818 |
| The same: ms of CPU each | 4.5, 4.9, 4.7 | 1.8, 1.7, 1.5 |
| Scripted, 150 validators, 2 sales a bundle and 8 bundles a seal: a second in Node; in Chromium | 58; 62 | 236; 183 |
| The same with no seal shared | 32; 44 | 58; 55 |
| Scripted, 6 validators, no seal shared, in Node | 407 | 798 |

## One sale with 150 validators

Checking a receipt took a median of 15.4 ms in Node before, and 11.4 and 13.5 after. In Chromium 16.4 and 17.3 became 14.7 and 15.0. A process's first takes 31 to 53 ms, before and after.
Node's 31 ms of CPU for it are nearly all the platform's 122 checks, so this is at the platform's roofline. Payer and till each pay it once, side by side.

## A new phone

With a round trip of 300 ms and six validators, 3.29, 3.15, 3.13 and 2.98 s became 2.62, 2.84, 2.81 and 2.71. Six round trips are 1.8 s of that. An earlier series, at a load of 260 and without the next change, gave 3.1 to 4.5 before and 2.8 to 3.6 after.

Besides the changes above, the pass and the allowance are now checked by the platform. The library's first check or signature builds a table, which took 70 ms of every launch. A browser still pays that, to derive its public key.

With 150 validators that history has 60,000 signatures. At the 58 receipts a second above, it takes 9 s, and the platform's checks alone need 2 s on four threads. That is arithmetic: a devnet of 150 did not leave these cores enough to measure it.
Only [proving the latest payments first](a-new-phone.md#skipping-the-history-which-was-not-built) can meet 3 s there.

## Not kept

| Option | Why not |
|---|---|
| WebAssembly | It would take half to a fifth of the signatures' CPU, by the very code that Rust uses. But it works on the main thread, which is already the limit in Node, and one receipt would take longer than on four threads. It is a binary of 129 kB that needs another toolchain to check, and a page must allow it. It is the next step for browsers, which have one thread for WebCrypto. |
| Making each decoded struct by copying a blank one | The copy sees every shape, and was slower than adding fields. |
| Holding the stream back for a slow caller | A live sale's outcome would wait behind the backlog. |
