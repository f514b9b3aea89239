//! Running a devnet's nodes as child processes.
//!
//! They never outlive their parent. All are in one process group, led by a watchdog that reads a pipe from the
//! parent and kills the group when the pipe closes. The kernel closes it however the parent ends, SIGKILL
//! included. A group of their own also keeps the terminal's Ctrl-C from the nodes, so they stop in order.
//!
//! A node's death is never passed over. If the caller has not asked about it, its status and last words are printed, since the log
//! may be in a folder that is about to be removed.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tokio::time::sleep;

use crate::error::at;
use crate::{Error, Manifest, Node, NodeId, Probe, Result, Role, RunningNode};

const WATCHDOG: &str = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";
const POLL: Duration = Duration::from_millis(20);
/// How long the nodes of one role get to stop by themselves.
const STOP_GRACE: Duration = Duration::from_secs(10);
const LOGS_CREATED_AT_ONCE: usize = 32;

/// Child processes, one for each node started. Dropping this kills them all.
#[derive(Debug)]
pub struct Processes {
    program: PathBuf,
    environment: Vec<(&'static str, std::ffi::OsString)>,
    watchdog: Child,
    started: BTreeMap<NodeId, Process>,
}

#[derive(Debug)]
struct Process {
    node: Node,
    argv: Vec<String>,
    /// `None` once it has ended and been reaped, after which its pid may be somebody else's.
    child: Option<Child>,
}

impl Processes {
    /// Nothing running yet. `program` is the `tallyline` executable.
    pub fn new(program: impl AsRef<Path>) -> Result<Self> {
        let program = std::path::absolute(&program).map_err(at(program.as_ref()))?;
        let mut watchdog = Command::new("/bin/sh");
        watchdog.args(["-c", WATCHDOG]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let watchdog =
            watchdog.process_group(0).spawn().map_err(|error| Error::Spawn("/bin/sh".into(), error))?;
        Ok(Self { program, environment: Vec::new(), watchdog, started: BTreeMap::new() })
    }

    /// The same, with these variables set for every node.
    #[must_use]
    pub fn with_environment(mut self, environment: Vec<(&'static str, std::ffi::OsString)>) -> Self {
        self.environment = environment;
        self
    }

    /// Creates the empty logs of the validators and witnesses among `nodes`. This is for a new devnet only: a
    /// node that has lost its disk must get its log back from its partner.
    pub fn create_logs<'a>(&self, nodes: impl IntoIterator<Item = &'a Node>) -> Result<()> {
        let has_log = |node: &&Node| matches!(node.id.role, Role::Validator | Role::Witness);
        let nodes: Vec<_> = nodes.into_iter().filter(has_log).collect();
        for nodes in nodes.chunks(LOGS_CREATED_AT_ONCE) {
            let create = |node: &&Node| {
                self.spawn(node, &[node.argv(&self.program), vec!["--create-log".into()]].concat())
            };
            let children = nodes.iter().map(create).collect::<Result<Vec<_>>>()?;
            for (node, mut child) in nodes.iter().zip(children) {
                let status = child.wait().map_err(at(&self.program))?;
                if !status.success() {
                    return Err(exited(node, status));
                }
            }
        }
        Ok(())
    }

    /// Starts a node, without waiting for it to be ready.
    pub fn start(&mut self, node: &Node) -> Result<()> {
        self.start_with(node, node.argv(&self.program))
    }

    /// Starts a node with a command line of the caller's own.
    pub fn start_with(&mut self, node: &Node, argv: Vec<String>) -> Result<()> {
        if self.child(node.id).is_ok_and(|child| matches!(child.try_wait(), Ok(None))) {
            return Err(Error::Running(node.id));
        }
        self.started.get_mut(&node.id).into_iter().for_each(Process::report_death);
        let child = Some(self.spawn(node, &argv)?);
        self.started.insert(node.id, Process { node: node.clone(), argv, child });
        Ok(())
    }

    /// Starts a node that has ended, with the command line that it last had.
    pub fn restart(&mut self, id: NodeId) -> Result<()> {
        let Process { node, argv, .. } = self.started.get(&id).ok_or(Error::NotRunning(id))?;
        self.start_with(&node.clone(), argv.clone())
    }

    /// Waits until every running node is ready. Fails at once if one of them ends.
    pub async fn wait_ready(&mut self, patience: Duration) -> Result<()> {
        let running: Vec<_> = self.pids().map(|(id, _)| id).collect();
        self.wait_ready_of(&running, patience).await
    }

    /// Waits until each of these nodes has been ready. Fails at once if any node ends.
    pub async fn wait_ready_of(&mut self, nodes: &[NodeId], patience: Duration) -> Result<()> {
        let (probe, deadline) = (Probe::new(), Instant::now() + patience);
        for &node in nodes {
            let http = self.started.get(&node).ok_or(Error::NotRunning(node))?.node.http.clone();
            loop {
                let readiness = probe.ready(&http).await;
                if let Some((node, status)) = self.started.values_mut().find_map(Process::reap) {
                    return Err(exited(node, status));
                }
                match readiness {
                    Ok(()) => break,
                    Err(reason) if Instant::now() >= deadline => {
                        return Err(Error::NotReady { node, reason });
                    }
                    Err(_) => sleep(POLL).await,
                }
            }
        }
        Ok(())
    }

    /// A running node's process id.
    pub fn pid(&self, id: NodeId) -> Option<u32> {
        self.started.get(&id)?.child.as_ref().map(Child::id)
    }

    /// Every running node and its process id.
    pub fn pids(&self) -> impl Iterator<Item = (NodeId, u32)> {
        self.started.keys().filter_map(|&id| Some((id, self.pid(id)?)))
    }

    /// Sends SIGKILL and waits for the process to go.
    pub fn kill(&mut self, id: NodeId) -> Result<()> {
        self.signal(id, Signal::KILL)?;
        let status = self.started.get_mut(&id).and_then(|process| process.child.take()?.wait().ok());
        if let Some(status) = status.filter(|it| it.signal() != Some(Signal::KILL.as_raw())) {
            self.print_last_words(id, status);
        }
        Ok(())
    }

    /// Freezes a node with SIGSTOP.
    pub fn pause(&mut self, id: NodeId) -> Result<()> {
        self.signal(id, Signal::STOP)
    }

    /// Wakes a frozen node.
    pub fn resume(&mut self, id: NodeId) -> Result<()> {
        self.signal(id, Signal::CONT)
    }

    /// The nodes that have ended by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(NodeId, ExitStatus)> {
        self.started.values_mut().filter_map(Process::reap).map(|(node, status)| (node.id, status)).collect()
    }

    /// Prints how a node ended, with the end of its log.
    pub fn print_last_words(&self, id: NodeId, status: ExitStatus) {
        self.started.get(&id).inspect(|process| eprintln!("{}", exited(&process.node, status)));
    }

    /// Stops every node with SIGTERM, clients before their servers. Returns the nodes that did not end cleanly:
    /// they failed, or took too long and were killed.
    pub async fn stop(&mut self) -> Vec<NodeId> {
        let mut unclean = Vec::new();
        for role in Role::ALL.into_iter().rev() {
            let running =
                |this: &Self| this.pids().map(|(id, _)| id).filter(|id| id.role == role).collect::<Vec<_>>();
            for id in running(self) {
                let _gone = self.signal(id, Signal::TERM).and_then(|()| self.resume(id));
            }
            let deadline = Instant::now() + STOP_GRACE;
            while !running(self).is_empty() && Instant::now() < deadline {
                sleep(POLL).await;
                for (id, status) in self.reap().into_iter().filter(|(_, status)| !status.success()) {
                    self.print_last_words(id, status);
                    unclean.push(id);
                }
            }
            unclean.extend(running(self).into_iter().filter(|id| self.kill(*id).is_ok()));
        }
        unclean
    }

    /// What `devnet.json` should say now.
    pub fn manifest(&self) -> Manifest {
        let running = |(id, pid)| {
            let Process { node, argv, .. } = &self.started[&id];
            RunningNode { id, pid, argv: argv.clone(), data: node.data.clone(), http: node.http.clone() }
        };
        Manifest { nodes: self.pids().map(running).collect() }
    }

    fn child(&mut self, id: NodeId) -> Result<&mut Child> {
        self.started.get_mut(&id).and_then(|process| process.child.as_mut()).ok_or(Error::NotRunning(id))
    }

    fn signal(&mut self, id: NodeId, signal: Signal) -> Result<()> {
        kill_process(Pid::from_child(self.child(id)?), signal).map_err(|_| Error::NotRunning(id))
    }

    fn spawn(&self, node: &Node, argv: &[String]) -> Result<Child> {
        let (program, arguments) = argv.split_first().expect("a command line names a program");
        let log = File::options().create(true).append(true).open(&node.log).map_err(at(&node.log))?;
        let mut command = Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        command.envs(self.environment.clone()).process_group(self.watchdog.id() as i32);
        command.spawn().map_err(|error| Error::Spawn(program.clone(), error))
    }
}

impl Process {
    fn reap(&mut self) -> Option<(&Node, ExitStatus)> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some((&self.node, status))
    }

    fn report_death(&mut self) {
        self.reap().inspect(|&(node, status)| eprintln!("{}", exited(node, status)));
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        self.started.values_mut().for_each(Process::report_death);
        let children = self.started.values_mut().filter_map(|process| process.child.as_mut());
        let mut children: Vec<_> = children.collect();
        children.iter_mut().for_each(|child| drop(child.kill()));
        // Waiting for the watchdog closes its pipe first, which is its cue.
        children.into_iter().chain([&mut self.watchdog]).for_each(|child| drop(child.wait()));
    }
}

fn exited(node: &Node, status: ExitStatus) -> Error {
    const LINES: usize = 5;
    const LINES_OF_A_PANIC: usize = 100;
    let log = fs::read_to_string(&node.log).unwrap_or_default();
    let lines: Vec<_> = log.lines().collect();
    // A panic's message comes before its backtrace.
    let panic = lines.iter().rev().take(LINES_OF_A_PANIC).rposition(|line| line.contains("panicked"));
    let quoted = LINES.max(panic.map_or(0, |from_end| from_end + 1));
    Error::Exited { node: node.id, status, log: lines[lines.len().saturating_sub(quoted)..].join("\n") }
}
