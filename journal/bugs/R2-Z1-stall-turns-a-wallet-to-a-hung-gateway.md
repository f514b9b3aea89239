# After one stall, a wallet began every payment at a hung gateway

- **Found by:** a tester of [KT16's fix](R2-KT16-lone-wallet-stays-with-a-slow-gateway.md) (a model).
- **How it showed:** one payment met a pause of 1.5 s. Each later one then waited 500 ms at a frozen gateway.
- **Cause:** the sound gateway was charged with the pause, and the hung one only with the time until another answered.
- **Fix:** a gateway that another has beaten counts as the slowest. A copy that took a whole second has met an outage, and counts against none. A first version still blamed the first gateway if another answered after the outage.
- **Tests:** "a stall does not turn a wallet…", in `crates/wallet` and in the SDK.
- **Cost:** none. A stall of under a second still passes for slowness, so a wallet can then stay for an hour with a gateway that takes 300 to 500 ms.
