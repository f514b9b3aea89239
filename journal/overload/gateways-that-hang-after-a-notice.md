# Gateways that hang after a notice

**Problem.** A [notice](notices.md) put a wallet's next check off to four times its wait, and a near deadline hastened only the copies for gateways. So if every gateway then hung, a sale could expire though the quorum was back.
[A tester](../testing/limits-returns-and-notices.md#finds) saw that in the SDK, and took the Rust wallet to be safe.

It was safe only where a gateway takes no link, since a copy that finds no link ends the excuse. In virtual time its payment died too if the gateways took a link and said nothing, gave only signs of life, or showed an old notice.

## Options

| Option | Verdict |
|---|---|
| A deadline hastens the checks, as it does the copies | Every payment that an honest outage outlasts would reach the archives several times. That is the load which notices removed. |
| The SDK takes a silent gateway as a doubt, as Rust takes a missing link | It leaves Rust's three cases. A doubt also makes a wallet look its payment up at every archive, and in a drain every honest gateway is silent over HTTP. |
| Any copy that follows an unanswered one goes to an archive | With a distant deadline, that is when the check leaves anyway. Without notices it would add checks to an overload. |
| **The same, but only if the deadline would hasten the next check** | Chosen. |

A gateway answers a new copy in an outage with a newer notice, or with `busy` if it has no seat. So an honest outage still costs the archives nothing, however near the deadline is.
`Lease::spares_archives` is the whole rule. The courier, the lab's stand-alone wallets and the SDK each had a copy of the old condition.

## Measured

Six SDK wallets paid sales of 12 s on a devnet, with two of six validators paused. Every gateway was paused at 5 s, and the validators woke at 6.5 s. Each row is one run on a busy machine.

| | The wallets had their receipts at |
|---|---|
| Before | 19.5 to 19.9 s |
| After | 10.1 to 10.9 s |

The first six were paid all the same, presumably on copies that the paused validators had been sent. The tester had killed them, and its payments died. The tests show that case in virtual time, for both languages.

**Cost.** In the drain after an outage a gateway has no newer notice. So a payment that is still held when its deadline is near now goes to an archive with each hastened copy, past the gateway's pace. That was not measured under load.
Gateways that all answer `busy` falsely still keep a payment until its next check.

## Late timers

The SDK now has the Rust wallet's rule: a timer that fires over 50 ms late makes it wait eight times that lateness, for up to 4 s. It applies that only while a copy is unanswered, since its other timers include the pause of zero after a refusal.
We did not measure what it gains there. Writing it showed that Rust's wait took no account of the deadline, so a starved wallet could sleep through a payment's last 4 s. In both languages the wait is now at most half of the time that is left.
