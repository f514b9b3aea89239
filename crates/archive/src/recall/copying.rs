//! Copying from another archive the votes that no validator's log need show.
//!
//! Those are in the receipts and releases that it has imported, which are copied for as long as both run. Its evidence comes
//! with them, and so do the votes that may yet become evidence. At the start it is also asked about each payment that is
//! nearly confirmed here.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tallyline_protocol::wire::{FromArchive, MAX_RECEIPT_REQUESTS, ToArchive};
use tallyline_protocol::{
    Endorsement, Evidence, PaymentId, ProofFile, Receipt, Seal, SecretKey, ServiceInfo,
};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::cursor::Cursor;
use crate::frontend::Frontend;
use crate::known_payment::Origin;
use crate::peer::{Peer, wrong_answer};
use crate::query::QueryContext;
use crate::writer::Input;

pub(super) const POLL: Duration = Duration::from_millis(250);

/// The other archive's failure, or this one's. Either way the copying is tried again.
pub(super) type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// How the copying from one archive stands.
#[derive(Clone, Copy, Default)]
pub(super) struct Report {
    pub has_given_receipts: bool,
    /// Whether this archive also holds every log as far as the other did when it was first reached, and knows of any fork between them.
    pub is_copied: bool,
    /// Whether an attempt has failed since it last gave a page of its receipts.
    pub has_failed: bool,
}

pub(super) struct Copier<'a> {
    pub frontend: &'a Frontend,
    pub identity: &'a SecretKey,
    pub info: &'a ServiceInfo,
    pub report: &'a Cell<Report>,
}

impl Copier<'_> {
    /// `open` are the payments to ask about first. It never returns.
    pub async fn run(self, mut open: Vec<PaymentId>) {
        loop {
            let Err(error) = self.session(&mut open).await;
            tracing::debug!(archive = self.info.name, %error, "cannot copy from another archive");
            self.report.update(|report| Report { has_failed: true, ..report });
            sleep(POLL).await;
        }
    }

    /// For an archive that has been removed, which takes receipts until it learns of that. It is told nothing, and waited for by
    /// nothing. This never returns.
    pub async fn drain(self) {
        let copy = async || self.copy_imported(&mut Peer::connect(self.info, self.identity).await?).await;
        let began = Instant::now();
        loop {
            _ = copy().await;
            // Most likely it is soon gone for good.
            sleep(POLL + began.elapsed() / 10).await;
        }
    }

    async fn session(&self, open: &mut Vec<PaymentId>) -> Result<std::convert::Infallible> {
        let (store, mut peer) = (&self.frontend.store, Peer::connect(self.info, self.identity).await?);
        let FromArchive::Heads(heads) = peer.ask(&ToArchive::Heads).await? else { Err(wrong_answer())? };
        loop {
            self.copy_imported(&mut peer).await?;
            self.ask_about(&mut peer, open).await?;
            self.report.update(|report| Report { has_given_receipts: true, ..report });
            let lacks = |head: &Seal| store.summary.read().lacks(head);
            if !self.report.get().is_copied && !heads.iter().flatten().any(lacks) {
                let forks = heads.iter().flatten().filter_map(|&head| store.fork_with(head).transpose());
                self.keep(Vec::new(), forks.collect::<std::result::Result<_, _>>()?).await?;
                self.report.update(|report| Report { is_copied: true, ..report });
            }
            sleep(POLL).await;
        }
    }

    /// Reads on until it has all the receipts that the other had imported when this was called. More may keep coming.
    async fn copy_imported(&self, peer: &mut Peer) -> Result<()> {
        let saved =
            self.frontend.store.summary.read().copied.get(&self.info.name).cloned().unwrap_or_default();
        let Some(mut cursor) = self.copy_page(peer, saved).await? else { return Ok(()) };
        let end = self.end_of(peer).await?;
        while !end.is_some_and(|end| cursor.reaches(end)) {
            let Some(next) = self.copy_page(peer, cursor.to_string()).await? else { break };
            cursor = next;
        }
        _ = self.frontend.writer.send(Input::Copied(self.info.name.clone(), cursor.to_string()));
        Ok(())
    }

    /// Returns the cursor after the page, unless the page is empty.
    async fn copy_page(&self, peer: &mut Peer, from: String) -> Result<Option<Cursor>> {
        let answer = peer.ask(&ToArchive::Imported(from.clone())).await?;
        let FromArchive::Imported { receipts, awaited, evidence, proofs, cursor } = answer else {
            Err(wrong_answer())?
        };
        let next = cursor.parse::<Cursor>()?;
        self.report.update(|report| Report { has_failed: false, ..report });
        if next == from.parse().unwrap_or_default() {
            return Ok(None);
        }
        self.import(receipts).await?;
        self.import_releases(proofs).await?;
        self.keep(awaited, evidence).await?;
        Ok(Some(next))
    }

    /// Where the other's journal ends, if it says. An archive of an earlier release hangs up instead, and is called again.
    async fn end_of(&self, peer: &mut Peer) -> Result<Option<Cursor>> {
        if let Ok(FromArchive::End(cursor)) = peer.ask(&ToArchive::End).await {
            return Ok(Some(cursor.parse()?));
        }
        *peer = Peer::connect(self.info, self.identity).await?;
        Ok(None)
    }

    /// Takes each payment off the list once it is confirmed here, or the other archive has no receipt for it.
    async fn ask_about(&self, peer: &mut Peer, open: &mut Vec<PaymentId>) -> Result<()> {
        while !open.is_empty() {
            let rest = open.len().saturating_sub(MAX_RECEIPT_REQUESTS);
            let asked = self.unconfirmed(&open[rest..])?;
            let answer = peer.ask(&ToArchive::Receipts(asked.clone())).await?;
            let FromArchive::Receipts(receipts, _) = answer else { Err(wrong_answer())? };
            let mut left = Vec::new();
            if !receipts.is_empty() {
                self.import(receipts).await?;
                left = self.unconfirmed(&asked)?;
                if left.len() == asked.len() {
                    Err(wrong_answer())?;
                }
            }
            open.splice(rest.., left);
        }
        Ok(())
    }

    async fn import(&self, receipts: Vec<Receipt>) -> Result<()> {
        let network = &self.frontend.store.network;
        for receipt in receipts {
            if self.lacks(&receipt)? {
                receipt.verify(network)?;
                let (reply, written) = oneshot::channel();
                _ = self.frontend.writer.send(Input::CopiedReceipt(Box::new(receipt), reply));
                written.await?;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn import_releases(&self, proofs: Vec<ProofFile>) -> Result<()> {
        let store = &self.frontend.store;
        for proof in proofs {
            let ProofFile::Release(proof) = proof else { Err(wrong_answer())? };
            let release = proof.verify(&store.network)?;
            if !QueryContext::new(store).holds(&release)? {
                let (reply, written) = oneshot::channel();
                _ = self.frontend.writer.send(Input::Release(Box::new((proof, release)), reply));
                written.await?;
            }
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    async fn keep(&self, awaited: Vec<Endorsement>, mut evidence: Vec<Evidence>) -> Result<()> {
        let store = &self.frontend.store;
        evidence.retain(|it| !store.summary.read().has_evidence(it.accused(), it.kind()));
        if awaited.is_empty() && evidence.is_empty() {
            return Ok(());
        }
        // Take awaited votes only for confirmed payments. Otherwise a lying validator and a lying archive could fill the journal
        // with votes for payments of their own making.
        let ids: Vec<_> = awaited.iter().map(|votes| votes.payment.id(&store.network)).collect();
        if !self.unconfirmed(&ids)?.is_empty()
            || awaited.iter().any(|votes| votes.verify(&store.network).is_err())
            || evidence.iter().any(|evidence| evidence.verify(&store.network).is_err())
        {
            Err(wrong_answer())?;
        }
        let (reply, written) = oneshot::channel();
        _ = self.frontend.writer.send(Input::Findings(awaited, evidence, reply));
        Ok(written.await?)
    }

    fn lacks(&self, receipt: &Receipt) -> Result<bool> {
        let mut context = QueryContext::new(&self.frontend.store);
        let known = context.find(receipt.payment().id(&self.frontend.store.network))?;
        Ok(known
            .is_none_or(|known| known.is_advanced_by(&self.frontend.store.network, receipt, Origin::Archive)))
    }

    fn unconfirmed(&self, ids: &[PaymentId]) -> Result<Vec<PaymentId>> {
        let (mut context, mut unconfirmed) = (QueryContext::new(&self.frontend.store), Vec::new());
        for &id in ids {
            if !context.find(id)?.is_some_and(|known| known.is_confirmed(context.quorum)) {
                unconfirmed.push(id);
            }
        }
        Ok(unconfirmed)
    }
}
