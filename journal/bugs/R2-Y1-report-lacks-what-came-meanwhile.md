# A restarted shop's report gave too little as received

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** Just after a start, `/v1/report` said 100 where the day had brought 30,100. A terminal that was cut off gave its old figure for good.

**Cause.** The report caught up only with money out.

**Fix.** It reads each archive's ids from the till's cursor on, and waits until the till has taken all of a majority's. Listing the whole day would have taken thousands of pages at a busy shop.

**Tests.** `a_terminal_gives_no_report_that_may_lack_what_came_while_it_was_off`.

**Cost.** One request to each archive. A terminal's report is 503 while most archives are down, as a wallet's was.
