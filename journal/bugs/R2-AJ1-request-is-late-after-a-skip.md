# A request ends late just after a skip

- **Found by:** the lead (a model), rerunning the scripts of fixed bugs.
- **How it showed:** a request that was opened just after a skip of lost history was still open 44 s after its expiry. The same script had passed at `d0e2f22f`.
- **Cause:** probably [the fix of AF4](R2-AF4-voided-pass-works-after-a-skip.md), after which no account's pass holds for a minute after the hole's end.
- **Open,** and not tried for lack of time. That fix stays, since a leak is worse than a minute's delay.
- **Test:** `open-bugs/request-is-late-just-after-a-skip.py`.

**Looked at again, by reading.** The cause is that a pass is dated only to the minute, so one from just after the hole cannot be told from one from just before it.

| Option | Why not |
|---|---|
| Date passes to the second | The part of the expiry below a minute already counts the network's removals. Sharing it would let 1 in 1,000 passes of `5de9e3f4` survive a removal, where 1 in 60,000 do now, and every reader of passes would have to change. |
| Round the date up | A pass from up to a minute before a lost change of key would hold, which is AF4 again. |
| Have clients renew at the next whole minute, and not a minute after the hole | Safe, and it halves the usual wait. The worst case stays, so the story would still fail by chance. |
| Ask the account's bank, as a delivery node with no archive does | It would close the gap, but archives do not call banks, and a bank's word alone opens nothing anywhere else. |

It stays open. It costs a minute, once, after an operator has given up history.
