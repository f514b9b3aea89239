# An expiry takes one short question

## The problem

An unpaid request cost a till 18 or 19 requests. Each archive signed a statement that quoted a quorum's heads, which is 29 kB with 150 validators, and the till checked all those signatures twice. It then searched that archive by label and by the reference of format 1.
One request in twenty expires, which is 6,000 a second at the peak, and an archive has 8 cores for everything.

## Options

| Option | Verdict |
|---|---|
| One statement for each account and minute | `expired` would come up to a minute late, and a cashier waits for it. |
| One statement for all tills, sent down the streams: "every payment with a deadline before T has ended" | It is signed once, but says nothing of *which* payments there were. A till would also need the archive's word on its own list up to T, since delivery nodes may hide a payment. That is again a message for each till. A filter of all labels that were paid in five minutes would have 36 million entries. |
| One batched question for each till | With 60,000 tills, the average one has an expiry every ten seconds, so only the busiest few would have anything to batch. |
| **A brief statement, which also stands for the search** | Chosen. |

## The brief statement

An archive that judges an expiry already walks every payment that it knows for the label and amount. If there is none, and the till asks for it, the archive signs a statement with no heads. That says both things, so the till searches for nothing.
If there is any payment, even a dead one, the statement and the searches are as before.

The heads showed that the validators had passed the expiry. A majority of lying archives could always call a paid request expired once they had, so the heads only kept such a majority from doing it early, at a till whose own clock is fast.
A receipt refutes a brief statement just as it does a full one.

Two smaller things went with it:

- A till asks at the moment of the expiry, and the archive looked in its index every 20 ms, on a thread of its own, until the logs had come that far. It now watches the heads in memory, and reads the index once.
- A till hung up on the last archive once two had answered, and so paid for a new TLS connection each time. The last question now runs to its end.

All three archives are still asked. Asking two, and the third only after a pause, would save a third of the cost, and would make each expiry late while one archive is slow.
