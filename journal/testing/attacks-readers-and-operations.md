# Attacks on the fixes to readers, audits, the relay and operations

By a model that did not write them. None found lost data or a wrong verdict on a payment. Four smaller faults were shown by a failing test, and fixed.

| Fix | What was tried | How it ended |
|---|---|---|
| Audits from archives | A liar's long log, and an auditor on a slow link | **Broke**: the audit failed and blamed the archive. Fixed. |
| Holes, and slow sources | A long hole, and an archive that lies about its head | **Broke**: a question for each missing record, with no deadline. Fixed. |
| `status` | A bank that refuses every question | **Broke**: it was called serving. Fixed. |
| The SDK's lock | A killed holder that ran as root | **Broke**: the journal's own user was locked out for ever. Fixed. |
| Holes | Holes with a fork, withheld bodies, failed runs and another bank's cuts | Held in 180 generated histories. Eight run in `crates/audit/tests/audit/patchy.rs`. |
| The reader's | Read only: forgetting with copies and forgers' bundles, jumps before the start, refunds of the strangers' budget, bounds against what honest nodes send | Nothing new. |
| Votes and notices in settlement | Read only: a payment that notices, votes and a receipt all name, in any order | It is settled once. |
| The SDK's journal, `member`, joining, output and the gateway's | Read only | Nothing but what follows. |

## Reasoned, and not run

- An export never fills a hole, and a run that fails keeps its holes and its side of a fork. Another bank's cut that counts those records then fails with an error, until `log/` is moved away and fetched again.
- A payment that needs a vote beyond a liar's broken link is watched, and settled by its receipt. With `--cut` no archive is asked, so it is named as stuck.
- Honest answers reach a gateway's read budget at 150 validators only at about 4,000 refusals for too many holes a second, or 2,000 earlier votes. All links together then bring 200 MB a second, which is more than it can decode.
- A dead payment that is dated far ahead can be listed again, as its file says. It can never be confirmed.
- A socket in a journal's `.lock` folder makes some copying tools fail, and a browser's damaged journal stays refused under its old name. The SDK's README now says both.

## Changed tests

| Tests | Verdict |
|---|---|
| The reader's start, `p1_a_confirmed_payment_is_never_listed_again_...`, and the judges of the simulator, lab and black box | Stricter. 79 bundles are exactly those after the start. |
| `no_budget_holds_up_more_logs_than_there_can_be_liars` | The old cap was the bug. The load is the same, and liars keep their cap. |
| `reader/customer-stalls-every-reader` | It offers the same load, and less gets in, which is the fix. With a gateway's key all gets in. |
| The audit's model, the black box's ledger, `each_statement_takes_a_bounded_number_of_new_notices_...`, `--cut FOLDER`, the damaged index, the scripts that lose bodies | As strict or stricter. |
| Amendments, now that a bank joins suspended | As strict. |
| The relay's packing, and `a_payment_whose_copy_was_lost_never_joins_the_backlog` | Stricter, and as strict. |
| The simulator's eight expected failures | Limits and loads are unchanged. One accepted any panic, and now names its own. |
