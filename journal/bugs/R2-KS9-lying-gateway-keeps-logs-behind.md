# A lying listed gateway keeps f honest logs behind at readers (open)

- **Found by:** the fixer of [lone bundles](H1-lone-bundles.md) (a model).
- **How it shows:** two of eleven validators stamp bundles that nobody else is given. A reader fetches under a third of them in the time. If liars also hide their votes, payments that need those logs are late.
- **Cause:** such a log is, byte for byte, what a lying validator would write to exhaust readers. So no rule of the reader alone can serve the one and bound the other.
- **Options, argued and not built:**
  - A validator holds listed senders to the strangers' budget, and refunds it for each bundle that they show f + 1 stamps for. That adds a message, and f + 1 signatures for each bundle at every validator, to the path of every payment.
  - A reader counts votes beyond a body that it has not fetched, and holds back only the log's head. Archives store each log whole and in order, so their format would change.
- **Test:** `a_lying_gateway_keeps_no_honest_log_behind`, which is expected to fail.
- **Not tried:** strangers who give each of 150 validators other payments.
- **Built and left out:** [a reader counts the votes with which a held-back validator answers its resent payments](R2-KS9-votes-from-answers.patch). In virtual time, a payment that needs two such logs was then confirmed within 2.5 s.
  That still misses the second, and the logs stay behind, as do the archives. By reading, it also opens a door. A liar can have its own log held back at will, and its answers then count as a receipt's votes, which are exempt from the bound on a payment's copies.
