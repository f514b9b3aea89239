# A node that is stopped during a handshake aborts

Status: fixed

**Found by.** A tester of the fixes to an archive's refill.

**How it showed.** Of about 2,150 archives that were stopped early in their start, 12 logged `stopped` and then died of SIGABRT. No data was lost.

**Cause.** Two backtraces ended in the TLS library's random generator, on the listener's thread, which outlives `main`. By inference, the exit had run that library's destructor. Any command with a thread in a handshake could meet the same.

**Fix.** The program flushes its output and ends with `_exit`, which runs no destructors. The safe wrapper is from `signal-hook`, a new dependency.

**Tests.** `no_librarys_destructor_can_change_the_exit_code`, and the script `storage/stop-during-the-start-aborts`.

**Cost.** Tools that write their results at a program's exit, such as some profilers, get no chance to.
