//! What a process costs, as the operating system counts it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::clock;
use crate::report::{Sample, Samples};

/// How often processes are sampled.
pub const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// Beyond this, every other sample is dropped.
const MAX_SAMPLES: usize = 4096;

/// The samples of one node, which may be several processes one after another.
#[derive(Debug, Default)]
pub struct Meter {
    samples: Vec<Sample>,
    pid: u32,
    started: u64,
    earlier_cpu_us: u64,
}

/// What the system says of a process.
pub struct Reading {
    /// User and system time of all threads.
    pub cpu_us: u64,
    rss_bytes: u64,
    /// When it started, which tells it from a later process with the same id.
    started: u64,
}

/// One process, which is sampled for as long as this lives.
pub struct Metered {
    pid: u32,
    meter: Arc<Mutex<Meter>>,
}

impl Meter {
    /// Reads the process's figures now, if it is still there.
    pub fn sample(&mut self, pid: u32) {
        read(pid).into_iter().for_each(|reading| self.take(pid, reading));
    }

    fn take(&mut self, pid: u32, Reading { cpu_us, rss_bytes, started }: Reading) {
        if self.pid != pid {
            (self.pid, self.started) = (pid, started);
            self.earlier_cpu_us = self.samples.last().map_or(0, |sample| sample.1);
        } else if self.started != started {
            return;
        }
        if self.samples.len() == MAX_SAMPLES {
            self.samples = self.samples.iter().copied().step_by(2).collect();
        }
        self.samples.push(Sample(clock::now(), self.earlier_cpu_us + cpu_us, rss_bytes));
    }

    /// All samples so far.
    pub fn samples(&self) -> Samples {
        Samples(self.samples.clone())
    }
}

impl Metered {
    /// Starts sampling. Needs a Tokio runtime.
    pub fn start(pid: u32) -> Self {
        let meter = Arc::new(Mutex::new(Meter::default()));
        let weak = Arc::downgrade(&meter);
        tokio::spawn(async move {
            while weak.upgrade().map(|meter| meter.lock().sample(pid)).is_some() {
                tokio::time::sleep(SAMPLE_EVERY).await;
            }
        });
        Self { pid, meter }
    }

    /// All samples, up to this moment.
    pub fn samples(&self) -> Samples {
        let mut meter = self.meter.lock();
        meter.sample(self.pid);
        meter.samples()
    }
}

/// The fields are those of proc_pid_stat(5).
pub fn read(pid: u32) -> Option<Reading> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    let cpu_us = (field(14)? + field(15)?) * 1_000_000 / rustix::param::clock_ticks_per_second();
    Some(Reading { cpu_us, rss_bytes: field(24)? * rustix::param::page_size() as u64, started: field(22)? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_takes_over_a_dead_nodes_id_is_not_counted() {
        let mut meter = Meter::default();
        for (pid, started, cpu_us) in [(7, 1, 500), (7, 2, 10), (8, 3, 20)] {
            meter.take(pid, Reading { cpu_us, rss_bytes: 0, started });
        }
        assert_eq!(Vec::from_iter(meter.samples().0.iter().map(|sample| sample.1)), [500, 520]);
    }
}
