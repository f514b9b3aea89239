# Refusing before TLS

**Problem.** A handshake is about 210 of the 370 µs that a payment costs a gateway, and the first refusal that knew of load came after it. An overloaded gateway was therefore silent, which a wallet cannot tell from a hang, and so it dialled others.

## The design

Every port with TLS has a [gate](../../crates/link/src/gate/mod.rs). A call waits there after its hello has been read. One task lets two calls through for each thread, and then yields.
Tokio runs a task that has yielded only when the thread has no other work, or after 61 other polls. So work that has begun goes first, and nothing has to measure the load.
A call that has waited 100 ms, while over 64 wait, gets the alert `internal_error` and is closed.

| Choice | Why |
|---|---|
| An alert, and not a bare hang-up as the review proposed | A proxy in front of a dead gateway hangs up too. Two of those in a row would have passed for an overload, and cost a payment 2 s. Node shows the alert to the SDK. A browser does not. |
| No accepting thread of its own | On a core that is shared, it would get no more time than the others. Reading the hello first also shows the mark of a returning call, with no peeking at packets. |
| A count as well as a time | A process that has stood still for 100 ms has old calls and no overload. Refusing by time alone would fail single requests on any busy machine. |
| Networks take turns | Otherwise one client's flood of hellos would get everybody refused. It also keeps members in, with no list. |
| The newest first | Those who are served have then hardly waited. |
| Returning calls get one turn in 16 | Anyone can call itself new, and must not shut a backlog out. |

A link says that it is returning by a further ALPN name, which older servers ignore. `fetch` cannot, so the SDK's returning calls count as new at the gate. A port without TLS has no gate, since a call there costs no more than its refusal.

**Not built:** a lower priority for the handshake threads. It would put begun work first across threads too, but on a shared machine it starves handshakes behind other processes.
