# T9. Sales were acknowledged into a folder that was removed

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** `orders` was moved while the server ran. Later sales got 200, and were unknown after a restart.

**Cause.** SQLite goes on writing to its open files.

**Fix.** Before and after each commit, the table checks that its three files are still at their paths.

**Tests.** `nothing_is_acknowledged_into_orders_that_were_moved`.

**Cost.** Six `stat` calls for each commit. It was not measured.
