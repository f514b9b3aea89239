# A till whose line was silent called paid sales open for a minute

**Found by** testers of the clients and of the record (models).

**How it showed.** For up to 65 s after a silent cut, a till answered `open` with no `holdup`, and opened labels that another till had sold.

**Cause.** A stream's limit on silence began again whenever its reader was interrupted, which each failure of the other stream did. The limit itself was 18 s. A till whose disk hung would have done the same, by reading.

**Fix.** The limit counts from the last bytes. Streams speak every 5 s, so it is 8 s. A till is also behind while a save has taken 2 s.

**Test.** `a_silent_stream_fails_in_time_however_often_its_reader_is_interrupted`. The hung disk has no test.

**Cost.** Three times as many empty pages. A new till opens its streams to an older node again every 8 s while it is idle.
