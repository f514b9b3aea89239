//! The faults that are done to a process from outside: signals, and swapping its disk while it is down.
//!
//! Each node has a task of its own, so a slow step on one never delays a fault on another. Faults on one node may
//! overlap: it is down while any of them has it down, and frozen while any has it frozen.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use tallyline_devnet::{Node, Role};
use tallyline_protocol::Timestamp;
use tokio::task::{JoinSet, block_in_place};

use super::{Site, restarts};
use crate::clock;
use crate::faults::{Fault, Faults, Kind, keeps_a_log, schedule};
use crate::history::Outage;

/// The faults of one run, under way.
pub struct Driver(JoinSet<Result<Vec<Outage>>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Snapshot,
    Begin,
    End,
}

struct Victim {
    site: Arc<Site>,
    node: Node,
    kills: usize,
    pauses: usize,
    away_since: Option<Timestamp>,
    outages: Vec<Outage>,
}

impl Driver {
    /// Carries out `faults` on the nodes of `site`, counting from `start`. Steps after `limit` are left out.
    pub fn start(site: &Arc<Site>, faults: &Faults, start: Timestamp, limit: Duration) -> Result<Self> {
        schedule::announce(site.devnet.dir(), start)?;
        let mut tasks = JoinSet::new();
        for node in &site.nodes {
            let mut steps: Vec<_> = faults.of(node.id).enumerate().flat_map(steps).collect();
            steps.retain(|step| step.0 <= limit);
            steps.sort_by_key(|&(at, step, number, _)| (at, number, step));
            let (site, node, outages) = (site.clone(), node.clone(), Vec::new());
            let mut victim = Victim { site, node, kills: 0, pauses: 0, away_since: None, outages };
            tasks.spawn(async move {
                for (at, step, number, kind) in steps {
                    clock::sleep_until(start + at).await;
                    let id = victim.node.id;
                    eprintln!("{:>6.1} s: {id}: {step:?} {kind:?}", clock::now().since(start).as_secs_f64());
                    block_in_place(|| victim.take(step, number, kind))
                        .with_context(|| format!("cannot carry out {kind:?} on {id}"))?;
                }
                Ok(victim.outages)
            });
        }
        Ok(Self(tasks))
    }

    /// Waits for the last step, and says when validators were away.
    pub async fn finish(self) -> Result<Vec<Outage>> {
        Ok(self.0.join_all().await.into_iter().collect::<Result<Vec<_>>>()?.concat())
    }
}

fn steps((number, fault): (usize, &Fault)) -> impl Iterator<Item = (Duration, Step, usize, Kind)> + use<> {
    let (kind, begins) = (fault.kind, fault.begins());
    let snapshot = match kind {
        Kind::OldDisk { snapshot_at_s } => Some(snapshot_at_s.map_or(begins / 2, Duration::from_secs_f64)),
        _ => None,
    };
    let steps = [(snapshot, Step::Snapshot), (Some(begins), Step::Begin), (fault.ends(), Step::End)];
    steps.into_iter().filter_map(move |(at, step)| Some((at?, step, number, kind)))
}

impl Victim {
    fn take(&mut self, step: Step, number: usize, kind: Kind) -> Result<()> {
        let snapshot = self.site.devnet.dir().join(format!("snapshots/{}-{number}", self.node.id));
        match step {
            Step::Snapshot => self.snapshot(&snapshot)?,
            Step::Begin if kind == Kind::Pause => self.pauses += 1,
            Step::End if kind == Kind::Pause => self.pauses -= 1,
            Step::Begin if kind.kills() => self.kill(kind, snapshot)?,
            Step::End if kind.kills() => self.kills -= 1,
            Step::Begin | Step::End => return Ok(()),
        }
        self.settle(step == Step::End && kind.kills())
    }

    /// The copy is of a frozen process's files, which is what a crash at that moment would have left.
    fn snapshot(&self, to: &Path) -> Result<()> {
        self.site.control(|processes| processes.pause(self.node.id));
        self.wait_frozen();
        let _absent = fs::remove_dir_all(to);
        Ok(copy_folder(&self.node.data, to)?)
    }

    fn kill(&mut self, kind: Kind, snapshot: PathBuf) -> Result<()> {
        let id = self.node.id;
        self.kills += 1;
        if kind == Kind::PowerLoss && keeps_a_log(&id) {
            // The wrapper drops its unsynced writes, and freezes itself to say that it has.
            self.signal(Signal::USR2);
            self.signal(Signal::CONT);
            self.wait_frozen();
        }
        self.site.control(|processes| processes.kill(id));
        match kind {
            Kind::Reboot => drop_from_page_cache(&self.node.data)?,
            Kind::EmptyDisk => {
                fs::remove_dir_all(&self.node.data).and_then(|()| fs::create_dir(&self.node.data))?
            }
            Kind::OldDisk { .. } => {
                fs::remove_dir_all(&self.node.data).and_then(|()| fs::rename(snapshot, &self.node.data))?
            }
            _ => {}
        }
        Ok(())
    }

    /// Brings the process into the state that the faults now in force call for.
    fn settle(&mut self, may_restart: bool) -> Result<()> {
        let (id, is_away) = (self.node.id, self.kills + self.pauses > 0);
        if let Some(from) = self.away_since.take_if(|_| !is_away).filter(|_| id.role == Role::Validator) {
            self.outages.push(Outage { validator: id.index as u16, from: from.0, to: clock::now().0 });
        }
        if may_restart && self.kills == 0 {
            self.site.control(|processes| processes.restart(id)).transpose()?;
            if id.role == Role::Validator {
                tokio::spawn(restarts::time_first_vote(Arc::downgrade(&self.site), self.node.clone()));
            }
        }
        self.signal(if self.pauses > 0 { Signal::STOP } else { Signal::CONT });
        if is_away {
            self.away_since.get_or_insert_with(clock::now);
        }
        Ok(())
    }

    /// The pid is ours for as long as the lock is held, since only its holder reaps.
    fn signal(&self, signal: Signal) {
        self.site.control(|processes| {
            let pid = Pid::from_raw(processes.pid(self.node.id)? as i32)?;
            kill_process(pid, signal).ok()
        });
    }

    /// Waits a few seconds at most until every thread of the process is frozen, or it has gone.
    fn wait_frozen(&self) {
        let Some(pid) = self.site.control(|processes| processes.pid(self.node.id)).flatten() else { return };
        let lags = |thread: fs::DirEntry| {
            let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
            stat.rsplit_once(") ").is_some_and(|(_, fields)| !fields.starts_with(['T', 'Z']))
        };
        for _ in 0..5000 {
            if !fs::read_dir(format!("/proc/{pid}/task")).is_ok_and(|threads| threads.flatten().any(lags)) {
                return;
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

fn drop_from_page_cache(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| drop_from_page_cache(&entry?.path()));
    }
    let file = fs::File::open(path)?;
    file.sync_all()?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

fn copy_folder(from: &Path, to: &Path) -> std::io::Result<()> {
    fs::create_dir_all(to)?;
    fs::read_dir(from)?.try_for_each(|entry| {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() { copy_folder(&from, &to) } else { fs::copy(from, to).map(drop) }
    })
}
