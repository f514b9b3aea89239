//! Copying from another archive the votes that a forker has shown only there.
//!
//! An answer may rest on such a vote: a receipt, a death or a release. So for as long as both archives run, each reads all
//! that the other holds of every known forker, and keeps the records that add a vote. Whichever loses its disk gets them back.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_protocol::wire::{self, FromArchive, ToArchive};
use tallyline_protocol::{
    Bundle, LONE_BYTES_PER_S, Record, SecretKey, ServiceInfo, ValidatorIndex, ValidatorSet, VerifiedRecord,
};
use tallyline_reader::Followed;
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::copying::{POLL, Result};
use crate::cursor::Cursor;
use crate::frontend::Frontend;
use crate::peer::{Peer, wrong_answer};
use crate::writer::Input;

/// Between two looks at a log that has been read to its end.
const REST: Duration = Duration::from_secs(1);

pub(super) struct ForkCopier<'a> {
    pub frontend: &'a Frontend,
    pub identity: &'a SecretKey,
    pub info: &'a ServiceInfo,
    /// The forkers whose records have been read to the end since the start.
    pub copied: &'a Cell<ValidatorSet>,
}

/// How the copying of one forker's records stands.
struct Strand {
    cursor: String,
    /// A forker and a lying archive can make up any number of votes. They get no more room than a log's lone bundles do.
    rests_until: Instant,
}

impl ForkCopier<'_> {
    /// It never returns, and opens no link until there is a forker.
    pub async fn run(self) {
        let mut strands = BTreeMap::new();
        loop {
            if !self.frontend.store.summary.read().forkers().is_empty() {
                let Err(error) = self.session(&mut strands).await;
                tracing::debug!(archive = self.info.name, %error, "cannot copy forks from another archive");
            }
            sleep(POLL).await;
        }
    }

    async fn session(&self, strands: &mut BTreeMap<ValidatorIndex, Strand>) -> Result<Infallible> {
        let (store, mut peer) = (&self.frontend.store, Peer::connect(self.info, self.identity).await?);
        loop {
            let forkers = store.summary.read().forkers();
            for forker in forkers.iter() {
                let strand = strands.entry(forker).or_insert_with(|| Strand {
                    cursor: store.summary.read().copied.get(&self.name(forker)).cloned().unwrap_or_default(),
                    rests_until: Instant::now(),
                });
                if strand.rests_until <= Instant::now() {
                    self.copy_page(&mut peer, forker, strand).await?;
                }
            }
            let next = strands.values().map(|strand| strand.rests_until).min();
            sleep(next.map_or(POLL, |next| POLL.min(next.saturating_duration_since(Instant::now())))).await;
        }
    }

    /// A page that has more news than a second allows is left unfinished, and read again.
    async fn copy_page(&self, peer: &mut Peer, forker: ValidatorIndex, strand: &mut Strand) -> Result<()> {
        let answer = peer.ask(&ToArchive::Branches(forker, strand.cursor.clone())).await?;
        let FromArchive::Branches { records, cursor, more } = answer else { Err(wrong_answer())? };
        let (cursor, has_records) = (cursor.parse::<Cursor>()?.to_string(), !records.is_empty());
        strand.rests_until = Instant::now();
        let (full_at, mut news) = (strand.rests_until + REST, Vec::new());
        for record in records {
            if record.seal.header.validator != forker {
                Err(wrong_answer())?;
            }
            if !self.may_add_a_vote(&record)? {
                continue;
            }
            let record = record.verify(&self.frontend.store.network)?;
            for root in self.frontend.store.missing_bodies(&record)? {
                if strand.rests_until >= full_at {
                    return self.write(news).await;
                }
                let Some(body) = peer.body(root, record.header()).await?.0 else { continue };
                strand.charge(body.0.len());
                let bundle = Bundle::decode(&self.frontend.store.network, body)?;
                if bundle.root() != root {
                    Err(wrong_answer())?;
                }
                _ = self.frontend.writer.send(Input::Followed(vec![Followed::Bundle(Arc::new(bundle))]));
            }
            strand.charge(wire::encode(&*record).len());
            news.push(record);
        }
        self.write(news).await?;
        if has_records {
            _ = self.frontend.writer.send(Input::Copied(self.name(forker), cursor.clone()));
        }
        strand.cursor = cursor;
        if !more {
            strand.rests_until += REST;
            self.copied.update(|copied| copied | ValidatorSet::from_iter([forker]));
        }
        Ok(())
    }

    fn may_add_a_vote(&self, record: &Record) -> Result<bool> {
        let store = &self.frontend.store;
        Ok(store.adds_a_vote(record)? || !store.missing_bodies(record)?.is_empty())
    }

    async fn write(&self, records: Vec<VerifiedRecord>) -> Result<()> {
        let (reply, written) = oneshot::channel();
        _ = self.frontend.writer.send(Input::Branch(records, reply));
        Ok(written.await?)
    }

    /// Under which the journal keeps the cursor.
    fn name(&self, forker: ValidatorIndex) -> String {
        format!("{}/{forker}", self.info.name)
    }
}

impl Strand {
    fn charge(&mut self, bytes: usize) {
        self.rests_until += Duration::from_secs_f64(bytes as f64 / LONE_BYTES_PER_S as f64);
    }
}
