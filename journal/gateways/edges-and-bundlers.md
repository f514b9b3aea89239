# Edges and bundlers

**This design is not in the product.** It was built together with [parking](../overload/parking.md), and left out because it fails three load tests that the product passes.
Its code, tests and documents are in [edges-and-bundlers.patch](edges-and-bundlers.patch), which applies to `f3aa1ce9`.

The first 24 gateways of the network file, the *bundlers*, cut bundles. Each later one, an *edge*, checks its wallets' payments and forwards them. Every gateway has links to three bundlers.
While its way is late, single new payments try the others, and the rest follow one that overtakes it. That is the *race*. An edge dials the validators only if its bundlers fail.

**Problem.** Every gateway sent every bundle to every validator. With 150 gateways sharing one budget of bundles, a payment waited up to 75 ms for its own, and p99 was 426 to 680 ms.
One thread also encrypted all of a gateway's bundles, which held it to 25,000 payments a second.

## Options

| Question | Taken | Not taken |
|---|---|---|
| Who bundles? | The first 24 of the network file. It needs no message, and members can put their strongest first. | A hash of the keys, which could choose the weakest. An election. |
| Where does a payment wait in an overload? | At the bundler. An edge's clients are spread over 16 lanes there. | A window at the edge too: it would count parked payments as a rate. A lane for each client: a lying edge could claim thousands. |
| Does an edge check payments? | Yes, or a forger would get a whole lane blamed. | |
| How does it leave a bundler? | By trials of single new payments, which are no duplicates. The courier uses the same code. | A timeout, which cannot tell a bad bundler from stalled validators, and then doubles the load. |
| Does it verify receipts? | One batch in eight, and all once that bundler has lied. | All. That was built first: six edges then verify each bundle's 120 votes. |

## What the race got wrong at first

Each is one simulated seed.

- **Herds.** Among stuttering validators, one lucky trial moved a whole gateway's traffic onto another, which validators serve no faster for that. p99 was 922 ms. A margin that grows with the noise, and going home before moving on, gave 228.
- **An edge's own bundles always won,** since their time leaves out the wait for a bundle. p99 was 166 ms. They are now tried only after 300 ms without a proof, and it is 125.
- **A few proofs hid a long queue.** A crowded gateway's own trials came back promptly, so its courier stayed. p99 was 457 ms. A proof now stands for only two departures, and it is 119.

## Measured

Real gateways ran against 150 scripted validators, 20 to 80 ms away, on one quiet machine of 32 cores, with the patch's `bench/gateways.sh`. Each run took 6 s, and the two versions ran in turn.
The new one was a draft whose edges verified every receipt. The old one has format 1.

| | `fb2e9d43` | The draft |
|---|---|---|
| One gateway, 60,000 a second on links: confirmed, of 360,000 | 136,355; 114,291; 132,723 | All, with p99 330, 389 and 344 ms |
| One gateway, 7,500 a second over HTTP: p99 in ms | 147, 142, 137 | 109, 109, 109 |
| The same: the gateway's µs a payment | 267, 275, 267 | **336, 348, 346** |
| 150 gateways, 20,000 a second over HTTP: confirmed, of 120,000 | 87,247; 81,859; 91,028 | **64,585; 50,493; 52,992** |

The draft spreads the links over four threads, which is the likely cause of both the higher ceiling and the higher cost. The last row is beyond that machine for both, and **worse for the draft**.
By arithmetic, the edges' checks of receipts took about half of the cores, so the patch checks one batch in eight. It was not measured again, so **nothing shows that edges help with 150 real gateways**.
An attempt to measure fresh TLS through a proxy gave no usable figure: it fell behind at 300 a second with kept connections too, and the cause was not looked for.

On eight cores, a draft passed `security/crowd-delays-a-courier` with 760 ms and `overload/stand-alone-rebound` with 943 ms. Each ran once. `overload/outage-rebound` and
`overload/courier-timers-starve` were not run, nor was the black box.

## Why it stays out

The last full run of the simulator's load tests passed 47 of 50. The nine tests that the product is expected to fail all passed, one of them with the help that the review objects to below.

| Fails | What happens | Suspected cause, not confirmed |
|---|---|---|
| `the_delay_ends_with_a_stall_on_a_slow_path` | Five seconds after the stall p99 is 7 s, with the validators under half busy, and the backlog does not drain. | The gateway takes itself for overloaded, and aims at 300 ms. The empty path takes about that, so the window neither grows nor learns the path. Learning after 2.2 s and not 5 did not help. |
| `second_copies_do_not_turn_stuttering_machines_into_an_overload` | p99 is 868 ms, against 300. | A herd again: one gateway's traffic moves onto another. |
| `gateways_that_exceed_a_quota_confirm_at_its_rate_until_the_backlog_is_gone` | With 16 gateways, 14 of 32,000 receipts must come from an archive. | When a moved copy is refused, the client is told `busy`, and the first way's proof then has nobody to go to. |

The last two passed before a rebase that changed none of this design, and the third has passed since, on another base. So the design is marginal there, and one seed says little.

[The review](../testing/review-of-changed-tests.md) objected to these. The patch mends none of them.

- `a_crowded_gateway_is_eased…` failed with 185 ms against 160, and the simulator was then changed so that a trial does not queue on a full link. That changed a test's timing to pass it. Count it as a miss.
- `a_first_attempt_is_not_shed…` no longer shows its title, and `a_liar_that_wins_a_trial…` watches for 550 ms and not a second.
- Users see `busy` after 2.5 s and not 160 ms, and a lone wallet that has just heard it sends four copies in its second and not two.

## What to do next

1. Take the parts that need neither the race nor the new window, and measure each alone: the threads for links, hashing in the sessions with a queue apart for echoes, and the SDK's `connect()` and its post with no preflight.
2. Put parking and the refusal of needless retries on the product's window. Its gap between the delay at which it grows and the one at which it learns a slow path is what the shorter window lacks.
3. Add edges that leave only a bundler which is dead, silent or lying. Move a share of the traffic off a slow one, never all of it. Do not pass on the refusal of a copy while the first way still holds the payment.
4. Let trials queue in the simulator, and judge each step on several seeds.

## Not done

An edge does not look for the nearest bundler: it keeps its own until that is slower than it was. Edges are dealt out by their place in the list, not by their traffic.
