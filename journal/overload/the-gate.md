# Refusing before TLS

**Problem.** A handshake is about 210 of the 370 µs that a payment costs a gateway, and the first refusal that knew of load came after it. An overloaded gateway was therefore silent, which a wallet cannot tell from a hang, and so it dialled others.

## The design

Every port with TLS has a [gate](../../crates/link/src/gate/mod.rs). A thread of its own accepts calls and lines them up, as bare sockets. The server takes two calls for each of its threads, and then yields.
Tokio runs a task that has yielded only when the thread has no other work, or after 61 other polls. So work that has begun goes first, and nothing has to measure the load.
A call that has waited 100 ms, while over 64 wait, gets the alert `internal_error` and is closed.

**The first version had no thread.** Each call had a task, which read its hello with rustls and then waited. That was simpler, and it collapsed: a refusal cost 55 µs on the thread that does handshakes at 185.
A small program in C sent one gateway recorded hellos for 4 s. These are single runs on a busy machine.

| Calls a second | Answered with a handshake, a second: first version | With its own thread | That thread's µs for a call |
|---|---|---|---|
| 1,000 | 1,000 | 990 to 1,000 | 28 |
| 4,000 | 2,700 | 2,500 to 4,000 | 15 |
| 8,000 | 3,000 | 2,900 to 6,300 | 20 |
| 16,000 | 440 | 3,700 to 5,600 | 28 |

The lower figures had the same priority as the first version's. Accepting, reading, writing and closing alone take 10 to 16 µs in C. **The price** is that last column, on every connection, and one more thread for each port.

| Choice | Why |
|---|---|
| An alert, and not a bare hang-up as the review proposed | A proxy in front of a dead gateway hangs up too. Two of those in a row would have passed for an overload, and cost a payment 2 s. Node shows the alert to the SDK. A browser does not. |
| The hello is only searched for the mark, and only while many wait | That needs no task and no TLS state. A hello that has not come gets 5 ms. |
| A count as well as a time | A process that has stood still for 100 ms has old calls and no overload. Refusing by time alone would fail single requests on any busy machine. |
| Networks take turns | Otherwise one client's flood of hellos would get everybody refused. It also keeps members in, with no list. |
| The newest first | Those who are served have then hardly waited. |
| Returning calls get one turn in 16 | Anyone can call itself new, and must not shut a backlog out. |

A link says that it is returning by a further ALPN name, which older servers ignore. `fetch` cannot, so the SDK's returning calls count as new at the gate. A port without TLS has no gate, since a call there costs no more than its refusal.

**Not built:** a lower priority for the handshake threads. It would put begun work first across threads too, but on a shared machine it starves handshakes behind other processes.
