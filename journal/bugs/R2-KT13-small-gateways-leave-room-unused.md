# Small gateways left part of the spare room unused

- **Found by:** the simulator's load tests, when 16 bundlers became 32. With 150 gateways listed and no edge in use, a backlog got 89% of the spare capacity, against 90%.
- **Cause:** such a gateway spent its window in two bundles. So its backlog waited until half of the window was empty.
- **Fix:** a window is spent in at least four bundles. The cadence still bounds how often one is cut.
- **Test:** `so_they_do_when_all_the_edges_are_idle`, unchanged.
- **What failed:** with eight bundles that test failed again, so the margin is thin. Giving the first 32 gateways a bundler's budget before any edge uses them passed it, but `gateways_whose_machine_is_short_of_time…` then took 12 s.
- **Cost:** only networks of over 75 gateways change. While their windows are full, their bundles can be half as large.
