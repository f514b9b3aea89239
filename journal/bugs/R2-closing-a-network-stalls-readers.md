# Closing a network stalled its readers

**Found by** a tester of the core (a model).

**How it showed.** An open network was closed, and readers kept their old file. `follow` listed nothing more and did not say why, even with an auditor's key. `audit` said that an honest validator's bundle had been changed.

**Cause.** `--keys` was ignored unless the local file said `closed`, and a veiled body in place of a whole one was taken for a forgery.

**Fix.** A key that the file lists is always shown, so an auditor goes on. A veiled body with the right root is recognised. `audit` then says that the file is out of date.
So does `follow`, once more than β validators have given one, and it exits with the time to resume from. It does not go on veiled, since its user had been getting terms.

**Test.** `with_a_file_from_before_the_network_was_closed…` in `crates/cli/tests`.

**Cost.** A stranger must fetch the new file. A program that uses the library must ask `Follower::is_shut_out` itself.
