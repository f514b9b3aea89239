# KL8. A shop that loses every copy of its request secret does not recognise its sales

Status: open

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** A shop lost its key and its till's folder, and had no terminal. With its new key, a paid sale opened again.

**Cause.** The secret comes from the key, and is otherwise only in tills' folders and terminals' files.

**What was done.** [No till drops a secret now](R2-T7-new-key-and-secrets.md), and each new terminal's file has all of them.

**What was considered, and not built.**

- Putting the secret in the log. Every member could then read it, and make the shop's requests. It cannot be encrypted to a key that does not exist yet.
- Having the bank keep it. That would work. It needs a new record in the bank's books, a route, and a way for terminals to learn of it.
- Taking any payment with a sale's label and amount for the sale, whatever its nonce. A till that has the label open would then say `paid` of a payment
  that another has called `unrequested`, and the shop would deliver twice.

**Test.** `open-bugs/shop-that-lost-its-secret-keeps-two-payments.py`, which is expected to fail.
