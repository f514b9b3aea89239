# After a skip of lost history, a voided pass worked again

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** a key was replaced, and then every archive lost that part of history and skipped it. The old pass read the account's new payments at an archive and a delivery node.
- **Cause:** an archive took the lack of a revoking cancel for proof that there was none, though its history had a hole.
- **Fix:** an account's pass from before the end of the hole is void. The bank gives the present signer another. A pass is dated only to the minute, so for a minute after the hole's end the answer is `catching_up`, and clients do not renew in vain.
- **Test:** `a_pass_from_before_skipped_history_opens_nothing` in `crates/archive`.
- **Cost:** after a skip, each client needs its bank once.
  Tills that restarted within that minute heard nothing for up to 56 s. The scripts of AE2 and AE5 then failed for that reason, as a tester saw, and now wait it out.
