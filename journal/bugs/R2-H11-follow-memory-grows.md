# A reader's memory grew behind a slow consumer

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** `follow --memory-mib 16` took 239 MiB while its output was not being read.

**Cause.** The queue of events counted 512 batches, whatever their size, and each event keeps a whole bundle.

**Fix.** The queue counts the bytes of events and their bundles, up to an eighth of the reader's memory.
A run with a quick consumer then took 258 MiB. By reading, the reader fetched the bodies of up to 2,048 stamps ahead, whatever its memory. It now fetches about a quarter of its memory ahead, and at least 32 bundles.

**Test.** `events_that_nobody_takes_keep_few_bundles_in_memory` in `crates/reader/src/shell/outbox.rs`, and `a_reader_with_little_memory_fetches_few_bodies_ahead_of_its_records` in `crates/reader/tests`.

**Cost.** A reader with little memory pauses sooner, and catches up more slowly over a long line.
