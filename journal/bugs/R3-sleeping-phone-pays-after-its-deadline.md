# A phone that sleeps pays after its deadline

- **Found by:** a tester who tried other systems' troubles (a model).
- **How it showed:** A bill with `--within-s 20` found no signal, and the device slept for 45 s. On waking, `pay`, `wallet serve` and the SDK each signed it again, and it was paid.
- **Cause:** The time that was left ran on the steady clock, which stands still during sleep.
- **Fix:** It goes by whichever of the steady clock and the machine's time of day has run further: `Now::at_most_since`, and `atMostMsSince` in the SDK. Linux's `CLOCK_BOOTTIME` would be exact, but JavaScript has no such clock, and one rule should bind both. Making the whole steady clock leap would have spoiled the network's time, which a wallet with a wrong clock carries forward by it.
- **Test:** `a_deadline_holds_through_sleep_and_through_a_clock_that_is_set_back` in `crates/payer/tests/decisions/clocks.rs`, and its like in `payer.test.ts`.
- **Cost:** A clock that is set forward during a bill may end it early, as `dead`. A clock that is set back during the sleep itself still hides that much of the sleep.
