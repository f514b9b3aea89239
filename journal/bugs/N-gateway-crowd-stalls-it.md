# A crowd that sends the same payments stalls a gateway

Status: fixed

**Found by.** A tester of [the fix for a forger who holds a payment](N-gateway-liar-holds-a-payment.md).

**How it showed.** 1,500 strangers' links each sent one gateway the same 1,000 new payments, once. Another payer's slowest payment took 3.9 to 5.5 s in five runs on a busy machine. Before that fix it took 1.2 to 1.7 s,
and once 4.2. With the same frames over 64 links it took under a second.

**Cause.** A profile showed the relay's one thread busy for 2.7 s, nearly all of it in hashing and looking up the 1.5 million copies. Making receipts, which was suspected at first, took little.
Submissions waited for that thread in one line, with up to 1,024 payments each, so a payer waited behind all of them. And while that line was never empty, the thread hardly read the validators' answers.

**Fix.** Once 32 submissions wait, each session hands over only 16 payments in a turn. A payer then waits for 16 of each link's payments, and not for 1,000. After a full round of submissions, the relay lets its links to the validators run.
The relay's decisions are unchanged, and so are the places that keep a forger from holding a payment. An earlier attempt lowered the allowance of extra sessions to 16,384, which stays.

**Tests.** `relay: a_payer_waits_for_only_a_little_of_what_each_of_a_crowd_has_sent` and `a_crowd_does_not_keep_the_relays_thread_from_its_other_tasks` count payments, and both fail without the fix.
On a very busy machine, the slowest payment of `security/crowd-around-a-bundle` took 4.0 s before it, and 0.77 and 0.49 s after. With turns of 64 it took 1.2 and 1.4 s.

**Cost.** The crowd's copies now arrive together, so most get a receipt, where most were refused. That took 11.5 s of the gateway's processor time in place of 5.5, and 620 MiB in place of 510.
A gateway with fewer than 32 submissions waiting takes them as before. Speed was not measured.

**What remains.** A turn of every link still takes time, so a crowd several times as large would break the second again. A client with hundreds of payments at once gets only one link's share, and so waits about as long as the crowd does.
A tester of the fix showed that with a courier at 300 payments a second, which waited up to 8.6 and 4.1 s. Before the fix it waited 4.3 and 3.3 s, so it may be worse off. With a second gateway that the crowd left alone it took 429 ms.
`security/crowd-delays-a-courier` shows it, and is expected to fail. The fix stays, since it cures the wait of every payer with few payments. No further fix was tried.
Each link can make the gateway hold one decoded submission, and the receipts that it does not read.

**The last fix.** Sessions hash their own payments, and those that only echo others queue apart. On quiet cores the script ran once, and the courier's slowest payment took 313 ms.
