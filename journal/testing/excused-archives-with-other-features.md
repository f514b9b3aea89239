# Excused archives, fresh reads and renewals, tried with the other features

A tester (a model) who wrote none of this code followed the documents on `2da7eacb`, with six validators, and repeated some runs on `7b93bd25`.
The programs were optimised debug builds on four cores of a crowded machine. No payment was lost or doubled, and no validator signed on old disks.

## Found

| What was seen | State |
|---|---|
| One archive of three is dead, and its successor is added and started at once. It copies both others, which is no majority of four, and never becomes ready. The manual removes the dead one only after that. | Fixed in `dde07410`, and seen to be gone. |
| A renewed certificate that is valid only from half an hour on replaces the good one at once, and `/ready` stays 200. | Open at `7b93bd25`. |
| A bank's poll takes four round trips. With one archive dead and 600 ms on every line of the banks and archives, each read of the operator gets 503, and a repeated bill fails. At 300 ms reads take 1.2 s, and all are answered. | Open. The documents give the 2 s, and not the distance that follows from it. |
| On a closed network, the audit in "When a bank's history is lost" needs `--keys` to show any address. The manual's command lacks it, and exits with 0. | Open at `7b93bd25`. |

## What held

**Excused archives.** After each step below, every living node was killed and started. All then had to become ready, confirm a payment and show exact balances with no horizon.

- One archive is dead, and two validators and a bank change their keys. That archive comes back knowing none of them, and another hangs.
- One hangs, gets a successor and is removed. Another dies and is removed at once, which leaves two.
- Two of five are out, one dead and one hung. An index is lost, then both disks of a bank, and then, with one of the two back, an archive's disk.
- The logs are pruned, and one validator and another's witness lose their disks. The dead archive then returns with pruned seals of retired keys.
- Two validators have full disks that lack their last file. They wait without exiting, and go on once there is room.
- A second archive is away for 15 s, then all three are, and then every validator pauses with its witness.
- An archive dies in the power cut itself. Validators wait, as the documents say. Once their operators have vouched, the next cut needs nobody.

Two validators were put back from snapshots of both disks, one from before an archive's death and one from after. With only that archive up, both stopped for good.
Beside a hung archive, the first payment came 2.3 s after a power cut, and every node was ready within about 20 s. A validator's plain restart takes 1.3 to 1.4 s, as at `71bb985d`.

**Outages of the archives, on a closed and nearly idle network.** New payments, new accounts, deposits and withdrawals worked with one, two or three archives hung, and with all dead.
With one hung, so did tills, reads, statements, `audit` and `settle --until`, also after the banks, gateways, delivery nodes and another archive had restarted, and with a validator hung too.
Two things that `71bb985d` did now stop when two archives are out, as the changelog says: the operator's reads without `?fresh=false`, and the answer to a repeated bill.

**Lost history.** Both procedures of the manual moved the right amounts, and the new accounts paid. A wallet that had missed a withdrawal failed with `history_lost`, where `71bb985d` only timed out.
In one run, within 30 s of the loss, its first payment timed out too.

**An upgrade.** A closed network of `5de9e3f4` that had removed a delivery node was upgraded role by role. An old wallet paid and an old till heard after every step.

**Certificates and proxies.** Swapped links, a key written before its certificate, a change to RSA, a key with loose permissions and an expiry were all handled.
So were a listener on `[::]`, mapped addresses, and a client that forges `X-Forwarded-For`.

**Cut-offs.** A validator was down over three cut-offs of a busy network, and came back two hours later. This release and `71bb985d` gave the same statements, and the same one refusal while it was down.

## Wrong guesses

- That the SDK would never again give a balance after lost history, since every account then keeps a horizon, even at a bank that is added later. It gives one.
- That a start had become slower, since a script that needs two validators back within about 1.7 s gave no verdict three times. Both releases took the same time. A copy that judges all five of its payments found them confirmed.

## Changed tests

| Test | Verdict |
|---|---|
| The SDK's "gives up on an archive that repeats itself" | Stricter. It keeps the bound on pages and the balance, and also requires a refusal with one honest archive of two. Without the wallet's guard it had not ended after 100 s, where it takes 1 s. |
| The simulator's questions of devices | As strict. The liar is now left out of a poll that two honest answers have decided, but a payer also gets the shorter lists that a real one does, and the judge has a new demand. |
| `amnesia.rs` | As strict. The snapshot tests are unchanged. The tests of the wait now kill the archive during the pause, which is the wait that remains. |
| The deleted test of `archived` | It is replaced by the poll's vectors. |
| `cut_offs.rs` | As strict. One answer became a refusal, and another case waits until no vote can come. New tests require that two runs agree. |
| Settling in `every_validator_changes_its_key_under_load` | As strict. It allows a refusal only where the manual demands one, and a second cut-off must give equal statements from every source. |
| The served wallet's damaged index, the early seals, `removals.rs` and `forming.rs` | Stricter. |
| `status` with no certificates, `roll_back_both`, and the orders that now carry `replaces` | As strict. |
| Streams with no archive, in `privacy/mod.rs` | Reversed with the rule: a good pass no longer keeps its stream. The two tests that a new key ends a stream with no archive now pass without the new key. |
| The bank's skips | Deleted with the feature. Old `went-back:` deposits are still read, and the test of their eleven orders of arrival is gone. |
| The black box's receipt that is posted twice | Weaker. Its bank now refuses every read, so it no longer shows that the payment counts once. |
| `Rig::account` of the end-to-end tests | Weaker. It reads with `?fresh=false` after any failure, so only the tests that ask for no horizon would see a bank that refuses reads. |
| The rehearsal's lost history | Weaker. It loses one of the bank's disks and not both, so nothing rehearses adding an upgraded bank anew. |

The fault scripts and the recorder needed changes for `replaces` and the other new interfaces. [A patch](adapted-fault-scripts.patch) keeps them all.
