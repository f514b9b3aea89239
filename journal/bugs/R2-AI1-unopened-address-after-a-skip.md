# After a bank's skip, a never-opened address can keep a payment

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** A pay-back from a never-opened address is lost with all history and both of the bank's disks. A new payment to that address does not go back, and the address cannot be opened. It went back, once, when an old archive disk turned up.
- **Cause:** By reading, its next pay-back starts at 0, as a rival of the lost one. A skip moves only the bank's own two lines.
- **Open,** and not tried for lack of time. The lines of [AD1](R2-AD1-treasury-keeps-a-payment-after-a-skip.md) can be moved because the bank funds them freely, which it must not do for an address that a holder may yet open.
- **Test:** `open-bugs/unopened-address-keeps-a-payment-after-a-skip.py`.
