# One stale archive made every delivery node take a voided pass

**Found by** a tester of the doors (a model).

**How it showed.** Two archives of three said `revoked`, and the old pass still opened streams.

**Cause.** The node took the first yes.

**Fix.** It goes by a majority. If none has formed half a second after the first answer, it goes by most of the answers, and a tie refuses. Letting any `revoked` win was rejected, since one lying archive could then shut out every till.

**Tests.** `one_archive_of_three_neither_admits_a_voided_pass_nor_bars_a_good_one`.

**Cost.** A majority of the archives is asked where one was. With most of them hung, a stream opens half a second later.
