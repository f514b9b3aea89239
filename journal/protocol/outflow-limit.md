# A limit on each bank's outflow

**The problem.** With one token, a billion euros were made and had reached a third bank in 1.2 s, before the alert fired. [A cap on the net debit](net-debit-cap.md) had lost:
it needed audited cuts, left an honest bank 26% of its room, and let a customer with 0.4% of that stop the bank. This is what its last paragraph proposed: a plain bucket, many times a bank's busiest minute.

## The bucket

It holds one limit L, and fills by L an hour. A yes of round 0 for a payment to another bank takes the amount. An empty bucket is a refusal, since a no must last.

| Question | Options | Choice |
|---|---|---|
| What is kept | The time at which it is full again, in one number; or what is missing, with the limit that it was taken under | The second. The first keeps the *fraction* used, so raising the limit of an empty bucket would give no room. Clamping to a lower limit lost too: a batch that was checked under the older, higher limit would then have refilled it. |
| How it outlasts a restart | Start empty; count again from the log; log it | Starting empty stops a bank whenever a quorum restarts. The log's votes do not name the payee's bank, and may be pruned within the hour. So it is logged. |
| How often it is logged | Each changed bucket in each entry; or a step ahead | With 150 banks the first is about 4 kB an entry, or 7 bytes a payment at the peak, by arithmetic. Logging it 1/1024 emptier than it is takes one record for each bank in 3.5 s. A restart costs that thousandth. |
| Whether the first limits are in the id | | Yes. A validator whose file lacked them would silently have none, and members compare only the id. A file without them has the id that it had. |
| Where a founder's own limit stands | In its `[[banks]]` entry; or under `[outflow]` | The second, since a bank writes its own entry. |

## The bound

A confirmed payment has s − β honest yeses of round 0, so at most (n − β) / (s − β) × (1 + t) L gets confirmed: 3.9 for 150 validators, and 2.5 for six. `crates/validator/tests/rules/outflow.rs` plays a lying bank, archive and validator
against five validators' real rules. The bank sends 60 payments of L / 10, and the archive proposes each that has support.

| Each payment is shown to so many honest validators, in turn | 5 | 4 | 3 | 2 | 1 |
|---|---|---|---|---|---|
| Confirmed, in limits | 1.0 | 1.3 | 1.7 | **2.5** | 0 |

So the bound is met exactly. On a devnet, through honest gateways, a bank that signs any allowance paid exactly 1.0 L. No lying archive was run as a process.

Once, by hand, the lab sent 1,000 payments a second for 12 s to a devnet with a limit of 3,000,000, while three of the six validators were killed and restarted in turn. Every validator ended at 99% for both banks,
and an audit had 2,901,890 and 2,517,264 going to the other bank. So an honest bank can get less than its limit: near the end, buckets differ, and a payment that gets too few yeses keeps what it took.

It can also get more. The manual first said that (1 + t) L holds whenever every payment is shown to all validators. [With 16 wallets at an empty bucket](../testing/limits-returns-and-notices.md) it did not, since a validator that refuses a payment which the others confirm keeps that room for the next.
With no liar a confirmed payment has s yeses, so the bound is n / s × (1 + t) L.

## One customer

A customer can use up the bucket without changing its bank's debt: by sending money out and back, or by payments that get some yeses and die. My first guess was that a daily limit stops both. It stops only the first, since released points do not count against it.

What bounds both is that a validator gives each point of a line one yes. So a customer takes no more than its allowances add.

| Option | Why not, or why |
|---|---|
| Count releases in the daily limit | A release has no date, and the books must come out the same in any order. |
| A share of L for every account, by default | It needs a new kind of limit in wallets and tills, and stops every payroll above the share. |
| **Pace the allowances of an account that has a daily limit D** | No format changes, and wallets already explain a daily limit. A bucket of 2 D is kept in the bank's memory. |

With L = 10,000 and D = 1,000, twelve rounds of release got 2,000 points, where the daily limit alone gives 12,000. Twelve round trips got 1,000.

A *stranger* could do the same to any bank, which I had not foreseen: it pays an address that was never opened, and the bank pays back, out of its own bucket. Those pay-backs now have a quarter of L.

## Who sees a bucket

At first a closed network's validators showed each bank's use in `/metrics`, rounded to a tenth of its limit. That hid single small payments, but the limits are public, so anyone could read each bank's hourly outflow. A review found it.

| Option | Why not, or why |
|---|---|
| Show it only to a member's pass, as archives show positions | A validator has no doors, and serves HTTP before it has read its amendments. Each validator's Prometheus would need a new pass every two days, and the alert would fall silent when one lapsed. |
| **Show only how many banks are past half, and name them in the log** | The alert needs no pass, and is the same on an open network. A stranger still learns that some bank is past half, and when. An operator of a closed network has no graph of a bank's use. |

The story `a-stranger-sees-no-banks-outflow` checks the metrics and the log.

## Cost

Two validators got the same 200,000 payments of three banks in turn, in bundles of 500, with disks in memory and no links (`cargo test --workspace --test rules with_and_without -- --ignored --nocapture`, in the tests' profile, on a busy machine).

| | A payment, in the median bundle | Of that, after the signatures' check | Bytes of payloads |
|---|---|---|---|
| No limit | 20.00 µs | 4.706 µs | 11,279,397 |
| A limit | 19.99 µs | 4.713 µs | 11,290,618 |

The difference is within the noise, and the bytes are 0.1% more. No run with 150 banks, or over links, was made.

## What is left

- A bank that gives its accounts no daily limit can still be stopped by one customer, for as long as that customer keeps at it. The alert fires at half.
- A refused payment holds up its account's later bills, even those within the bank. Calling it off unasked would let any gateway cancel payments with an unsigned word.
- Nothing bounds the debt itself, only its growth.
