//! A reviewed bundle's open payments, in the form that the [`crate::endings::Proposer`] takes.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use tallyline_protocol::{Bundle, Part, PaymentId, ProposalBuilder, Timestamp, ValidatorSet};

use crate::address::{Address, Bitmap};
use crate::endings::{Open, Rival, Selection, Votes};
use crate::error::{Error, Result};
use crate::known_payment::{KnownPayment, StoredVote};
use crate::query::{Contents, QueryContext};
use crate::tally::HeldBallot;

/// No ballot of round 0 is longer.
const BULKY_BYTES: usize = 512;

/// The votes on a bundle's open payments and on their rivals.
pub(super) struct CaseVotes<'a> {
    pub context: QueryContext<'a>,
    bundle: Address,
    payments: HashMap<PaymentId, Arc<KnownPayment>>,
    /// The ballots that the proposal in the making shows already. `payments` keeps them where they are.
    shown: HashSet<*const HeldBallot>,
}

impl<'a> CaseVotes<'a> {
    pub fn new(context: QueryContext<'a>, bundle: Address) -> Self {
        Self { context, bundle, payments: HashMap::default(), shown: HashSet::default() }
    }

    /// The payment as the logs show it, leaving out those of some validators.
    pub fn open(
        &mut self,
        known: Arc<KnownPayment>,
        rivals: Option<&[Arc<KnownPayment>]>,
        except: ValidatorSet,
    ) -> Open {
        let mut tally = known.logged(except);
        let rival = |rival: &Arc<KnownPayment>| {
            let logged = Rival { id: rival.id, terms: rival.payment.terms, tally: rival.logged(except) };
            tally.add_rival(&logged.tally);
            self.payments.insert(rival.id, rival.clone());
            logged
        };
        let rivals = rivals.map(|rivals| rivals.iter().map(rival).collect());
        let (id, payment, is_confirmed) = (known.id, known.payment, known.is_confirmed(self.context.quorum));
        self.payments.insert(id, known);
        Open { id, payment, tally, rivals, is_confirmed }
    }
}

fn select(
    known: &KnownPayment,
    Selection { round, choice, voters, .. }: Selection,
) -> impl Iterator<Item = StoredVote<'_>> {
    let mut seen = ValidatorSet::default();
    known.votes_in(round, choice).filter(move |stored| {
        !stored.is_imported()
            && voters.contains(stored.ballot.validator)
            && seen.insert(stored.ballot.validator)
    })
}

impl Votes for CaseVotes<'_> {
    type Error = Error;

    fn bundle(&mut self) -> Result<Option<Arc<Bundle>>> {
        let is_logged = !matches!(*self.context.contents(self.bundle)?, Contents::Imported(_));
        let is_sound = is_logged && self.context.tally(self.bundle)?.forged().is_some_and(Bitmap::is_empty);
        is_sound.then(|| self.context.bundle(self.bundle)).transpose()
    }

    fn sealed_at(&self, votes: Selection) -> Vec<Timestamp> {
        select(&self.payments[&votes.id], votes).map(|stored| stored.ballot.timestamp).collect()
    }

    fn bulky(&self, votes: Selection) -> ValidatorSet {
        let ballots = select(&self.payments[&votes.id], votes).map(|stored| stored.ballot);
        ballots
            .filter(|ballot| ballot.weight > 0 || ballot.bytes() > BULKY_BYTES)
            .map(|ballot| ballot.validator)
            .collect()
    }

    fn show(&mut self, votes: Selection, to: &mut ProposalBuilder) -> Result<()> {
        let (known, mut parts) = (&self.payments[&votes.id], Vec::new());
        let selected: Vec<_> = select(known, votes).collect();
        for on_one_copy in selected.chunk_by(|one, other| one.location == other.location) {
            let copy = on_one_copy[0].location;
            let mut part =
                Part { place: self.context.bundle(copy.address())?.place(copy.index()), votes: Vec::new() };
            for &stored in on_one_copy.iter().filter(|stored| self.shown.insert(stored.ballot)) {
                part.votes.extend(self.context.part(stored)?.votes);
            }
            parts.push(part);
        }
        to.show(&self.context.store.network, &known.payment.terms, &parts);
        Ok(())
    }

    fn begin_proposal(&mut self) {
        self.shown.clear();
    }
}
