# A devnet's processes and ports

**Problem.** A devnet of 150 validators is over 300 processes, each syncing a heartbeat to disk. If the parent is killed
and they stay, they quietly spoil every later measurement. Tests also start many devnets at once, and kill and restart
nodes, so a port must stay theirs while nothing listens on it. Nothing here was measured; it was chosen by reasoning.

**Ending with the parent.**

- `PR_SET_PDEATHSIG` is Linux only, needs `unsafe` or the child's help, and fires when the parent *thread* ends.
- Each node could watch a pipe, but that puts test scaffolding in the product, and a paused node would not see it.
- Kept: a one-line shell watchdog leads the nodes' process group and reads a pipe from the parent. When the pipe closes,
  however the parent died, it kills the group. A test kills the parent with SIGKILL and checks that the nodes go.

A node that somebody restarts by hand from its `argv` is theirs, and is not stopped.

**Ports.** Binding port 0 and closing it gives a port from the range that outgoing connections use, and 150 validators
have thousands of those: one can take a killed node's port. So ports come from below 32,768. Devnets keep out of each
other's way by holding the *UDP* port at the start of each block of 64. That claim needs no lock file, does not hinder
TCP, and ends with its process.

**Logs are created once.** `devnet` runs `--create-log` only for a new folder. If it did so for any empty `data` folder,
resuming would turn a lost disk into a fresh log, which is just what the witness exists to prevent.
