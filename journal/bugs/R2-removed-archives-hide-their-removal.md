# Removed archives hid their removal from a node that started

- **Found by:** a fixer who read the fix of [KS1](R2-KS1-removed-node-uses-passes.md) again (a model).
- **How it showed:** two of three archives were removed, and went on listing no amendments. The third was down. A delivery node that restarted on the founding file still admitted a removed archive's key after 25 s.
- **Cause:** a node asked validators only while most archives of its own list failed, and that list was the thing in doubt.
- **Fix:** it also asks a validator at its start, and at every fourth turn. A validator asks a gateway.
- **Test:** `a_node_that_starts_learns_of_removals_that_most_archives_of_its_file_hide`.
- **Cost:** a handshake or a request every 4 s from each node and reader.
