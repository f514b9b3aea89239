# A half-stamped payment from a suspended bank keeps a request open

Status: partly fixed

**Found by.** A tester of the fixes to banks and pay-backs.

**How it showed.** A cent with a request's reference had three votes of six when its payer's bank was suspended. With every node up, the request was still open 45 s after its expiry, and another customer's late payment was not paid back.

**Cause.** A pending payment holds back an archive's search for its reference, since it may yet prove to have been in time. It stays pending for as long as the suspension lasts.

**Fix.** [A till now searches by payee and amount](N-till-reference-flood.md), so only a payment that could pay the request holds it.

**Tests.** `wallet/suspension-keeps-a-request-open`. It passes with `--cent` and with `--elsewhere`, and is expected to fail without them.

**What remains.** A payment of the right payee and amount. No fix for that has been tried. Expiring the request regardless would bring back the wrong answer that the wait prevents.
