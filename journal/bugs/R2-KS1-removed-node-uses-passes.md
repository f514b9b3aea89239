# A removed node can use the passes that it has seen (open)

- **Found by:** a tester of removals (a model).
- **How it showed:** a pass that an archive had been shown still opens the others once it is removed.
- **Cause:** a pass names no node and no state of the network.
- **Fix:** none yet. Three were weighed, and none was built. (1) Refusing passes that are older than the removal needs a time, which amendments lack, and a node on an empty disk would not know it. (2) Hashing the number of removals into each pass keeps its bytes, and makes a client learn of a removal before it holds a new pass. But every pass then ends at once, doors disagree while the amendment spreads, and a till whose bank is down stops. (3) A pass for each node, naming its link key, has neither cost, and is the plan. It changes the bank's API, `tallyline pass`, the explorer and every client's saved pass.
  A fourth was weighed later, on paper only: a pass names a key, with which its holder signs the node's link key. That spares the bank's API, but a pass is then no longer a token that `curl` or a browser can send, and doors must refuse the old kind, which stops every wallet of the last release.
- **Test:** `removing_an_archive_voids_the_passes_that_it_has_seen`, which is expected to fail.
- **Cost:** an open wallet now shows a removed node new passes for a minute, and no longer for an hour.
