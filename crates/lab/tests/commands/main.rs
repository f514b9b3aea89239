//! The lab's commands, on real processes. They need the `tallyline` program: run them with `--workspace`.
//!
//! Nothing here asserts a speed. A fault may cost time, so the tests ask only for every answer and no wrong one.

mod clients;
mod faults;
mod lab;
mod machines;
mod offline;
mod scheme;
