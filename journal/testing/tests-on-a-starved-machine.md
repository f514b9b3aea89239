# Tests that had failed on an overloaded machine

Some tests had failed with no known cause. They were run again on `9020cbcc`, on a machine with a load of 60 to 200. To starve a test, it and all its nodes were given one core, with busy loops beside them.

| Test | Runs | Outcome |
|---|---|---|
| Two tests of checkouts, with "in use by another process" | The tests were not run again before the fix. A case made for the purpose failed twice of twice. | [A till could keep its owner out of the wallet](../bugs/N-till-locks-its-owner-out.md). That is fixed, and is the likely cause. |
| The SDK's "has many in flight" | Its story passed twice on one core, and failed three times of three beside 8 or 20 loops. | The test judged the clock. The two bills that lack money learn so only when the other twenty have their votes, and they gave up after a wallet's usual 30 s. With the tests' 120 s it passed beside 20 loops, in 73 s. |
| `refunds_never_exceed_the_payment_even_from_a_backup_and_are_not_refunded` | Six: four plain, one on one core, and one beside 40 loops. | It never failed, and the cause is not known. It has no till running. |
| The five `losses::` tests | The same. Two had not ended when the last run was stopped, after 330 s. | None failed, and the cause is not known. |
| `a_restored_wallet_remembers_a_bill_however_many_payments_and_floors_came_after_it` | 23, of which 20 shared one core with each other and 12 loops. | It never failed, and the cause is not known. By reading, its scripted bank and archive share the wallet's thread, so a long stall there can outlast the 3 s that a wallet gives them. |
