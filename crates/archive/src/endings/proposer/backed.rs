//! The payments of one account for which a yes has been proposed in one round.

use tallyline_protocol::{Claim, PaymentId};

use crate::endings::hull::{BLOCK, Hull, are_rivals};

#[derive(Debug, Default)]
pub(super) struct Backed {
    payments: Vec<(PaymentId, Claim)>,
    /// One for each block of them.
    hulls: Vec<Hull>,
}

impl Backed {
    pub fn push(&mut self, id: PaymentId, claim: Claim) {
        match self.hulls.get_mut(self.payments.len() / BLOCK) {
            Some(hull) => hull.widen(&claim),
            None => self.hulls.push(Hull::of(claim)),
        }
        self.payments.push((id, claim));
    }

    pub fn has_rival(&self, id: PaymentId, claim: &Claim) -> bool {
        let near = self.payments.chunks(BLOCK).zip(&self.hulls).filter(|(_, hull)| hull.may_rival(claim));
        near.flat_map(|(block, _)| block).any(|other| are_rivals(&other.1, claim) && other.0 != id)
    }

    /// Also sorts what is left, which keeps the hulls narrow.
    pub fn retain(&mut self, is_kept: impl Fn(&PaymentId) -> bool) {
        let mut all = std::mem::take(self).payments;
        all.sort_by_key(|(_, claim)| claim.range.end);
        all.into_iter().filter(|(id, _)| is_kept(id)).for_each(|(id, claim)| self.push(id, claim));
    }

    pub fn is_empty(&self) -> bool {
        self.payments.is_empty()
    }
}
