# Joining with two commands, and a `status` that can fail

**The problem.** Tried as a new operator would, joining took 28 commands, 14 files and three edits by hand. And `status` exited
with 0 while every gateway was down.

**The edits were the hard part.** Two of them needed facts that exist only once the network file is assembled.

| Edit | Options | Choice |
|---|---|---|
| The witness's address and key, in the validator's config | Two commands on two machines, or one that makes both | One. The witness's key is made on the validator's machine and moved. It only authenticates a link, and whoever holds the validator's machine has the signing key anyway. |
| The validator's index, in the witness's config | A second command that fills it in, or naming the validator by its key | By its key, as the validator finds itself. A mistyped key then names nobody, where a mistyped index named somebody else. |
| The archives that pruning waits for | Fill them in, wait only for the member's own, or default to all that are listed | All that are listed. It never loses history. The cost is that any listed archive that stays down fills validators' disks, for which there is an alert and the key. |

So `member check` only reads. A command that also repaired would have hidden a network file that someone had altered, which is what
it is best placed to catch: hosts and link keys are outside the id that members compare. `keygen` and the example configs are gone,
since `member init` writes the one and [configuration.md](../../docs/configuration.md) explains the other. Creating the logs stays a separate command, on purpose.

**Witnesses and versions in `status`.** A witness is private, and a validator need not publish its HTTP port.

- Reading `/ready` alone would have shown nothing for most real validators.
- A version in `Welcome` would not come when it is most wanted: a validator withholds its welcome while its witness is away.
- So a client may send `Describe` before its greeting. The answer leaves out the reason for not being ready, which may name private hosts.

A validator that has not reached its witness since it started takes no links yet. It shows as down, with the reason only if it publishes `/ready`.

**When `status` fails.** With fewer than a quorum sealing, no gateway, or no bank. One bank that is down stops only those of its customers
who hold no allowance, and without archives payments still confirm, so those two get a sentence and exit with 0.

**Net positions** come from the archives, which already kept them, as running totals. The limits are Prometheus rules and not
config: a limit is the scheme's policy, it changes at each settlement, and the network does not enforce it.
