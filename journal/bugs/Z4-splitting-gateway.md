# Z4. One lying gateway holds payments for 10 s

Status: open

**How it showed.** A gateway passes each payment on in a padded bundle that differs for each validator, and keeps the receipt. At 20 payments a second, a
third took over 1 s.

**Cause.** The next gateway must fetch a body from every validator. Each is cited once, so it counts as doubtful and is held to a megabyte a second.

**Fix.** None yet. A gateway should be able to ask a validator for a payment's Merkle path in place of the body, which changes the protocol.

**Tests.** `reproductions/overload/splitting-gateway.py` shows it.

**Cost.** None.
