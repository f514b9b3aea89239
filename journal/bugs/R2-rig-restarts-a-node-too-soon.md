# The black box started a node again before the old one had ended

**Found by** a run of `stories/cores-book-each-payment-once`, which failed once in two.

**How it showed.** A bank that was killed and at once started again said `Address already in use`, and the story waited for it in vain.

**A wrong guess.** The story had just been changed to expect [a treasury's pay-backs](R2-KL15-payments-that-never-go-back.md), so those were suspected. The run never got as far as counting them.

**Cause.** The rig called a process ended once every thread in `/proc/PID/task` was a zombie. Linux can leave threads out of that list while others end, and the last thread holds the sockets.
With a small threaded server on busy cores, the list showed only a zombie, and the port was still held, after 3 of 9,896 kills.

**Fix.** `Pid.is_alive` reads the state and the count of threads from one line of `/proc/PID/stat`. Every story and fault goes through it.

**Test.** `blackbox/tests/test_processes.py`.

**Another wrong guess** was that two rigs had picked the same port. The devnet held its claim to that block throughout, and the bank had been down for under 60 ms.
A second program, which polled without a pause, found the port still held after 22 of 5,319 kills by the list, and after none of 4,161 by the count.

**The same mistake elsewhere.** `upgrade/devnet.py`, the SDK's `keys.test.ts` and the end-to-end test of `devnet` started a node again once its HTTP port was closed, though it has another port and a lock.
They now wait for the process. None of them had been seen to fail.
