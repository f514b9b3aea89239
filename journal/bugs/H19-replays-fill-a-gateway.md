# H19. Replayed payments fill a gateway's memory

Status: open

**How it showed.** A customer who replayed 800 payments from fat bundles took a gateway from 17 MiB to over 600.

**Cause.** The weight of what is in flight leaves out the earlier bundles that validators cite, and fetched bodies are bounded by their
count.

**Fix.** None yet. A gateway should keep only the places that it needs of an earlier bundle, and bound the bytes that it fetches.

**Tests.** `reproductions/security/replayed-fat-bundles.py` showed it. After the other fixes it said `ok` in two runs on a busy machine, with 128 MiB in one. The cause is still there, and why the script no longer reaches it was not looked into.

**Cost.** None.
