# The highest rate

**The question, written before the run.** What is the highest rate that a network of real validators, witnesses and gateways carries with p99 under 300 ms, and is it 500,000 a second?
One validator at that rate takes five cores, so one machine holds only a few. A validator's load does not depend on how many there are, so 26 will do, each on a machine of eight cores.
