//! An archive, as the source of every validator's log.

use std::sync::OnceLock;

use parking_lot::Mutex;
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{Body, BundleRoot, LossNotice, Record, Seal, Sequence, ServiceInfo, ValidatorIndex};
use tokio::runtime::Handle;

use super::call::{Call, reuse};
use crate::cut::after;
use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

/// The validators' logs share this many links.
const LINKS: usize = 8;

/// One archive, as it was when it was first asked.
pub struct Archive<'a> {
    info: &'a ServiceInfo,
    runtime: Handle,
    heads: OnceLock<Result<Vec<Option<Seal>>, Fault>>,
    calls: [Mutex<Option<Call>>; LINKS],
}

impl<'a> Archive<'a> {
    /// Connects only when it is needed. `runtime` must have worker threads.
    pub fn new(info: &'a ServiceInfo, runtime: Handle) -> Self {
        Self { info, runtime, heads: OnceLock::new(), calls: Default::default() }
    }

    /// Asked once, so that an archive which is down costs one timeout, and all logs end at about one moment.
    fn heads(&self) -> Result<&[Option<Seal>], Fault> {
        let exchange = |call: &mut Call| {
            call.send(&ToArchive::Heads)?;
            if let FromArchive::Heads(heads) = call.receive()? { Ok(heads) } else { Err(call.unexpected()) }
        };
        self.heads.get_or_init(|| self.ask(ValidatorIndex(0), exchange)).as_deref().map_err(Fault::clone)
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
        let open = || Call::open(&self.runtime, name, address, link_key);
        reuse(&mut self.calls[about.as_usize() % LINKS].lock(), open, exchange)
    }
}

impl Source for Archive<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let end = after(self.heads()?.get(validator.as_usize()).and_then(Option::as_ref));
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
