# A slash at the end of a URL hid a node

Status: fixed

**Found by.** A tester of the operators' procedures.

**How it showed.** With such a URL in the network file, `status` and `wallet balance` got `Not Found`.

**Cause.** The Rust programs append paths that begin with a slash. The SDK already dropped one.

**Fix.** A network drops them when it is read, and from an added bank's URL. The signed amendment is left as it is.

**Tests.** `a_slash_at_the_end_of_a_url_is_dropped`, and `wallet/slash-after-a-url`.

**Cost.** None.
