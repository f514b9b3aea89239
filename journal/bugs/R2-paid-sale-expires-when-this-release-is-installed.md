# T13. A sale that 5de9e3f4 called paid became expired

Status: fixed

**Found by.** A tester of the till's fixes (a model).

**How it showed.** A code ran out, and another till's later code for the same label was paid. The same folder said `paid` under that release, and `expired`
under the next.

**Cause.** That release let any payment for a label pay every request of it, and saved no ending. The fix of T8 judged the saved order again.

**Fix.** The judgement is told that a request `was_paid`. Rust knows that release's rows by their lack of an annex, and keeps the fact when it next writes one.
The SDK knows its entries by the lack of a secret before them. A request that was saved as expired stays so.

**Tests.** `a_request_that_was_saved_as_paid_by_a_later_code_stays_paid`, its twin in `several-tills.test.ts`, and a case of `vectors/sales.jsonl`.

**Cost.** Earlier programs cannot read such a row once it has been written again. An SDK till makes its index again, once.
