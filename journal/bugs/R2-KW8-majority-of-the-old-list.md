# Running programs kept the list of nodes that they started with (KW8, KC5, KC6)

- **Found by:** testers of amendments (models). It was then written into the manual as a limit.
- **How it showed:** once most archives had been replaced, a running bank credited nothing, a till heard nothing, and `request --wait` never ended. Removed archives counted towards majorities. A courier never returned to a gateway that was listed again.
- **Cause:** each part copied the list at its start.
- **Fix:** each question takes the list from the program's `Amendments`, or the SDK's `Nodes`. Feeds, streams and queues start again from their cursors when it changes. A removed gateway's route passes to an added one, or comes back. See [the design](../protocol/live-view.md).
- **Test:** `live_view.rs`, and "an open wallet and till go by a majority of the archives that are listed now" in the SDK.
- **Cost:** a client that stays open asks each archive for amendments every minute, and every 10 s while its calls to a node fail. It was every hour. `follow` asks before it starts, so an archive that hangs delays that by a second.
