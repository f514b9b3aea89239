# The product's own clients as the benchmark

**Problem.** [The whole scheme](whole-scheme.md) had real banks and real streams, but its payers and tills were the lab's. They signed ahead, shared links, and asked the archives almost nothing.
Counted through a proxy, a real wallet and till make 20 to 50 requests for a sale. So 120,000 a second described the validators, and no user. No run had raised a floor either.
The clients are about to change, so the benchmark had to follow them without being edited. [The runs](../measurements/real-clients-ceiling.md) have an entry of their own.

## What plays a phone

| Option | Why not, or why |
|---|---|
| Teach the lab's stand-alone wallets the product's requests | Cheapest to run, and a copy of the rules, which would have to be changed by whoever wants a better figure. Not built. |
| Drive `Payer` and `Dispatcher` from a shell of the lab's | The decisions would be the product's, but most requests come from the shell: handing in, canvassing, dialling. Not built. |
| Keep wallets open, and break their connections | What a wallet does once for each launch would go unmeasured. Opening was under a sixth of the cost in the trial below. Not built. |
| **`Wallet::open`, pay, linger, close, in a folder in `/dev/shm`** | Chosen. It needs no storage interface in the product. It is also the dearest. |

Tills are `Till` in the same way. The calls that `pay` and `wallet serve` made around them moved into the wallet crate (`open_sale`, `await_sale`, `linger`), so the lab and the program share them.
Four other things were added to the product, and none changes what a client sends:

| Addition | Why |
|---|---|
| A log reserves no blocks on tmpfs | Each wallet would have taken 4 MiB. |
| `Vote::share_checks` | With 150 validators, a phone and a till each check 120 signatures, and all receipts of a few milliseconds have the same seals. Its gain was not measured alone. |
| `Till::stop_polling_inbox` | Runs at 300 and 600 a second suggested 3.4 cores for 1,000 idle tills, which look in a folder 20 times a second. At 300 a second the clients went from 9.4 cores to 6.0, together with the smaller changes below. |
| Nodes count connections, and requests by route | Counting in the clients would need a hook in every HTTP client, and would miss a new one. The price is that nodes' own requests are counted too. |

## The traffic

- **Each phone makes one real payment first.** We had planned only to fetch its allowance. But whatever the product saves between launches, now or later, a real payment leaves behind.
- **New allowances need no deposits during the load.** A phone's money comes in two deposits, the second after its first payment. That gives one new allowance for each phone, so a phone that is due another is replaced.
- **Floors need accounts that pay often.** A floor rises from an account's third payment, and with 14 million wallets hardly any has one. So by default each wallet pays every 5 s. At 400 a second, 24,000 payments raised 17,724 floors, and 2,589 payments carried one, since a phone learns its floor only with a new allowance.
- **A phone plays in its till's process,** since it needs the request. `open_until` would let any shard work a request out, but `wallet serve` does not use it, and a till trusts a request differently if its own process opened it. So merchants are shared among shards, and one that is too busy for a shard is split.

## Keeping the two alike

The test reads the nodes' counters around single sales. One sale by `pay` and `wallet serve` made 22 to 24 searches on a crowded machine, and the lab's 23 to 29, so means with a tolerance would be either unsteady or blind.
It repeats sales until one of each kind is exactly alike, which took one to four rounds in five runs, and gives up after 15. With one more question added to the command line's sale it failed, at 28 to 36 searches against 22 to 24.
A difference of one or two requests can pass by chance. We first compared the gateways' questions about amendments too, and found up to six more in some sales: validators ask those all the time.

## What the clients cost

A payment takes 21 ms of the clients' CPU, on a machine where a gateway needs about 0.8 ms for one connection and its payment. We looked for one cause, and the profile is flat: 14 TLS handshakes and 30 requests.

To see what will be left, a trial cut the searches of an ordinary sale, the wallet's handing in, and all gateways but one. It was never merged, and guards against no fault. With six validators, 400 tills and 2,500 a second, in one run each:

| Threads in each of 8 processes | Freed memory | ms a payment |
|---|---|---|
| 8, under a profiler for 3 s of 8 | Given back | 4.5 |
| 8 | Kept | 4.2 |
| 3 | Given back | 3.9 |
| 2 | Kept | 3.6 |

So processes now keep their memory, and have threads by their share of the work. A shop also begins to wait only 100 ms before its payment, since a waiting till reads its database 40 times a second.

Of the 4.5 ms, waking and parking threads took a quarter, since a sale goes to a blocking thread many times. The link took 18%, and opening and paying 15%. Reading orders took 16%, since each taking wakes every open sale of its till to read its order again.
All of that is the product's, and the benchmark will follow when it shrinks.

**We wanted tens of thousands of payments a second from one machine, and missed.** The trial carried 2,500 on 32 cores, and at 4,000 its p99 was 467 ms. The nodes then took 2.5 ms a payment, so even clients that cost nothing would stop near 13,000 there.
By arithmetic, 120,000 a second needs at least 430 cores of clients after those cuts. No run with 60,000 tills or with millions of phones has been made.

## Mistakes of the lab's own

- A run that gave up under overload reported up to 170 wrong answers and 352 violations. It took each taking of an abandoned sale for a wrong answer, and could drop a phone before its payment was in the history. With both mended, four more collapses showed none of either.
- Readers lacked exactly 1,000 of 20,000 payments. The label `L0-10009` has eight bytes, and was read as the fleet's binary reference.

The trial that cut the requests is kept as [a patch](real-clients-trial.patch). It leaves faults unguarded, and is only for measuring the generator.
