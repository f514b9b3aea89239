# Closed networks

## The problem

With one employee's address and no credentials, anyone could list every salary that the employer had paid, every balance, and every bank's position.
That had to stop without giving up the promise that any client rebuilds the log and checks it alone.

## Veils

An id is a hash of the date and of the hash of the salted terms, and a leaf holds the signature's hash. So 72 bytes a payment give the same root as the body.

- **A second reader for strangers** would have copied the follower and the counting. Instead a `Bundle` is whole or veiled, and only `Sight::Veiled` decodes the second kind.
  That matters the other way too: a liar must not be able to satisfy an archive with a veiled body that has the right root.
- A stranger cannot check a bundle that at most β validators have stamped. Holding the past-perfect point until it could would let one liar stop it for ever, and skipping
  the bundle would break that point if an honest validator had stamped it. So its ids are listed as pending, valid or not. Only a quorum confirms, and a quorum has honest voters.
- A reader that has forgotten a pending payment needs its receipt, so receipts have a veiled form too.
- The public digest covers only confirmed ids. Whether a payment is dead or invalid depends on terms, so a stranger and an auditor could not agree on those.
- Format 1 has no salt, and its leaf holds the signature, against which anyone can try a known address. Its bundles are withheld, which costs strangers the audit of an upgraded network.

## Passes

- **Passes signed by the account itself** would need no bank, no renewal and no file. But a replaced key could sign them for ever, and every server would have to know every replacement
  for ever, with no expiry behind it. A bank's pass fails safe after 28 days.
- The design gave a terminal its pass "with the request secret". The bank does not know that secret, and its books follow from the log, so it has nowhere to keep one.
  The signer therefore signs a *warrant* for a key derived from the secret. Wallets apply in the same way, so there is one path.
- A bank gives a pass for an account that it has never opened, to the address's own key. Otherwise the route would tell which accounts exist.
- Clients fetch a pass only when they are answered 401. An open network therefore sees no new request, and a client needs no new network file when its network closes.
  The cost is two more round trips, once for each device.
- Archives find an account's generation among its revoking cancels, which their index already has by payer and range. No stored format changed. Delivery nodes have no disk, and ask an archive.
- A gateway has no pass. So the archives give it no proof that shows a rival, and it cannot pass one on to whoever replays a payment.

## Doors

A check in each handler is one that the next handler forgets. So routes are refused unless a table names them, and links' answers go through a `match` with no catch-all.
A test takes the routes from each server's OpenAPI document, and searches every answer for a known payment's parties, reference, salt and amount.

Filtering a search by reference down to the caller's own payments was rejected: the cursor of the next page holds the date and part of the id of someone else's payment.

An auditor has a key of its own. A node's key would be accepted, but a second link with a listed key takes the place of the first, so an audit would cut that node off.

## What failed

Running the existing end-to-end tests on a closed network found two faults. A till asked its bank about credits with no pass, and so never paid anything back.
And 200 copies of one terminal, first started while their bank was down, could read nothing. A terminal's file now carries its first pass.

## What it costs

With 6 validators, 500 tills and 10,000 payments a second, the payer's p99 in five alternating runs was 35.8, 36.9, 34.8, 37.9 and 37.6 ms on an open network,
and 38.1, 35.6, 38.9, 41.2 and 37.6 ms on a closed one. The medians differ by 3.5%, and the processor time by 2%, but single pairs differ by up to 12%.
The till's median p99 was 39.7 ms (37.4 to 40.4) and 40.2 (38.7 to 43.3). [Later runs](../../docs/performance.md#a-closed-network) showed no cost in p99.
Nothing was measured with 60,000 tills, whose streams' checks would ask the archives 4,000 times a second.
