//! The dispatcher against model validators, in virtual time. Every receipt is verified as a wallet would.

mod cadence;
mod faults;
mod load;
mod model;
mod retries;
mod sparing;
mod usual;
mod world;
