# With every gateway down, only Rust wallets can pay

Status: open

**How it showed.** In the four snapshot scenarios of [the check](../testing/check-after-second-fixes.md), every gateway was frozen for 3 s and every validator was up. The lab's wallets waited
up to 3.3 s. `tallyline pay` had its receipt within 560 ms.

**Cause.** [The way past the gateways](Z5-hung-gateways.md) is in the Rust wallet alone. The SDK speaks only HTTP, and the lab's wallets use only gateways.

**Fix.** None yet. The SDK would need links to the validators, and those take only about 900 direct payments a second in all.

**Tests.** `promises/clients-need-a-gateway`, with the lab's wallets. The SDK's payments were not timed.

**Cost.** None.

**What remains.** All of it. The payments confirm once a gateway is back.
