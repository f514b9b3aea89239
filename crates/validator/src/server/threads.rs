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
