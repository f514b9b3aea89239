# Sparing the archives

## The problem

[At full size](../measurements/real-clients-on-many-machines.md#the-answer-no-and-real-clients-never-reached-the-peak) the tills overloaded the archives and kept them down. An archive's machine takes about 2,500 new TLS connections a second, and every till asks every archive.
So with 60,000 tills, **one connection a minute from each till is already 1,000 a second.** Wherever a client met lateness it hung up and dialled again, so the load grew just when the archives could carry least.

## Every way to an archive

We read the Rust wallet and till for each call. The figures are new connections a second at one of three archives, by arithmetic, for 60,000 tills that open within a minute, and 6,000 expiries a second.

| When | What | Before | Now |
|---|---|---|---|
| Opening | The account's ids are read | 1,000 | 1,000, once |
| | Amendments are canvassed when the pass is first shown, with a client of their own | 1,000 | 0: the bank is asked, and a gateway if it is silent |
| | A sale that is opened before the till is abreast makes up to four searches at once | Up to 4,000 | The same, once. Only the lab's tills all sell in their first instant. |
| Timers | Each archive's ids are read every minute | 1,000 | 333: the archives take turns |
| | The minute's question to the bank fails, and amendments are asked for | 1,000 if all banks are late | 0, while a gateway answers |
| One node of twelve fails | Its 10,000 tills canvass, every 10 s while they meet failures | 10,000 connections within 3 s | 0 |
| It comes back | It tells of a gap, and the tills read every archive | 10,000 within 3 s | 0, if the other node has gone on |
| A node lies | Each gap or invented id has every archive read, twice a second | 20,000 | The pauses double to two minutes: 83 |
| Nodes wait for late archives | Both lanes fail, and the till holds a stream at every archive. It hangs up after 2 or 3 s, and dials again. | 17,000 to 25,000 | 0 for the first 10 s. Then up to 1,000 for a minute, and those are kept. |
| | An expiry goes to every archive after 2 s, and again after each time-out | 6,000, and growing with each open request | 500 |
| | A till that is cut off searches for each sale | Up to 4 for each sale: 480,000 | At most 8 for a till, and none while one is overdue |
| Payments come 2 s late | A survey, at most once a second for a till | 60,000 at once, and then again for each time-out | 60,000 at once, and those are kept |
| An archive is silent | Every call is hung up on and made again | No bound | At most 8 for a till, then one after 13 to 23 s, then one every minute or two: 650 |
| A phone's first payment | A new wallet asks its bank, and no archive | 0 | 0 |
| A phone's payment is late | It hands in its receipt, and after some seconds pays through an archive | One for each such payment | The same |

So a calm scheme costs an archive 333 connections a second, and one whose archives are up to 10 s late 833. **Opening 60,000 tills within a minute still costs 1,000 to 1,333,** which is within an archive's means but not under the aim of 1,000.
A till cannot know that it lacks nothing until a majority has told it, so the least would be 667.

## The rule

Every call of a wallet or a till to an archive takes that archive's *line* (`wallet/src/lines.rs`, and the SDK's `client/lines.ts`), streams included. Only payments and canvasses do not, which have their own pace.

- A call goes on when its caller has left, and no time-out ends a handshake.
- At most 8 calls are out. Each prompt answer makes room for another, up to 64, so a backlog is still read quickly from an archive that has time.
- None begins while one is overdue. That call is given up after 10 to 20 s, and each later one after one to two minutes.

The line bounds what a late archive gets. It cannot stop 60,000 tills from each making a first call at one moment, so the causes of such moments are spread too. A till takes lateness at its nodes as news about the archives, and stays with the nodes until a moment of its own.
Nodes that are dead, or that lie, fail at once, and a lone till then goes to the archives at once as before. Nothing here makes an answer: a call that is not made counts as silence, which proves nothing.

## Counts

These are the SDK's tests (`crowds.test.ts`), with made-up servers and the test's own clock, before and after.

| One till | Before | Now |
|---|---|---|
| Calls to a silent archive in 315 s, from 20 callers | 6,300 | 12 |
| Readings of three archives in three calm minutes | 9 | 3 |
| Readings in six minutes, after two in which both nodes have kept telling of gaps | 1,080 | 6 to 15 pass |
| Streams asked of three archives in 315 s, while everything hangs | 213 | 15 |

The case `real-late-archives` of `bench/one-machine.sh` freezes every archive for 1.5 s of every 2. Each row is one run with 1,000 of the Rust tills, on a machine that was overloaded by other work.

| Programs | An archive's new connections | Expiries that came, of 413 |
|---|---|---|
| `df7e9d70` | 36,818 | 165 |
| With delivery nodes that wait for late archives | 1,098 | 413 |
| With this change too | 309 | 413 |

So at that lateness the nodes' change does most of the work, and what this one saves is the visits.

**A long outage of every archive is not cured.** In one run with both changes, 1,000 tills and 150 payments a second, all archives were paused for 35 s. The nodes' streams lapse after 28 s with no word on their passes, so every till was cut off, and searched for its sales until it had read the archives again.
No answer was wrong, and the tills agreed. But each archive got 8,041 connections and 9,616 searches, the slowest tills caught up about 55 s after the archives were back, and 2 of 448 expiries had not come when the run ended.
Eight connections for a till is the line's bound, but for 60,000 tills it is three minutes of an archive's means. The next step is for a till that is behind to read the archives' ids first, and search for no sale meanwhile.

No run had a crowd whose nodes failed. These are single runs of one till, on a closed devnet:

| Fault | What the till did |
|---|---|
| Two of three archives are killed, or paused, for 130 s | It heard of all 17 payments in each run, at most 0.6 s after the payer's command had ended. |
| Both nodes are killed | A request expired on time. |
| Both nodes are paused | A request expired 60 s late. |
| Both nodes and the first two archives in turn hide three payments | It had them when the test looked, within three minutes. |

## Options that lost

These were argued, and none was built.

| Option | Why not |
|---|---|
| A fixed budget of new connections, such as one in two minutes | It is the only bound that holds whatever nodes say. But a lone till with dead nodes, or one with a backlog, would wait minutes beside an idle archive. |
| Pauses that double from a second | A crowd then dials 60,000 / t times a second at time t, which is over an archive's means for the first 24 s. |
| Counting connections in the HTTP client's connector | It sees no URL there, and the SDK has no such place. Bounding the calls bounds the connections in both languages. |
| Keeping the visits' connections open | A stream never ends, so a visit must hang up. Each archive would also hold 60,000 idle connections. |
| Staying on an archive's stream after a summons, in place of delaying the next | It costs no time, but each stream is a page for every payment, and a lying node could order 10,000 of them. |
| Reading only a majority at the start | It saves a quarter of the first minute. One honest archive would no longer be enough for a new till's history to come at once. |

## The price, and what is left

- A payment that both nodes hide comes within a minute only if that minute's archive is up and honest.
- While both nodes hang, or the validators have no quorum, an expiry and the warning about it can come two minutes late. Asking how the request stands still goes to the archives after 2 s.
- After a long failure a till takes up to 10 s to try its nodes again, where it took half a second.
- An archive whose name has several addresses, of which the first is dead, is reached more slowly, since the connection has no time-out of its own.
- **If every till's two nodes are dead, or answer falsely at once,** all tills go to the archives at once, and only the lines bound that. Three archives cannot serve 60,000 tills without nodes in any case.
- **Phones are not spread.** If validators are slow for everyone, each late payment is a connection to every archive. That does not feed itself, since late archives make no payment late.

## A wrong guess

We told the lab to wait until a till was abreast before its first sale, to spare the searches. A till that has no secret yet is never abreast, so every run hung in its set-up.
