//! Running the program.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Output, Stdio};

use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// A network is some twenty processes, so on a small machine they take turns.
static NETWORK: Mutex<()> = Mutex::new(());

/// A folder to run commands in.
pub struct Lab {
    pub folder: TempDir,
    _turn: Option<MutexGuard<'static, ()>>,
}

impl Lab {
    pub fn offline() -> Self {
        Self { folder: tempfile::tempdir().unwrap(), _turn: None }
    }

    pub fn with_network() -> Self {
        let is_small = std::thread::available_parallelism().map_or(1, usize::from) < 16;
        Self { _turn: is_small.then(|| NETWORK.lock()), ..Self::offline() }
    }

    pub fn write(&self, name: &str, text: impl ToString) {
        std::fs::write(self.folder.path().join(name), text.to_string()).unwrap();
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallyline-lab"));
        command.args(line.split_whitespace()).current_dir(&self.folder);
        command
    }

    pub fn exit_code(&self, line: &str) -> i32 {
        self.command(line).output().unwrap().status.code().unwrap()
    }

    /// The last line of a command that exits with `code`.
    pub fn json(&self, line: &str, code: i32) -> Value {
        let Output { status, stdout, stderr } = self.command(line).arg("--json").output().unwrap();
        let (stdout, stderr) = (String::from_utf8(stdout).unwrap(), String::from_utf8_lossy(&stderr));
        assert_eq!(status.code(), Some(code), "{line}\n{stderr}\n{stdout}");
        serde_json::from_str(stdout.lines().last().unwrap()).unwrap()
    }
}

/// A command in the background, which a failing test does not leave behind.
pub struct Background(pub Child);

impl Background {
    pub fn start(lab: &Lab, line: &str) -> Self {
        Self(lab.command(line).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    /// Waits until it says that it is ready.
    pub fn ready(&mut self) {
        assert_eq!(BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap(), "ready");
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if let Ok(None) = self.0.try_wait() {
            let _ = kill_process(Pid::from_child(&self.0), Signal::TERM);
            let _ = self.0.wait();
        }
    }
}
