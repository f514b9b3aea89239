# Attacks on signing a postdated payment again

Release programs and the SDK at `df9162c6`, on a devnet of six validators. The scripts belong in `reproductions/wallet`. Each control passed once.

## Found

| Script | What showed | Runs |
|---|---|---|
| `redating-splits-a-payment` | A gateway or an archive that has seen both payments waits for the first one's date, and splits the vote four to two. The money is stranded, though the payer had neither cancelled nor restored. The payer must be cut off from just after the probe until then. | 2 of 2 in Rust, and in the SDK |
| `cancel-of-a-redated-payment` | `cancel` succeeds and says `dead` of the only id that the payer was given, though its twin has paid the bill. | 2 of 2 in Rust, and in the SDK |
| `retry-of-a-redated-payment` | After a restart, the SDK's `pay` waits for the first payment, which it withholds, and does not send the twin. | 2 of 2 |
| `probe-of-a-fast-clock` | A postdated probe that holds the point above the limit is not replaced, and the wallet waits for its bank. | 2 of 2 in Rust |

A split of three to three killed both payments.

The fix [was undone](../bugs/N-wallet-payment-of-a-fast-clock.md). The first two scripts are kept, and pass. The other two went with what they tested.

## Only read

No fault was seen in retried refunds, refunds by hand, the deposit beside an undecided marker, the first line of the SDK's journals, or remembered amendments.
No way was seen to pay a bill or a refund twice. None of that was run, nor were snapshots, restores or a lying validator.

## Leads

- Rust's `refund` resumes nothing, so its retry may wait for a withheld payment as the SDK's `pay` does.
- The SDK passes over a payment that is only prepared when its probe is confirmed. If that is sent later, the same process makes no other probe.
- The SDK adds the probe's lag to its present clock. If that steps back meanwhile, a payment with a right date may get a rival.
