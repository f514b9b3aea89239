# A new phone's first payment

**Problem.** A phone with an empty journal must verify its account's earlier payments before it signs, or it could pay a bill twice. With 500 of them, each in a bundle of its own, that took the SDK 13 to 18 s at a round trip of 300 ms. The goal was 3 s.

We measured with a closed devnet of six validators behind a proxy that speaks TLS and delays every byte. The proxy limits no bandwidth, and has no slow start. The machine was crowded, and these are all the runs.

| | SDK | `pay` |
|---|---|---|
| Before | 13.2 s, 140 requests, 2.4 MB | 4.1 s, 24 requests, 1.8 MB, and then a question to each archive about each receipt |
| Larger pages, the pass first, the bank's count, and receipts in groups | 4.6 and 4.3 s | 2.41 and 2.39 s |
| Also warm connections, and no wait for the list | 2.5 and 2.7 s, 18 requests, 1.85 MB | 2.36 and 2.38 s, 18 requests, 1.8 MB |
| As it is now, with no gateway in the first canvass, beside other tests | 3.9, 3.2 and 3.3 s | 2.4, 2.6 and 2.5 s |
| The same, alone on three crowded cores | 3.2, 2.9 and 2.9 s | 2.4, 2.3 and 2.5 s |

So `pay` meets the goal, and the SDK is on its edge. Six of its round trips take 1.8 s. The rest is the time to decode and check 500 receipts in a cold JavaScript engine, which follows the machine's load.

## Where the time went

| Cause | Cost in the trace | Now |
|---|---|---|
| The SDK took an empty journal for a new key, and learned better only when its first payment died. | 2.2 s | The bank's first answer says how much the key has paid. |
| The SDK checked each receipt alone, and synced its journal twice for it. | About 11 ms each | Some 320 votes are checked at once, on the platform's threads, and saved in two lines. |
| The first request was sent with no pass, only to be told to get one. | 1 to 3 round trips | On a closed network, the pass comes before the first request to the bank. |
| A page had 256 proofs. | 1 round trip | 1,024, within the same megabyte. |
| Rust asked for its allowance only after reading. | 1 round trip | It asks meanwhile. |
| Each step of the SDK opened a connection. Node frees one only a turn after its answer, and the canvass took those that we had warmed. | 4 round trips | The canvass goes first, and is the warming. |
| The SDK waited for the list of open payments. | 1 round trip | It signs once it has proved all that the bank counted. A payment that it overlooks can only kill the new one. |

We first warmed the gateway for every empty journal too. The wallet then never saw a cold request, and so took the next launch's handshakes for a slow gateway.
Groups also broke a test: a slow phone took longer over one than an archive has to answer. The time of checking no longer counts against the archives.

## Skipping the history, which was not built

A request cannot have been paid before it was made, so a phone could prove only the latest payments, pay requests at once, and read the rest behind. The promise that no bill is paid twice would then rest on a clock or on the archives' word.
It needs a state for points that are assumed and not proved, in two wallets and their snapshots, and gains nothing while the payments are recent. Reading everything comes close to the goal with no promise changed.

It remains the way to go for a large network. With 150 validators the same history is 5 MB and 60,000 signatures, and every archive is asked for all of it. That was not measured, and cannot take under 3 s.
