//! The bank's decisions, with no I/O. The simulator runs them against real validators and archives.

mod books;
mod floors;
mod generations;
mod orders;
mod pay_backs;
mod returns;
mod stand_ins;
mod world;
