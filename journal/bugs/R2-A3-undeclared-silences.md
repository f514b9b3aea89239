# A validator claimed time that it did not see

- **Found by:** testers of the core and of the record (models).
- **How it showed:** a gap began up to 1.5 s after the silence did, if the validator was restarted or its seals stalled meanwhile. After a pause of the whole machine there was no gap for it at all.
- **Cause:** a gap reached back only if a seal happened to be made while the silence lasted. A step of the witness's clock, which is all that shows a paused machine, was taken for the witness's own fault.
- **Fix:** `Absence` keeps one time, up to which all was seen or declared, and every gap begins there. Hearing a client ends a silence only after it has been judged. A start reaches back over the last 1.5 s of heartbeats.
  Any disagreement of the two clocks is a gap, and so is a smaller forward step of the witness's clock, of over a second.
  At first the step was measured from the validator's own clock, and a tester of the fix (a model) hid a pause behind a slow witness.
- **Rejected:** saving the time of the last contact in each entry. It would make a restart's gap exact, but changes the stored format to spare at most 1.5 s of a gap.
- **Tests:** `a_silence_is_declared_from_its_start_however_it_ends`, `a_restart_reaches_back_no_further…` and `the_time_for_which_a_whole_machine_was_paused_is_declared`.
  The simulator's judge and `a_restart_a_pause…` required that a restart's gap begin at the last seal, which was the fault. Both now require the new start exactly.
- **Cost:** a restart of an idle validator declares up to 1.5 s that it did see.
- **What no rule can do:** a paused machine learns of its pause from the witness's first reply. A stamp that it makes before that reply ends the reach of the gap, which then begins that much late.
