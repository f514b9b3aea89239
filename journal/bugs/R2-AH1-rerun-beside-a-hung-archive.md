# Beside a hung archive, a batch's rerun crawls

This was fixed by [one poll of the archives](../archives/one-poll.md), which ends as soon as a majority has answered. Its test is in `crates/wallet/tests/liars/polls.rs`.

- **Found by:** a tester of the clients (a model). [The fix of AB2](R2-AB2-bounced-wage-stays-paid.md) brought it.
- **How it showed:** With one archive paused, a rerun of 80 partly refunded rows takes 30 s, where it took 0.9. Its answer is right.
- **Cause:** For each such row, `is_returned` waits for every archive before it says no.
- **Open,** and not tried for lack of time. It could ask only where the listed pay-backs add up to the payment. The fix of AB2 stays, since a wrong answer is worse.
- **Test:** `open-bugs/rerun-crawls-beside-one-hung-archive.py`.
