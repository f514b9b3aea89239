# A payment that was signed under a fast clock holds up the wallet until its date

Status: partly fixed

**Found by.** A tester of wallets and tills.

**How it showed.** A till ran for 12 s with its clock a day fast, and paid back a wrong cent. With the clock right again, its requests stayed open and the shop could pay no bill (`wallet/pay-back-of-a-fast-clock`).

**Cause.** Validators refuse such a payment until its date, and every later bill and keep waits for its votes. [Only cancels give way](N-till-keep-of-a-fast-clock.md).

**An attempt that was undone.** The wallet cancelled one free point to learn the validators' time, and then signed the payment again with a right date, unasked. A tester of that fix [broke it](../testing/attacks-on-redating.md), in Rust and the SDK:

- The first payment is valid once its date comes. One lying gateway or archive that had seen both gave one to four validators and the other to two, and the money was stuck for ever (`wallet/redating-splits-a-payment`).
- `cancel` said that the first was dead, though the second had paid the bill (`wallet/cancel-of-a-redated-payment`).
- The SDK did not send the second after a restart, and a cancel of one point that was itself postdated could lock the wallet.

Lost money and a wrong answer are worse than a wait. Any rival that is signed unasked can split the vote, so all of it was removed.

**Fix.** A bill or a keep that waits behind a postdated payment says so, and that its payer can cancel it. A till postpones a pay-back while its clock is over 30 s ahead of every archive that answers.
That decides nothing, and the pay-back is made once the clock is right. It takes two archives, so that one liar cannot stop pay-backs even while the others are down.

**Tests.** `a_postdated_payment_gets_no_rival_until_its_payer_cancels_it` and `a_till_postpones_a_pay_back_only_while_two_archives_and_all_that_answer_find_its_clock_fast`,
their twins in the SDK's `state.test.ts` and `checkout.test.ts`, and the three scripts. With the signing again put back, the first test and its twin fail.

**Cost.** Before it pays back a payment that is over 30 s old, a till asks the archives for the time. That takes up to 3 s if they hang.

**What remains.** A bill or a refund that was signed under a fast clock holds up the wallet until its date, or until its payer cancels it (`wallet/unnamed-payment-of-a-fast-clock`). That cancel is a rival too, so it is his choice.
A till still signs a postdated pay-back if fewer than two archives answer, if one lies that the clock is right, or if the clock jumps between the question and the signing.
