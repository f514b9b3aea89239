# When an archive may say that something is missing

An archive checked that it had caught up only at its start, and [gave old answers for as long as it was cut off](../bugs/R2-A4-cut-off-archive-stays-ready.md).
The options were weighed by reasoning, and only the last was built.

| Option | What is wrong with it |
|---|---|
| Compare `caught_up_to` with the archive's clock | A slow clock hides a cut. A fast one, or one slow validator while another is down, stops a sound archive. |
| Require that records have arrived lately | After a pause, or under overload, old records keep arriving. |
| Ask each validator for its end all the time | It needs a new message between nodes. |
| Measure each log's signed time against the time that has passed here, from the moment its validator said where it ended | Chosen. A clock that is set back shows as seals a microsecond apart, which count as heartbeats. Drift of 1% is forgiven, and each new link starts the measure again. |

A log is current if it is held up to 10 s ago. Some such window is unavoidable, unless every answer waits for a round trip to a quorum. A shorter one would refuse answers during ordinary bursts.

An absence, a total or a last page needs a quorum of current logs. A pass needs only n − α + β + 1, three of six: those hold an honest vote for any confirmed order, and one vote voids a pass.
So payers on a closed network can fetch their receipts while there is no quorum.

Routes used to ask for readiness themselves. Now every read returns a `Finding`, whose value comes out only through `whole`, `whole_unless`, `partial` or `held`.
