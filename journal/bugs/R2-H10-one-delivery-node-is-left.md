# H10 and KT17. A till heard a minute late

Status: H10 is fixed, and KT17 is open

**Found by.** A tester that kept a record of clients' requests (a model).

**How it showed.** One of two delivery nodes was down, and the other hid payments. Tills heard up to 43 s late, with every archive up.

**Cause.** A till closed the archives' streams because two nodes check each other, and opened them again only when none was left.

**Fix.** It also opens them once a lane has failed as many times in a row as there are nodes. Doing so at the first failure would send all the tills of one dead
node to the archives.

**Tests.** `the_archives_check_the_last_node_until_a_second_is_back`, and the same in `delivery.test.ts`.

**Cost.** While only one delivery node is up, every till follows every archive.

**What remains (KT17),** as `open-bugs/till-waits-a-minute-while-both-delivery-nodes-hide.py` shows.
If both of a till's nodes answer and hide a payment, it hears at its next visit to the archives, within a minute. It has nothing to
notice, since a quiet shop gets the same bytes. Any fix has every idle till ask some further server more often, which is the load that delivery nodes exist to
remove. Asking about a sale does not wait, since that searches the archives.

Visiting the archives every 2 s while a sale is open was weighed later, and not built. It would pass the script, whose margin is 3 s, and still miss the promised 300 ms. A busy shop always has a sale open, so by arithmetic
60,000 tills would ask each archive 30,000 times a second, where they now ask 1,000 times. That would risk every till's time with no fault, to help against two liars.

Keeping the archives' streams open at all times was then built, in Rust. The script passed, with 0.3 s. It was undone, since every archive would hold 60,000 streams with no fault at all, and
[that load](../wallets/delivery.md) has never been carried. It was not measured again.
