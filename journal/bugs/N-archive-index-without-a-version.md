# An archive believed an index of another layout

Status: fixed

**Found by.** A tester of the last fixes, by reading.

**How it showed.** In a test, an index with a checkpoint that decoded, and without the rows that this program looks for, was taken as whole. A confirmed payment was then unknown. An
index from before [the narrow searches](N-till-reference-flood.md) is like that for those searches.

**Cause.** Only the number of tables was checked, and whether the checkpoint decoded.

**Fix.** A checkpoint starts with the name and number of its layout. With any other, the index is built again from the journal.

**Tests.** `an_index_of_another_layout_is_built_again` fails without the fix.

**Cost.** One rebuild after each change of layout.

**What remains.** Whoever changes the layout must raise `LAYOUT`. No test notices if they forget.
