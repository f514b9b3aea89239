# The fault scripts, old folders, old manuals and installing

A tester (a model) that wrote none of the product ran release builds of `df7e9d70` and then `3df8e2ff`. It had eight to twelve cores of a machine whose load average was mostly 130 to 800, so these runs judge outcomes, and hardly any time.
Most networks of the second pass kept their data in memory, to spare a shared disk. **No script showed a wrong answer, or money that was lost or doubled.** Two known delays showed.

## The scripts of earlier faults and bugs

| With [the patch](adapted-fault-scripts.patch) | `df7e9d70`, first run | `3df8e2ff` |
|---|---|---|
| 24 faults | 22 passed | 24 passed |
| Their controls | 23 | 24 |
| 93 bugs | 76 | 89 |
| Their controls | 80 | 92 |

**Without the patch, 1 of the 24 and 7 of the 93 pass** at `df7e9d70`. Of the 109 others, 107 stop at `network assemble`, which now needs `--outflow-an-hour`. One gives a number where a mark is needed, and in one format 1's journal did not grow in time.

These did not pass at `3df8e2ff`:

| Script | What happened |
|---|---|
| `request-never-ends-after-lost-history` | It failed on both builds. It is [AJ1](../bugs/R2-AJ1-request-is-late-after-a-skip.md), which is still open. |
| `one-accounts-split-votes-end-late` | It failed with 15 s, where 5 are promised. At `df7e9d70` it took 20 s beside seven other networks, and 4.8 s when it ran alone. It is a known issue. Its control had no verdict, since the gateways shed the payments. Both confine themselves to two cores, which other work shared. |
| `lone-payment-dies-seconds-after-an-outage` | No verdict: the validators restarted too slowly for it. At `df7e9d70` it did the same in the crowd, and passed alone. |
| `killed-bank-upgrade-never-shows-its-digest` | No verdict: with its data in memory, `migrate` ended before the kill. One run on a disk passed. |

The first run's other failures came from the scripts or the machine:

| Scripts | Cause | Change |
|---|---|---|
| Nine that use format 1's programs | The patch gave those programs the new option. | The rig asks `--help` first. |
| One script and two controls | A port was taken, probably by the nodes that the script before had just killed. | The rig waits for them to end. It did not recur. |
| `monitoring-tells-nobody` | It looked for the source beside the programs. | We set `SOURCE`. |
| `restart-hides-a-silence`, `live-payments-die-behind-expired-ones` | No verdict in the crowd. | They now ran one at a time, and passed on both builds. |
| `daily-limit-locks-an-account` | The rig read the generation only after a refusal, so the payment beat the limit. | It reads the generation first. |
| `corrected-bill-is-refused-though-paid` | A payment whose wallet stops in an outage no longer goes through by itself, as the changelog says. | A copy of the wallet resumes it. |
| `balance-is-too-high-after-a-skip` | A bank can no longer skip. | For 71 s the old bank may give no balance but the right one. The script then adds the bank anew, as the manual says. |

Another model read the last three changes. It found the first two as strict as before, and both still show their bugs on the programs of `5de9e3f4`.
The third is weaker in one way: the script itself deposits the final balance, so it tests the procedure and not a bank's arithmetic, and a bank that gives no balance passes.

## Old folders

We built `fb2e9d43`, `5de9e3f4` and `71bb985d`, and had each write a fresh sample, as [upgrade/](../../upgrade) describes. All 42 tests of the upgrade passed on those with both builds, and so did the three of format 2 on the sample of `71bb985d`.
In the first pass, five comparisons failed on each of two samples, since `71bb985d` had given a `horizon` with one balance and today's programs give none. The amounts were equal. We removed that field, as was done for the stored sample. The last pass's sample had none.

Those samples are open networks, so both releases of format 2 also ran a closed one, with a batch of 500, two sales, a refund and a settlement, until all its nodes were killed. Both builds then gave the same digest and the same bank statement, paid nothing twice, took the open sale, and had exact balances.
The rehearsal of the procedures passed at `df7e9d70`, with 94,469 payments. It was not repeated.

## Old manuals

On both builds, these ran as typed, in the text of `71bb985d` and in that build's own: the README's five minutes, the guides for banks, payrolls and shops, the Python wallet, and the SDK's wallet and till. The demo ran too, and the checkout's page was served, though no browser opened it.

We also typed the commands of the old guides to operations, privacy and auditing on a closed network with TLS, with local addresses and without systemd. That left out the steps from format 1, which the rehearsal covers. Four commands fail, and the changelog has a step for each:
`network assemble` without a limit, a new key without `replaces`, `wallet restore --skip-lost-history`, and `POST /v1/recovery/skip`. A comparison of all options, routes, named schemas' fields and metrics found nothing else that is gone.
The lab's example of 20,000 payments a second confirmed only 150,013 of 400,000, at a load average of 800 and with no violation. It was not repeated.

## Installing, and the rest

- On both builds, `cargo install --git` from a local URL gave a program that ran the demo and paid. The packed SDK, in an empty project, passed `tsc --strict` and paid with the examples of `71bb985d` and with today's.
- `promtool` 2.42 accepted the config and the 43 rules of `df7e9d70`, and passed their tests.
- `cargo xtask bugs` at `eaa90337` caught the first 46 of the 98 planted bugs, and missed none. We stopped it there for lack of time, and ran no longer sweep of seeds.
