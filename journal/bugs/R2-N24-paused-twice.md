# A validator that was paused twice waited for every archive

- **Found by:** a tester of [I1's fix](R2-I1-witness-with-its-old-clock-vouches.md) (a model).
- **How it showed:** with one archive down, validators ran for a millisecond between two pauses. Five of six then signed nothing, though their witnesses were sound.
- **Cause:** an acknowledgement waited in the socket through the second pause, and its clock was compared with the present.
- **Fix:** it is compared with the time at which the interruption before its entry was noticed.
- **Test:** `an_acknowledgement_that_waits_through_a_second_pause_is_no_lagging_clock`.
