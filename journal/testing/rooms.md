# Smaller crates, and modules with no circles

**The problem.** A review of the design found three faults of layout. Modules of `bank` and `reader` imported each other in circles. A bank compiled the wallet, the till and SQLite,
though it uses only the courier. And `service`, which every process links, also held the APIs' types and the clients' passes. Nothing that runs was changed in mending these.

## The crates

| Crate | Depended on | Depends on | Lines in `src`, before and after |
|---|---|---|---|
| `bank` | cold, link, paperwork, payer, poll, protocol, service, store, **wallet** | The same, with api, courier and passes in place of wallet | |
| `wallet` | link, payer, poll, protocol, **relay**, service, store | The same, with api, courier and passes in place of relay | 14,015 and 11,273 |
| `courier` | | api, link, protocol, relay, service | 2,749 |
| `api` | | passes, poll, protocol, service | 2,371 |
| `passes` | | protocol, service | 353 |
| `service` | link, poll, protocol | The same | 6,098 and 3,373 |

By `cargo tree -p tallyline-bank -e normal`, a bank had 297 dependencies and has 294. It lost `wallet`, SQLite and the four crates that come with SQLite, and gained the three new crates.
So the gain is in what a reader must understand, and in one C library. The one program `tallyline` still holds every role, and is no smaller.

The wallet's crate exports the courier's names as before. `Confirmed::in_batch`, `Courier::submit_identified` and six methods of `Amendments` had to become public. The first two trust their caller
to pair a payment with its own entry or id, which until now only the wallet's crate could get wrong.

## The circles

Each was broken by moving the shared thing below both of its users.

| Circle | What moved |
|---|---|
| `books` and `statements` | `Checksum` and `Rebooking` are stored in the journal, so they belong to `books`. |
| `bank` and `feed` | `Knowledge` has its own module. |
| `bank`, `backup` and `api` | Opening the disks is now `start`, and the daybook's `Shelf` is in `statements`. |
| `writer`, `older_books`, `bank` and `api` | The search for lost names is now `lost_names`, and the parser of orders is `lines`. |
| The reader's `follow` and `view` | The estimate of a bundle's memory is `footprint`. The view asserts at compile time that its slot fits the estimate's 48 bytes. |

A script over the imports found no circle left among either crate's top-level modules. It did not look inside them, and no test keeps it so.

## What stayed, and why

- **A bank still needs the relay.** Its courier has `last_resort` on, so it sends its own payments straight to the validators when the gateways fail. Dropping the relay would drop that.
- **The till stays in `wallet`.** A till uses a `Wallet`, to pay back, and shares its `Error` and its files of proofs. Programs import both from `tallyline_wallet`, so a crate `till` would have to be
  both above and below that crate. A third crate beneath an empty `wallet` would allow it, but no user would compile less.
- **The amendments stay in `service`.** We had guessed that they could leave. But `tallyline_service::load_network`, which the documented examples call, makes a network that fetches unknown keys through them.
  So every process does need them. They could go beneath `service` only with its HTTP client, clock, files and shutdown, in a crate with no one subject.
