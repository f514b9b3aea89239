//! Filling the holes for which a validator refuses a stuck payment. The rule and its budgets are the reader's [`Refill`].

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{Account, Bundle, BundleRoot, Range, Timestamp, ValidatorIndex};
use tallyline_reader::{Refill, Refills};

use super::{Resend, Writer};
use crate::address::Spot;
use crate::disk::{Direction, account_tag};
use crate::error::Result;
use crate::query::Inquiry;

/// Re-sent payments whose payers are remembered: twice what can wait to be sent.
const MAX_SENT: usize = 1 << 18;
/// For each validator. One that is dropped comes again with the next re-send.
const MAX_REFUSALS: usize = 64;

#[derive(Default)]
pub(super) struct Holes {
    payers: BTreeMap<BundleRoot, Vec<Account>>,
    sent_order: VecDeque<BundleRoot>,
    sent: usize,
    refusals: BTreeMap<ValidatorIndex, BTreeMap<Account, Vec<Range>>>,
    /// The validators in `refusals`. They take turns, so that a liar holds up nobody.
    turns: VecDeque<ValidatorIndex>,
    refills: Refills,
}

impl Holes {
    /// A bundle of stuck payments is about to be sent.
    pub fn handle_resend(&mut self, bundle: &Bundle) {
        let payers = bundle.payments().iter().map(|payment| payment.terms.payer).collect();
        if self.payers.insert(bundle.root(), payers).is_none() {
            self.sent += bundle.ids().len();
            self.sent_order.push_back(bundle.root());
        }
        while let Some(oldest) = self.sent_order.pop_front_if(|_| self.sent > MAX_SENT) {
            self.sent -= self.payers.remove(&oldest).map_or(0, |payers| payers.len());
        }
    }

    pub fn handle_answer(&mut self, validator: ValidatorIndex, answer: &Answer) {
        let Some(payers) = self.payers.get(&answer.bundle) else { return };
        for (position, refusal) in &answer.refusals {
            if let (Some(payer), Refusal::TooManyHoles(holes)) = (payers.get(usize::from(*position)), refusal)
            {
                let refusals = self.refusals.entry(validator).or_default();
                self.turns.extend(refusals.is_empty().then_some(validator));
                if refusals.len() < MAX_REFUSALS {
                    refusals.insert(*payer, Refill::holes(holes).to_vec());
                }
            }
        }
    }

    fn poll_refusal(&mut self) -> Option<(ValidatorIndex, Account, Vec<Range>)> {
        let validator = self.turns.pop_front()?;
        let refusals = self.refusals.get_mut(&validator).expect("only a refusal earns a turn");
        let (payer, holes) = refusals.pop_first().expect("only a refusal earns a turn");
        self.turns.extend((!refusals.is_empty()).then_some(validator));
        Some((validator, payer, holes))
    }
}

impl Writer {
    /// The confirmed payments in the next holes that a validator has named, and may have filled.
    pub(super) fn poll_refill(&mut self, now: Duration) -> Result<Option<Resend>> {
        while let Some((validator, payer, holes)) = self.holes.poll_refusal() {
            let Some(mut refill) = self.holes.refills.begin(validator, Timestamp::ZERO + now) else {
                continue;
            };
            gather(&mut Inquiry::new(&self.holdings), &payer, &holes, &mut refill)?;
            if let Some(bundle) = refill.finish(&self.holdings.network) {
                return Ok(Some(Resend { bundle: Arc::new(bundle), validators: [validator].into() }));
            }
        }
        Ok(None)
    }
}

fn gather(inquiry: &mut Inquiry, payer: &Account, holes: &[Range], refill: &mut Refill) -> Result<()> {
    let tag = account_tag(payer);
    for hole in holes {
        // Here even an empty hole costs a read of the disk.
        if !refill.look() {
            break;
        }
        let ends = [tag, hole.start.0.saturating_add(1), 0]..=[tag, hole.end.0, u64::MAX];
        let rows = inquiry.holdings.index.outgoing.scan(ends, Direction::Ascending, refill.looks_left())?;
        for spot in rows.into_iter().map(|([.., spot], _)| Spot(spot)) {
            let size = inquiry.holdings.index.tally(spot.address(), |tally| tally.size())?;
            if !(refill.look() && refill.decode(spot.address().0, || size)) {
                return Ok(());
            }
            let copy = inquiry.payment(spot)?;
            if copy.terms.payer != *payer {
                continue;
            }
            // This copy may be a liar's, with the right terms and a wrong signature.
            let dossier = inquiry.dossier(copy.id(&inquiry.holdings.network))?;
            if let Some(dossier) = dossier.filter(|dossier| dossier.is_confirmed(inquiry.quorum)) {
                refill.add(dossier.payment);
            }
        }
    }
    Ok(())
}
