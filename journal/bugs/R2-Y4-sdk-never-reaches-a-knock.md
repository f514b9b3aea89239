# Y4. An SDK wallet that was outrun never knocked, and outlived its signal

Status: the signal is fixed, and an outrun wallet knocks; one that reads several times slower than the other pays is still shut out

**Found by.** A tester of the clients (a model).

**How it showed.** Beside a device that paid without a pause, `pay` timed out knowing 2,707 of 4,471 payments. Once it had not returned 20 s after its signal.

**Cause.** A knock needed lost runs, and a run needs the whole history, whose end kept moving away. Losses were also forgotten after 30 s of reading.
Reading did not wait for the journal, so thousands of lines queued up, and every answer waits until the journal has saved what came before.

**Fix.** While a bill waits for the history, the wallet looks at the highest transfer every 300 ms, and knocks above it if it gains too little. Losses last for as long as a turn is wanted.
Each proof or listed payment is saved before the next is taken, and a second archive's page waits for as long as the first makes progress.

**Tests.** "gets a turn from a device that pays faster than it reads" and "heeds a signal…" in `catching-up.test.ts`. "a device that reads at a hundredth of another's pace…" in `payer.test.ts` is expected to fail.

**Cost.** The other device pauses for 10 s at each knock, and pays for about 2 s between two. On a very busy machine the tester's script paid in 24, 30 and 76 s.
A first version did not watch the other device while it waited for listed payments, and did not wait for those to be saved. It took 8, 10, 12, 84 and 116 s, and once failed as `dead`. A trace showed it taking in only about ten receipts a second.
A wallet that is over a minute's reading behind does not knock, and one that reads at under about a fifth of the other's pace falls that far behind. A payment must know all that lies below it, so either the other device must stop for minutes, which fails its bills, or the reader must get quicker. Its journal syncs each line by itself, so writing lines in groups is the next thing to try. The slow one's `pay` throws `unknown`, `timed_out` or `dead`, and pays nothing twice.
The Rust wallet does not knock from behind. Nobody has seen it outrun.
