# Amendments: banks join and are suspended, and no verifier has to know

*Amendments now also change [nodes and keys](keys.md), and a verifier needs those that give validators new keys.*

**The problem.** The banks' keys are part of the network id. Adding a bank made a new network, in which old receipts and wallets failed,
and nothing could stop a bank that issued money it did not have.

**The first design** made a payment's validity depend on amendments. A verifier that lacked one would call the payment *unknown*, and
validators would write each amendment into their logs before acting on it, so that readers had it in time. Following that through the code showed its cost. It was not built.

- Readers, archives, auditors, tills, banks and the SDK would each need a third verdict, a way to wait on it, and a source of amendments.
- The log at a cut would no longer be a function of the cut: an auditor with one more amendment could call a liar's stamp invalid, and get another digest.
- A proof of death built before an amendment arrived could fail afterwards, if one of its rivals turned out to be forged.
- A reader that starts in mid-log, or after pruning, would miss the logged amendment anyway.

**What was built: amendments decide what validators stamp, and never what is valid.** Validity checks the allowance's signature only for a founding bank.
For an added bank, validators check it before they stamp, and refuse that one payment if they cannot. Every proof counts more than β validators,
so an honest one has checked it. The reader, the audit's rules, the till and the log's format did not change at all.

What that gives up:

- A receipt from an added bank rests on the quorum for its allowance, as banks' feeds and batches of receipts always have.
- A liar's stamp on a forged allowance of an added bank confirms nothing, and at first left no evidence. Evidence of it now carries the amendment, so that anyone can check it.
  Only an audit looks for it, only in bundles without a quorum, and only if its network file has the amendment. So it stays out of the digest.
- Anyone can make a valid payment that no validator will stamp, by naming a bank that does not exist. I first judged that no worse than a replay, which was wrong:
  gateways limited floods of replays and not of these, and a reviewer's flood left two thirds of honest payments unconfirmed. Every refusal now counts towards a gateway's flood alarm.
- So the retries of a large suspended bank's wallets raise that alarm too, and links that have no receipts yet then share 2,000 payments a second at each gateway.
  Exempting them would let anyone flood with that bank's payments from the log. Long-lived links are not slowed: the run below gave the same result before and after the change.

**Smaller decisions.**

| Question | Choice | Why not the other way |
|---|---|---|
| Changes, or whole states? | Each amendment states the whole bank. | With changes, whoever missed one must fetch it before the next means anything. Now only the last is kept. |
| One version for the network, or one for each bank? | For each bank. | An urgent suspension would otherwise compete with an unrelated draft. |
| Who carries them? | `publish` gives them to validators and archives, and nodes ask one archive each second. | Pushing on the payment links would put them in the relay and the reader. Asking alone would leave a suspension to the archives' goodwill. |
| Where is a signature witnessed? | In a small file on both disks, merged at each reconnection and before each signature. | In the log it would have to survive pruning, and so enter the checkpoint. |
| Where are those in effect kept? | In one file for each bank, at the validator and at its witness. A validator compares the two before it votes. | At first only the validator kept them, and fetched lost ones from the archives. With an empty disk and the archives down or lying, it then voted for a suspended bank. Waiting for an archive would have made validators depend on an untrusted server. One file for all banks was also written by `sign`, which could put an older list over the running validator's. |
| What does a gateway refuse? | An allowance that it knows to be forged, and a suspended bank's payments once they are a second old. | A gateway that refused unknown banks would stop their customers whenever it restarted with the archives down. One that refused nothing, as at first, would send every retry of a suspended bank's wallets to every validator, for as long as the suspension lasted. First attempts still go through, since the validators may know of a resumption, or have voted already. |
| Is a forged allowance a bad bundle? | No, one refusal. | An honest gateway or reader that had missed the amendment would lose the whole bundle. |
| A version or index how far ahead? | 16. | With none to spare, a split draft blocks the next. With no limit, one draft uses up the last version, or makes statements 16,384 rows long. |

**What was measured.**

- *Under load.* Six validators on one busy machine, in a test build, took 3,000 payments a second for 50 s. A bank was added at 5 s, and one of the two
  founders was suspended from 10 s to 35 s. Each amendment was signed and published within about a second. The p99 of each second stayed at 35 to 37 ms
  across the addition. The suspended bank's payments waited, through 513,727 retries, and were confirmed within a few seconds of the resumption. All 150,000
  were confirmed, with no violation. The run does not show the other bank's latency during the suspension, since the report has one p99 for both.
- *In the simulator,* 1,500 seeds with amendments kept every promise, and 15,153 rival drafts in them found no quorum. A validator that ignores the amendments,
  and one that signs a rival key, were each caught within the first six seeds.
- *Not measured:* the cost on the payment's path. For a founder's payment it is two comparisons and a search of the amendments. An added bank's allowances are
  checked in a second batch for each bundle, and again for a duplicate.
