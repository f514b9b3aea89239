//! Running `tallyline` as a user would.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const TALLYLINE: &str = env!("CARGO_BIN_EXE_tallyline");
/// How long anything may take before a test calls it stuck.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// How a command ended.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    #[track_caller]
    pub fn expect(self, code: i32) -> Self {
        assert_eq!(self.code, Some(code), "stdout:\n{}\nstderr:\n{}", self.stdout, self.stderr);
        self
    }

    /// The last line of a command that succeeded.
    #[track_caller]
    pub fn json(self) -> Value {
        serde_json::from_str(self.expect(0).stdout.lines().last().expect("it printed something")).unwrap()
    }
}

pub fn command(folder: &Path, line: &str) -> Command {
    let mut command = Command::new(TALLYLINE);
    command.args(line.split_whitespace()).current_dir(folder).stdin(Stdio::null());
    let auditor = tallyline_devnet::Devnet::auditor_file(folder);
    if auditor.exists() {
        command.env("TALLYLINE_KEYS", auditor);
    }
    command
}

/// Runs `tallyline LINE` in `folder` to its end.
pub fn run(folder: &Path, line: &str) -> Ran {
    finish(command(folder, line))
}

/// Runs any command to its end. Its output goes to files, which unlike pipes never fill or stay open.
pub fn finish(mut command: Command) -> Ran {
    let [stdout, stderr] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let child = command.stdout(stdout.reopen().unwrap()).stderr(stderr.reopen().unwrap()).spawn().unwrap();
    let code = Background(child).wait();
    let [stdout, stderr] = [stdout, stderr].map(|file| std::fs::read_to_string(file).unwrap());
    Ran { code, stdout, stderr }
}

/// A process that is killed when the test ends.
pub struct Background(pub Child);

impl Background {
    pub fn start(folder: &Path, line: &str) -> Self {
        Self(command(folder, line).env("TALLYLINE_LOG", "error").stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn is_running(&mut self) -> bool {
        self.0.try_wait().unwrap().is_none()
    }

    pub fn wait(&mut self) -> Option<i32> {
        eventually("the process ends", || self.0.try_wait().unwrap()).code()
    }

    pub fn terminate(&mut self) -> Option<i32> {
        if self.is_running() {
            signal(self.0.id(), Signal::TERM);
        }
        self.wait()
    }

    /// Its JSON lines. The iterator panics once it has been read for [`PATIENCE`]. A test's other work between two reads does not count.
    pub fn events(&mut self) -> impl Iterator<Item = Value> {
        let (sender, lines) = mpsc::channel();
        let stdout = BufReader::new(self.0.stdout.take().unwrap());
        std::thread::spawn(move || {
            stdout.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        let mut left = PATIENCE;
        std::iter::repeat_with(move || {
            let began = Instant::now();
            let line = lines.recv_timeout(left).expect("the event comes");
            left = left.checked_sub(began.elapsed()).expect("the event comes in time");
            serde_json::from_str(&line).unwrap()
        })
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn signal(pid: u32, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Tries until `attempt` gives something.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
