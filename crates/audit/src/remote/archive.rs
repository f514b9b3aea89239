//! An archive, as the source of every validator's log.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{
    Body, BundleRoot, LossNotice, PaymentId, Record, Seal, Sequence, ServiceInfo, ValidatorIndex,
    VeiledReceipt,
};

use super::call::{Call, Caller, reuse};
use super::shared::SharedCalls;
use crate::cut::after;
use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

/// How often a log's end is asked for again and brings no shorter a stretch than before. An audit that does not gain on the log
/// must still end.
const MOST_NEWER_ENDS: usize = 16;
/// With fewer new records than this the audit has caught up with the archive, and has nothing more to gain on.
const CAUGHT_UP_RECORDS: u64 = 256;

/// One archive. A log ends where it did when the archive was first asked, until more than that is wanted.
pub struct Archive<'a> {
    info: &'a ServiceInfo,
    caller: Caller,
    heads: OnceLock<Result<Vec<Option<Seal>>, Fault>>,
    newer_ends: Mutex<BTreeMap<ValidatorIndex, NewerEnd>>,
    calls: SharedCalls,
}

/// Where a log ends that has been asked about again.
#[derive(Clone, Copy)]
struct NewerEnd {
    end: Sequence,
    shortest_stretch: u64,
    /// See [`MOST_NEWER_ENDS`].
    setbacks: usize,
}

impl<'a> Archive<'a> {
    /// Connects only when it is needed.
    pub fn new(info: &'a ServiceInfo, caller: impl Into<Caller>) -> Self {
        Self {
            info,
            caller: caller.into(),
            heads: OnceLock::new(),
            newer_ends: Mutex::default(),
            calls: SharedCalls::new(),
        }
    }

    /// What it gives a stranger as the receipts of these payments, unchecked. A long answer is cut short.
    pub fn veiled_receipts(&self, ids: &[PaymentId]) -> Result<Vec<VeiledReceipt>, Fault> {
        self.heads()?;
        self.ask(|call| {
            call.send(&ToArchive::Receipts(ids.to_vec()))?;
            if let FromArchive::VeiledReceipts(found, _) = call.receive()? {
                Ok(found)
            } else {
                Err(call.unexpected())
            }
        })
    }

    /// Asked once, so that an archive which is down costs one timeout, and all logs end at about one moment.
    fn heads(&self) -> Result<&[Option<Seal>], Fault> {
        self.heads.get_or_init(|| self.ask_heads(Duration::MAX)).as_deref().map_err(Fault::clone)
    }

    fn ask_heads(&self, patience: Duration) -> Result<Vec<Option<Seal>>, Fault> {
        self.ask_within(patience, |call| {
            call.send(&ToArchive::Heads)?;
            if let FromArchive::Heads(heads) = call.receive()? { Ok(heads) } else { Err(call.unexpected()) }
        })
    }

    /// Where a log that is read from `from` ends. While a long one was read, its validator may have pruned beyond the old end.
    fn end(&self, validator: ValidatorIndex, from: Sequence, patience: Duration) -> Result<Sequence, Fault> {
        let end_in = |heads: &[Option<Seal>]| after(heads.get(validator.as_usize()).and_then(Option::as_ref));
        let first = end_in(self.heads()?);
        let known = self.newer_ends.lock().get(&validator).copied();
        let mut known = known.unwrap_or(NewerEnd { end: first, shortest_stretch: u64::MAX, setbacks: 0 });
        if from < known.end || known.setbacks == MOST_NEWER_ENDS {
            return Ok(known.end);
        }
        // If it has gone down since, that costs this log one timeout.
        let newer = self.ask_heads(patience).map(|heads| end_in(&heads));
        if let Ok(end) = newer {
            let stretch = end.0.saturating_sub(known.end.0);
            known.setbacks += usize::from(!(CAUGHT_UP_RECORDS..known.shortest_stretch).contains(&stretch));
            (known.end, known.shortest_stretch) = (end, known.shortest_stretch.min(stretch));
        } else if newer != Err(Fault::TooSlow) {
            known.setbacks = MOST_NEWER_ENDS;
        }
        self.newer_ends.lock().insert(validator, known);
        newer
    }

    fn page(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
        patience: Duration,
    ) -> Result<Vec<Record>, Fault> {
        self.ask_within(patience, |call| {
            call.send(&ToArchive::Records(validator, from))?;
            if let FromArchive::Records(page) = call.receive()? { Ok(page) } else { Err(call.unexpected()) }
        })
    }

    fn ask<T>(&self, exchange: impl Fn(&mut Call) -> Result<T, Fault>) -> Result<T, Fault> {
        self.ask_within(Duration::MAX, exchange)
    }

    /// It waits only so long for a free link.
    fn ask_within<T>(
        &self,
        patience: Duration,
        exchange: impl Fn(&mut Call) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let ServiceInfo { name, address, link_key, .. } = self.info;
        let open = || Call::open(&self.caller, name, address, link_key);
        self.calls.take_turn(patience, |slot| reuse(slot, open, exchange))
    }
}

impl Source for Archive<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.records_unless_busy(validator, from, Duration::MAX)
    }

    fn records_unless_busy(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
        mut patience: Duration,
    ) -> Result<Records<'_>, Fault> {
        let end = self.end(validator, from, patience)?;
        let mut page = Vec::new().into_iter();
        let next = move |sequence| {
            if page.len() == 0 {
                let patience = std::mem::replace(&mut patience, Duration::MAX);
                page = self.page(validator, Sequence(sequence), patience)?.into_iter();
            }
            page.next().ok_or(Fault::Missing)
        };
        Ok(Box::new((from.0..end.0).map(next)))
    }

    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        self.heads()?;
        self.ask(|call| {
            call.send(&ToArchive::FirstHeld(vec![from; validator.as_usize() + 1]))?;
            let FromArchive::FirstHeld(held) = call.receive()? else { return Err(call.unexpected()) };
            held.get(validator.as_usize()).copied().ok_or_else(|| call.unexpected())
        })
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        if wanted.is_empty() {
            return Ok(Vec::new());
        }
        self.heads()?;
        let request = ToArchive::Bodies(wanted.iter().map(|one| one.bundle).collect());
        self.ask(|call| {
            call.send(&request)?;
            call.receive_bodies(wanted, |call| receive_body(call, |_| {}))
        })
    }

    fn loss(&self, wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        self.heads()?;
        self.ask(|call| {
            call.send(&ToArchive::Bodies(vec![wanted.bundle]))?;
            let mut found = None;
            receive_body(call, |notice| {
                found = found.take().or(wanted.is_named_by(&notice).then_some(notice))
            })?
            .ok_or_else(|| call.unexpected())?;
            Ok(found)
        })
    }
}

/// Receives a body, and gives `note` the loss notices that come before it. An archive that sends them without end is lying.
fn receive_body(
    call: &mut Call,
    mut note: impl FnMut(LossNotice),
) -> Result<Option<(BundleRoot, Option<Body>)>, Fault> {
    const MOST_NOTICES: usize = 4096;
    for _ in 0..MOST_NOTICES {
        match call.receive()? {
            FromArchive::Lost(notice) => note(*notice),
            FromArchive::Body(root, body) => return Ok(Some((root, body))),
            _ => break,
        }
    }
    Ok(None)
}
