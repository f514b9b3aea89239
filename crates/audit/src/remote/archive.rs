//! An archive, as the source of every validator's log.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use parking_lot::Mutex;
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Body, BundleRoot, LossNotice, Record, Seal, Sequence, ServiceInfo, ValidatorIndex};

use super::call::{Call, Caller, reuse};
use crate::cut::after;
use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

/// The validators' logs share this many links.
const LINKS: usize = 8;
/// How often a log's end is asked for again. Each stretch is far shorter than the last, unless the archive never catches up
/// with what the validator has pruned, and then the audit must still end.
const MOST_NEWER_ENDS: usize = 16;

/// One archive. A log ends where it did when the archive was first asked, until more than that is wanted.
pub struct Archive<'a> {
    info: &'a ServiceInfo,
    caller: Caller,
    heads: OnceLock<Result<Vec<Option<Seal>>, Fault>>,
    /// For each log whose end has been asked for again: the last answer, and how many there have been.
    newer_ends: Mutex<BTreeMap<ValidatorIndex, (Sequence, usize)>>,
    calls: [Mutex<Option<Call>>; LINKS],
}

impl<'a> Archive<'a> {
    /// Connects only when it is needed.
    pub fn new(info: &'a ServiceInfo, caller: impl Into<Caller>) -> Self {
        Self {
            info,
            caller: caller.into(),
            heads: OnceLock::new(),
            newer_ends: Mutex::default(),
            calls: Default::default(),
        }
    }

    /// Asked once, so that an archive which is down costs one timeout, and all logs end at about one moment.
    fn heads(&self) -> Result<&[Option<Seal>], Fault> {
        self.heads.get_or_init(|| self.ask_heads(ValidatorIndex(0))).as_deref().map_err(Fault::clone)
    }

    fn ask_heads(&self, about: ValidatorIndex) -> Result<Vec<Option<Seal>>, Fault> {
        self.ask(about, |call| {
            call.send(&ToArchive::Heads)?;
            if let FromArchive::Heads(heads) = call.receive()? { Ok(heads) } else { Err(call.unexpected()) }
        })
    }

    /// Where a log that is read from `from` ends. While a long one was read, its validator may have pruned beyond the old end.
    fn end(&self, validator: ValidatorIndex, from: Sequence) -> Result<Sequence, Fault> {
        let end_in = |heads: &[Option<Seal>]| after(heads.get(validator.as_usize()).and_then(Option::as_ref));
        let first = end_in(self.heads()?);
        let (end, asked) = self.newer_ends.lock().get(&validator).copied().unwrap_or((first, 0));
        if from < end || asked == MOST_NEWER_ENDS {
            return Ok(end);
        }
        // If it has gone down since, that costs this log one timeout.
        let newer = self.ask_heads(validator).map(|heads| end_in(&heads));
        let known = newer.as_ref().map_or((end, MOST_NEWER_ENDS), |&newer| (newer, asked + 1));
        self.newer_ends.lock().insert(validator, known);
        newer
    }

    fn page(&self, validator: ValidatorIndex, from: Sequence) -> Result<Vec<Record>, Fault> {
        self.ask(validator, |call| {
            call.send(&ToArchive::Records(validator, from))?;
            if let FromArchive::Records(page) = call.receive()? { Ok(page) } else { Err(call.unexpected()) }
        })
    }

    fn ask<T>(
        &self,
        about: ValidatorIndex,
        exchange: impl Fn(&mut Call) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let ServiceInfo { name, address, link_key, .. } = self.info;
        let open = || Call::open(&self.caller, name, address, link_key);
        reuse(&mut self.calls[about.as_usize() % LINKS].lock(), open, exchange)
    }
}

impl Source for Archive<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let end = self.end(validator, from)?;
        let mut page = Vec::new().into_iter();
        let next = move |sequence| {
            if page.len() == 0 {
                page = self.page(validator, Sequence(sequence))?.into_iter();
            }
            page.next().ok_or(Fault::Missing)
        };
        Ok(Box::new((from.0..end.0).map(next)))
    }

    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        self.heads()?;
        self.ask(validator, |call| {
            call.send(&ToArchive::FirstHeld(vec![from; validator.as_usize() + 1]))?;
            let FromArchive::FirstHeld(held) = call.receive()? else { return Err(call.unexpected()) };
            held.get(validator.as_usize()).copied().ok_or_else(|| call.unexpected())
        })
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let Some(first) = wanted.first() else { return Ok(Vec::new()) };
        self.heads()?;
        let request = ToArchive::Bodies(wanted.iter().map(|one| one.bundle).collect());
        self.ask(first.validator, |call| {
            call.send(&request)?;
            call.receive_bodies(wanted, |call| receive_body(call, |_| {}))
        })
    }

    fn loss(&self, wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        self.heads()?;
        self.ask(wanted.validator, |call| {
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
