# The check after the third fixes

Someone who wrote none of the code ran the black box against [the list of promises](../../docs/promise-list.md), on the release programs of `ecccf1f`, with every node its own process on one machine.
It began with what had changed since [the last check](check-by-a-tester.md): tills, wallets' batches, banks' restores, archives' refills and gateways' readiness.

**No heavy or local run lost a confirmed payment, confirmed money twice or gave a wrong answer.** The scripts that showed a bug are all known issues. Some other runs missed the second, as the table says.
Of the last check's findings, `reader/lost-payment-is-never-settled` and `money/lost-history` now pass, each run once. Money that was made in one run of twelve is not ruled out by one run.

## What was run

| Kind | Runs |
|---|---|
| Heavy, on ten cores | `smoke` and `control` at half their rates (p99 81 ms in `control`). `liars`, `sdk-chaos`, `f-out` and `full-size` (150 validators, p99 296 ms) at 0.4. All passed. |
| Heavy, at a fifth of their rates on three or four cores | The four snapshot scenarios, `banks-lose-both`, `unopened`, `liars`, `archives-in-turn`, `posted-receipts`, `chaos-1`, `sdk-chaos`, `both-disks-in-turn`, `outage`, `f-out`, `power`, `services`, `readers`. |
| Local | `liars`, `checkouts`, `crashes`, `amendments`, `strangers`, `bad-disks`, `disks`, `holes`, `wallets`, `floods`. |
| Scripts, 116 | All of `bank`, `storage`, `money`, `validator`, `known` and `archive`, all of `wallet` but `dead-flood`, and one of `reader`. |

The heavy runs had over 1.2 million payments. All files were in memory, and other work kept the rest of the machine busy. There was no second judge.
The rebounds, the other scenarios and the scripts of `reader`, `security`, `overload` and `promises` were not run, so "held" does not clear a known issue that they show.
A later change to how wallets ask archives for amendments was not in these programs.

## Results

| Promise | Result | Where |
|---|---|---|
| B1 to B5, B7 to B11, B13, B14, B16, B19 to B21 | held | |
| B6 | **broken** | With every gateway out, in the four snapshot scenarios (3.3 s) and `local/crashes` (4 s): [known](../bugs/N-check-clients-need-a-gateway.md). Otherwise see below. |
| B12, B17, D49 | not checked | They need many machines, `ten-minutes`, and `cargo xtask test`. |
| B15 | **broken** once, by time alone | One `pay` of 1,240 ms in `f-out` on four cores. It held on ten, at twice the rate, and in `full-size`. |
| B18, D44 | **broken** once, by time alone | `local/amendments` on three shared cores, with the recorder up to 1 s late. It held on six. |
| D1 to D19, D21 to D28, D30 to D32, D34 to D37, D42, D43, D45 to D48 | held | D48 only by two scripts. |
| D20 | **broken** | `money/refill-with-a-validator-gone`: [known](../bugs/N-archive-skip-with-a-validator-away.md). Held elsewhere. |
| D29 | **broken**, by time alone | The starved runs of `amendments` and `wallets`. For `sdk-chaos`, see the last section. |
| D33 | **broken** | `wallet/empty-shop-needs-its-bank`: [known](../bugs/N-till-empty-shop-needs-its-bank.md). No outcome changed in any run. |
| D38 | **broken** | `wallet/split-vote`: [known](../bugs/M17-split-vote.md). |
| D39 | **broken** once, by time alone | `local/wallets`, with the recorder up to 4.7 s late. It held on ten cores of its own. |
| D40 | **broken**, by time alone | `outage` on three cores, not repeated: new payments took up to 1,067 ms just after it, much as in [the known issue](../bugs/Z2-new-payments-after-an-outage.md). The backlog drained. |
| D41 | **broken** in one run of two, by time alone | Both runs of `local/floods` shared ten cores, by mistake. One passed. In the other, two `pay` took 1,008 and 1,158 ms. No credit was late, where the last check saw 74 s. |

On three or four cores, one to five `pay` commands took up to 1.3 s in each of `liars`, `sdk-chaos`, `f-out`, `outage` and `readers`. The first three were repeated on ten cores at twice the rate, and none was late.

## Checks that were out of date

The command's own table counts these against the product. Each script passed once it was mended.

- `wallet/old-payment-claims-request` and `storage/sdk-journal-damage` took a till's keep for a pay-back. The second also damaged a field that the journal no longer has, and now damages the keep.
  `wallet/pay-back-skipped` and `wallet/sdk-bank-cancels-pay-back` could have passed on a keep alone, and now ask for a payment to the customer.
- `money/recovery` did not make a lost mirror's folder again, as the procedure now says to. With that, all 18 procedures pass and the money adds up.
- Not mended: in one run of `sdk-chaos`, one archive was crashed while the other refilled, and neither was ready for 4 s. The judge still timed seven credits of those seconds. The slowest came 0.3 s after an archive was ready.
