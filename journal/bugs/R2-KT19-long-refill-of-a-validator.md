# A validator on an empty disk copies the whole log before it votes

- **Found by:** a reader of [the journal](../validators/restart-time.md) (a model).
- **How it shows:** at the peak an hour's log takes many minutes to copy, and the validator signs nothing meanwhile.
- **Verdict:** that breaks no promise. D15 gives 10 s only to a validator that has its disk, and B19 makes one without it catch up first. Meanwhile it is one of those that a quorum can do without.
- **Why it does not vote sooner:** a vote tells the operator that the other disk may now be lost. Until all is copied, that disk may have the only copy of a confirmed payment.
- **With its disk,** the slowest start on record in today's form of the log is 8.7 s, on two cores with an hour's holes and a cold cache. It was not measured again, and slower cores would pass 10 s.
- **Test:** none, since no miss has been seen.
