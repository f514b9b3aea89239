# The TypeScript SDK when every payment ends

**Problem.** Half of the SDK's wallet worked around payments that could not end: it counted votes, salted signatures and swept reaches. Its till made a second payment for every sale.
Showing a balance could sign a cancel. Format 2 removes the cause of all that, so the wallet and the till were written again, and their tests' stories were kept.

## Shape

`wallet/ledger.ts` is the state, and changes only by the journal's entries. `bills.ts` and `refunds.ts` judge one task, `payer.ts` plans runs and sweeps, and `driver.ts` does the I/O. The old wallet had
each caller run its own loop. That cannot make a run, since no caller sees the others' bills. So callers now register a task, and one pass in the next microtask signs all that wait.

## Where it differs from the Rust wallet

| Choice | Why |
|---|---|
| `balance()` throws unless half of the archives answer ([now a majority](../archives/one-poll.md)). | It returns a bare number, so a flag beside it would go unread, and a snapshot showed 900 for 100. |
| A payment with no reference whose caller has left is *abandoned*, in the journal. The next equal call takes it over, even once it is confirmed. | The SDK goes on sending after a time-out. Taking over only pending payments would pay twice whenever the receipt came between the time-out and the retry. The cost: a caller who times out, never asks again, and within the hour wants a second equal payment gets the first one's receipt. |
| `restore()` signs no probe above the highest payment. | The probe could kill another device's payment, and safety does not need it. |
| Sixteen payments are under way at once. | With 64, checking their receipts on one thread outlasted the 600 ms after which each is sent again. 1,000 bills took 49 s, and take 25 s with 16. Each is one run on a busy machine, with six validators. |
| An outcome has a `toJSON`. | It gained bigints, on which `JSON.stringify` throws, and shops log outcomes. |

## What failed

- **Each archive had its own patience.** A restore of 386 receipts threw `no_archive` with all three archives healthy. Checking the first archive's page held the thread for over 3 s, so the others' timers
  ran out. Now one timer serves all, progress at any of them restarts it, and the thread is given up between proofs.
- **The pause came after reading the history.** With three busy devices, one `pay` kept dying for its whole 30 s: it read the history, paused for seconds, and signed what was stale again. With the
  pause first, a minute of the same load had no such error, and its slowest bill took 3.7 s.
- **A corrected clock refused requests for good.** Found by reading. It runs on the steady clock, which stops while a phone sleeps, and every request would then seem not to have begun. The wallet now
  refuses a request as `early` only within 10 s of hearing the network's time.

## What was checked

`test/sales.test.ts` runs the real decisions against validators that vote by the rules of round 0, for 80 seeds. Later rounds are only modelled. It catches four of five planted mistakes: a constant run, `known` above a gap,
ignoring other payments' yeses, and paying back the last payment of an order. It misses a sweep that is not cut at edges, which `payer.test.ts` catches.

On a devnet, three devices on one key paid overlapping bills for a minute, from journals that were put back at random, while validators, archives and gateways were frozen in turn. In two runs, 386 and 380 payments
were confirmed, no bill had two, and the whole remaining balance could be spent. That load split no vote. Freezing three or four of six validators across a deadline does, and gives a receipt and a proof of death of round 1.
