//! The limit on open files. The usual default of 1,024 is less than one busy node's connections.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises this process's soft limit, which its children inherit, as far as the hard limit allows. Call it before
/// starting any thread.
pub fn raise_descriptor_limit() {
    const ENOUGH: u64 = 1 << 20;
    let Rlimit { current: Some(soft), maximum } = getrlimit(Resource::Nofile) else { return };
    let current = Some(maximum.unwrap_or(ENOUGH).min(ENOUGH).max(soft));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, limit = soft, "cannot raise the limit on open files");
    }
    grow_table();
}

/// Linux doubles a process's table of descriptors as it fills, and once there are threads, each doubling keeps them all from
/// opening any for tens of milliseconds. That would be in the middle of a surge, so ask for a high descriptor now.
fn grow_table() {
    const EXPECTED: u64 = 1 << 15;
    let highest = getrlimit(Resource::Nofile).current.unwrap_or(EXPECTED).min(EXPECTED) - 1;
    let _closed_at_once = rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), highest as i32);
}
