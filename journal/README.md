# Journal

There is one entry for each design decision, with the problem, the options and their numbers, the choice, and the wrong guesses. An entry
is history: its figures, names and paths are those of its day. [docs/](../docs) describes the system as it is now, and
[docs/performance.md](../docs/performance.md) has the current figures. A superseded entry says at its top what replaced it.
The authors of these entries, and the testers, reviewers, checkers and newcomers that they mention, were all language models.

## Start here

These decisions shape the system as it is today.

1. [Money as ranges](protocol/spending-ranges.md): how validators that never talk refuse a double spend, and why not balances.
2. [Receipts](protocol/receipts.md): a signature on each stamp, against Merkle paths and BLS.
3. [Noes and later rounds](endings/validator.md), which [archives propose](endings/archives-as-proposers.md): how every payment ends, with no leader.
4. [The witness](validators/witness.md): restarting on an old or empty disk without ever signing twice.
5. [A wallet as one state machine](endings/wallet.md), and [its till](endings/till.md): why no backup or second device pays twice or changes a sale.
6. [The treasury](banks/treasury.md): whatever a bank decides is a payment, so its books follow from the log.
7. [Delivery nodes](wallets/delivery.md): how receipts reach 60,000 tills and 150 banks.
8. [One design for overload](overload/overload.md): only gateways shed, and new payments go first. [Parking](overload/parking.md) has since shortened it.
9. [A reader misses nothing](readers/reader-misses-nothing.md): why it never jumps over part of a log.
10. [Closed networks](network/closed-networks.md): hiding payments from strangers, who can still check their order.
11. [The upgrade](endings/upgrade.md): changing the format without losing anything stored.
12. [The whole scheme as the benchmark](testing/whole-scheme.md), and [simulating money](endings/simulating-money.md): how speed and safety are judged.
13. [One poll of the archives](archives/one-poll.md): the only rule that may say that something did not happen.
14. [Where the time goes](measurements/where-the-time-goes.md): each phase of a payment at full size, and why the slowest validators are slowest.

The rest of this page lists the entries by subject, with the superseded ones last in each. [bugs/](bugs) has one entry for each bug that was found: how it showed, its cause, its fix and its test.

## The protocol

- [Money as ranges](protocol/spending-ranges.md): how validators that never talk refuse a double spend, and why not balances. *Partly superseded.*
- [What is signed](protocol/what-is-signed.md): the encoding, the hashes, and what the network id covers.
- [Amendments](protocol/amendments.md): adding and suspending banks, without any verifier having to know.
- [Drafts lapse](protocol/consents.md): why a liar cannot complete an abandoned amendment a year later.
- [One live view of the network](protocol/live-view.md): how running programs follow changes of nodes and keys.
- [Nodes and keys](protocol/keys.md): what a retired key can still do. [A cap on a bank's net debit](protocol/net-debit-cap.md) is a design only.
- [A seat passes to a new operator](protocol/handover.md): why with its data folder, whom evidence then accuses, and the [three](protocol/seats.md) [designs](protocol/seats/checkpoints/design.md) [that lost](protocol/seats/own-table/design.md).
- [A limit on each bank's outflow](protocol/outflow-limit.md): its true bound, and what one customer can do to it.
- [Addresses](protocol/addresses.md): a checksum, so that a typo pays nobody, and `verify` for merchants.
- [Which Ed25519](protocol/ed25519-library.md): three libraries, their speed, and their verdicts on crafted signatures.
- [Receipts](protocol/receipts.md): a signature on each stamp, against Merkle paths and BLS.
- [Allowances](protocol/allowances.md): carried in every payment, against cached or sent once.
- [One rule for a payment's fate](protocol/one-fate-rule.md): how three programs came to disagree, and what they now share. *Partly superseded.*
- [The release rule](protocol/refund-rule.md): a form of it that a bank can check without knowing every payment. *Partly superseded.*

## Every payment ends

- [Encoding format 2](endings/encoding-format-2.md) so that format 1 keeps its bytes.
- [The upgrade](endings/upgrade.md): closing format 1, and what is read in place.
- [An upgrade that does not guess](endings/upgrade-without-guesses.md): judging each old payment, and a rehearsal with 100,000 accounts.
- Noes and later rounds in [validators](endings/validator.md), [gateways](endings/gateways-and-folders.md), [archives](endings/archives-as-proposers.md), [readers and audits](endings/readers-and-audits.md), and [banks](endings/the-banks-own-payments.md).
- [A wallet as one state machine](endings/wallet.md), [a till with no keeps](endings/till.md), and [the SDK](endings/sdk.md).
- [Simulating money](endings/simulating-money.md): one judge, and what it found in format 1.
- [Trying to break it](endings/breaking-format-2.md): a wallet from the protocol alone, and four faults.
- [Forks and floods](endings/forks-and-floods.md): deaths that rest on a liar's vote, and liars who crowd out honest payments.
- [Ending a backlog by the bundle](endings/lots.md), and [plots](endings/plots.md), which let the simulator catch the rarest planted bugs.

## Wallets and tills

- [A till whose two delivery nodes are both slow](wallets/two-slow-nodes.md)
- [What tills ask the archives when a node fails](wallets/tills-when-a-node-fails.md)
- [Sparing the archives: what tills ask of them, and its bound](wallets/sparing-the-archives.md)
- [Giving up a code, in the run that made it](wallets/giving-up-a-code.md): why no label can be given up.
- [A till says only what it knows](wallets/what-a-till-knows.md): no named payment, silence, clocks, closed shops and the day's report.
- [Delivery nodes hand in](wallets/delivery-hands-in.md)
- [A wallet asks no archive for an ordinary payment](wallets/checkups.md)
- [An expiry takes one short question](wallets/cheap-expiries.md)
- [Expiries by way of a delivery node](wallets/expiries-by-way-of-a-node.md): why tills no longer ask the archives themselves.
- [An ordinary sale asks the archives nothing](wallets/a-sale-asks-nothing.md)
- [What one launch of a wallet costs](wallets/a-phones-cpu.md), and [where phones' and tills' time goes](wallets/clients-cpu.md)
- [A new till catches up](wallets/a-new-till-catches-up.md)
- [The SDK reads faster](wallets/the-sdk-reads-faster.md): its till and a new phone, and how far they are from their roofline.
- [A new phone's first payment](wallets/a-new-phone.md)
- [Repeated rows](wallets/repeated-rows.md): a batch compares payee, amount and time, and no spellings.
- [Rows under other names](wallets/rows-under-other-names.md): a changed directory, corrected amounts, and last month's references.
- [Whose payment it is](wallets/whose-payment-it-is.md): a batch knows its own payments by notes, and an option excuses only what a refusal listed.
- [A basis for every claim](wallets/a-basis-for-every-claim.md): "paid", "unpaid" and "that is all" need a type that only a poll gives.
- [Bills that went back](wallets/bills-that-went-back.md): why a receipt does not show that a repeated bill is paid.
- [A balance beside another device](wallets/balance-beside-another-device.md): why the bank is asked before the archives.
- [No skips](wallets/no-skips.md): a wallet that lacks lost history moves to a new account.
- [Naming a payment](wallets/naming-a-payment.md): when a paid sale may say which payment paid it.
- [A deadline decides](wallets/a-deadline-decides.md): whether a payment for one code of a sale pays another.
- [Pay-backs in parts](wallets/first-part-turns-down.md): returning a duplicate that is above the daily limit.
- [Lost secrets](wallets/lost-secrets.md): the merchant decides what a till cannot know.
- [Twin requests](wallets/twin-requests.md): two attempts at tills that draw the same request, which both lost.
- [The example checkout](wallets/checkout-orders-put-aside.md): keeping an order that is still undecided.
- [Delivery nodes](wallets/delivery.md): how receipts reach 60,000 tills and 150 banks, and two collapses under overload.
- [Delivery nodes hedge for one another](wallets/hedging.md): the tills' tail was the slowest node.
- [Taking turns](wallets/taking-turns.md): how a slow device gets a quicker one with the same key to pause.
- [Leaving a node that hides](wallets/exodus.md): its tills move a few at a time. Also what fills one machine at the peak.
- [Bills and receipts that outlive a backup](wallets/bills-and-receipts.md): no bill is forgotten, and every receipt reaches the archives. *Partly superseded.*
- [Wallets and tills that do not age](wallets/quick-clients.md): an index that can be thrown away, shared votes, and files of payments.
- [The payer, the till and the SDK near their limits](wallets/clients-near-their-limits.md): timing stages where profiles are flat.
- [A checkout that ends definitely](wallets/checkout.md): why the till decides, and how it pays back once across backups. *Partly superseded.*
- [One judgement of a sale](wallets/one-judgement-of-a-sale.md): four rules for any number of tills, and giving up as a fact in the log.
- [What a label refunds](wallets/what-a-label-refunds.md): a label stands for a payment only when it can mean no other.
- [Judging a sale in the SDK](wallets/judging-a-sale-in-the-sdk.md): whose clock counts, and secrets that come late.
- [A wallet's saved state](wallets/purse.md): never paying a bill twice, across crashes and lost disks. *Partly superseded.*
- [Old copies](wallets/old-copies.md): a wallet or a till that is put back from a backup, or whose disk fills. *Partly superseded.*
- [The TypeScript SDK](wallets/typescript-sdk.md): a second implementation, and the vectors that hold both to the document.
- [A bill's turn](wallets/taken-points.md): why an old copy of a wallet pays no bill twice, whatever the archives say. *Superseded.*
- [A frozen archive](wallets/frozen-archive.md): how long a wallet waits to learn that it is an old snapshot, and what that buys. *Superseded.*
- [Keeps](wallets/keeps.md): how a till had the validators record each outcome. *Superseded.*

## Overload

- [One retry rule with a bound](overload/one-retry-rule.md): what replaced the lease, its counts, and what to do next. It supersedes the wallets' side of the entries below.
- [Refusing before TLS](overload/the-gate.md): one gate for every port, which lets begun work go first.
- [Holding payments through an outage](overload/holding.md)
- [Checking a held payment](overload/checks.md)
- [What a late payment asks](overload/late-payments.md)
- [Notices of an outage](overload/notices.md), and [gateways that hang after one](overload/gateways-that-hang-after-a-notice.md)
- [Why late wallets multiplied the work](overload/late-wallets-multiply.md): questions about amendments, and second calls over HTTP
- [The standing queue](overload/the-standing-queue.md): why each gateway refilled a slow validator's queue, and what stopped that.
- [A window for validators that stutter](overload/noisy-paths.md): why a backlog starved with 29 out, uneven gateways, and the count of timing constants.
- [The rebound at full size](overload/rebound-at-full-size.md): full links, a queue that passed for the path, and 32 bundlers.
- [Parking before refusing](overload/parking.md): shorter rules, and the ways in which their first draft collapsed.
- [One design for overload](overload/overload.md): why the network did not recover from an outage, and the four rules that replaced some 35.
- [Why stand-alone wallets did not recover](overload/stand-alone-collapse.md): descriptors, pruned bundles and a storm of refusals, and not the cause that we had blamed.
- [Overload in the simulator](overload/overload-in-the-simulator.md): where work went in the old collapse, three more that were found, and the limits that are missed.
- [Stalls and slow validators](overload/stalls-and-slow-validators.md): why a stall was taken for a loss of capacity, and a forecast in place of a window for each validator.
- [A gateway under overload](overload/gateway-overload.md): what is shed and when; stragglers and forgers. *Partly superseded.*
- [The courier](overload/courier.md): hedging past a bad gateway without feeding an overload. *Superseded.*
- [Needless hedges](overload/needless-hedges.md): how hedging turned stuttering validators into an overload. *Superseded.*
- [A crowded gateway](overload/crowded-gateway.md): moving load off it before anything is late. *Superseded.*
- [Rationing](overload/rationing.md): why a relay collapsed under a quota, and how it now keeps to one. *Superseded.*
- [Who waits in an overload](overload/retry-order.md): how much of a long wait is the backlog, and how much the order of retries. *Superseded.*
- [Sparing slow validators](overload/sparing-slow-validators.md): sharing the one vote that a quorum can do without. *Superseded.*
- [Recovering from a stall](overload/recovering-from-a-stall.md): why a halt of one second cost nine, and what mended it. *Superseded.*

## Gateways

- [What a new TLS connection costs a gateway](gateways/a-new-connection.md)
- [Starved gateways](gateways/starved-gateways.md): a tail of 639 ms was one full path to the wallets, and edges now avoid a bundler that stutters.
- [Edges and bundlers](gateways/edges-and-bundlers.md): few gateways talk to the validators, and how a sender leaves a slow one without herds.
- [Bundle timing](gateways/bundle-timing.md): adapting to load, against fixed intervals. *Partly superseded.*
- [Fewer bundles before fewer payments](gateways/self-clocking.md): when bundles are what is scarce, answers set the cadence.
- [Cuts that follow the path](gateways/cuts-that-follow-the-path.md): near validators get smaller bundles sooner.
- [A payment's budget](measurements/a-payments-budget.md): each millisecond on one machine against the first version, and why half its wait is out of reach there.
- [Many small gateways](gateways/small-gateways.md): sharing one budget of bundles, and why 150 of them still missed. *Partly superseded.*
- [A payment's path, at full size](gateways/the-path.md): every millisecond, the options that were run, and what is missed.
- [Counting votes](gateways/counting-votes.md): a million votes a second, checked once and late.
- [Duplicates](gateways/duplicates.md): answering a payment that comes again with its first votes.
- [Stand-alone payments](gateways/stand-alone-payments.md): what a wallet on its own costs a gateway, and the size of its receipt.
- [The legs of a payment](gateways/legs.md): where a gateway's time and CPU go, and why a bundler does not forward.
- [Real phones](gateways/real-phones.md): what a TLS connection for each payment costs.

## Validators and witnesses

- [Batches that clock themselves](validators/batches-that-clock-themselves.md): a slow validator gets cheaper without a queue.
- [Two thirds of the CPU, and a shorter wait](validators/two-thirds.md)
- [Checking an allowance once](validators/known-allowances.md)
- [244 bytes a payment to the witness](validators/bytes-to-the-witness.md)
- [Excused archives](validators/excused-archives.md): restarting beside a dead archive without risking a fork, with an exhaustive model.
- [The witness](validators/witness.md): restarting on an old or empty disk without ever signing twice. *Partly superseded.*
- [A witness that keeps no payments](validators/slim-witness.md): half the bytes, loss notices, the probes at full size, and one clock for batches and seals. *Partly superseded: a witness keeps every body again.*
- [Repairing the log](validators/mending-the-log.md): whose a folder is, finding damage in time, and voting before a refill is over.
- [Every archive](validators/every-archive.md): why a validator waits for all of them after a power cut.
- [Old disks](validators/old-disks.md), stalled lines and slewed clocks: three things that a validator trusted unseen.
- [Displaced files](validators/displaced-files.md), rot that the cache hides, and folders of another format.
- [The checkpoint](validators/checkpoint-in-the-log.md): slices of the ranges ride in the log itself.
- [Restart time](validators/restart-time.md): loading shards as they lie in memory, and not replaying what they already hold. *Partly superseded.*
- [The log on disk](validators/log-on-disk.md): its format, and making syncs cheap.
- [A validator's CPU](validators/validator-cpu.md): larger batches when behind, and checking no copy twice. *Partly superseded.*
- [Towards a million a second](validators/a-million-a-second.md): links off the stamping thread, both disks at once, and what still limits it.
- [The slowest validator](validators/the-slowest-validator.md): with 29 out, the line to a witness sets the pace.
- [Crowded machines](validators/crowded-machines.md): why more threads lengthened the tail, and when they now start.
- [Room for holes](validators/holes.md): why a validator that misses payments refused busy payers and ran out of memory, and why floors still wait an hour. *Partly superseded.*
- [Seals in flight](validators/seals-in-flight.md): pacing them over a distant witness's round trip. *Superseded.*

## Links, floods and joining

- [One connection for a payment](network/one-connection.md)
- [Beside ordinary tools](network/running-beside-ordinary-tools.md): caches, proxies, name servers, renewed certificates and log collectors.
- [Passes with no archive](network/passes-with-no-archive.md): who may say that a pass still holds.
- [Links](network/links.md): TLS 1.3 with raw keys, and what the fan-out costs.
- [Versions and liveness](network/versions-and-liveness.md): refusing another version, and telling a quiet peer from a dead one.
- [Readiness and repair](network/readiness-and-repair.md): the rules behind the operator's procedures.
- [The slow first second](network/cold-start.md): it was the kernel's receive window.
- [Floods](network/floods.md): each kind of attack on each port, before and after. *Partly superseded.*
- [When a payer turns elsewhere](network/when-a-payer-turns-elsewhere.md): how long a gateway that brings no proof is believed.
- [Closed networks](network/closed-networks.md): veils, passes, and a table of doors.
- [Joining](network/joining.md): two commands and no edits, and what `status` asks.
- [Rate limiters](network/rate-limiters.md): a library for HTTP requests, and why links keep their own.

## Readers

- [Following](readers/reader-following.md): 150 logs in step, and whom to ask for a body. *Partly superseded.*
- [A reader misses nothing](readers/reader-misses-nothing.md): why readers passed late payments and lost confirmed ones, and what they get from archives.
- [Resuming](readers/resuming.md): why a past-perfect time may wait for an archive.
- [A cut-off while one log is missing](readers/cut-off-with-a-log-missing.md): why `settle --until` may refuse.
- [False dates](readers/false-dates-and-cut-offs.md): when a cut-off is refused, and what a liar can still do.
- [A cut-off goes by the logs alone](readers/cut-offs-by-the-logs.md): why its hash leaves out the cut, and why a timely receipt no longer counts.
- [Far behind, and among liars](readers/reader-catches-up.md): why a paused reader never turned to the archive with 150 validators, and where its CPU goes.
- [The work that can wait](readers/work-that-can-wait.md): why payees fell a second behind when hidden logs came back, and limits by the turn in place of limits by the second.
- [One rule for re-sending](readers/one-resend-rule.md): the six mechanisms by which an archive sent payments again, and the one that replaced them. *Partly superseded.*
- [Paces and budgets](readers/paces-and-budgets.md): what keeps a liar or a slow peer from holding up a reader, an archive or an audit.
- [Votes by bundle](readers/reader-votes-by-bundle.md): 18 million votes a second, with liars who exclude at random.
- [The pipeline](readers/reader-pipeline.md): keeping up on real machines. *Partly superseded.*
- [Stalls](readers/reader-stalls.md): the slow seconds that were blamed on bodies, and were tables growing.
- [Jumps and gaps](readers/jumps-and-gaps.md): what a reader says about a stretch of a log that it skips. *Superseded.*
- [Forgetting](readers/reader-forgetting.md): flat memory, and the horizon that it costs. *Superseded.*
- [Payees and liars](readers/payees-and-liars.md): why logs that came back late put readers seconds behind, and when a payment is re-sent early. *Superseded.*

## Archives and their storage

- [Who asks an archive, and what that costs at the peak](archives/who-asks-an-archive.md)
- [Late archives, and the delivery nodes that wait for them](archives/late-archives-and-their-nodes.md): what made archives late at full size, and why a node no longer makes that worse.
- [A network in its third year: the plan](archives/third-year.md)
- [Packing the journal into periods](archives/periods.md)
- [Old periods in cold storage, and a start from there](archives/cold-storage.md)
- [One rule for every fault of storage](archives/one-rule-for-storage.md): identity, unusable copies, reading back, and backups that only save time.
- [Cold storage that is not whole, or not mounted](archives/cold-storage-that-is-not-whole.md): what `/ready` says, and mending in lots.
- [Cursors that outlive a disk](archives/dated-cursors.md)
- [Fresh lists](archives/fresh-lists.md): how a client knows that an absence is not old.
- [One poll](archives/one-poll.md): twenty copies of "a majority says so", how they differed, and what replaced them.
- [Storage](archives/archive-storage.md): one journal, and an index that is a function of it. *Partly superseded.*
- [Completeness](archives/completeness.md): when an archive may say that something is missing.
- [Latency](archives/archive-latency.md): why statuses and tills waited, and what is still missed. *Partly superseded.*
- [Backlog](archives/archive-backlog.md): why heavy hedging left an archive 37 payments short. *Partly superseded.*
- [Falling behind](archives/half-a-million.md): why an archive that was a little late got slower, and the end of its one-thread limit.
- [An archive's horizon](archives/archive-horizon.md): what it says after skipping history, when validators may lie about theirs.
- [Finding payments by reference](archives/search-by-reference.md): why only confirmed payments are indexed, and what that costs.
- [Packed receipts](archives/packed-receipts.md): half the bytes, from the same seals.
- [Bounded disputes](archives/bounded-disputes.md): how one customer stopped its bank's credits, and why none now can. *Partly superseded.*
- [Outcomes](archives/archive-outcomes.md): deciding each payment's fate, and cursors that survive a rollback. *Partly superseded.*
- [The explorer](archives/explorer.md): one committed page, and showing 150 validators at once.
- [The index on disk](archives/index-on-disk.md): checked sorted files against fjall, RocksDB and redb, and the audit's sort against two libraries.
- [Damaged stores](archives/damaged-stores.md): what one flipped bit did to a bank and a till, and why fjall's journal is not used. *Partly superseded.*

## Banks, audit and settlement

- [Orders name their generation](banks/orders-name-their-generation.md): why a delayed unfreeze cannot undo a freeze.
- [A poll for each read](banks/a-poll-for-each-read.md): no timer says that the books are fresh.
- [A fresh feed names what is undecided](banks/undecided-payments.md): a balance waits for its own account's payments, and for no others.
- [Leaving a lost line](banks/leaving-a-lost-line.md): a bank that lacks lost history is added anew.
- [Unproven tails](banks/unproven-tails.md): when one copy of a journal may mend the other.
- [Tokens' scopes](banks/token-scopes.md): a file for each scope, read again when it changes.
- [A poll names its accounts](banks/a-poll-names-its-accounts.md): why one customer's open payments no longer stop everyone's balances.
- [Three faults in what earlier releases stored](banks/what-earlier-releases-left.md): what was tried again, and why each stays.
- [A deposit under a payment's id](banks/deposits-under-a-payments-id.md): what a restore may not change.
- [Returning a fraud victim's money](banks/returns.md): why it is a refund that the bank signs.
- [The backup](banks/backup.md): cold storage by hash, and starting from it before it has been copied.
- [A line that is listed twice](banks/a-line-that-is-listed-twice.md): why given statements are left as they are.
- [The bank's ledger](banks/bank-ledger.md): crediting exactly once from archives that may lie. *Partly superseded.*
- [A bounded ledger](banks/bounded-ledger.md): void points beyond a limit, payments that would fill a line, and stuck payments in a settlement. *Partly superseded.*
- [Paying back](banks/paying-back.md): returning what is sent to an account that is not open, once, with nothing to remember. *Partly superseded.*
- [The treasury](banks/treasury.md): deposits and orders as payments, so that the books follow from the log.
- [Following at the peak](banks/following-at-the-peak.md): one source of proofs, and why a bank's cost follows the bundles.
- [Surveys without receipts](banks/surveys.md): raising 14 million floors an hour.
- [A bank's mirror](banks/bank-mirror.md): why it holds credits too, and how each copy mends the other. *Partly superseded.*
- [A bank's core system](banks/core-systems.md): the journal as a stream, and statements that never change.
- [Statements' boundaries](banks/statement-boundaries.md): how a bank that has lost both disks gives the same statements again.
- [Auditing one period](banks/auditing-one-period.md): counting each payment once, by its first yeses.
- [The audit](banks/audit.md): copy first, then compute, so that every source gives one digest.
- [Statements](banks/statements.md): they keep their own copy of the log, and an index of what is settled.
- [Statements after a fork](banks/statements-after-a-fork.md): when a source cannot recompute one, and what can be done.
- [Markers](banks/markers.md): how a bank on an old disk learned what it had decided. *Superseded.*

## Testing

- [Real clients](testing/real-clients.md): a benchmark that runs the product's own wallets and tills, [their first ceiling](measurements/real-clients-ceiling.md), and [the second](measurements/real-clients-second.md), with faults, and [on many machines](measurements/real-clients-on-many-machines.md).
- [One rig](testing/one-rig.md): the tests of open bugs as stories of the black box.
- [Three tests that failed now and then](testing/flaky-tests-at-their-roots.md), and their causes.
- [The tests' networks share one disk](testing/one-disk-for-all-tests.md): why the whole test failed, and how its steps now take turns.
- [Tests that went by the clock](testing/tests-that-go-by-the-clock.md): the cause of each, two wrong guesses, and how open bugs are pinned.
- [What testers of the fixes found](testing/testers-of-the-fixes.md): how many bugs each group of fixes brought in, and which tests are weaker.
- [Smaller crates, and modules with no circles](testing/rooms.md): the courier, passes and API types, and why the till and the amendments stayed.
- [The quick test](testing/quick-test.md): what a newcomer runs, and what it leaves to the full one.
- [The simulator](testing/simulator.md): what it found, the seeds run, and the planted bugs.
- [Fuzzing](testing/fuzzing.md): the targets, their runs and their findings.
- [Three ways to test the whole](testing/ways-of-testing.md): one scripted validator, one liar and one model of a power cut, and what stays beside them.
- [One rig and one judge](testing/one-rig-one-judge.md) for the black box.
- [Retiring the reproductions](testing/reproductions-retired.md): where the story of each of 258 scripts is now.
- [A closed network, delivery nodes and bad lines, from outside](testing/closed-networks-from-outside.md): two leaks, and a link that was never dialled again.
- [A bank's core system, the new feed and edges, from outside](testing/core-systems-from-outside.md): deposits booked twice after a skip, and a cut-off that took a later payment.
- [The check after parking and edges](testing/check-after-parking.md): nothing wrong, and three promises late.
- [What could be deleted](testing/size-and-settings.md): dead code, settings, timers and words, and why the code did not shrink.
- [A shorter manual, and reading the code again](testing/manual-and-code-read-again.md): what was cut, and the circles, words and riddles that are left.
- [The manual, read by a newcomer](testing/manual-read-by-a-newcomer.md): 377 sentences that could not be understood, and why.
- [The manual against the programs](testing/manual-against-the-programs.md): what typing its procedures showed, and the product's size.
- [The promises among liars](testing/check-among-liars.md): the independent check of handovers, returns and outages together, and the faults that it found.
- [The fault scripts, old folders and installing](testing/scripts-and-old-folders.md): what passed, and the cause of each failure.
- [A review of late archives and undecided payments](testing/review-of-late-archives-and-balances.md): one new stoppage, and the tests that were changed.
- [The whole scheme](testing/whole-scheme.md): a benchmark with real banks, tills and settlement.
- [Load](testing/lab-load.md): a generator that cannot flatter.
- [Faults](testing/lab-faults.md): liars, cuts and power loss, with no hooks in the product.
- [Checking a run at the peak](testing/lab-checking-at-the-peak.md): a sample of the accounts, and a census of the rest.
- [Power cuts](testing/power-cuts.md): losing unsynced writes under wallets, tills and banks. *Partly superseded.*
- [Schemathesis](testing/schemathesis.md): the HTTP APIs against their own documents.
- [A devnet's processes](testing/devnet-processes.md): ports, and ending with the parent.
- [Votes beyond the cut](testing/votes-beyond-the-cut.md): a failed black-box check that was the checker's own fault.
- [Overload, from outside](testing/overload-from-outside.md): giving a network a capacity small enough to check in full. *Partly superseded.*
- [Wallets, disks and floods, from outside](testing/checking-wallets-from-outside.md): impostors, disks that really fill, and the checker's wrong guesses.
- [Checks and reviews](testing/README.md) lists each run of the checks, and each attempt to break a fix.

## Measurements of earlier versions

- [The whole scheme at full size](measurements/whole-scheme-at-full-size.md): six questions, and what gave out each time.
- [Where the time goes](measurements/where-the-time-goes.md): each phase of a payment at full size.
- [What format 2 costs an honest payment](measurements/honest-payments.md), in each role.
- [Each interface](measurements/each-interface.md), on inputs that nobody had tuned for, and the worst gap.
- [The highest rate](measurements/highest-rate.md): 400,000 a second, and what stops 500,000.
- [Format 2's earlier figures](measurements/format-2.md): full size on quieter machines, and outages before holding.
- [Format 1's figures](measurements/format-1.md): everything that was published before format 2.
- [On separate machines](measurements/separate-machines.md): 150 validators at the peak, the baseline, and cost against the number of validators.
- [Faults at the peak](measurements/faults-at-the-peak.md): with 150, 29 and 11 validators, and a long outage.
- [On one machine](measurements/one-machine.md): with and without IFMA, saturation, readers, archives and audits.
- [One machine, before and after the design for overload](measurements/one-machine-0.1.md): an outage and the usual cases, without IFMA.
- [What the fixes since format 2 cost](measurements/cost-of-the-fixes.md): the two commits in turn.
- [The first checks from outside](measurements/checks-from-outside.md): each run of the black box, and what it found.
