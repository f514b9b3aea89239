# A removed archive on an older disk acknowledges a receipt that nobody copies

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** On an open network, a removed archive starts on a disk from before its removal, while every other node is down. It answers 200 to a receipt, which the listed archives never get.
- **Cause:** By reading, it refuses only once it knows of its removal.
- **Open,** and not tried for lack of time. Waiting for the amendments would refuse receipts at every archive that starts with no quorum.
- **Test:** `open-bugs/removed-archive-acknowledges-before-it-has-asked.py`.
