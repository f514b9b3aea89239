# A bank refused a backup that was taken while it ran, in words that no procedure had

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** `money/books-ahead-of-the-journal`: `books` was copied last, and the bank said only that its disk could not be trusted.

**Cause.** That error gave no advice, and the page did not say how to back up a bank.

**Fix.** The error and the page say to put in a newer journal if there is one, and otherwise to move `books` aside. The bank does not do that by itself: such books prove that a
newer journal once existed, and they may be the only record of what was in it. The script took any refusal for the bug. It now accepts one that gives this advice, if the advice works.

**Tests.** `bank: a_bank_whose_books_are_ahead_of_its_journal_says_what_to_do_and_keeps_them`.

**Cost.** None.
