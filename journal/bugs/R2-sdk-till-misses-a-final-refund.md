# An SDK till missed a final refund while the archives were cut off

Status: fixed

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** Asked 0.3 s after a refund was final, `outcome` did not count it in `returned`.

**Cause.** The till believed any list that was under 2 s old. Only the Rust till asked for fresh ones.

**Fix.** Before it vouches for `returned`, the till reads fresh lists of pay-backs from most archives. It does so after its plain searches, which an archive never holds back, so that what they show still counts.

**Test.** The case with `fresh: false` in `several-tills.test.ts`.

**Cost.** One more round of questions for each outcome, and for each taking that is not new. While the archives cannot make a list fresh, that takes up to 3 s, and `returned` is null.

**A later refund.** A till that knew of some refund gave that sum without a fresh list, in Rust too, and so missed a second one. It now gives null, unless all has gone back.
That hides a refund that the till knows of, but null already tells a shop to ask again. A field for "at least" would have been a new feature. The tests are "gives no figure for a part that has gone back…" and `vectors/sales.jsonl`.
