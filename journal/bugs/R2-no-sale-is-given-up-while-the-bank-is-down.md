# T15. No sale was given up while the bank was down

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** A server that had only received answered 503 until its bank was back.

**Cause.** A notice needs an allowance, and a wallet asked for its first only when it had something to sign.

**Fix.** `wallet serve` asks for one before it serves, again until the bank has answered, and then every five minutes.

**Tests.** `a_server_that_has_never_paid_gives_a_sale_up_while_its_bank_is_down`.

**Cost.** A bank that hangs delays the server's start by 3 s. A server that has never reached its bank still cannot give up, since validators take no cancel
without an allowance.
