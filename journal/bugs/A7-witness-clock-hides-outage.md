# A7. A witness's slow clock made a validator hide an outage

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With its witness's clock a minute behind, a validator that was down for 35 s declared a gap of 0.7 s. It signed seals dated inside the outage, and said that it was ready.

**Cause.** It took the time that had passed for a leap of its own clock, and went on from its last seal.

**Fix.** While a leap is being ignored, every seal declares a gap and the validator is not ready. An absence is also not over until the two clocks agree, which covers the case in which its own clock is the slow one.

**Tests.** `an_outage_is_declared_whichever_clock_is_behind`. The script `validator/witness-clock-hides-outage` now passes. The test fails with the fix taken out.

**Cost.** A validator with a wrong clock at either end may declare gaps for times in which it was running. It still votes.
