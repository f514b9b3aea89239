# One rule for sending pending payments again

Superseded in part by [archives as proposers](../endings/archives-as-proposers.md), as to archives. It stands for readers.

## The problem

An archive had its own way to re-send, beside the reader's, and six mechanisms in it:

| Mechanism | What it corrected |
|---|---|
| A re-send at any examination of a bundle that was a second old, of the whole bundle | |
| None to a validator whose log had been silent for a second | Re-sends to frozen validators piled up |
| An early re-send at 350 ms, ["haste"](payees-and-liars.md#an-early-re-send-that-cannot-feed-an-overload), with halving counts to guess whether the network was overloaded | The second's wait |
| A cap of 4,096 payments a second, behind a queue of 128 bundles | Re-sends fed an overload |
| A second queue of "owed" bundles | The first queue went idle while bundles waited up to 50 s |
| Two token buckets for each validator, for filling its holes | Liars could ask without end |

Haste guessed at a distinction, between a payment that was shed and one whose votes are hidden, that went away when validators stopped shedding.
Reading it also showed a fault: the wait doubled at each *examination*, and late stamps cause examinations. A bundle whose stamps trickled in for two seconds, as
they do after an outage, had used up its doublings, and waited 50 s for its next re-send.

## What was chosen

`reader/src/resend.rs`, used by both. A pending payment is due at the ages of 1, 2, 4 and 8 s, and then every 8 s. Four times a second, up to 256 of those that are due and
still pending go out in one bundle, and a validator gets no bundle until it has answered the last. In each of those turns one validator has its holes filled.
Nothing in it measures the network. Each of the two supplies only a way to read its own payments.

## What it costs

- An archive re-sends at most 1,024 payments a second, where it sent 4,096. That is 3.7 million in the hour before a floor can rule them out.
- A payee whose payment rests on hidden votes waits a little over a second, where haste sometimes made it half a second. A receipt from the payer avoids the wait. (Readers have since got [a narrow early re-send](work-that-can-wait.md#reviews) back.)
- A re-send is a new bundle, so logs gain a body. The old rule sent the first bundle again, with all its confirmed payments.

## Not built

Sending the next bundle as soon as the last is answered would drain a backlog faster. But validators give senders equal shares, so in an overload every
reader would then take a gateway's share.

## Tried

The old mechanisms were removed in `8ae7654`. These are single runs of real processes with 11 validators and 20% mischief, on a machine whose load average was 50 to 70 on 32 cores,
so they show that nothing is lost, and say little about speed. The old rule was not run beside them. In each, the lab found no violation.

| A second | Trouble | Confirmed in each archive | Complete after the load |
|---|---|---|---|
| 20,000 | Six validators killed for 8 s | 640,755 | 24 ms |
| 15,000 | The same; 80% retried or hedged; a rebound to 1.5 times; a quarter of the gateways and one of two archives killed | 432,686 | 1.8 s |
| 10,000 | Two validators hiding their logs throughout; two more frozen for 4 s; half the gateways killed; fifteen times the load asked for 4 s, which the generator sent late | 695,592 | 1.4 s |
