# Z5. Two hung gateways cost the second, and with none a wallet waits

Status: open

**How it showed.** Over HTTP, with two neighbouring gateways frozen, a payment took 1.2 s. With no gateway, `pay` times out although `--direct` works at once.

**Cause.** The retry rule gives each gateway 600 ms, and HTTP has no signs of life. A wallet goes to the validators only when it is told to.

**Fix.** None yet. A third copy at 800 ms covers two gateways and not three, and slowed the recovery from a stall in the simulator. Sending to all, or
going direct whenever gateways are slow, would feed an overload.

**Tests.** `reproductions/overload/two-hung-gateways.py` and `reproductions/promises/pay-waits.py` show it.

**Cost.** None.
