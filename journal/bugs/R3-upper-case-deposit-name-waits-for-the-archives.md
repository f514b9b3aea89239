# The changelog's advice to name deposits in upper case did not work

- **Found by:** a tester of the fixes to the bank (a model).
- **How it showed:** a deposit named by 64 hex digits in upper case got 503 while the archives were away. The changelog said that such a name avoids that.
- **Cause:** the advice was wrong. An id is one name in either case, so that two deposits cannot stand for one payment.
- **Fix:** the changelog says to repeat the order, or to use a shorter name. The program is unchanged, so there is no new test.
