//! Work that nobody is waiting for.

/// Against an ordinary thread on the same core, a tenth of the time.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Makes this thread, and those that it starts, give way to the rest. A checkpoint or a merge takes a whole core for
/// seconds, and questions would queue behind it. It cannot starve the writer: when that waits for it, a core is free.
pub(crate) fn lower_priority() {
    // Only Linux applies this to one thread, and not to the whole process. A failure is ignored, since only latency suffers.
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(NICENESS);
}
