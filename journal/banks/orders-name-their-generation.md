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

**Tests.** `no_order_that_could_let_someone_pay_is_taken_without…` and `a_late_copy_of_an_order_undoes_no_freeze_by_any_route…`.

## An answer names the generation that its order began

That left two holes, both from guessing that an order which changes nothing is a copy: [a second freeze](../bugs/R3-second-freeze-with-replaces-fences-nothing.md), and [a repeated new key](../bugs/R3-repeated-new-key-lets-an-unfreeze-undo-a-later-freeze.md).
A generation's number is the right to undo the order that began it, so it must go only to that order's sender. The rule is now in `teller/changes.rs`.

| A freeze of a frozen account, with an old `replaces` | Verdict |
|---|---|
| 409 | Safe, but a freeze whose answer was lost would be refused when it is repeated, in an emergency. |
| **A new generation** | Chosen. Nothing can tell a copy from a second clerk's order, and only this answer is right for both. |

Any other order is a copy only if some order replaced the generation that it names, this change would have made the same control from that generation's, and it still holds.
An order does not say which change it was, so a freeze of a frozen account looks just like a key that is set to what it was. A freeze therefore writes 0 as `replaces`, which no account has. The format is unchanged.
That [missed an earlier release's freezes](../bugs/R3-restored-bank-gives-away-an-older-releases-freeze.md), so the look-alike now carries a mark too.

**A wrong guess.** I first gave 409 to every copy that came after a later order. An end-to-end test showed what that breaks: a restored bank's operator sends a whole day's orders again, and expects 200 for each. Such a copy now gets the generation that it once began, which can undo nothing.

The simulator's operator took any 409 for a fault. It now goes on from the new generation if its last change was a freeze, and the validators have confirmed a later freeze that begins this very generation, since a second process may carry out a copy of that freeze late.
