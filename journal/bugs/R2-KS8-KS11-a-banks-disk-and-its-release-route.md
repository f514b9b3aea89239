# A bank gave no sign of a filling disk, and a proxy's clients shared one turn

**Found by** a reader of the manual (a model).

**How it showed.** No metric showed the room on a bank's disks. Behind a proxy, one client's 200 releases went before everyone else's.

**Cause.** Turns went by address alone.

**Fix.** `bank_disk_free_bytes` shows the fuller disk. Within one address, each account's releases now count as one.

**Tests.** `a_bank_shows_the_room_on_its_fuller_disk`, and the test of turns in `crates/bank/src/api/turns.rs`.

**What no fix can reach.** Every confirmed payment must stay in the books, for statements and so that it counts once, and a bank cannot refuse one that it receives. Strangers in many networks cannot be told from as many customers.
