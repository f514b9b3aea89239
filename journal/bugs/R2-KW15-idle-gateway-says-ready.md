# An idle gateway said ready while its validators could not sign

- **Found by:** the fixer of [the same bug for paused validators](N-core-gateway-ready-with-silent-validators.md), and a tester of full disks (both models).
- **How it showed:** with two of six witnesses paused, `/ready` answered 200 for as long as no payment came. A tester saw the same with two validators short of room.
- **Cause:** a gateway counts the validators that answer its keepalives, and a validator answered those in any state.
- **Fix:** a validator holds that answer back while it has no witness or no room, may not vote, or has had a seal unsaved for 2 s. It serves every other request as before, and no message changes.
- **Test:** `nor_is_an_idle_one_while_too_many_of_them_cannot_sign`, with witnesses paused, witnesses dead, and no room.
- **Cost:** a gateway takes up to 8 s to notice. It then refuses payments with under a minute left, even if the validators' disks are only very slow. Validators of an earlier release still answer.
