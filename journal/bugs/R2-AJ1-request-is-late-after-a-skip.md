# A request ends late just after a skip

- **Found by:** the lead (a model), rerunning the scripts of fixed bugs.
- **How it showed:** a request that was opened just after a skip of lost history was still open 44 s after its expiry. The same script had passed at `d0e2f22f`.
- **Cause:** probably [the fix of AF4](R2-AF4-voided-pass-works-after-a-skip.md), after which no account's pass holds for a minute after the hole's end.
- **Open,** and not tried for lack of time. That fix stays, since a leak is worse than a minute's delay.
- **Test:** `open-bugs/request-is-late-just-after-a-skip.py`.
