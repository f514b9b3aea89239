# A crowd that sends the same payments stalls a gateway

Status: partly fixed

**Found by.** A tester of [the fix for a forger who holds a payment](N-gateway-liar-holds-a-payment.md).

**How it showed.** 1,500 strangers' links each sent one gateway the same 1,000 new payments, once. Another payer's slowest payment took 3.9 to 5.5 s in five runs on a busy machine. Before that fix it took 1.2 to 1.7 s,
and once 4.2. With the same frames over 64 links it took under a second.

**Cause.** By reading, every session's receipts are made in one call on the dispatcher's task, and that fix let a million more sessions wait.

**Fix.** The allowance of extra sessions is 16,384. The slowest payment then took 2.8, 1.9 and 2.3 s. That is still worse than before the forger's fix, which stays because a forger could hold a payment back for ever.

**Tests.** `security/crowd-around-a-bundle`, which is expected to fail.

**Cost.** A smaller crowd can fill the allowance.

**What remains.** The gateway still stalls for over a second, and takes up to 470 MiB. No answer is wrong.
