# Restarts refilled the pay-backs' quarter

- **Found by:** a tester of the bank (a model).
- **How it showed:** three restarts let a stranger's pay-backs take 96% of the bank's limit on outflow, and a customer's payment was refused.
- **Cause:** the quarter was kept only in memory.
- **Fix:** the books add up the pay-backs to other banks by minute, and a process replays the last hour into its bucket. That follows from the log, so it outlasts a restore too. Attempts that died are forgotten at a restart.
- **Test:** `no_restart_refills_the_pay_backs_quarter`.
- **Cost:** one row for each minute that has such a pay-back.
