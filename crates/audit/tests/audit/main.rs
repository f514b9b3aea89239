//! The audit, over logs that the tests sign themselves.

mod books;
mod cut_offs;
mod exports;
mod log;
mod losses;
mod model;
mod money;
mod patchy;
mod periods;
mod remote;
mod rounds;
mod statements;
mod tails;
mod transcript;
