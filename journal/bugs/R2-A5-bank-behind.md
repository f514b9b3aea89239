# A bank that was behind gave old answers as the truth

*Superseded by [a poll for each read](../banks/a-poll-for-each-read.md), which closes the first 10 s.*

**Found by** a tester of the bank (a model), and a reader of the journal (a model).

**How it showed.** Cut off from the archives, a bank gave old balances and an empty last page with no horizon, and refused a withdrawal for lack of money.
On an old backup it denied a withdrawal that it had made. With no votes yet, its horizon was in 1970. A slow clock made it accept an old feed (KW9).

**Cause.** It asked only whether each feed had ended once since its start, by its own clock. Each route chose among five checks.

**Fix.** `Health::knowledge` works it out for each request, from how near the feeds' past-perfect times are to the validators' date, and whether they still rise. `/ready` reads the same feeds.
An account cannot be described without a `Knowledge`, and `Knowledge::deny` gives each refusal that rests on an absence. Allowances are still signed, with a horizon, so an outage of the archives stops no payment.

**Test.** `crates/bank/tests/service/behind.rs`, which takes its routes from the OpenAPI document. The mock archives now go by the date of the mock votes, and not by the machine's clock.

**Cost.** A bank notices a cut only after 10 s, and takes the archives' word for their past-perfect times. It gives no events until a quorum has told it the time.
It is not ready while the past-perfect time stands still.
`open-bugs/bank-just-cut-off-gives-an-old-balance.py` shows the old balance of those 10 s.

## An attempt at the first 10 s

[A patch](R2-A5-first-seconds.patch) has an idle bank ask each archive five times a second, and give a `horizon` within a second of a cut. The script and its control passed with it.
But `every_route_of_a_bank_that_is_cut_off…` then failed, since `/pass` denied a signer with no horizon, and six assertions had to wait for the bank to be in touch. It is not applied.

## A second attempt

With `knowledge.check_in_touch()?` before the refusal in `api/passes.rs`, that test gets past `/pass` and fails at `POST /v1/orders`. A line of a batch has no field for a `horizon` or a `retry`,
so it says a bare `unknown_account`.

The bank's service tests were then run while their process was stopped again and again, to stand for a loaded machine:

| Stops | Without the patch | With it |
|---|---|---|
| None | not run | that test fails, and 61 pass |
| 1.5 s, after each 1 s | all 61 pass | the same as with none |
| 3.5 s, after each 0.7 s | all 61 pass | the patch's own test fails too: an account had no horizon a second after a cut was staged |

So it is still not applied. A bank cannot tell a cut from a stall, so with a limit of 1 s any such stall changes its answers. The end-to-end tests of privacy expect `not_the_signer` at once, for example.
Neither they nor the black box were run with it.

**Not tried.** A bank that has lost touch could hold each read until it is in touch again or 10 s behind. A stall would then cost time and change no answer, but clients' time-outs would have to allow for it.
