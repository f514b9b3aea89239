# One poll of the archives

**Problem.** "A majority of the archives says so" was written in some twenty places, in two languages. A design review counted them, and noticed that many of the wrong answers
that testers had found were one copy forgetting what another knew. The simulator ran none of them, since they were all `async`.

## How the copies differed

These are the clients' copies at `71bb985d`. "Hung" says what one silent archive of three cost when the other two had already decided the matter.

| Question | Enough | Lost history | Fresh | Hung | Finding |
|---|---|---|---|---|---|
| Rust: read the line | Majority | Any horizon, unless spared | For a look | Nothing; 3 s on a repeat | A look could time out behind the repeat |
| SDK: read the line | **Half** | The same | The same | Nothing | **Bug 1** |
| Rust: has it gone back? | Majority | Since its date | Yes | **3 s** | **Bugs 2 and 3** |
| SDK: how much went back? | **Half** | Since its date | Yes | Nothing | **Bug 1** |
| Rust: incoming payments | Majority | **Ignored** | No | Nothing | **Bug 4** |
| Both: fetch a receipt | **All** | Ignored | No | **3 s or 10 s, and then an error** | **Bug 5** |
| Rust: the time | The first majority | | | Nothing | |
| SDK: the time | The median of all | | | **1 s** | **Bug 5** |
| Rust till: an order, or pay-backs | The **first** whole majority, or else all | Since the request opened | If those happened to be | Nothing | **Bug 6** |
| SDK till: the same | A recent whole majority, a whole one, or else all | The same | A second poll, which **ignored horizons** | Nothing | **Bug 7** |
| Rust till: survey of pay-backs | The first whole majority | Since the payment | Asked for, **never checked** | Nothing | **Bug 7** |
| Rust till: catching up | Majority, or else all | Since the period began | No | Nothing | |
| Both tills: expiry | A majority's signatures | The archive does not sign | | Nothing | |
| SDK till: sales of format 1 | Majority | Ignored | No | Nothing | Kept |
| Both: receipts and endings of format 1 | Majority | Ignored | No | Nothing | Kept |
| SDK: is the bank's horizon a skip? | **Half** | | | **10 s** | **Bugs 1 and 5** |
| `settle`: is the receipt saved? | Majority | | | **10 s** | **Bug 5** |
| Simulator: the time | Two honest archives, however many were listed | | | | An imitation |

The servers had more: the bank's floors, statements, health and held amounts, the validator's pruning, a delivery node's passes and skips, the reader's denials, and the asking for amendments.

### The bugs

1. **Half was taken for a majority.** With one archive of two answering, the SDK called a bill unpaid and gave a balance, where Rust said that it did not know. The protocol allowed half only for the balance.
2. **Only the first page of pay-backs was read.** Anyone can write a pay-back's reference, and a page may be empty without being the last. A payment that had gone back was then called kept.
3. **A no waited for every archive.** Beside a paused archive, a rerun of 80 partly refunded rows took 30 s. It now takes 0.9 s.
4. **A list of incoming payments was called whole whatever its horizon.** A batch then called a row paid, with no doubt, when its pay-back was in lost history.
5. **Other questions waited for the last archive.** With mock archives of which one hung, the SDK's `fetchReceipt` failed after 10,004 ms and now answers in 18 ms. `fetchTime` took 1,004 ms, and takes 14.
6. **A quick archive that was not fresh spoiled the answer.** It was always among the first two, so the till never learned that nothing had gone back, though two good archives said so.
7. **Whole and fresh were counted apart.** One majority was whole and another fresh, with only one archive in both. These two I found by reading. The SDK's has a test, and the survey's has none of its own.

### The differences that stay

| Parameter | Why |
|---|---|
| `since` | A horizon matters only from the time that the question is about. A wallet's line has no such time, so any horizon counts against it. |
| No need at all | The time, and whether a receipt is saved, are not about history. Nobody knows the date of a payment of format 1 that is only sought, and one skip would otherwise stop every sale for good. |
| Fresh, required or preferred | A till draws several conclusions from one poll. An expiry must not wait for freshness, which only the pay-backs need. |
| Not fresh at all | No archive gives a fresh list of incoming payments. So a batch can miss a pay-back of the last seconds, or of the last 10 s if most archives were just cut off. A single bill asks by `pays_back`, which is fresh. |
| Whether a proof is sought | If so, the last archive is worth waiting for after two have failed. If not, the verdict is already unknown. |
| Hearing everyone | A wallet that is stuck for a proof reads every archive, since one slow archive may be alone in having it. It no longer does so while a caller waits for a look. |
| No archive listed | The poll says unknown, with that reason. A wallet that has been given no archive goes by its own records, as before. |
| Which list | The one at the time of the question, or the URLs that the SDK's caller names. An expiry counts signers in the network's present list, since a signature outlives its question. |

## The design

`crates/poll` and the SDK's `client/poll.ts` have no I/O, and pass the same `vectors/polls.jsonl`. A driver of some 30 lines in each language feeds them. `Absent` cannot be made outside them.

| Option | Why not |
|---|---|
| Half everywhere | While most archives are honest, half always includes an honest one, so it is the exact threshold. But two existing tests give a till or wallet one lying and one dead archive, and expect no wrong answer. A majority costs more only with an even number of archives, of which half are gone. |
| Half for the balance alone | The same two archives then give a snapshot's balance as true. It would also keep the two languages apart. |
| A poll that carries each archive's data | Every caller would pay for a type parameter that only the till's marks need. The till judges a second time, on the answers in hand. |
| A typed client in the poll's crate | It would bring HTTP into the simulator. The wallet has one (`archive.rs`), with one pager in place of five. |

The simulator's devices and shops count with the same code. With a poll that one archive decides, seed 41 of the wallets' runs fails, as a poll then rules out a payment that has a receipt.

Answers can be given to a poll later, again, or from memory, and a visit may begin with a pause. So asking on a timer, or a majority first, needs no change to the rule.

## Wrong guesses

- **"A majority's 404 means that there is no receipt."** `not_confirmed` says only that the archive lacks votes, and a receipt with a hidden vote may have been handed to one archive alone. A refusal is also quicker than building a receipt,
  so that archive would have lost every race. Only `unknown_payment` with no horizon counts.
- **"Report the latest failure."** `settle`'s message then named one of two dead archives by chance, and two of its tests failed. It is the first in the list.
- **"About 1,000 lines will go."** They did not. Each copy of the count was 5 to 30 lines, inside a question that has to stay. The callers are about as long as before, and the two polls, their drivers and the pager add some 650 lines.
  What went is the number of places that decide.

## Cost

An SDK wallet with two archives gives no balance while one is down. The SDK's time is now the latest of the first majority, as Rust's was, so a quick archive with a fast clock can delay the correction of a fast phone.
