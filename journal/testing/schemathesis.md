# Schemathesis

The first run, with every check on, sent about 1,150 requests to a gateway, an archive and a bank. It found no crash, no 5xx
and no answer that broke its schema. It reported ten mismatches about what is accepted:

- Three came from the generator calling every unsigned integer `int32`. The document allowed a validator index that the
  server refused, and forbade a `limit` that it took. Parameters now state their true bounds.
- One was cursors having no documented shape. They have a pattern now.
- Six were well-shaped requests that were rightly refused: base64 that is no payment or receipt, and a key that anyone can sign
  for. No schema can say those things, so for those routes a 400 or 422 is allowed.

Mending these showed that the archive's pattern for accounts stopped at bank 9,999, though a network may have 16,384.

It also warned that five routes only ever answered 404, so the run now makes a payment first and offers its id and accounts.
It never makes a valid payment or receipt of its own, and leaves out the live stream, which does not end. The SDK's tests
cover those. Generation is derandomised and the version is pinned, but the devnet's keys differ on each run.
