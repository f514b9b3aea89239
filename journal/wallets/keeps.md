# How every run of a till comes to one answer

Superseded by [A till with no keeps](../endings/till.md).

A till cannot tell a restart from an old disk. So it must either leave doubtful requests to the merchant, which made
[requests never end](../bugs/N-check-request-never-ends.md), or end them in a way that is right whatever a lost run has done.

## What no till can do without a second record

Take two histories. In the first, a till sells for payment A, and its disk is put back to before that. In the second, the till was off, and A was never made. Let the
archives that answer leave A out. The till's disk and all that it hears are the same in both. In the second it must end the request: as expired, or as paid by
a payment B that is handed to it. So it does in the first, and that is a second answer. Only something that the first run wrote outside
its disk before it answered, and that the second must read, tells them apart.

## The decision

**Every request ends by a keep.** That is a cancel of one unit whose reference names the request and its end. What the till has heard only makes a proposal, and it answers
with what the confirmed keep says. By [taken points](taken-points.md), the signer of the higher of two payments knew the lower if that could be confirmed, so the second run
must read the first one's record before it can write its own. No right payment goes back before the keep's receipt.

**A keep repeats the highest one before it.** A cancel can be released with no receipt, and a liar may have given a lost run the missing votes. So the wallet treats it as Paxos
treats an accepted value. Two that differ at one point are told apart by a proof of death: once 4f + 1 validators have voted at that point, at most one of them has none.

**A keep needs no money.** A new shop has none, and must still expire its requests. So a cancel may take the first point above the limit, and the bank releases it, which makes
room for the next. Releasing any higher point would create money, since the limit would then pass a point that nobody had cancelled.

**A reference is made from the key, the amount and the label.** A till that has lost a request opens the same one again, and meets its keep.

This deleted the runs and watched requests, the marks of copies, the plain payment, the state `undecided`, the merchant's `settle`, the replacement of one sale by another, and the wallet's rule that
keeps and pay-backs exclude each other.

## Options that lost

- **A keep only where a lost run may have returned the payment.** It was the second design. It spared the common sale its round trip, and needed no key for it. But an answer with no keep
  can be [given twice](../bugs/M8-restored-till-changes-outcome.md), and it took a table of five rows and two columns to say when that was unlikely.
- **A mirror for every till.** A snapshot of a whole machine takes both folders back, and a browser has no second disk.
- **The votes alone.** Two receipts of one payment can differ by n − α + β votes, so any threshold has payments on both sides of it. And a payment that is half
  stamped at the expiry can become timely at any later time, or never. A till that waited for it would never end the request.
- **Waiting for every archive** before expiring. One that is down would stop every till.
- **A unit in reserve** for keeps. No wallet could spend its whole balance, and a new shop would still have none.

## How it is checked

`no_run_of_tills_gives_two_outcomes_or_returns_a_sale`, and its twin in the SDK's `sales.test.ts`, run two tills at once through crashes, old disks, held payments, hidden votes, and archives that lag or lie.
Then a till starts from the key alone. Every outcome must be that till's, the sale must never go back, and every other payment must go back once, unless its pay-back has split the vote.
The SDK's test runs the real `Requests`, and Rust's the rules beneath it. Both run the wallet's real state under a shell of their own.

Each fails if a late payment goes back with no keep, a keep of an unheard sale counts as an expiry, a keep does not repeat the highest, or a keep does not wait for its turn. The SDK's also fails if a till
answers with its own proposal, or pays back what is undecided. A pay-back that does not wait for its turn fails only Rust's.
