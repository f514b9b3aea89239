//! Threads that serve links, so that on a large machine the thread which stamps does no network I/O.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

/// A runtime of its own, or the caller's if no threads are asked for.
pub(super) struct Threads {
    own: Option<Runtime>,
    handle: Handle,
}

impl Threads {
    pub(super) fn start(name: &str, count: usize) -> io::Result<Self> {
        let build =
            || Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build();
        let own = (count > 0).then(build).transpose()?;
        Ok(Self { handle: own.as_ref().map_or_else(Handle::current, |own| own.handle().clone()), own })
    }

    pub(super) fn handle(&self) -> &Handle {
        &self.handle
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A plain drop would block the runtime that this one was started from.
        self.own.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Runs `work` on other threads, which then watch the sockets that it opens. Dropping the future cancels it.
pub(super) async fn run_on<T: Send + 'static>(
    threads: &Handle,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let mut task = JoinSet::new();
    task.spawn_on(work, threads);
    super::joined(task.join_next().await.expect("one was spawned")).await
}

/// Gives this thread a third of an ordinary one's claim to a core, for good. Checking signatures fills the cores for milliseconds, and each
/// vote also needs a moment from the threads of links, disks and witness. See journal/measurements/a-payments-budget.md.
pub(super) fn give_way() {
    // Only Linux applies this to one thread, and not to the whole process. A failure is ignored, since only latency suffers.
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        let _ = getpriority_process(Some(getpid())).and_then(|main| setpriority_process(None, main + 5));
    }
}

#[cfg(all(test, target_os = "linux"))]
#[test]
fn a_thread_gives_way_alone_and_only_once() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let before = niceness();
    let twice = move || [(); 2].map(|()| give_way()).map(|()| niceness());
    assert_eq!(std::thread::spawn(twice).join().unwrap(), [(before + 5).min(19); 2]);
    assert_eq!(niceness(), before);
}
