//! Announcing the [lots](super::lots) that their votes have ended.
//!
//! Only now are their payments looked up, several lots at a time and on all cores. Any payment that has another copy or a rival is
//! left to an ordinary review.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::RwLock;
use rayon::prelude::*;
use tallyline_protocol::{Account, Fate, Kind, Offset, PaymentId, Run, Terms};

use super::lots::CHUNK;
use super::reviewing::Due;
use super::{Indexer, Writer};
use crate::address::{Address, Bitmap, Location};
use crate::disk::{Entry, Outcome, id_tag, line_tag};
use crate::error::{Error, Result};
use crate::store::Store;

/// The writer waits for the lookups of so many payments at once: some 10 ms on eight cores.
const PAYMENTS_AT_ONCE: usize = 3072;

/// A busy payer's line is read at most this often, and not for each of its payments.
const TIDY_FOR: Duration = Duration::from_secs(1);
/// A longer line is left to a long search, which holds up nobody else.
const MAX_LINE_ROWS: usize = 1 << 18;

/// A payer, a run, and its `known`.
type RunAbove = (Account, Option<Run>, Offset);

/// Whether all that lies above a run's `known` is of that run, with no overlap. Then none of its payments has a rival.
#[derive(Default)]
pub(super) struct TidyLines {
    known: RwLock<HashMap<RunAbove, bool>>,
    until: Duration,
}

impl TidyLines {
    fn has_no_rival(&self, store: &Store, terms: &Terms) -> Result<bool> {
        let key = (terms.payer, terms.run, terms.known);
        if let Some(&is_tidy) = self.known.read().get(&key) {
            return Ok(is_tidy);
        }
        let line = line_tag(&terms.payer, terms.format);
        let above = [line, terms.known.0.saturating_add(1), 0]..=[line, u64::MAX, u64::MAX];
        let (mut rows, mut end, mut is_tidy) = (0, Offset(0), true);
        for row in store.index.outgoing.walk(above) {
            let ([_, last, _], listed) = row?;
            let claim = listed.claim(last);
            let is_alone = rows == 0 && claim == terms.claim();
            is_tidy = (is_alone || Run::same(claim.run, terms.run))
                && claim.range.start >= end
                && rows < MAX_LINE_ROWS;
            (rows, end) = (rows + 1, claim.range.end);
            if !is_tidy {
                break;
            }
        }
        if rows > CHUNK {
            self.known.write().insert(key, is_tidy);
        }
        Ok(is_tidy)
    }
}

/// The lots that wait to be looked up.
#[derive(Default)]
pub(super) struct EndedLots {
    /// By bundle, each with the review that was due.
    due: BTreeMap<Address, Due>,
    payments: usize,
    lines: TidyLines,
}

impl EndedLots {
    pub fn push(&mut self, bundle: Address, due: Due, payments: usize) {
        self.due.entry(bundle).and_modify(|earlier| *earlier = Due::whole(bundle)).or_insert(due);
        self.payments += payments;
    }

    pub fn is_full(&self) -> bool {
        self.payments >= PAYMENTS_AT_ONCE
    }
}

impl Writer {
    /// Announces the lots that wait, reviews what is left of their bundles, and says whether there were any.
    pub(super) fn announce_lots(&mut self) -> Result<bool> {
        let EndedLots { due, payments, lines } = &mut self.ended_lots;
        if std::mem::take(payments) == 0 {
            return Ok(false);
        }
        if lines.until <= self.now {
            *lines = TidyLines { until: self.now + TIDY_FOR, ..TidyLines::default() };
        }
        let (due, store) = (std::mem::take(due), &*self.store);
        let entries =
            due.par_iter().filter_map(|(&bundle, _)| announcement(store, lines, bundle).transpose());
        let entries: Vec<_> = entries.collect::<Result<_>>()?;
        self.commit(&entries)?;
        due.into_values().try_for_each(|due| self.review(due).map(drop)).map(|()| true)
    }
}

/// The entry that ends those payments of a bundle's lot that nothing else bears on.
fn announcement(store: &Store, lines: &TidyLines, bundle: Address) -> Result<Option<Entry<'static>>> {
    let Some((positions, fate)) = store.ended_lot(bundle)? else { return Ok(None) };
    let contents = store.contents(bundle)?;
    let has_had_reports = store.index.tally(bundle, |tally| tally.verdicts.has_had_reports)?;
    let is_plain = |index: usize| {
        let terms = &contents.payments().get(index).ok_or(Error::DamagedIndex)?.terms;
        let id = contents.id(index, &store.network);
        // A dead payment with a rival is left to be reviewed alone, which finds any validator that said yes to both.
        Ok(terms.kind() == Kind::Transfer
            && is_only_copy(store, &id, bundle.location(index))?
            && (fate == Fate::Confirmed
                || (!(has_had_reports && store.index.deaths(&id).next().transpose()?.is_some())
                    && lines.has_no_rival(store, terms)?)))
    };
    let all = Vec::from_iter(positions.iter());
    let plain =
        all.par_iter().with_min_len(CHUNK).map(|&index| is_plain(index)).collect::<Result<Vec<_>>>()?;
    let ended: Bitmap =
        all.into_iter().zip(plain).filter_map(|(index, is_plain)| is_plain.then_some(index)).collect();
    Ok((!ended.is_empty()).then(|| match fate {
        Fate::Confirmed => Entry::Outcome(Cow::Owned(Outcome { confirmed: ended, ..Outcome::of(bundle) })),
        _ => Entry::Dead(bundle, ended),
    }))
}

fn is_only_copy(store: &Store, id: &PaymentId, copy: Location) -> Result<bool> {
    Ok(store.index.voted(id_tag(id)).take(2).collect::<Result<Vec<_>>>()? == [copy])
}

impl Indexer {
    pub(super) fn apply_deaths(&mut self, report: Address, bundle: Address, dead: &Bitmap) -> Result<()> {
        let contents = Arc::new(self.store.contents(bundle)?);
        if dead.iter().any(|index| index >= contents.payments().len()) {
            return Err(Error::DamagedJournal(report.0));
        }
        self.store.index.add_deaths(report, bundle, dead, (contents, self.store.network.clone()))?;
        self.store.summary.write().dead += dead.iter().count() as u64;
        self.touched.insert(bundle);
        Ok(())
    }
}
