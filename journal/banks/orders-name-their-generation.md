# An order that lets someone pay must name the generation that it replaces

**The problem.** The guide says to repeat an order that gets no answer, so two copies of one order can be on their way at once. A tester (a model) held up an unfreeze for 4 s,
repeated it, and then froze the account. The first copy arrived last and undid the acknowledged freeze, and the holder paid out all 100,000 units.
`replaces` would have stopped that, but it was optional, and the guide's own steps for a stolen key left it out.

| Option | Verdict |
|---|---|
| Leave it optional, and mend the guide | The default stays unsafe. |
| An idempotency key on each order | It stops a second copy of an order that has arrived. It does not stop an only copy that arrives after a newer freeze. The books would also keep a row for every key. |
| A date on each order, and refuse old ones | A clock would decide, and two operators' clocks differ. |
| Require `replaces` on every change | A freeze would need a read first, and could be refused in an emergency because another order came between. |
| **Require it unless the change only stops the holder** | Chosen. A late freeze can undo an unfreeze, which costs the customer time and nobody money. |

The rule is in `Teller::handle_request`, through which the single routes, `POST /v1/orders` and the simulator all pass. A lower daily limit needs `replaces` too,
because the bank cannot tell whether a limit is lower than the one that will be in force when a late copy arrives.

**What it costs.** One request of many orders can no longer freeze an account, replace its key and unfreeze it, since each step needs the generation that the last one began.
I considered letting a line inherit the generation that the previous line had made. That fails on paper: in a late copy of the request, the key's line is answered with 200 as a repeat,
and the unfreeze would then inherit the generation of a newer freeze.

**What stays.** A freeze of a frozen account that names an older generation cannot be told from a copy of the first freeze, so it begins no generation. The guide therefore says to give a freeze no `replaces`.

**Tests.** `no_order_that_could_let_someone_pay_is_taken_without…` and `a_late_copy_of_an_order_undoes_no_freeze_by_any_route…`.
