# One rule for a payment's fate

Superseded in part by [rounds](../endings/readers-and-audits.md): there is still one rule, but a death takes a quorum of noes, and only a cancel is contested.

**Problem.** The reader, the archive and the audit each decided it. With four votes of eleven for a payment and a higher floor stamped by
all, the audit said contested and the reader said pending for ever. With three unsigned refusals and no signed obstacle, the reader said
contested and the others pending. The archive also took a validator's first vote to be the first that it had stored, which an imported
receipt could change.

**Options.** One type that holds a payment's votes and is used by all three would make the reader count 18 million votes a second one
payment at a time. Sharing only the last comparison would leave out just what they disagreed on: what counts as an obstacle.

**Chosen:** `protocol::fate` takes sets of validators. Each program finds votes in its own way, and keeps its shortcut for a bundle that
simply gets its quorum. For anything else it asks `Obstacle::to` what another payment means for this one, adds up an `Opposition`, and
gets a `Fate`. A set is 128 bytes and is copied, so nothing is allocated.

**The price.** The audit and the reader no longer check each other's rule, only each other's counting. The audit's model test and the
black-box checker each state the rule again, from the protocol's text.
