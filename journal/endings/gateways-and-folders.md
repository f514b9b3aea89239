# Noes at gateways, and numbers on folders and links

This entry was written from the code and its commits, by a model that had not written them. Options that were tried and left no trace are missing.

## Gateways

A gateway carries only round 0. It counts noes beside yeses, and returns a batch of deaths with one certificate for a whole bundle. It looks for no rivals, since that needs their bodies:
it answers `Split` or `Overlaps`, and the payer asks an archive.

- Expired payments get bundles of their own. Beside one live payment they would all go into 150 logs.
- With no quorum, a payment that has under a minute left is not passed on. Sixty yeses could have it confirmed long after its payer and payee had stopped waiting.

Two things failed in the first version. A refusal for want of a quorum came back at once, so every waiting payment went round at the speed of its link. Such a copy now goes on counting against the courier's window for a while.
Then new payments expired unread behind the backlog, and their deaths counted against the link, which kept it slow. Those deaths no longer count.

## Folders and links

A log that is read in the wrong format looks torn, and recovery would erase it. So the format's number is checked first. It is the name of an empty file, which can neither tear nor rot.
Each log's folder has one, so that a part which is restored alone brings its number along. Links agree on their version by ALPN, so that a mismatch is named and does not look like a malformed frame.
