# With every gateway down, only Rust wallets can pay

Status: open

**Found by.** The promise check.

**How it showed.** In the four snapshot scenarios of [the check](../testing/check-after-second-fixes.md), every gateway was frozen for 3 s and every validator was up. The lab's wallets waited
up to 3.3 s. `tallyline pay` had its receipt within 560 ms.

**Cause.** [The way past the gateways](Z5-hung-gateways.md) is in the Rust wallet alone. The SDK speaks only HTTP, and the lab's wallets use only gateways.

**Is it a broken promise?** Yes. D39 speaks only of a wallet "with a sound gateway listed", and D40 and D44 are not about routes. But B6, and with it B15, makes no exception for gateways, and X9 refuses that excuse "while the payer can
reach the validators". A program that uses the SDK could reach them, if the SDK spoke their protocol. A browser never can, since it cannot open a link.

**Fix.** None, because no small one exists. Validators take payments only on links. The SDK would need a second transport (TLS with pinned keys, and the links' frames) and a second relay, which packs bundles, counts
votes, fetches earlier bundles and builds receipts. That is some 3,000 lines in Rust. The other ways are a payment route in the validators' HTTP, which still needs that relay in the SDK, or one in the archives, which makes them gateways
under another name. Each is a new feature. Turning on the last resort in the lab's couriers would pass the script, and do nothing for the SDK, so it was left off.

**Tests.** `promises/clients-need-a-gateway`, with the lab's wallets. The SDK's payments were not timed.

**Cost.** None.

**What remains.** All of it. The payments confirm once a gateway is back. A gateway keeps no state, so a bank that uses the SDK can run one of its own beside it.
