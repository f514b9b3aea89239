# A file of tokens for each scope

**The problem.** One token read events, made money and replaced customers' keys. The webhook sender, which talks to another system all day, had to hold it, and replacing it meant a restart.

| Option | Verdict |
|---|---|
| Signed tokens that carry their scope | Nothing to list, but revoking one needs a list after all, and minting needs a command. |
| Routes that make and revoke tokens | They would have to be stored, survive a restore, and be guarded by a token above all the others. |
| One file that maps tokens to scopes | A new format, and whoever may read it has every token. |
| **A file for each scope, a token on each line** | Chosen. The present file is already of that form, and a secret manager can write each one by itself. |

**When a file is read.** We first meant to read the files every second. But a sender that shares the file would then show a new token before the bank knew it, and a stolen one would work for a moment after its removal.
So a request with a bearer token costs one `stat` for each file, and a file is read when that differs. There is no timer. `stat` needs no descriptor, which strangers can use up.

**A file that cannot be used gives no token.** Keeping the old ones would be kinder after a slip, but an operator who deletes the file after a theft must not be wrong about what that did.

**Many orders** are refused together if one is out of scope. A request that opens and funds accounts would otherwise be half done, with 200 as its status.

Opening an account counts as control, and any token may read one account, since every order answers with that anyway.

**A wrong guess.** At first every line was a token. A tester (a model) wrote `# core banking system` above one, and deposited a million with those words. Comments are now skipped, and any other line that is not spelt as a bearer token is refused by its number.
