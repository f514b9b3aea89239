# T7. After a new key, a paid sale expired or never ended

Status: fixed

**Found by.** A tester of the till (a model).

**How it showed.** A sale that was paid after a new key was `expired` in another folder with that key. A terminal that was made again never
ended an earlier sale.

**Cause.** A till had one secret, for making requests and for recognising them. The key's till kept the old, and a terminal overwrote it.

**Fix.** A till makes requests with its present key's secret, and keeps and recognises every earlier one. A terminal's file has those too.

**Tests.** `after_a_new_key_every_till_makes_the_same_requests_and_recognises_the_earlier_ones` and
`a_terminal_that_is_made_again_ends_its_earlier_sales`.

**Cost.** A program that uses the library opens its wallet once for its first request, unless it calls `Requests::use_key`.
