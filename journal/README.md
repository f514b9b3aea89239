# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry's
figures are those of the day and the machine that it names. [docs/performance.md](../docs/performance.md) has the current ones.

## Protocol

- [Money as ranges](spending-ranges.md): how validators that never talk refuse a double spend, and why not balances.
- [What is signed](what-is-signed.md): the encoding, the hashes, and what the network id covers.
- [Amendments](amendments.md): adding and suspending banks, without any verifier having to know.
- [Addresses](addresses.md): a checksum, so that a typo pays nobody, and `verify` for merchants.
- [Which Ed25519](ed25519-library.md): three libraries, their speed, and their verdicts on crafted signatures.
- [Receipts](receipts.md): a signature on each stamp, against Merkle paths and BLS.
- [Allowances](allowances.md): carried in every payment, against cached or sent once.
- [One rule for a payment's fate](one-fate-rule.md): how three programs came to disagree, and what they now share.
- [One rule for re-sending](one-resend-rule.md): the six mechanisms by which an archive sent payments again, and the one that replaced them.
- [The release rule](refund-rule.md): a form of it that a bank can check without knowing every payment.

## Wallets

- [Bills and receipts that outlive a backup](bills-and-receipts.md): no bill is forgotten, and every receipt reaches the archives.
- [A checkout that ends definitely](checkout.md): why the till decides, and how it pays back once across backups.
- [The purse](purse.md): never paying a bill twice, across crashes and lost disks.
- [The courier](courier.md): hedging past a bad gateway without feeding an overload.
- [Needless hedges](needless-hedges.md): how hedging turned stuttering validators into an overload.
- [The TypeScript SDK](typescript-sdk.md): a second implementation, and the vectors that hold both to the document.

## Gateways

- [Bundle timing](bundle-timing.md): adapting to load, against fixed intervals.
- [Many small gateways](small-gateways.md): sharing one budget of bundles, and why 150 of them still missed.
- [A crowded gateway](crowded-gateway.md): moving load off it before anything is late.
- [Counting votes](counting-votes.md): a million votes a second, checked once and late.
- [Duplicates](duplicates.md): answering a payment that comes again with its first votes.
- [Overload](gateway-overload.md): what is shed and when; stragglers and forgers.
- [Rationing](rationing.md): why a relay collapsed under a quota, and how it now keeps to one.
- [Who waits in an overload](retry-order.md): how much of a long wait is the backlog, and how much the order of retries.
- [Room for holes](holes.md): why a validator that misses payments refused busy payers and ran out of memory, and why floors still wait an hour.
- [Sparing slow validators](sparing-slow-validators.md): sharing the one vote that a quorum can do without.
- [Recovering from a stall](recovering-from-a-stall.md): why a halt of one second cost nine, and what mended it.

## Validators and witnesses

- [The witness](witness.md): restarting on an old or empty disk without ever signing twice.
- [Mending the log](mending-the-log.md): whose a folder is, finding damage in time, and voting before a refill is over.
- [A witness that keeps no payments](slim-witness.md): half the bytes, loss notices, the probes at full size, and one clock for batches and seals.
- [Seals in flight](seals-in-flight.md): pacing them over a distant witness's round trip.
- [The checkpoint](checkpoint-in-the-log.md): slices of the ranges ride in the log itself.
- [Restart time](restart-time.md): loading shards as they lie in memory, and not replaying what they already hold.
- [The log on disk](log-on-disk.md): its format, and making syncs cheap.
- [A validator's CPU](validator-cpu.md): larger batches when behind, and checking no copy twice.

## Links

- [Links](links.md): TLS 1.3 with raw keys, and what the fan-out costs.
- [The slow first second](cold-start.md): it was the kernel's receive window.
- [Floods](floods.md): each kind of attack on each port, before and after.
- [Joining](joining.md): two commands and no edits, and what `status` asks.
- [Rate limiters](rate-limiters.md): a library for HTTP requests, and why links keep their own.

## Readers

- [Following](reader-following.md): 150 logs in step, and whom to ask for a body.
- [A reader misses nothing](reader-misses-nothing.md): why readers passed late payments and lost confirmed ones, and what they get from archives.
- [Far behind, and among liars](reader-catches-up.md): why a paused reader never turned to the archive with 150 validators, and where its CPU goes.
- [Jumps and gaps](jumps-and-gaps.md): what a reader says about a stretch of a log that it skips.
- [Votes by bundle](reader-votes-by-bundle.md): 18 million votes a second, with liars who exclude at random.
- [Forgetting](reader-forgetting.md): flat memory, and the horizon that it costs.
- [The pipeline](reader-pipeline.md): keeping up on real machines.
- [Stalls](reader-stalls.md): the slow seconds that were blamed on bodies, and were tables growing.
- [Payees and liars](payees-and-liars.md): why logs that came back late put readers seconds behind, and when a payment is re-sent early.

## Archives

- [Storage](archive-storage.md): one journal, and an index that is a function of it.
- [Latency](archive-latency.md): why statuses and tills waited, and what is still missed.
- [Backlog](archive-backlog.md): why heavy hedging left an archive 37 payments short.
- [Finding payments by reference](search-by-reference.md): why only confirmed payments are indexed, and what that costs.
- [Packed receipts](packed-receipts.md): half the bytes, from the same seals.
- [Stand-alone payments](stand-alone-payments.md): what a wallet on its own costs a gateway, and the size of its receipt.
- [Bounded disputes](bounded-disputes.md): how one customer stopped its bank's credits, and why none now can.
- [Outcomes](archive-outcomes.md): deciding each payment's fate, and cursors that survive a rollback.
- [The explorer](explorer.md): one committed page, and showing 150 validators at once.

## Banks, audit and settlement

- [The bank's ledger](bank-ledger.md): crediting exactly once from archives that may lie.
- [Old copies](old-copies.md): a wallet or a till that is put back from a backup, or whose disk fills.
- [A bounded ledger](bounded-ledger.md): void points beyond a limit, payments that would fill a line, and stuck payments in a settlement.
- [An archive's horizon](archive-horizon.md): what it says after skipping history, when validators may lie about theirs.
- [Paying back](paying-back.md): returning what is sent to an account that is not open, once, with nothing to remember.
- [A bank's mirror](bank-mirror.md): why it holds credits too, and how each copy mends the other.
- [The index on disk](index-on-disk.md): checked sorted files against fjall, RocksDB and redb, and the audit's sort against two libraries.
- [Damaged stores](damaged-stores.md): what one flipped bit did to a bank and a till, and why fjall's journal is not used.
- [The audit](audit.md): copy first, then compute, so that every source gives one digest.
- [Statements](statements.md): they keep their own copy of the log, and an index of what is settled.
- [Statements after a fork](statements-after-a-fork.md): when a source cannot recompute one, and what can be done.

## Testing

- [The simulator](simulator.md): what it found, the seeds run, and the planted bugs.
- [Overload in the simulator](overload-in-the-simulator.md): where work went in the old collapse, three more that were found, and the limits that are missed.
- [Fuzzing](fuzzing.md): the targets, their runs and their findings.
- [Three ways to test the whole](ways-of-testing.md): which scripts, liars and imitations of power loss stay, and why.
- [Slow motion](slow-motion.md): the whole network at the peak on one machine, and how far that can be believed. Superseded.
- [Load](lab-load.md): a generator that cannot flatter.
- [Faults](lab-faults.md): liars, cuts and power loss, with no hooks in the product.
- [Checking a run at the peak](lab-checking-at-the-peak.md): a sample of the accounts, and a census of the rest.
- [Power cuts](power-cuts.md): the same for wallets, tills and banks.
- [Schemathesis](schemathesis.md): the HTTP APIs against their own documents.
- [A devnet's processes](devnet-processes.md): ports, and ending with the parent.
- [Votes beyond the cut](votes-beyond-the-cut.md): a failed black-box check that was the checker's own fault.
- [Overload, from outside](overload-from-outside.md): giving a network a capacity small enough to check in full.
- [Wallets, disks and floods, from outside](checking-wallets-from-outside.md): impostors, disks that really fill, and the checker's wrong guesses.
- [A hostile review](hostile-review.md): each attack on the money paths, and how it ended.

## Measurements of earlier versions

- [On separate machines](measurements/separate-machines.md): 150 validators at the peak, the baseline, and cost against the number of validators.
- [Faults at the peak](measurements/faults-at-the-peak.md): with 150, 29 and 11 validators, and a long outage.
- [On one machine](measurements/one-machine.md): with and without IFMA, saturation, readers, archives and audits.
- [The first checks from outside](measurements/checks-from-outside.md): each run of the black box, and what it found.
