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
