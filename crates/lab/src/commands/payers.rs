//! Who pays in `run` and `load`: the lab's own fleet, or real clients.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tallyline_protocol::{Network, Timestamp};

use super::options::{LoadOptions, signer};
use crate::clients::{Crowd, LEAD};
use crate::clock;
use crate::fleet::{Fleet, Presigned};
use crate::history::{Writer, unused_file};
use crate::payee::Goal;
use crate::report::{Paid, Sold};
use crate::scheme::Merchants;
use crate::workload::{Shard, Signer, Workload};

/// Payers whose accounts are funded, and whose merchants have their tills open.
pub struct Funded {
    pub signer: Signer,
    /// Those of the fleet, in the whole scheme.
    merchants: Option<Merchants>,
    /// Real clients, who take the fleet's place.
    crowd: Option<Crowd>,
}

/// Payers who know when they begin.
pub enum Payers {
    Fleet(Box<Fleet>, Presigned, Option<PathBuf>, Option<Box<Merchants>>),
    Real(Box<Crowd>, Timestamp),
}

/// The payees of a load that has been paid.
pub enum Payees {
    /// They may have yet to hear of some payments.
    Listening(Box<Merchants>),
    Finished(Box<Sold>),
}

impl Funded {
    /// For the network in `dir`, whose banks' keys are in `keys`. Another `salt` gives other accounts.
    pub async fn new(
        load: &LoadOptions,
        (network, dir, keys): (&Arc<Network>, &Path, &Path),
        (shard, salt): (Shard, u64),
        history: Option<&Path>,
    ) -> Result<Self> {
        let mut signer = signer(network, keys, salt)?.within(load.within_s);
        if load.real_clients {
            let crowd = Crowd::gather(load.cast(dir, keys, shard, salt)?, history).await?;
            return Ok(Self { signer, merchants: None, crowd: Some(crowd) });
        }
        let merchants = load.merchants(dir, shard, &mut signer).await?;
        Ok(Self { signer, merchants, crowd: None })
    }

    /// Gets ready to begin at `start`, or as soon as can be.
    pub async fn schedule(
        self,
        load: &LoadOptions,
        (network, shard, workload): (&Arc<Network>, Shard, Workload),
        start: Option<Timestamp>,
        history: Option<&Path>,
    ) -> Result<Payers> {
        let Self { signer, merchants, crowd } = self;
        Ok(match crowd {
            Some(crowd) => Payers::Real(
                crowd.into(),
                start.unwrap_or_else(|| clock::next_second(clock::now() + 2 * LEAD)),
            ),
            None => {
                let options = load.fleet_options(merchants.as_ref(), signer.passes());
                let fleet = Fleet::connect(network, shard, options, start).await?;
                let file = history.map(|history| unused_file(history, &format!("fleet-{}", shard.index)));
                Payers::Fleet(
                    fleet.into(),
                    load.presign(workload, signer, start)?,
                    file,
                    merchants.map(Box::new),
                )
            }
        })
    }
}

impl Payers {
    /// When the load begins.
    pub fn start(&self) -> Timestamp {
        match self {
            Self::Fleet(_, presigned, ..) => presigned.start(),
            Self::Real(_, start) => *start,
        }
    }

    /// The files of the history that they write.
    pub fn files(&self) -> Vec<PathBuf> {
        match self {
            Self::Fleet(_, _, file, _) => Vec::from_iter(file.clone()),
            Self::Real(crowd, _) => crowd.files.clone(),
        }
    }

    /// Pays, and waits for receipts until `patience` after the start.
    pub async fn pay(self, patience: Duration) -> Result<(Paid, Goal, Option<Payees>)> {
        match self {
            Self::Fleet(fleet, presigned, file, merchants) => {
                let (paid, goal) = fleet.pay(presigned, patience, Writer::create(file.as_deref())?).await?;
                Ok((paid, goal, merchants.map(Payees::Listening)))
            }
            Self::Real(crowd, start) => {
                let (paid, sold) = crowd.pay(start, patience).await?;
                let goal = Goal::honest(paid.tally.honest_confirmed);
                Ok((paid, goal, Some(Payees::Finished(sold.into()))))
            }
        }
    }
}

impl Payees {
    /// Waits until the tills have heard all that they are going to.
    pub async fn finish(&self) {
        if let Self::Listening(merchants) = self {
            merchants.finish().await;
        }
    }

    /// What has been measured so far.
    pub fn sold(&self) -> Sold {
        match self {
            Self::Listening(merchants) => merchants.sold(),
            Self::Finished(sold) => Sold::clone(sold),
        }
    }
}
