//! Which points of an account's line are spent or released, with a proof for each.

use tallyline_api::archive::Settled;
use tallyline_api::text::Base64;
use tallyline_protocol::{
    Account, Choice, Fate, Format, Kind, MAX_RELEASE_PAYMENTS, Offset, ProofFile, Release, ReleaseProof,
    Round, ValidatorSet, released,
};

use super::QueryContext;
use crate::address::Address;
use crate::disk::{Entry, account_tag, line_tag};
use crate::error::{Error, Result};
use crate::known_payment::{Judgement, KnownPayment};

/// A page ends at whichever of these it reaches first. Each page costs a new phone a round trip.
const PAGE_PROOFS: usize = 1024;
const PAGE_BYTES: usize = 1 << 20;

/// What settles a point.
enum Ground {
    Confirmed(Box<KnownPayment>),
    Voids(Vec<(KnownPayment, Judgement)>),
    HandedIn(ReleaseProof),
}

impl QueryContext<'_> {
    /// Proofs for the points from `from` on, up to the first that has none.
    pub fn settled(&mut self, payer: &Account, from: Offset) -> Result<Settled> {
        let (mut page, mut bytes) = (Settled { proofs: Vec::new(), to: from.0, more: true }, 0);
        while page.proofs.len() < PAGE_PROOFS && bytes < PAGE_BYTES {
            let Some((ground, end)) = self.ground(payer, Offset(page.to))? else {
                return Ok(Settled { more: false, ..page });
            };
            let network = &self.store.network;
            let file = |proof| Base64(ProofFile::Release(proof).encode(network));
            let proof = match ground {
                Ground::Confirmed(known) => self.receipt(&known)?,
                Ground::Voids(voids) => {
                    let voids = voids.iter().map(|(known, judged)| self.void_votes(known, judged));
                    file(ReleaseProof { voids: voids.collect::<Result<_>>()? })
                }
                Ground::HandedIn(proof) => file(proof),
            };
            (page.to, bytes) = (end.0, bytes + proof.0.len());
            page.proofs.push(proof);
        }
        Ok(page)
    }

    /// The receipts of what the account paid to others under format 1, from the point `from` of that line on.
    pub fn old_receipts(&mut self, payer: &Account, from: Offset) -> Result<Settled> {
        let (mut page, mut bytes) = (Settled { proofs: Vec::new(), to: from.0, more: true }, 0);
        let (index, tag) = (&self.store.index, line_tag(payer, Format::One));
        let above = [tag, from.0.saturating_add(1), 0]..=[tag, u64::MAX, u64::MAX];
        for (count, row) in index.outgoing.walk(above).enumerate() {
            let ([_, end, _], listed) = row?;
            // The next page starts above `to`, so this one has every payment that ends there.
            if end > page.to && (count >= PAGE_PROOFS || bytes >= PAGE_BYTES) {
                return Ok(page);
            }
            page.to = end;
            if let Some(known) = self.find_at(listed.location)?
                && (known.payment.terms.payer == *payer && !known.payment.terms.is_self_payment())
                && known.is_confirmed(self.quorum)
            {
                let proof = self.receipt(&known)?;
                bytes += proof.0.len();
                page.proofs.push(proof);
            }
        }
        Ok(Settled { more: false, ..page })
    }

    /// The first point after `point` that its receipt or release does not settle, if it has one.
    pub(super) fn settled_past(&mut self, payer: &Account, point: Offset) -> Result<Option<Offset>> {
        Ok(self.ground(payer, point)?.map(|(_, end)| end))
    }

    /// Whether the archive can prove, with few proofs, all that `release` does.
    pub fn holds(&mut self, release: &Release) -> Result<bool> {
        let mut proofs = 0..2 * MAX_RELEASE_PAYMENTS;
        for range in release.points().ranges() {
            let mut point = range.start;
            while point < range.end {
                let Some(((_, end), _)) = self.ground(&release.account(), point)?.zip(proofs.next()) else {
                    return Ok(false);
                };
                point = end;
            }
        }
        Ok(true)
    }

    /// What settles `point`, and the first point after it that this does not settle.
    fn ground(&mut self, payer: &Account, point: Offset) -> Result<Option<(Ground, Offset)>> {
        let Some(lowest_end) = point.0.checked_add(1) else { return Ok(None) };
        let (index, tag) = (&self.store.index, account_tag(payer));
        let above = [tag, lowest_end, 0]..=[tag, u64::MAX, u64::MAX];
        let mut rows = 0..self.max_rows;
        for row in index.releases.walk(above.clone()) {
            let (([_, end, address], start), _) = (row?, rows.next().ok_or(Error::LongSearch)?);
            if start <= point {
                let Entry::Release(proof, _) = self.store.journal.read(Address(address))? else {
                    return Err(Error::DamagedIndex);
                };
                if proof.voids.iter().all(|void| void.endorsement.payment.terms.payer == *payer) {
                    self.read_up_to = self.read_up_to.max(Address(address.saturating_add(1)));
                    return Ok(Some((Ground::HandedIn(proof.into_owned()), Offset(end))));
                }
            }
        }
        let yeses = |known: &KnownPayment| known.tally.voters(Round::FIRST, Choice::Yes);
        let (mut voids, mut voters) = (Vec::new(), ValidatorSet::default());
        for row in index.outgoing.walk(above) {
            let (([_, end, _], listed), _) = (row?, rows.next().ok_or(Error::LongSearch)?);
            let claim = listed.claim(end);
            if point < claim.range.start {
                continue;
            }
            let Some(known) = self.find_at(listed.location)?.filter(|it| it.payment.terms.payer == *payer)
            else {
                continue;
            };
            if known.is_confirmed(self.quorum) {
                return Ok(Some((Ground::Confirmed(Box::new(known)), Offset(end))));
            }
            if (yeses(&known) - voters).is_empty() {
                continue;
            }
            let is_cancel = claim.kind == Kind::Cancel;
            let judged =
                if is_cancel { Judgement::of(self, &known, Vec::new()) } else { self.judge(&known)? };
            if is_cancel || judged.fate == Fate::Dead {
                voters |= yeses(&known);
                voids.push((known, judged));
                let points =
                    released(self.quorum, voids.iter().map(|(it, _)| (it.payment.terms.range(), yeses(it))));
                if let Some(range) =
                    points.ranges().iter().find(|range| (range.start..range.end).contains(&point))
                {
                    return Ok(Some((Ground::Voids(voids), range.end)));
                }
            }
        }
        Ok(None)
    }
}
