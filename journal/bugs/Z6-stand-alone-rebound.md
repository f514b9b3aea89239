# Z6. Stand-alone wallets take seconds after an outage

Status: open

**How it showed.** When every payment is an HTTP request of its own, new ones took 4 to 11 s after an outage. At full size they never recovered.

**Cause.** The queue is in front of the gateway's door, in its HTTP server, where an attempt has no priority. No courier paces such a backlog.

**Fix.** None yet. The server should admit only so many backlog requests at once, and refuse the rest before any other work.

**Tests.** `reproductions/overload/stand-alone-rebound.py` shows it.

**Cost.** None.
