# How archives end what round 0 leaves open

This entry was written from the code and its commits, by a model that had not written them. Options that were tried and left no trace are missing.

## The problem

Validators never talk, so somebody must show them a split vote. Archives already hold every vote. But they must not add to an overload, an outage can leave them a million
open payments, and three of them must not split the next round between them.

## Choices

| Question | Choice | Why not the alternative |
|---|---|---|
| When does a payment go to the next round? | Once α validators have voted in this one | Going on support alone lets rounds run away in an outage, and each round doubles the wait for a turn. |
| What survives a restart? | Nothing. A proposer follows the choice that over β validators have made in the round. | A journal of proposals can be an old copy. The logs cannot. |
| Whose clock judges deadlines and turns? | The time that α logs have passed | An archive with a wrong clock would propose out of turn, or never. |
| How is the work paced? | A lane for each kind. Payments that may only be slow go at 1,000 a second. Disputed and overdue ones have 4,096 unanswered each. | In one queue, a new split waits behind an outage's backlog. |
| Which bundle is proposed? | The original, if over half of it is open | A new one needs a path for each vote, but validators log the whole body each time. |
| Which votes are shown? | s short ones, and for a yes each validator's own yes of round 0 | Each vote costs every validator a signature check. |
| Who starts where after an outage? | Each archive at another third of the backlog | All three would send the same bundles first. |

[The review](breaking-format-2.md) added the lane for payments that only liars may have stamped.
