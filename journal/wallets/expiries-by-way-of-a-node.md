# Expiries by way of a delivery node

**Problem.** One request in twenty is never paid, and its till then asked every archive to sign that it had expired. A shop's last question is usually minutes old, so each was a new TLS connection to each archive: 6,000 a second at the peak, at every archive however many there are.
[On many machines](../measurements/real-clients-on-many-machines.md#the-answer-the-archives-and-then-the-clients-machines) that was what gave out first. Over half of the expiries never came, and whoever else needed an archive could not reach one.
[The archive's own benchmark](../archives/who-asks-an-archive.md) had missed it, because it asked about expiries on connections that were already open.

**Choice.** The statements are signed, so anyone can carry them. A till asks its first delivery node, which gathers its tills' questions for 20 ms and asks each archive once. An archive then gets at most 50 requests a second from each node, on open connections, and the handshakes are shared among the nodes.
The till checks each statement as before. If it does not get a majority's in 2 s, it asks the archives itself, so a node can only cost time. No signed format changed.

| For an unpaid request | Before | Now |
|---|---|---|
| The till's new connections | One to each archive | One, to a delivery node |
| An archive's requests at the peak, with ten nodes | 6,000 a second | At most 500, and the batches of passes |

A batch waits for the logs to pass its latest request. So a node holds a request whose time is not up by its own clock, or one customer could delay everyone's. An archive reads at most one row for each request, and gives nothing for one that any payment names.

**It was not enough.** [At full size](../measurements/real-clients-on-many-machines.md#the-answer-no-and-real-clients-never-reached-the-peak) the archives were late, the nodes gave up, and every till went to the archives after all. Tills now [stay with their nodes](sparing-the-archives.md).

## Options that lost

These were argued, and none was built.

| Option | Why not |
|---|---|
| Tills keep their connections to the archives open | 60,000 at each archive, for a question every ten seconds. |
| The till calls a request expired when its stream has passed that time | A node can hide a payment. Silence proves nothing. |
| Archives sign one filter of all labels paid in each second, which nodes put on the streams | No request at all, but it needs a new signed format with proofs of absence, and a request's lifetime spans hundreds of seconds. |
| Ask on the stream's own connection | It needs HTTP/2, which the streams avoid so that a page is not cut into chunks. |

## The price

- An expiry comes later by the node's two batches, for the pass and for the question, each of up to 20 ms and a round trip to the archives.
- While a till's first node hangs, its expiries take 2 s longer. While it is dead, they go to the archives as before.
- With no quorum, no node gets a statement, and tills wait at the archives as before.
- A delivery node learns the labels and amounts of unpaid requests. It already sees those of paid ones.
