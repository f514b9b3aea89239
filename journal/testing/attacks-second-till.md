# Attacks on keeps

Someone who wrote none of it attacked [the rule that votes end a request](../wallets/keeps.md), and reviewed its tests. No money was lost, or both kept and returned.

## Taking the rules out

Sixteen rules were taken out of the Rust code, one at a time. The tests then failed for all of them, but eight needed a new or a stricter test.

| Taken out | Now caught by |
|---|---|
| A keep waits for its turn. The random test of copies passed without it. | `a_keep_waits_for_its_turn_and_so_meets_a_held_pay_back` |
| A keep counts only with a receipt | `a_keep_with_no_receipt_pays_no_request` |
| A released keep is signed again | `a_keep_that_is_released_with_no_receipt_is_signed_again_and_costs_nothing` |
| Two payments call for a keep; a request has one keep; a refused pay-back names the sale | `a_snapshot_comes_back_to_the_payment_that_has_the_keep` |
| A known backup needs a keep | `a_known_backup_is_paid_only_by_a_keep` |
| The merchant cannot overrule a payment that was saved in time | `a_payment_that_was_saved_in_time_pays_its_request_however_late_that_is_asked` |

The second that an expiry waits is now pinned too, and the SDK's wallet has a test of its rules for keeps.

## Ran

- **No quorum.** Four votes release a keep's unit and give no receipt, so the wallet signs another. It does not go on, since a relay sends nothing more while one flight lacks a quorum. The
  request says `open`, is paid once the validators are back, and can be refunded in full. See `a_till_that_needs_a_keep_and_has_no_quorum_says_open_and_is_paid_once_there_is_one`.
- **The checkout tests, over and over**, at a load of 200 to 700 on 32 cores. Rust passed 19 times of 19, and the SDK 11 of 12. In that one a bank's marker took longer than the bank waits, and
  `BankOperator` passed on "repeat it" as an error. The examples could fail in the same way. It now repeats the order for a minute.

## Only read

- **That an old disk with no mirror has no fix.** The [argument](../wallets/keeps.md#what-no-till-can-do-without-a-second-record) holds, but it shows less: a keep for every answer would do as well as a mirror.
  Leaving that out is a choice of cost, and the README now says so.
- **The payment that waits for the merchant** cannot be told from a hidden sale by its votes. [The bug's file](../bugs/N-check-request-never-ends.md) has the reason.
- A shop that has spent its last unit cannot sign a keep, so such a request stays open until it has one, or is settled. It has since been [shown](../bugs/N-till-no-unit-for-a-keep.md).
- A wallet can hold a released keep of a payment that another copy has paid back. It then answers with that keep for the request's other payments, and the merchant must settle. That needs old disks and a split vote, and has since been [fixed](../bugs/N-till-released-keep.md).

## The changed tests

They are as strict as before, where the rule has not changed. `before_the_expiry` proves its set-up and asserts afterwards, so a repeat hides no failure. A half-stamped payment that a running till
returns is no longer tested end to end, but `money_whose_pay_back_is_held_on_its_way_pays_no_request_after_a_snapshot` has it. The black box is stricter.

Two tests took a wallet's first keep for the confirmed one, which on a slow machine it need not be. They now pick the confirmed one. Several still need a healthy archive to answer within the till's 3 s.
