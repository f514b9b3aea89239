# `status` called a replaced bank ready, and `member check` misjudged two files

Status: fixed

**Found by.** A tester of [the operator's procedures](../testing/operators-skips-and-alerts.md).

**How it showed.** A new bank took an old one's URL, and `status` showed both as ready. `member check` said that an entry was changed if its URL ended in a slash. It passed `skip_lost_history = [9]` for no such validator, and the archive exited with 1 and not 2.

**Cause.** `status` took `unknown_account` about another index for an answer. Only the network file's URLs were trimmed. The archive checked the option itself, with an error of its own.

**Fix.** `status` shows that another bank answers. The check trims the member's URLs too. Both the check and the archive refuse the option as a bad config.

**Tests.** `a_bank_whose_url_leads_to_another_is_down`, two in `forming.rs`, `money/status-of-a-replaced-bank` and `money/check-with-a-slash`. The three Rust tests fail with the fixes to `status` and the check taken out.

**Cost.** None.

**What remains.** Nothing known.
