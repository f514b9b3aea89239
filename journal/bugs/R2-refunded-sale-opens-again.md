# A refunded sale opened again at a second payment

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** With most archives down, a terminal's paid and refunded sale became `open` when another till's code for it was paid. Both languages did this.

**Cause.** The second payment might have been given up, so the kept payment was unknown, and the state fell back to `open`.

**Fix.** The state names the refunded payment until the other is known to replace it.

**Test.** In `vectors/sales.jsonl`, "a refunded sale stays paid beside a payment that may have been given up".

**Cost.** None.
