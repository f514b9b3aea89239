# A hostile review of the money paths

Someone who wrote none of the code played a customer, a merchant, a gateway, an archive, a bank and a lying validator. The aim was to lose
or mint money, pay twice, get a wrong verdict, frame a validator or stall another customer. The review began with the newest code: loss
notices, payment requests and pay-backs, amendments, and the overload rule.

Unless a row is under [Only reasoned about](#only-reasoned-about), it was tried against real processes on one shared machine: six validators of which
one may lie, two gateways, two archives and two banks. So nothing here shows how 29 liars fare against 150 validators. Wallets and tills were attacked
through the command line. The TypeScript SDK was read, and had the same faults.

## Attacks that worked, and are fixed

| Who | Attack | Outcome | Now |
|---|---|---|---|
| Anyone | Signs payments from a bank that does not exist, and pours them into 32 links at each gateway (`--flood unknown-bank`). | Of 30,000 honest payments at 5,000 a second, 11,026 and 9,936 were confirmed. Amendments had made such payments valid, and the gateway's flood alarm counted only invalid and overlapping ones. | It counts every failure but "busy" and "no quorum". All were confirmed, with a p99 of 31 ms in both runs. |
| Anyone | Fills each frame with copies of one such payment (`--flood repeats`). | The relay answers all the copies as one, so the alarm stayed silent. At 20,000 a second the p99 was 268 ms, against 24 under the first flood. | Copies within a submission count too: 26 and 41 ms. |
| A customer and a liar | Pays a request, and then hands in eight old receipts that rest on hidden votes. The till is put back from a backup. | The till read one page of old payments, called the request expired and paid the sale back. | [It reads every payment with the reference.](../wallets/checkout.md) |
| An archive | Lists nothing to a restored wallet, while the other archive is down. | The wallet's first new payment stuck on a spent range. Its second went above that, and paid a bill again. | It waits for every archive. |
| A customer | Pays with a reference that the merchant will use next, has that refunded, and pays again just before the request opens. | The till took the refunded payment for the sale, and paid the new one back as a duplicate. The fix for the next row had made this possible. | The early payment is judged alone, and one that was refunded before the request pays nothing. |
| A customer | The same, and pays the request in time. The till is put back from a backup that lacks the request, which is opened again. | The fix above let the refunded payment end the request as expired, which makes the sale late. A second reader found this. | A later payment still pays it. |
| An archive | Lists nothing while the other is down, to a restored till, or to a restored wallet with a hole in its line. | The till called a sale expired, and the wallet paid a bill again. | [Both wait for every archive.](../wallets/checkout.md#silence-takes-every-archive) |
| A customer | Pays an unopened account of its own, and is paid back. Its bank then loses both copies of its journal. | The bank credited the payment as well. From a backup, it paid back what it had credited. | [It asks the log what it paid back.](../banks/paying-back.md#a-bank-that-has-forgotten-what-it-did) |
| Nobody | The till's clock is 60 s ahead. | It kept a timely payment as unrequested, and let the request expire. | The request is paid, a minute late. |
| Nobody | A request is opened for an account that its bank has not opened. | The till said "paid" while the bank paid it back. | The request is refused. |
| A merchant | Refunds a late payment by hand, and puts back a backup. | "Expired" became "paid". | It stays expired. |
| A stranger | Sends one cent with a pay-back's reference. | It dodged and triggered nothing, but was shown as paying the original back. | It is shown as a claim. |
| A liar | Gives one bank a loss notice, and another bank the body. The first then adopts the second's statement. | `settle` failed on the missing body, and its export never asked for it again. | An export fetches a body that it had given up, if a cut counts it. |
| A liar | The same, the other way round. | The next statement's cut dropped the notice. It then confirmed a payment that no statement held. | A statement keeps its predecessor's notices, and `verify` checks that. |

The first flood does not starve a load as small as the test suite's, so only the lab shows it. A test at 200 payments a second passed without the fix, and gave
way to one of the rule itself.

## A second review

Someone else, who also wrote none of the code, tried what the first had only reasoned about, and then the newest code. The network was of the same size. Each attack in this table worked before its fix.

| Who | Attack | Outcome | Now |
|---|---|---|---|
| A customer | Pays with the merchant's next reference. That request is never paid, and the till is put back from a backup. | The till had reported the payment as unrequested, and now said that it paid the request. | [The till lists such payments.](../wallets/checkout.md#a-payment-that-came-before-its-request) |
| Nobody | A wallet's disk is put back from a snapshot while the archives are down. Its first bill sticks on a spent range. | The second bill passed it at once, and paid the rent again. | [It waits.](../wallets/frozen-archive.md) |
| Nobody | Every validator loses its disk under load, before an archive has read it. | Confirmed payments were gone but for their ids. | [Witnesses take turns to keep them.](../validators/slim-witness.md#witnesses-take-turns) |
| A liar | Stamps 1,000 forgeries in the name of a pay-back's account. Its bank later loses its journal. | The bank asked for the first page of that history for ever, and credited nobody again. | It reads every page. |
| A customer | Puts another's 100 payments into each of 900 bundles, beside one cent of its own. That took 10 s. | The victim's restore took over 5 s in place of 0.1, and failed once in three. | An archive has one row for a payment, however many copies there are: 0.1 s. |
| A liar | Stamps forgeries in a wallet's name, at the 1,100 a second that its budget allows. | After 45 s a restore took 1 s in place of 0.1, and each forgery stayed in that history for good. | A checkpoint leaves them out. See below. |
| A liar | Names a contested payment in a loss notice. | A reader still showed it as pending after two minutes. | A notice casts doubt on its signer's vote alone. |
| A liar | Sends notices without end. | Each settlement added 2 MB to that statement and to all later ones. | See below. |
| A liar | Stamps a forged allowance of an added bank. | It left no evidence. | [It does.](../protocol/amendments.md) |

**Forgeries in a history.** An archive indexes a bundle by payer when it arrives, before anyone knows it to be valid. Waiting for an honest stamp or a review was built first, and failed two tests: an archive that had caught up
called a dead payment contested until that review. A wallet that read on for as long as pages came would hang on a lying archive. So the checkpoint's own thread checks the few bundles that no honest validator is known to have stamped,
and drops their forgeries' rows. A test in memory shows that, and it has not been timed at the peak.

**Notices in statements.** A statement could carry only its new notices, but its cut could then not be audited alone, and the export's own cut would grow as before. So the limit of 8,192 payments, which was for each run, is now for
a validator's whole log. That shuts out an honest validator that really loses more, so the warning names it, and the operator can raise the limit. Its votes count through receipts meanwhile.

These attacks failed:

| Who | Attack | Outcome |
|---|---|---|
| Anyone | Floods the gateways over HTTP with payments from an unknown bank, at 66,000 and 37,000 a second (`--flood unknown-bank-http`). | All 30,000 honest payments were confirmed, with a p99 of 22 and 54 ms. It was 38 with no flood, on a machine with a load average of 50. |
| Anyone | The same in bundles, straight at the validators, at over 600,000 a second (`--flood unknown-bank-bundles`). | All were confirmed: 35 and 100 ms. Readers took no more bytes than with no flood. |
| Nobody | A bank that pays back is killed 24 times under 1,000 payments a second, half of them with a power cut. It loses one copy of its journal four times, and a gateway, an archive or a validator dies with it. | Each of 192 payments to accounts that were not open went back once, or was credited once. |

## Attacks that still work

- **Liars pad a wallet's history until the archives' next checkpoint.** At the peak that is a few seconds. On a quiet network it can be a quarter of an hour of forgeries, and a few minutes of them would use up the
  wallet's 3 s of patience, which stops its restores, refunds and pay-backs meanwhile. Restarting an archive makes a checkpoint, and `checkpoint_kib` makes them more frequent.
- **A payment that the till never saw pays a later request.** A merchant who acted on its receipt through `verify` alone [then gives twice](../wallets/checkout.md#a-payment-that-came-before-its-request).
- **Anyone fills the archives.** Over HTTP, payments from an unknown bank share bundles with honest ones, so their bytes are logged. Beside 5,000 honest payments a second, readers took 3.8 MB/s in place of 1.2.
- **One customer delays a till's other pay-backs.** After 3,000 payments of the wrong amount, another customer's pay-back took 12 s. A new request was still
  paid within a second, and the merchant could still pay.
- **A lost body holds up a payment that needs that vote.** Four validators voted in one bundle, the fifth in a bundle of its own before losing its disk, and the sixth for a rival.
  A retry got "no quorum". The payer's receipt had it credited and settled once. Those are two faults where one is allowed. The witness has since come to keep
  the bodies that strangers send, so the bundle would now have to come from a listed gateway. That was not tried.

## Attacks that failed

| Who | Attack | Outcome |
|---|---|---|
| A liar | Sends notices for an honest bundle, for one that honest validators stamp later, and for invented ones. They name no payment, a victim 1,024 times, or ids of all zeros and all ones, at the first and the last time there is. | Both payments were confirmed and credited. An archive rebuilt its index and another started empty. Validators and both archives gave one digest for one cut. |
| A customer | Has a validator lose its disk, and offers it the same payment in two bundles, a rival, and a payment below the floor. | It gave its first vote twice and refused the others. A receipt with the lost vote made no evidence against it. |
| A customer and a liar | Hands in receipts with a hidden vote, three times each, for a late payment and for an unopened account. The bank's disk is wiped after each. | The till paid back one and the bank the other, once each. |
| A customer | Sends forged pay-back references to the payer and to the merchant, before the till pays back. | The real pay-back was made in full, once. |
| A bank | Pays 2⁶⁴ − 11, dated at time zero, to an unopened account. Pays a request 2⁶² twice. | The first came back, and the positions summed to zero. One 2⁶² was credited and paid back. The other was not paid back, and held up neither the next pay-back nor the next credit. |
| A customer and a liar | Confirms 2,048 cancels, and has the liar stamp 1,000 payments to an unknown bank that overlap them all. | They were proved dead with small proofs, and another customer was credited. |
| A liar | Stamps payments from and to banks that were never added, and a forged allowance of one that was. Repeats its vote to make a receipt. | Honest validators refused those alone and stamped the rest of the bundle. There was no evidence, no credit, no receipt and no row in the statement. |
| An operator | Signs a rival to an amendment, also from an old disk. Proposes versions 17 and 2³² − 1, counts one signature five times, and brings another network's draft. | Each was refused with its reason. |
| An operator | Starts a validator on a disk from before a suspension, with no archive up. Publishes the suspension again after the resumption. | The validator learned of it from its witness. The replay changed nothing. |
| A bank | Owes a pay-back while it is suspended. | It was paid after the resumption. |
| An honest archive | Is cut off from the validators, and asked by a restored wallet. | It answered `catching_up`, and the wallet signed nothing. |
| A gateway | Gives signs of life and nothing else. | Ten payments took 644 to 670 ms. |
| A gateway | Says "busy" with the longest delay, "suspended", "forged allowance", or that the whole line is a hole. | Ten payments each took at most 71 ms. |
| Anyone | Declares the first flood a backlog. Floods with copies of one forgery. | With the first fix alone, all honest payments were confirmed, with a p99 of 27 and 83 ms. |

The tests `losses.rs`, `checkout.rs` and `amending.rs` in `crates/cli/tests/end_to_end` keep those that are worth repeating.

## Only reasoned about

- A gateway believes a client that calls a retry a first attempt. Such a client gets its link's fair share ahead of honest retries, and no more.
- The payments of a suspended bank's wallets now count towards the flood alarm, so a suspension may keep it raised. New links then share 2,000 payments a second at each gateway until their first receipt. [Their first payment no longer waits](../network/floods.md#a-new-link-for-every-forgery).
