//! An archive in a process of its own, which is this same program started again.

use std::io::Read;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use tallyline_service::Shutdown;

const CONFIG: &str = "TALLYLINE_ARCHIVE_UNDER_TEST";

/// Dropping it is `kill -9`.
pub struct Process(pub Child);

impl Process {
    /// `command` must lead to [`become_archive_if_asked`].
    pub fn start(command: &mut Command, config: &Path) -> Self {
        Self(command.env(CONFIG, config).stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
    }

    /// A clean stop.
    pub fn stop(mut self) {
        drop(self.0.stdin.take());
        assert!(self.0.wait().unwrap().success());
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

/// In the child, runs an archive until its parent hangs up or dies, and exits.
pub fn become_archive_if_asked() {
    let Some(config) = std::env::var_os(CONFIG) else { return };
    tallyline_service::logging::init_at("warn").unwrap();
    let shutdown = Shutdown::new();
    let orphaned = shutdown.clone();
    std::thread::spawn(move || {
        _ = std::io::stdin().read_to_end(&mut Vec::new());
        orphaned.trigger();
    });
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(tallyline_archive::threads()).enable_all().build().unwrap();
    let ran =
        runtime.block_on(tallyline_archive::run(tallyline_service::config::load(config).unwrap(), shutdown));
    std::process::exit(ran.inspect_err(|error| eprintln!("{error}")).is_err().into());
}
