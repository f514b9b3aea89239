//! One gateway's relay before real validators, step by step, as its clients see it.

mod cadence;
mod faults;
mod load;
mod retries;
mod slow;
mod usual;
mod world;
