//! Applying to the index what the journal already holds. One thread reads ahead, all cores hash the bundles, and the index takes records in
//! batches, as it does from the follower.

use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use rayon::prelude::*;
use tallyline_protocol::{Bundle, Network, Record};

use super::Indexer;
use super::thread::while_settling;
use crate::address::Address;
use crate::disk::{Entry, Journal};
use crate::error::{Error, Result};

/// How much of the journal is read at a time.
const LOT_BYTES: u64 = 1 << 20;
const LOTS_AHEAD: usize = 4;

struct Read {
    address: Address,
    end: Address,
    entry: Entry<'static>,
    /// That of an [`Entry::Bundle`] which decodes.
    bundle: Option<Arc<Bundle>>,
}

impl Read {
    fn record(&self) -> Option<(Address, &Record)> {
        if let Entry::Record(record) = &self.entry { Some((self.address, record)) } else { None }
    }
}

/// The next whole entries, and whether the journal may have more.
fn read_lot(journal: &Journal, network: &Network, next: &mut Address) -> (Vec<Read>, Result<bool>) {
    let (until, mut lot) = (next.0 + LOT_BYTES, Vec::new());
    let goes_on = loop {
        match journal.read_if_whole(*next) {
            Ok(Some((entry, end))) => {
                lot.push(Read { address: std::mem::replace(next, end), end, entry, bundle: None })
            }
            ended => break ended.map(|_| false),
        }
        if next.0 >= until {
            break Ok(true);
        }
    };
    // A short journal is not worth starting a thread for each core.
    if matches!(goes_on, Ok(true)) {
        lot.par_iter_mut().for_each(|read| {
            if let Entry::Bundle(body) = &read.entry {
                read.bundle = Bundle::decode(network, body.clone()).ok().map(Arc::new);
            }
        });
    }
    (lot, goes_on)
}

impl Indexer {
    /// Goes on from the summary's end, to the first address that has no whole entry.
    pub(super) fn replay(&mut self) -> Result<()> {
        let store = self.store.clone();
        let (mut next, (sender, lots)) = (store.summary.read().end, sync_channel(LOTS_AHEAD));
        let (journal, network) = (&*store.journal, &*store.network);
        std::thread::scope(|scope| {
            let read_ahead = move || {
                let mut goes_on = true;
                while goes_on {
                    let lot = read_lot(journal, network, &mut next);
                    goes_on = matches!(lot.1, Ok(true)) & sender.send(lot).is_ok();
                }
            };
            std::thread::Builder::new().name("read-ahead".into()).spawn_scoped(scope, read_ahead)?;
            while_settling(&store.index, || {
                lots.into_iter().try_for_each(|(lot, goes_on)| {
                    for run in lot.chunk_by(|one, other| one.record().and(other.record()).is_some()) {
                        self.apply_run(run)?;
                        if self.is_checkpoint_due()? {
                            self.start_checkpoint()?;
                        }
                    }
                    goes_on.map(drop)
                })
            })
        })
    }

    /// Takes one entry, or several records.
    fn apply_run(&mut self, run: &[Read]) -> Result<()> {
        match run {
            [Read { address, bundle: Some(bundle), .. }] => {
                self.apply_bundle(*address, bundle.clone())?;
                self.apply_late_stamps(*address, &bundle.root())?;
            }
            [Read { address, entry, end, .. }] => return self.apply(*address, entry, *end),
            _ => {
                let records = Vec::from_iter(run.iter().filter_map(Read::record));
                let mut next =
                    Vec::from_iter(self.store.summary.read().validators.iter().map(|log| log.next()));
                for (address, Record { seal, .. }) in &records {
                    let next = next.get_mut(seal.header.validator.as_usize());
                    *next
                        .filter(|next| **next <= seal.header.sequence)
                        .ok_or(Error::DamagedJournal(address.0))? = seal.header.sequence.next();
                }
                self.apply_records(&records)?;
            }
        }
        run.last().into_iter().for_each(|last| self.store.summary.write().end = last.end);
        Ok(())
    }
}
