# A reader on a narrow line hardly got through a backlog

Status: fixed

**Found by.** [A tester of the core](../testing/core-on-real-lines.md).

**How it showed.** At 4 Mbit/s, `follow` had confirmed 7,151 of 60,002 payments when its line had carried 31 MiB of a history of 14 MiB. An archive on an empty folder did worse.

**Cause.** A reader took every delay for its source's. It asked another source for a body after half a second, forgot a request after 3 s, asked again, and dropped the late answer.
When the delay was its own line's, each of those made it longer. Pages of records and a log's stream were repeated in the same way, and a link was closed if one frame took 10 s.

**Fix.**

- A request is owed until it is answered, and a late answer is used. Links are in order, so a late source is asked for a bundle that does not exist. What it still owes when it denies that, it has dropped.
- A body or a page that is on its way is asked of another source only once it has waited twice as long as that source's own answers were queued. In a backlog, it also waits twice the queueing that 2β + 1 validators' answers have met.
- A source's window shrinks when its answers are queued and come second. A prompt answer that comes second does not count, or a liar could close honest windows by answering just before them.
- A stream that is repeating records is not asked for again, and a link is closed only when no byte comes.

Each wait is measured on the source that would be asked next, or on more validators than can lie, so a source that hangs cannot lengthen it. No window is wider than before.

**Tests.** `storage/narrow-line-never-catches-up`, and `crates/reader/tests/reader/narrow.rs` in virtual time, which also has sources that hang or trickle.
Four of its six tests fail without the fix. The other two guard against the fix itself, as does `a_liar_that_wins_every_race_does_not_close_the_window_of_a_prompt_source`.
On a very busy machine, the script's reader confirmed all of 53,411 payments in 36 s, and the line carried 17 MiB for a history of 12. Its archive confirmed all of 60,002 in 46 s, with 21 MiB for 14.

**Cost.** After a stall of the reader's own, it turns from a hung source later, until the memory of that stall has faded.

**What remains.** Windows still count bodies and not bytes. So a narrow line carries some bodies twice before they have shrunk, and the tests allow up to 2.5 times the line's time for bodies that each take seconds.
