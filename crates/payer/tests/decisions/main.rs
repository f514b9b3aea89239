//! A payer's decisions, against a network that a test moves step by step.

mod bills;
mod cancels;
mod clocks;
mod copies;
mod old_line;
mod pay_backs;
mod turns;
mod world;
