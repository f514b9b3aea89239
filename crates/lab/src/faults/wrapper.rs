//! A validator with faults inside: the product's own library, on a clock and a disk of ours, behind whatever
//! its faults call for.
//!
//! ```text
//! clients ──► proxy (cut, slow) ──► liar ──► validator ──► witness
//! ```
//!
//! It is all one process, so killing or freezing it does to the whole what it would do to the validator.
//! A witness that is to lose power runs here too, with only the disk replaced.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::process::{Signal, getpid, kill_process};
use tallyline_devnet::{Devnet, Node, Role};
use tallyline_protocol::Timestamp;
use tallyline_service::{Clock, NodeConfig, Shutdown, SystemClock};
use tallyline_store::{Disk, FaultyDisk, RealDisk};
use tallyline_validator::{Config, Environment};
use tokio::signal::unix::{self, SignalKind, signal};

use super::liar::Front;
use super::schedule::Schedule;
use super::{Kind, proxy};

/// The hidden subcommand's arguments.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long)]
    dir: PathBuf,
    /// Its config file, as the real program takes it, so that one pattern finds either in the process list
    #[arg(long)]
    config: PathBuf,
    #[arg(long, default_value_t = 0)]
    offset_ms: i64,
}

struct SkewedClock {
    offset_us: i64,
    schedule: Arc<Schedule>,
}

impl Clock for SkewedClock {
    fn now(&self) -> Timestamp {
        Timestamp(SystemClock.now().0.saturating_add_signed(self.offset_us + self.schedule.now().skew_us))
    }
}

/// The command line that runs `node` in the wrapper.
pub fn argv(devnet: &Devnet, node: &Node, offset_ms: Option<i64>) -> Result<Vec<String>> {
    let text = |path: &Path| path.to_string_lossy().into_owned();
    let (program, dir, config) = (text(&std::env::current_exe()?), text(devnet.dir()), text(&node.config));
    let offset = format!("--offset-ms={}", offset_ms.unwrap_or(0));
    Ok([&program, "faulty-node", "--dir", &dir, &offset, "--config", &config].map(str::to_owned).into())
}

/// Runs the node until it is told to stop.
pub async fn run(args: Args) -> Result<()> {
    let power_loss = signal(SignalKind::user_defined2())?;
    let devnet = Devnet::open(&args.dir)?;
    let is_ours = |node: &&Node| node.config == args.config;
    let node = devnet.nodes().iter().find(is_ours).context("the config is not of a node there")?;
    let schedule = Schedule::open(devnet.dir(), node.id)?;
    let disk = disk(&node.data, schedule.clone(), power_loss)?;
    if node.id.role == Role::Witness {
        let config = tallyline_witness::Config::load(&node.config)?;
        return Ok(tallyline_witness::run_on(config, disk, Shutdown::on_signals()?).await?);
    }
    let mut config = Config::load(&node.config)?;
    config.listen = put_in_front(&devnet, node, &schedule).await?;
    let clock = Arc::new(SkewedClock { offset_us: args.offset_ms * 1000, schedule });
    Ok(tallyline_validator::run_in(config, Environment { clock, disk }, Shutdown::on_signals()?).await?)
}

/// The real disk, unless a fault will slow it or cut its power.
fn disk(folder: &Path, schedule: Arc<Schedule>, mut power_loss: unix::Signal) -> Result<Arc<dyn Disk>> {
    let real = RealDisk::open(folder)?;
    if !schedule.has(|kind| matches!(kind, Kind::PowerLoss | Kind::SlowDisk { .. })) {
        return Ok(Arc::new(real));
    }
    let disk = FaultyDisk::over(real, move || std::thread::sleep(schedule.now().sync_delay))?;
    let doomed = disk.clone();
    tokio::spawn(async move {
        power_loss.recv().await;
        // Nothing else on this thread runs again, so the node sends nothing more.
        tracing::warn!(outcome = ?doomed.lose_power(tallyline_protocol::random::value()), "the power has failed");
        // The SIGCONT that lets a paused node get this far may come only after it has stopped itself.
        while kill_process(getpid(), Signal::STOP).is_ok() {}
    });
    Ok(Arc::new(disk))
}

/// Starts the proxy and the liar if they are needed, and returns where the validator is to listen.
async fn put_in_front(devnet: &Devnet, node: &Node, schedule: &Arc<Schedule>) -> Result<SocketAddr> {
    let (proxied, lies) = (schedule.has(Kind::is_on_the_wire), schedule.has(Kind::is_lie));
    let loopback = |port| SocketAddr::from((Ipv4Addr::LOCALHOST, port));
    let validator = if proxied || lies { loopback(node.spare_port) } else { node.listen };
    let mut behind_proxy = validator;
    if lies {
        let address = if proxied { loopback(0) } else { node.listen };
        behind_proxy = Front::start(devnet, node.id, address, validator, schedule.clone()).await?;
    }
    if proxied {
        tokio::spawn(proxy::serve(tallyline_link::tcp::listen(node.listen)?, behind_proxy, schedule.clone()));
    }
    Ok(validator)
}
