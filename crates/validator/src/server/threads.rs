//! Threads that serve links, so that the thread which stamps does no network I/O.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinSet;

/// A runtime of its own. Dropping it ends its tasks.
pub(super) struct Threads(Option<Runtime>);

impl Threads {
    pub(super) fn start(name: &str, count: usize) -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread().worker_threads(count).thread_name(name).enable_all().build()?,
        )))
    }

    pub(super) fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only a drop takes it").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        // A plain drop would block the runtime that this one was started from.
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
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
