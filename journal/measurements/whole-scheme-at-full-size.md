# The whole scheme at full size

**The question, written before the run.** With 150 real validators, 150 real banks and 60,000 tills, what are the payer's and the till's p99 at 120,000
payments a second, and if they miss, which role gives out first?

One machine cannot say. With scripted validators and banks that kept no books, delivery to 150 banks and 30,000 tills at that rate already filled its
32 cores, and it allows a process only 20,000 open files.
