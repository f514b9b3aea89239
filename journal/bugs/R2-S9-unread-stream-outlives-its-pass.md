# A stream that was not read outlived its voided pass

**Found by** a tester of the doors (a model).

**How it showed.** A client stopped reading, and was later sent payments from 65 s after its pass was voided.

**Cause.** The check ran only while the body was polled, and pages flowed while it waited for the archives.

**Fix.** It has a task of its own, which ends with the stream.

**Tests.** `a_stream_that_is_not_read_ends_with_its_pass`.

**Cost.** A task for each open stream. A pass is judged every 18 s, where it was 30, so that slow answers still fit in the promised 30 s.
