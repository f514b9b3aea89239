//! Each command's Tokio runtime. Threads are few, because a devnet puts hundreds of processes on one machine.

use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Builder;

/// Runs `work` to its end, on the calling thread alone if `threads` is 1, and never on more threads than cores.
pub fn block_on(threads: usize, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = if threads > 1 { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let runtime = builder.worker_threads(threads.clamp(1, cores)).enable_all().build()?;
    let outcome = runtime.block_on(work);
    // A name lookup can block for a long time, and must not hold up the exit.
    runtime.shutdown_timeout(Duration::from_secs(2));
    outcome
}
