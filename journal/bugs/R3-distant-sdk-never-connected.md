# On Node, a distant client reached no node whose name had two addresses

- **Found by:** a tester who read other projects' manuals and bug reports (a model). With only IPv4 and a round trip of 300 ms, every request failed, and the error blamed the archives and the bank.
- **Cause:** Node abandons each of a name's addresses but the last after 250 ms.
- **Fix:** once a request has failed in that way, the SDK raises the time to 2 s. Errors now name Node's cause.
- **Options that lost:** the setting is the whole process's, and `fetch` has none of its own without another dependency. Raising it at the start would make every connection of a host with broken IPv6 take 2 s.
- **Test:** "once Node has abandoned an address for being far away…" in `sdk/typescript/test/http.test.ts`.
- **Cost:** the first requests of each such process fail, and are repeated. The tester's payment took 2.5 s.
