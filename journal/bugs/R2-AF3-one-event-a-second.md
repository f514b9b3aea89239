# Beside two hung archives, a shop got one event a second

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** with two of three archives paused, each page of `/v1/events` had one event. After 28 s the shop was 23 s behind.
- **Cause:** a page was closed a second after the request, and judging waits that long for a majority. The other events had been judged alongside, and were thrown away.
- **Fix:** that second counts from the page's first event.
- **Test:** `a_page_has_every_waiting_event_though_most_archives_hang`.
