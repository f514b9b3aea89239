# Nodes beside caches, proxies, name servers and log collectors

**The problem.** Testers (models) put the unchanged programs behind the tools that real sites have. Each tool broke something, because every test until then had run on loopback, with literal addresses and a file for stderr.
Each fix is in one place that all servers or all clients pass through.

## Caches

nginx with `proxy_cache_valid` gave a bank's events and statements to a client with no token. Only the doors of a closed network set `no-store`, and the operator's token goes round the doors.

| Option | Verdict |
|---|---|
| Add the header to the bank's and the shop's routes | The next route forgets it. |
| Add it to answers whose request had `Authorization` | `?pass=` has no such header, and on an open network a cached balance is still a wrong answer. |
| The default of the HTTP layer | **Chosen.** A route that sets `Cache-Control` itself keeps it. None does. |

## Certificates

A renewed certificate was never served, `/ready` stayed 200 after the old one expired, and SIGHUP killed the node.

| Option | Verdict |
|---|---|
| Reload on SIGHUP | Mounted secrets are replaced with no signal. |
| Watch the files with inotify | Renewal tools swap links and whole folders, and each way needs its own watch. |
| Read both files every second | **Chosen.** SIGHUP is then simply ignored. A pair that does not fit, as between the two writes, changes nothing. |

The expiry needed a parser. `x509-parser` brought 12 crates, and changed a feature of `displaydoc`, so that ICU, `url` and `reqwest` compiled again. The verifier of rustls already gives `not_after` in its refusal of an expired certificate, so we ask it about the end of time.
Only the server's own certificate is looked at. An intermediate that expires first is not noticed.

## Names

A link tried a name's addresses one after another within 2 s, so a first address that dropped packets hid the second for good. The same 2 s covered the lookup, which takes 5 s while the first name server is down.

- Addresses now race as in RFC 8305, 200 ms apart, with the families taking turns. The HTTP client already did much the same.
- The first plan was to take the lookup out of the 2 s. That mends links, but every HTTP call has a patience of its own, mostly 1 to 3 s, and each abandoned lookup holds a blocking thread. So a lookup now belongs to no caller. There is one at a time for each name, and its answer serves the next attempt. A later caller waits 50 ms for a new answer, and then goes on with the last. A failed lookup replaces the last answer, so an address is not used long after its name has gone.
- A resolver library would have bypassed the system's own order of sources, which operators rely on.
- That was not enough for commands, which may ask a server only once: with slow lookups, `pay` and `wallet balance` still gave up on the bank. So `status` looks all names up first. A wallet's command starts on those of its bank and the archives, and waits only for the first, so that one bad name delays no payment.
- `member init` made a node with a host name listen on IPv4 alone. It now listens on both families.

## Stderr

With a full pipe on stderr, a validator stopped at its next log line, and ignored SIGTERM. Making stderr non-blocking would change it for every process that shares it, and cut lines in half. Servers now log through `tracing-appender`'s queue, which drops whole lines when it is full, and a metric counts them.
The queue alone was not enough: the message of a fatal error or a panic goes to stderr itself, and a node that had failed would hang in place of exiting. So the last words get 2 s. Commands still wait for stderr, since their user may only be paging through it.

## Proxies and balancers

A listed proxy got one address's quarter of the connections: 100 of 200 tills were served by a node with room for 400. Only the last address in `X-Forwarded-For` was read, so behind two layers all clients were one.
A proxy may now have every connection, `proxies` takes ranges, and the header is read from its end for as long as it names proxies. That alone would let one client fill the node through the proxy, so a proxied client is held to its quarter by its open requests.

A node closed an idle connection after 30 s, and balancers keep theirs for 60 s or 10 minutes. A `Keep-Alive` hint is ignored by most. The node now waits 75 s, and 620 s for a listed proxy. That lets nobody hold it up, since a full server gives an idle connection's place away after 2 s.

## EventSource

A browser's `EventSource` stops for good at any status but 200, and an archive that was behind answered its reconnection with 503. Holding the request until the archive is ready would run into proxies' time limits.
The HTTP layer now gives such a client a 200 with the problem in a comment, and ends the stream, so that it calls again. Our own clients send neither of the headers that mark one. A refusal that waiting cannot mend, such as a void pass, is still an error.

## Settings from the environment

`TALLYLINE_LOG=debgu` was taken for the name of a module, and silenced the whole log. A misspelt `SSL_CERT_FILE` made every HTTPS server look untrusted. Both are now bad usage, as they would be in a config file.
