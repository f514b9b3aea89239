//! The whole scheme around the fleet: real banks, merchants' tills, money that is spent again, and settlement.
//!
//! Before the load, a shard's [`customers`] get their [`funding`] from the [`banks`]. During it, their [`tills`] hear of
//! payments and spend them [`onward`]. The [`bookkeeper`] settles beside it, and ends by checking the [books](crate::books).

mod banks;
mod bookkeeper;
mod customers;
mod funding;
mod onward;
pub mod room;
mod tills;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashSet;
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rayon::prelude::*;
use tallyline_api::delivery::Audience;
use tallyline_devnet::Devnet;
use tallyline_passes::Passes;
use tallyline_protocol::{Applicant, PublicKey};
use tallyline_wallet::{Cursors, Watcher};
use tokio::runtime::Runtime;

use crate::clock;
use crate::report::{Heard, Sold};
use crate::usage::Usage;
use crate::workload::{Shard, Signer, Source};
pub use banks::Banks;
pub use bookkeeper::Bookkeeper;
use customers::Customers;
pub use funding::{deposits, opening};
use onward::{Onward, Takings};
pub use tills::probe;

/// The merchants have threads of their own, so that they do not delay the payers' receipts.
const MAX_THREADS: usize = 8;
/// Tills record what they hear in so many places, so that they seldom wait for each other.
const STRIPES: usize = 16;
/// One till in so many checks every signature itself. The others share their checks of identical certificates.
const ALONE_ONE_IN: usize = 100;
const CONNECTING_AT_ONCE: usize = 512;
const CONNECT_PATIENCE: Duration = Duration::from_secs(60);
/// Merchants that have heard of nothing more for this long are not going to.
const STUCK_AFTER: Duration = Duration::from_secs(15);

/// One shard's merchants, with their tills open.
pub struct Merchants {
    /// The keys of the merchants that have tills, in any shard.
    pub with_tills: Arc<HashSet<PublicKey>>,
    heard: Vec<Arc<Mutex<Heard>>>,
    onward: Arc<Onward>,
    sold: Sold,
    _threads: Threads,
}

/// A runtime that may be dropped inside another.
struct Threads(Option<Runtime>);

impl Merchants {
    /// Has the banks open and fund the shard's accounts, gives `signer` their allowances, and opens the tills.
    pub async fn open(
        devnet: &Devnet,
        source: &Source,
        shard: Shard,
        tills: usize,
        signer: &mut Signer,
    ) -> Result<Self> {
        let (network, banks) = (devnet.network(), Arc::new(Banks::of(devnet)?));
        if banks.indexes().len() == 0 {
            return Err(
                Usage("the whole scheme needs a bank that runs its service: give --banks".into()).into()
            );
        }
        signer.keep_banks(banks.indexes().len());
        let (customers, began) = (Customers::of(source, shard, tills)?, clock::now());
        let own: Vec<_> =
            customers.tills.iter().enumerate().filter(|(_, till)| shard.holds(till.0)).collect();
        room::check(devnet, own.len(), customers.tills.len())?;
        eprintln!("{} banks open and fund {} accounts", banks.indexes().len(), customers.funds.len());
        let (allowances, deposits) = funding::fund(&banks, &customers, signer, shard).await?;
        signer.join_scheme(allowances);
        let sold = Sold {
            shard: shard.index,
            banks: banks.indexes().len(),
            tills: own.len(),
            accounts: customers.funds.len(),
            funding_ms: clock::now().since(began).as_millis() as u64,
            due: own.iter().map(|(_, till)| till.1).sum(),
            deposits,
            ..Sold::default()
        };

        eprintln!("{} tills connect", own.len());
        let threads = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS);
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(threads).thread_name("merchants").enable_all().build()?;
        let (handle, threads) = (runtime.handle().clone(), Threads(Some(runtime)));
        let onward = {
            let _on_their_threads = handle.enter();
            Onward::start(network.clone(), banks, signer.clone(), &customers.suppliers, shard)
        };
        let heard: Vec<Arc<Mutex<Heard>>> = (0..STRIPES).map(|_| Arc::default()).collect();
        let busiest = heard[own.first().map_or(0, |(rank, _)| rank % STRIPES)].clone();
        handle.spawn(probe(move |late| {
            let mut heard = busiest.lock();
            if heard.payments.count > 0 {
                heard.lateness.record(late);
            }
        }));
        let shared = Watcher::new(network.clone())?;
        let connect = async |(rank, &(number, _)): (usize, &(u64, u64))| {
            let is_alone = rank % ALONE_ONE_IN == ALONE_ONE_IN / 2;
            let watcher = if is_alone { shared.checking_alone() } else { shared.clone() };
            let (account, key) = signer.wallet(number);
            let passes = Passes::of_account(network.clone(), Applicant::of_signer(account, &key), None);
            let watcher = watcher.showing(passes.clone());
            let watch = handle.spawn(async move {
                let watch = watcher.watch(account, Cursors::new());
                tokio::time::timeout(CONNECT_PATIENCE, watch.caught_up()).await.map(|()| watch)
            });
            let watch = watch.await?.with_context(|| format!("the till of {account} did not connect"))?;
            let takings = Takings { number, account, key, passes, funds: customers.funds[&number], spent: 0 };
            let first = Audience::Account(account).nodes(network).first().copied();
            let first = network.file().delivery.iter().position(|node| Some(node) == first);
            handle.spawn(tills::serve(watch, first, takings, onward.clone(), heard[rank % STRIPES].clone()));
            anyhow::Ok(())
        };
        stream::iter(own).map(connect).buffer_unordered(CONNECTING_AT_ONCE).try_collect::<()>().await?;

        let with_tills = customers.tills.par_iter().map(|(number, _)| signer.wallet(*number).0.key).collect();
        Ok(Self { with_tills: Arc::new(with_tills), heard, onward, sold, _threads: threads })
    }

    /// Waits until the tills have heard of all that they are due and their takings are spent, or they come no nearer.
    pub async fn finish(&self) {
        let distance = || {
            let (heard, spent) =
                (self.heard.iter().map(|it| it.lock().payments.count).sum(), self.onward.spent());
            (self.sold.due.saturating_sub(heard), spent.begun - spent.confirmed)
        };
        let (mut nearest, mut give_up_at) = (distance(), clock::now() + STUCK_AFTER);
        while nearest != (0, 0) && clock::now() < give_up_at {
            tokio::time::sleep(Duration::from_millis(50)).await;
            if distance() < nearest {
                (nearest, give_up_at) = (distance(), clock::now() + STUCK_AFTER);
            }
        }
    }

    /// What has been measured so far.
    pub fn sold(&self) -> Sold {
        let mut heard = Heard::default();
        self.heard.iter().for_each(|stripe| heard.absorb(&stripe.lock()));
        Sold { heard, spent: self.onward.spent(), ..self.sold.clone() }
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
