# An SDK till missed a final refund while the archives were cut off

Status: fixed for a first refund, and open for a later one

**Found by.** A tester of the clients' fixes (a model).

**How it showed.** Asked 0.3 s after a refund was final, `outcome` did not count it in `returned`.

**Cause.** The till believed any list that was under 2 s old. Only the Rust till asked for fresh ones.

**Fix.** Before it vouches for `returned`, the till reads fresh lists of pay-backs from most archives. It does so after its plain searches, which an archive never holds back, so that what they show still counts.

**Test.** The case with `fresh: false` in `several-tills.test.ts`.

**Cost.** One more round of questions for each outcome, and for each taking that is not new. While the archives cannot make a list fresh, that takes up to 3 s, and `returned` is null.

**What remains.** A till that knows of some refund gives that sum without a fresh list, in Rust too, and so may miss a later refund. `vectors/sales.jsonl` says so. Null there would hide a refund that the till knows of, so the answer needs a way to say "at least". "gives no figure for a part that has gone back…" is expected to fail.
