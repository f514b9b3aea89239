# A till calls a payment of the right amount `wrong_amount`

Status: fixed

**Found by.** A tester (a model), once, at an SDK till after a new key.

**How it showed.** Eight payments of the right amount were `wrong_amount`. The till had not opened their orders, and the money was right.

**Cause, by reading.** In both languages, the judgement of a sale calls a payment `wrong_amount` if it fits none of the till's secrets and another till has turned it down.
That is a guess. It may as well have been a duplicate, late or given up.

**Fix.** It is `doubtful`, as it is before it goes back, and its `returned` shows that it has. A till that has lost a request of format 1 says so too, since that was the same guess.

**Test.** The case "another till knew that reference" in `vectors/sales.jsonl`, which both languages run. It held the wrong answer.
