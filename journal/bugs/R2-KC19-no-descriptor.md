# A node that gets no descriptor for 10 s stops

- **Found by:** a reader of the journal (a model).
- **What was run:** a validator with a limit of 256 open files was flooded for 30 s on both of its ports, with 1,500 silent connections at a time. It had at most 239 descriptors, began 37 files, and ran on.
- **Why:** each kind of client has a fixed share of the limit, so a flood cannot bring this about any more.
- **What no rule can do:** if the limit is too low for the node's own files, or the whole machine has none left, it cannot write its log. It can only wait or stop.
  Waiting for ever would hang a node whose own files are the cause. Stopping frees them and names the cause, and a restart loses nothing.
