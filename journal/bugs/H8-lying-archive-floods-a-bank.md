# H8. One lying archive takes gigabytes of a bank's memory

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Pages of empty strings took a bank to over 4 GB. So did pages that repeated one real record and one place, which also started ever more threads.

**Cause.** A page could have 64 MiB and any number of items. Checking an extract took records times places. A check went on after its cursor was dropped, and the next one began.

**Fix.** A page has at most 24 MiB, and its lists are bounded as they are decoded. A place or a payment that an extract repeats is looked at once. Each feed has one page in work at a time.

**Tests.** `bank: a_page_with_more_items_or_bytes_than_an_honest_one_is_not_read`; `protocol: an_extract_that_repeats_stamps_places_and_payments_takes_no_longer_than_to_read`.
After the fix, `bank/lying-archive-floods-a-bank` reached 199 MB and `security/lying-archive-bank-memory` 155 MiB.
The Rust tests have not been run without the fix.

**Cost.** None seen.

**What remains.** A lying archive can still keep one thread busy for each of its two feeds.
