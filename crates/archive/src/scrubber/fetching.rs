//! Getting damaged entries from another archive. A lost file has millions, so they are asked for in lots, on one link.

use tallyline_link::{Error, Result};
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Sequence, ServiceInfo, ValidatorIndex};

use super::{Scrubber, Wanted, name_of};
use crate::disk::Name;
use crate::peer::{Peer, wrong_answer};

/// A lot's answers are held in memory, since its records are checked from the last to the first.
const LOT: usize = 256;

/// The names in a lot, each with the first answer about it.
type Lot = [(Name, Option<FromArchive>)];

impl Scrubber<'_> {
    pub(super) async fn mend_from(&self, info: &ServiceInfo, wanted: &[Wanted]) {
        let (mut link, is_damaged) = (None, |it: &&Wanted| self.after(it.address).is_none());
        let alike = wanted.chunk_by(|one, other| log_of(one.name) == log_of(other.name));
        for wanted in alike.flat_map(|it| it.chunks(LOT)) {
            let wanted = Vec::from_iter(wanted.iter().filter(is_damaged));
            let mut lot = Vec::from_iter(wanted.iter().rev().map(|it| (it.name, None)));
            let fetched = self.fetch(info, &mut link, &mut lot).await;
            for (wanted, (_, answer)) in wanted.iter().zip(lot.iter().rev()) {
                // One entry that the disk does not take back must not keep the others from being mended.
                if let Some(answer) = answer.as_ref().filter(|_| is_damaged(wanted))
                    && let Err(error) = self.write_back(wanted, answer)
                {
                    tracing::error!(%error, at = wanted.address.0, "cannot mend the journal");
                }
            }
            if fetched.is_err() {
                return;
            }
        }
    }

    /// Fails if the archive is away. One that hangs up cannot read something itself, and is then asked for each bundle alone.
    async fn fetch(&self, info: &ServiceInfo, link: &mut Option<Peer>, mut left: &mut Lot) -> Result<()> {
        let mut has_hung_up = false;
        while let Some(&(first, _)) = left.first() {
            let peer = match link {
                Some(peer) => peer,
                None => link.insert(Peer::connect(info, self.identity).await?),
            };
            let done = match first {
                Name::Record(validator, sequence) => ask_for_records(peer, (validator, sequence), left).await,
                _ if has_hung_up => ask_for_bundles(peer, &mut left[..1]).await,
                _ => ask_for_bundles(peer, left).await,
            };
            left = match done {
                Ok(done) => &mut left[done..],
                Err(Error::TimedOut) => return Err(Error::TimedOut),
                Err(_) => {
                    *link = None;
                    &mut left[std::mem::replace(&mut has_hung_up, true).into()..]
                }
            };
        }
        Ok(())
    }

    fn write_back(&self, wanted: &Wanted, answer: &FromArchive) -> crate::error::Result<()> {
        let entry = self.store.lost_entry(wanted.name, answer)?;
        entry.map_or(Ok(()), |entry| self.store.journal.write_back(wanted.address..wanted.limit, &entry))
    }
}

fn log_of(name: Name) -> Option<ValidatorIndex> {
    if let Name::Record(validator, _) = name { Some(validator) } else { None }
}

/// Takes one page from the lot's first record on. Returns how many of the lot need not be asked for again.
async fn ask_for_records(
    peer: &mut Peer,
    (validator, first): (ValidatorIndex, Sequence),
    lot: &mut Lot,
) -> Result<usize> {
    let FromArchive::Records(page) = peer.ask(&ToArchive::Records(validator, first)).await? else {
        return Err(wrong_answer());
    };
    let mut done = 0;
    for record in page {
        let name = Name::Record(validator, record.seal.header.sequence);
        if let Some((_, answer)) = lot.get_mut(done).filter(|it| it.0 == name) {
            *answer = Some(FromArchive::Records(vec![record]));
            done += 1;
        }
    }
    Ok(done.max(1))
}

/// Takes the bundles, and the notices that stand in for bundles. Returns how many were asked for.
async fn ask_for_bundles(peer: &mut Peer, lot: &mut Lot) -> Result<usize> {
    let root = |(name, _): &(Name, _)| match *name {
        Name::Bundle(root) | Name::Lost(.., root) => Some(root),
        Name::Record(..) => None,
    };
    let (question, mut awaited) = (ToArchive::Bodies(lot.iter().filter_map(root).collect()), lot.len());
    let take = |frame| {
        let name = match &frame {
            FromArchive::Lost(notice) => name_of(notice),
            FromArchive::Body(root, _) => {
                awaited -= 1;
                Name::Bundle(*root)
            }
            _ => return Some(Err(wrong_answer())),
        };
        if let Some((_, answer)) = lot.iter_mut().find(|it| it.0 == name) {
            answer.get_or_insert(frame);
        }
        (awaited == 0).then_some(Ok(lot.len()))
    };
    peer.ask_until(&question, take).await?
}
