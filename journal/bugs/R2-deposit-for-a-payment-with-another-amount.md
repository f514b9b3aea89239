# A deposit could stand for a payment of another amount

**Found by** a tester of the bank (a model), as a lead.

**How it showed.** In a test, a deposit of 300 under the id of a payment of 30 was acknowledged. Whichever the books read first counts, so a restore could change the balance.

**Cause.** The amounts were not compared.

**Fix.** Such a deposit is refused if the books have the payment. If the payment is lost, only the operator knows its amount, and a mistake can still count differently once it turns up.

**Test.** `a_deposit_under_the_id_of_a_known_payment_must_have_its_amount` in `crates/bank`.

**Cost.** None.
