//! The limit on open files. The usual default of 1,024 is less than one busy node's connections.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises this process's soft limit, which its children inherit, as far as the hard limit allows.
pub fn raise_descriptor_limit() {
    const ENOUGH: u64 = 1 << 20;
    let Rlimit { current: Some(soft), maximum } = getrlimit(Resource::Nofile) else { return };
    let current = Some(maximum.unwrap_or(ENOUGH).min(ENOUGH).max(soft));
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::warn!(%error, limit = soft, "cannot raise the limit on open files");
    }
}
