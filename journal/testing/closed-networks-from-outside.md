# A closed network, delivery nodes and bad lines, from outside

**The problem.** Only their authors had tried closed networks, delivery nodes, and the links of validators and witnesses.

## Closed networks

On a closed network the black box is an auditor, and every check still applies. Meanwhile an employer pays salaries, and its key and its employee's are replaced.
A stranger, another customer, the old keys, an expired pass, a forged pass and an unlisted auditor then ask every route that a server's `/openapi.json` lists, and `/metrics` and `/ready`.
A stranger asks every question of a link. The judge looks in each answer for the salaries' terms, raw, in hex and in base64, and puts each question about an account beside the same about one that does not exist.

| Found | Cause | Fix |
|---|---|---|
| An archive's `/metrics` gave anyone each bank's exact position. With one payment in a second, that is its amount and both banks. | The author's test looked for the amount as a whole word, and the metric has it as `731953.0`. | The metric needs a member's pass. The judge's sums lie in a range that no count or time reaches, so any number there is a leak. |
| A stranger could learn how much any account of an added bank had spent, and so each payment's amount. | Such a bank's allowance is no part of validity, so anyone can sign a valid payment in its customers' names. Validators, gateways and `lookup` answered by the account's state before they looked at the allowance. A payee at an unknown bank skipped that check altogether. | A forged allowance is answered first, whatever the account. It still gets a no after its deadline, or a liar's stamp on it would stay open for ever. |
| An SDK till that was given only an address, as its example was, heard of no payment and raised no error. | It had nothing to get a pass with, and took that for a setback to try again. | `Till.open` refuses it, and the example gives it a warrant. |

Nothing else showed, and no log had a pass. What a closed network still gives away:

- A stranger sees each bank's count of credits, so on a quiet network it can tell which bank a payment went to.
- While no archive answers, a delivery node cannot end the streams of a revoked pass.

Not tried from outside: a suspended bank's pass, and a stranger's `Submit` or `Propose` on a link, except for the forgery above.

## Delivery nodes

Fifty-five tills, in Rust and the SDK, hear from true nodes or from a pair of which one plays one of twelve tricks, as the source of proofs or of ids. One till is frozen for 8 s, and 50 clients never read.
Each true node is then paused and killed, and then both. Every till showed each sale once.
While both nodes hang, a till waits for them, since it has hung up on the archives. That is the README's minute, so the judge does not time it.

## Lines

A proxy before each witness, or each validator, stalls, narrows, garbles and breaks each direction in turn, and one of the pair often loses its disk meanwhile. No vote was lost or contradicted.
But when the proxy kept a connection open and passed nothing on, two links were never dialled again, since TCP had no complaint:

| Link | What was seen | Now |
|---|---|---|
| A validator's to its witness | It signed nothing for the 150 s that it was watched. | It is given up after 30 s of silence. Less would redial a witness whose disk is only slow. |
| A reader's or archive's for bodies | Every archive's copy of that log stopped, and confirmed payments stayed pending there. | It is given up after 10 to 20 s of silence while a body is owed. |

At first that fault was taken to end when new connections worked again, and so the witness's 30 s broke the rule that a validator is back in 10. It now lasts those 30 s.

The same runs showed that a reader which starts late lists as pending, for good, a payment whose rival was confirmed before its start. The judge had demanded its death, and now leaves that to premise X5.
