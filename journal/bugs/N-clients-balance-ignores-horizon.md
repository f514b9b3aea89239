# Wallets dropped the bank's horizon, and showed too low a balance as final

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** `wallet/balance-ignores-horizon`: a bank on empty folders answers 1,000,000 with a `horizon`, where it had answered 1,500,000. `wallet restore` printed the
lower sum with no remark, and so did an SDK wallet on its own sound journal.

**Cause.** Neither wallet read `horizon`. The SDK's journal had only the allowances of its payments.

**Fix.** `Balance` has the bank's last `horizon`. The program prints it in JSON, and says in words that the sum may be too low. The SDK has `wallet.horizon`, and
`fetchAllowance` and `BankOperator` return it beside the allowance. The SDK saves each higher allowance before it shows a balance, as the program does.

A balance with a horizon is not an error. One lying archive can give every account a horizon, and lost history gives one for good.

**Tests.** `wallet: a_balance_has_the_banks_horizon_for_as_long_as_the_bank_has`, and the SDK's "keeps its highest allowance, and passes on the horizon of a bank that gives a lower one".

**Cost.** One more entry in the SDK's journal whenever it sees a higher limit.

**What remains.** The SDK's `balance` still returns a bare number, so an application has to read `horizon` beside it.
