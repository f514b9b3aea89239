# A passing read error cost an archive the only copy of a receipt

**Found by** a tester of archives (a model). The fixes of KL2 and KC17 caused it.

**How it showed.** An archive acknowledged a receipt while the others were down. A sector of it gave `EIO` for some seconds. The archive salvaged itself without the receipt,
sometimes zeroed it on disk, and said that it was ready. A cut-off then owed 0 and not 777.

**Cause.** A read error was taken for rot. But rotten bytes are gone, and unreadable ones may come back. Mending one entry wrote zeros over every unreadable sector in its pages.
A salvage began as soon as the other archives answered, and called the old journal salvaged though it had not read all of it.

**Fix.**
- Mending writes an unreadable page only once other archives have given every byte that cannot be read. Until then the pieces wait in memory.
- Only the operator begins a salvage past a read error. A running archive keeps its alarm, a stopped one waits, and a start refuses. All three ask `Journal::check_readable`.
- A pass that met a read error leaves the journal `damaged-N` and the alarm raised. The archive tries those places again, and makes another pass when one can be read.

**Rejected.** Asking the others for the receipt: the index does not say whose it is. Salvaging at once and only coming back later: meanwhile the archive would deny what it had acknowledged.

**Tests.** `mending_one_entry_overwrites_no_other_that_cannot_be_read`, `an_archive_that_a_read_error_has_stopped_waits_for_it_to_pass`,
`a_start_does_not_go_on_without_what_a_read_error_hides` and `an_ordered_salvage_comes_back_for_what_a_read_error_hid`.

**Cost.** A sector that is lost for good needs the operator if it holds a receipt or an outcome. A salvage that nobody ordered reads the journal once more.
