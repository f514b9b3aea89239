# The black box blamed `pay` for calling a dead payment dead

- **Found by:** a tester of the core (a model). The fault was the test's.
- **How it showed:** on starved cores, one run of `local/closed-splits-and-liars` reported D6 broken for three payments. Its audit and its reader called all three dead.
- **Cause:** the judge needed the payment's offset, which `pay` does not print, or a proof of death from an HTTP answer.
- **Fix:** it takes the offset from the log, and also counts a proof that `pay` saved. It still demands the noes or a proof that verifies.
- **Test:** the spoiled records of `blackbox/tests` still break D6. The run itself was not repeated.
