//! A thread for tasks that must not wait behind a server's clients.

use std::io;

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

/// A runtime that one new thread drives until this is dropped. Unlike a runtime, it may be dropped in a task.
#[derive(Debug)]
pub struct OwnThread {
    handle: Handle,
    _running: oneshot::Sender<()>,
}

impl OwnThread {
    /// Builds the runtime, with sockets and timers, and gives all its threads this `name`.
    pub fn start(name: &str, runtime: &mut Builder) -> io::Result<Self> {
        let (runtime, (running, stopped)) =
            (runtime.thread_name(name).enable_all().build()?, oneshot::channel());
        let handle = runtime.handle().clone();
        std::thread::Builder::new().name(name.into()).spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Self { handle, _running: running })
    }

    /// Where to spawn its tasks.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }
}
