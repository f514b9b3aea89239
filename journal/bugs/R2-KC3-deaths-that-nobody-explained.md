# Nodes died, and nothing was kept to say why (KC3 and KC15, open)

- **Found by:** several testers (models), once or twice each.
- **How it showed:** two added archives exited, a reader, an archive and a till ended with no word, and a closed scheme's nodes exited at once. One network confirmed nothing. The logs or the exit statuses were not kept.
- **Cause:** unknown.
- **What was changed:** the rigs lost such evidence too. `Processes` ignored a node that was already dead when it was killed, started again or dropped, and the lab, the black box and the upgrade tests remove their folders.
  Each now prints a dead node's status and the end of its log.
- **What was tried:** three runs of the 13 end-to-end tests that add and remove nodes, follow the logs and try a closed network's doors, and 40 minutes of load on two networks. No node died.
- **Tests:** `a_death_that_nobody_asked_about_is_printed_with_its_status_and_last_words` and `blackbox/tests/test_deaths.py`, both of the rigs. Nothing shows the deaths themselves.
