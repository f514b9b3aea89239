# A torn write keeps an SDK wallet shut

- **Found by:** a reader of the code, and then a tester (both models).
- **How it showed:** A power cut kept the later pages of a write of several lines, and not the first. The whole journal was refused as damaged.
- **Cause:** Only a last line with no end was taken for torn, although a note says how much was saved.
- **Fix:** Beyond that note, the first line with a zero byte ends the journal. Any other damage there is still refused, since a note may have failed to move, and so is all damage where there is no note.
- **Test:** "a journal survives a torn write of several lines…" in `journal.test.ts`.
- **Cost:** None.
