# Checking a held payment

**Superseded** by [notices of an outage](notices.md).

**Problem.** [Holding](holding.md) let gateways' word keep a payment from every other path. A review with mock servers found that one gateway which says `busy, 30 s`, beside a first that is hung or dead,
kept the SDK from sound archives for 30 to 42 s, where it had been 2.2. A fault script found that a holder which stays cut off after a real outage made `pay` wait 26 s more and time out.
Reading the rule showed a third way: the fourfold ladder applied with no excuse at all, so a holder that hung at 5 s kept its payment until 18.8.

## The rule

One type, `Checks`, limits every wait of a lone payment, in both languages. Nothing that a gateway says reaches it.

- From the age of 2.2 s, one archive gets a copy every 4 s, in turn. If the network works, that *check* brings the proof.
- The next gateway gets a copy every 4 s too, unless an archive has answered `busy` or `no_quorum` to a copy of the last 8 s. So the long waits rest on an archive's word, which must be renewed.
- A check never goes straight to the validators, and does not make its archive ask the others. Either would grow with the number of nodes.

It adds no timing constant.

| In virtual time, Rust and SDK | Holding alone | With checks |
|---|---|---|
| A pretended outage: first copy for an archive | 30 s or more | 2.2 s |
| The holder keeps the payment: paid after the outage's end | At the next of 30 s, 2 and 8 minutes | Within 4 s and the payment's own time |
| No archive answers: copies for gateways | At 30 s, 2 and 8 minutes | Every 4 s |
| Ten minutes of true outage: copies for gateways; for archives | 7; 3 | 7; at most 153 |

With real processes, seven wallets paid in an outage, and one of two gateways then died, hung or stayed cut off. The slowest had its receipt 2.9 s after the quorum's return, in one run of each case.
One run with real clients, at only 50 a second, had an outage of 5 s in which a gateway died. It had no wrong answer, and the slowest new payment afterwards took 790 ms.

## Options that lost

All were argued, and none was built.

| Option | Why not |
|---|---|
| The holder must give signs of life | A liar gives them. It would also miss the honest holder that is cut off from everything but its wallets. |
| Two or three gateways must agree | Any number of them may lie. |
| One check, and then the ladder | It cures the pretended outage, but not the holder that fails in a real one. |
| Read an archive's `/v1/status` in place of a copy | It is cheaper for the archive. But it brings no proof, and at the outage's end it would send every waiting wallet elsewhere at once. |
| Stay with one archive, to save handshakes | That one may lie or be cut off. |

## The price

A wallet cannot learn within 4 s that its holder lies unless it asks someone else that often. So the work of a waiting wallet is a constant rate again, and no longer a logarithm:
a quarter of a request a second, where before holding it was half a copy a second and questions to every archive. 100,000 waiting wallets send the archives 25,000 requests a second in all.
An archive's seats and window bound what it passes on, but not its handshakes. **This was not measured near capacity.** While one of three archives hangs, a wallet also moves to another gateway every 12 s, and a Rust wallet goes straight with every fourth such copy.
The SDK's runs of many payments are not held, and keep their old pauses.

## The tests that holding had changed

They were judged by someone who had not changed them.

| Test | As strict? | Now |
|---|---|---|
| Expired payments take no room, which became "waits behind only one" | **No.** The old test failed: eight expired payments with no answer filled the only window. | Expired payments have their own window again, and the old test is back. |
| The backlog narrows while the threads lag, which became a test of capacity | **No.** Nothing showed a wide window narrowing while a backlog waited. | `while_answers_come_late_the_backlog_narrows` does. The window judges by its answers' times, so lag that is even from the start does not narrow it, as it once did. |
| The backlog's seats, doubled in two tests | Yes. Both still assert the exact number. But the product changed: copies may take three quarters of the connections, and not half. | Unchanged. |
| The pace of refusals, from 4,000 to 500 a second | On the pace and its bound, yes. It had lost two claims: a small backlog is not sent away for long, and the bookings run out. | `only_a_large_backlog_is_asked_to_wait_long_and_only_while_it_lasts` has both. |

Checks changed these tests in turn. The two of a ten-minute outage allow 153 copies for archives, and not 3. They and the one of a wallet with no seat now have archives that answer `no_quorum`. Two others expect the check at 2.2 s.
