# Drafts lapse, and no verifier has to know

**The problem.** Operators sign a draft over days. If they give up one signature short, a liar can add its own a year later, and resume a bank or replace its key.

| Option | Verdict |
|---|---|
| A date in the amendment | A node that hears late cannot tell one that was completed in time from one that was not, and must take the first. |
| After that date, take it only from β + 1 validators | Browsers and offline checks of evidence cannot ask them. |
| Any later amendment voids all drafts | An urgent suspension would void unrelated drafts, and a quiet network would void none. |
| A second round of countersignatures, which verifiers check | Sound, and the first plan. It changes every verifier in three languages, and they would still have to take the old form, for stored amendments. |
| **A round before, which only validators check** | Built. What takes effect has the same bytes as before, so the SDK, evidence and stored files are untouched. |

An operator's `sign` gives a *consent*: a signature under another label, on the amendment and a time. `publish` shows a quorum of those to the running validators, which answer with real signatures.
Consents obey the rule for rival drafts, so any validator may sign what a quorum has consented to, whatever its own operator chose.

**The same trick, one round later.** A liar can collect the signatures in time and keep those. The first answer was that a validator which has signed collects the rest itself,
and that each signature extends the consents by ten minutes. It worked, and [was undone](../bugs/R2-validators-talk-to-each-other.md), because validators must never talk. Now archives fetch unfinished drafts from validators, and finish them. The ten minutes are back, since a liar could otherwise ask in the last second, and leave them no time.

**What it costs.** With no quorum up, a suspension used to take effect at those that were. Now `publish` must be run again once enough are back. It failed in that case before too.

**Smaller choices.** The time is in each consent and not in the draft, so the record of drafts is unchanged, and a lapsed draft can be signed afresh. That matters for a validator's key, whose draft cannot be replaced.
`sign` leaves a copy that it has signed before as it is, since operators run it on every old copy to remake a lost record. `new-key` still makes a real signature, so that validator may be down for the publication.
