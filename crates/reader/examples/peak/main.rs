//! What a full reader costs at peak: 150 validators, 120,000 payments and 18 million votes a second.
//!
//! ```sh
//! cargo run --release -p tallyline-reader --example peak -- [sockets|core] [SECONDS] [SCENARIO] [SLOWDOWN]
//! ```
//!
//! `sockets` runs a whole reader in real time, over TLS, against stand-in validators whose own threads are not
//! counted. `core` runs only the decisions, on one thread and in virtual time, so its latencies are those of a
//! machine that takes no time to make them, or of one core that is `SLOWDOWN` times as slow as this.

mod archive;
mod core;
mod figures;
mod network;
mod scenario;
mod sockets;
mod window;

use std::time::Duration;

use crate::figures::Figures;
use crate::scenario::{SCENARIOS, Scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let run = match arguments.next().as_deref() {
        None | Some("sockets") => sockets::run,
        Some("core") => core::run,
        Some(other) => panic!("{other} is neither `sockets` nor `core`"),
    };
    let seconds = arguments.next().map_or(50, |text| text.parse().expect("SECONDS is a number"));
    let only = arguments.next();
    let slowdown = arguments.next().map_or(0.0, |text| text.parse().expect("SLOWDOWN is a number"));
    println!("{}", Figures::HEADING);
    for scenario in SCENARIOS.into_iter().filter(|each| only.as_ref().is_none_or(|name| name == each.name)) {
        run(Scenario { slowdown, ..scenario }, Duration::from_secs(seconds)).print(scenario);
    }
}
