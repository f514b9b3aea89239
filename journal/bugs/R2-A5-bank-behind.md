# A bank that was behind gave old answers as the truth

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
