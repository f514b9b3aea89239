# Z9. Eight simulated fault tests miss their limits

Status: open

**How it showed.** They were marked as ignored, so nothing ran them. None shows a broken promise: they have over f validators out, a load beyond capacity,
or limits well under a second.

**Cause.** A payer leaves a gateway only when it is refused or after 600 ms, a gateway sheds during a long stall, and answers with no votes make room in its window.

**Fix.** None. Their bodies are unchanged, and they now run in CI and are expected to fail, seven of them at a named assertion.

**Tests.** Those marked `should_panic` in `crates/sim/tests`. All eight still fail.

**Cost.** CI runs eight more simulations.
