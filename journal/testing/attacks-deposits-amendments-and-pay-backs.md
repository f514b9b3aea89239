# Attacks on the fixes to deposits, amendments, searches and pay-backs

The fixes were f573cf8, 8b21518, d31ca85, 8b6758e, fe33c03, be0cc21, 67a3615, 5485fc3 and 2989b05. The runs used the programs of bf4457f, on a busy machine.

## What broke

| What was seen | Runs | Control |
|---|---|---|
| A till whose archives each take 1.2 s to answer prints `wrong_amount`, and has paid nothing back to another bank 45 s later. It prints no error. Since 2989b05 it needs the list of amendments, for which it waits only 1 s. | 3 of 3 | Paid back in 2.5 s with archives that take 0.7 s, and in 2.3 s within its own bank |
| The same with the SDK's till, which waits 2 s, and archives that take 2.2 s. | 2 of 2 | Paid back at 1.5 s |
| A payment of one cent has three of six votes when its payer's bank is suspended. It stays pending, so the request that it names is open 45 s past its expiry with every node up. Another customer's late payment stays `undecided`. In one run the cent was for another payee. | 3 of 3 | With no suspension the request expires, and the late payment goes back |
| A shop that owns 12.50 is restored from a backup or its key. `refund` of 12.50 fails with `only 12.49 EUR can be spent`, and works when repeated. Since 5485fc3 it does not ask the bank again after its sweep. | 4 of 4 | It works with no restore, and a bill of 12.50 works from the backup |

## What held

- **Deposits named by an id.** 671 deposits, in two runs, raced their payments, with the id in capitals or not. About half also raced the opening of their account. The bank was killed six times in each run,
  and three times it lost `books` and was sent SIGTERM just after its start. Then it was restored from a snapshot, and from empty folders. After each stage every payment
  had counted exactly once, or had gone back with its deposit refused (96 of them). No run had a skip.
- **Amendments on a full disk.** One `amendments` folder was a full tmpfs, and no archive was up. The validator started, and stamped nothing for the suspended bank, in one run each of three cases:
  its own copy lost and its witness's folder full; its own copy lost and its own folder full; its witness's folder full before the suspension came. With no suspension the payment was confirmed.
- **The scripts that first showed the bugs** each passed once: `skip-on-a-backup`, `books-ahead-of-the-journal`, `status-of-a-restored-bank`, `full-witness-after-an-amendment`, `balance-ignores-horizon`,
  `paid-in-time-but-expired` in its three forms, `suspended-shop-is-locked`, `pay-backs-hold-the-wallet` and `accept-denies-a-sale`.
- **The tests.** Three of the program's, six of the bank's and fourteen of the wallet's passed five times each, and four of the SDK's three times.

fe33c03 was only read.

## Changed tests

They are as strict as before, with one remark. The SDK's "pays after a kill just as it became busy" now builds a journal that has `busy` and no allowance. A real kill at that point leaves both.

## Leads, from reading only

- A deposit under the id of a held payment leaves it in the account's `held`, so that sum shows money that is also in the limit. [Since fixed](../bugs/N-bank-held-after-a-deposit.md).
- An account at its limit of holes might keep a payment pending for ever with no fault at all, and so keep a request open.
- A search judges each unconfirmed payment with no bound on the rows that it reads. One that lies below a long history may make every search for its reference slow.
- The SDK pays back one payment at a time, and waits 2 s for a hung archive before each that goes to another bank.
- `refund`, like `pay`, trusts a network file that knows of no suspension.
