# A distant wallet never learned a new key

**Found by** a tester of the operator's tools (a model), on real processes with TLS.

**How it showed.** A wallet that was 350 ms from the nodes paid well until two validators, or its bank, changed keys. Then it stayed `pending` for good, and `amendment fetch` failed too.

**Cause.** Each request for amendments had 1 s in all, and a new connection with TLS takes three round trips before its first byte.

**Fix.** Every such request, to an archive, a gateway or a validator, goes through one `Wait` (`service/src/amendments/patience.rs`). It still gives a silent server 1 s, and adds only for what a hung server cannot show.

- **Distance.** If no answer has come after 200 ms, it times a bare connection, and adds four such round trips. The machine of a hung process takes a connection at once, and a dead one takes none.
- **Bytes.** Each byte of an HTTP answer adds a millisecond, up to 20 s, as long as the line does not fall silent.

A longer limit, or one that doubles, would have made every command wait longer beside one hung archive. A limit for each phase reaches only 500 ms, since the library has one limit for TCP and TLS together.

**The SDK** gives each request 3 s, which is three round trips of a second, and goes on learning in the background. Its `learnAmendments` took two new keys at the first try, in 2.3 s at 350 ms and in 4.5 s at 700 ms, so it was left as it is.

**Measured.** One run each, on a busy machine: after the change a Rust wallet paid in 3.6 s at 350 ms, and in 7.1 s at 700 ms. After its bank's change it took 1.6 s and 8.6 s.

**What remains.** A round trip of over 800 ms cannot be measured within the second, so such a line still fails. So does an SDK wallet whose line cannot carry 16 amendments in 3 s.

**Cost.** A slow answer costs the server one more connection. A hung server that is far away costs four more round trips, and a liar that sends 1 kB a second can hold a request for 21 s, [unless most archives have answered](R3-dripping-archive-held-up-starts.md).

**Test.** `a_far_or_narrow_line_is_waited_for_and_a_hung_server_is_not`, in virtual time.
