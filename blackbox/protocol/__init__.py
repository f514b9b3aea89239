"""A second implementation of docs/protocol.md: only what signing payments and checking proofs and logs needs."""
