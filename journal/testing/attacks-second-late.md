# The attackers' own changes, reviewed

Those who attacked the second fixes changed code and tests too. Someone who wrote none of it read those changes, and tested three suspicions that they had left.

## Ran

| Suspicion | Outcome |
|---|---|
| [A liar's future votes fill an archive's journal](../bugs/N-archive-future-votes.md) | Real, and open |
| [A shop with no money cannot sign a keep](../bugs/N-till-no-unit-for-a-keep.md) | Real, and open |
| [A released keep holds a request open](../bugs/N-till-released-keep.md) | Real, and fixed in Rust and the SDK. [Another reader](attacks-second-last.md) found no fault in that fix. |

## The fixes, only read

- **A liar's places no longer call off a fetch.** This left a narrow stall, which has since been [shown and fixed](../bugs/N-relay-places-never-asked-again.md). An honest validator is asked for its places in a lone bundle. Before it replies, a liar
  makes that bundle's β + 1st citation, so the reply is dropped. The liar is the one asked for the body, withholds it, and has itself distrusted within that round of 120 ms. The bundle is then
  lone again, so it is not fetched, and the honest validator is not asked twice. A payment that needs that vote waits for its wallet's retry, or for the flight's 5 s. The liar is then distrusted for 30 s.
- **Room for one reply of places.** A validator answers a flight once, so one request has all its stamps. A link that ends gives the room back.
- **An archive that comes into reach.** One with a wrong key now counts as silent while it is asked, and as out of reach between tries. That can only delay a start.
- **An audit's receipts.** Each is verified, a given cut asks for none, and the digest ignores them. An archive that fails only leaves a payment pending, with a warning.
- **Weak keys in batches, and names by hash.** No fault was found.
- **`reclaim` waits only for what was released when it had caught up.** It ended on that same condition before, unless more was cancelled meanwhile.
- **The SDK's operator repeats an order** only on `catching_up`, and both orders are safe to repeat.

## The changed tests, only read

| Change | Verdict |
|---|---|
| A full disk's payment is looked for in the log; an archive that lags by just under a second expires nothing | Stricter |
| Set-up moved into functions, in the relay's replays, `copies.rs` and `liars`; `with_no_way_to_pay` waits for readiness | The same assertions |
| The archive's refusals are read past `catching_up`; `status` is repeated until it blames the link | The same answer and exit code. They no longer show that it is the first answer, which is not promised. The archive's tests now do again, once it has every log, and `promises/first-status` does for `status`. |
| The checkout tests leave out released keeps | A second confirmed keep still fails the Rust one. Needless released ones do not, but `copies.rs` pins when one is signed again. |
| `snapshot-pays-twice` pauses the validators too | The same judge, and the story that it had before wallets went to validators |
| The SDK's `customer` repeats retryable orders | Set-up only |
| `Rig::run` repeats a command whose bank timed out | No assertion changed, and no test expects that error. It is looser in time: any end-to-end test now bears a bank that stalls for up to 120 s, so only the black box judges that. |
