//! Splitting what a payer knows in two: the little that can still change, and the payments that never will.

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Allowance, Offset, PaymentId, Range, RangeSet};

use super::{Line, OldLine};
use crate::turns::seconds_asked;
use crate::{Dossier, OutgoingPayment, PaymentState};

/// What replaces the entries so far, together with the `ended` of every earlier checkpoint.
#[derive(Clone, Debug)]
pub struct Checkpoint {
    /// See [`crate::Payer::restore`].
    pub snapshot: Snapshot,
    /// The payments that have ended for good, and have not been filed yet. A dead one has no dossier.
    pub ended: Vec<(PaymentId, Option<Dossier>, Filed)>,
}

/// All of an [`OutgoingPayment`] that the entry which added it does not say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are that type's fields")]
pub struct Filed {
    pub entry: u64,
    pub state: PaymentState,
    pub proof: Option<u64>,
    pub is_adopted: bool,
}

/// All that a payer knows, but for the payments that have ended for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    /// How many entries led to it.
    pub entries: u64,
    allowance: Option<Allowance>,
    settled: RangeSet,
    released: RangeSet,
    releases: Vec<(u64, Range)>,
    top: Offset,
    is_behind: bool,
    open: Vec<(Offset, PaymentId)>,
    called_off: Vec<PaymentId>,
    void: Vec<(Offset, PaymentId)>,
    payments: Vec<OutgoingPayment>,
    old: OldLine,
}

impl Line {
    pub fn checkpoint(&self) -> Checkpoint {
        let (mut payments, mut ended) = (Vec::new(), Vec::new());
        for held in self.payments.values().filter(|held| !held.is_filed) {
            let OutgoingPayment { id, ref payment, state, entry, proof, is_adopted } = held.outgoing;
            if state.is_open() || self.void.contains(&(payment.terms.range().end, id)) {
                payments.push(held.outgoing);
            } else {
                ended.push((id, held.dossier, Filed { entry, state, proof, is_adopted }));
            }
        }
        payments.sort_by_cached_key(|it| it.entry);
        let snapshot = Snapshot {
            entries: self.entries,
            allowance: self.allowance,
            settled: self.settled.clone(),
            released: self.released.clone(),
            releases: self.releases.clone(),
            top: self.top,
            is_behind: self.is_behind,
            open: self.open.iter().copied().collect(),
            called_off: self.called_off.iter().copied().collect(),
            void: self.void.iter().copied().collect(),
            payments,
            old: self.old.clone(),
        };
        Checkpoint { snapshot, ended }
    }

    pub fn restore(snapshot: Snapshot) -> Self {
        let mut line = Self {
            learned: Default::default(),
            entries: snapshot.entries,
            allowance: snapshot.allowance,
            settled: snapshot.settled,
            released: snapshot.released,
            releases: snapshot.releases,
            top: snapshot.top,
            knocks: (snapshot.payments.iter())
                .filter(|it| {
                    it.state.is_open() && !it.is_inherited() && seconds_asked(&it.payment.terms).is_some()
                })
                .map(|it| (it.payment.terms.range().end, it.id))
                .collect(),
            paid_at: Default::default(),
            is_behind: snapshot.is_behind,
            open: snapshot.open.into_iter().collect(),
            called_off: snapshot.called_off.into_iter().collect(),
            void: snapshot.void.into_iter().collect(),
            payments: Default::default(),
            dossiers: Default::default(),
            old: snapshot.old,
        };
        snapshot.payments.into_iter().for_each(|outgoing| line.hold(outgoing, false));
        line
    }

    pub fn recall(&mut self, outgoing: OutgoingPayment) {
        assert!(outgoing.state.is_settled(), "only what has ended is filed");
        if !self.payments.contains_key(&outgoing.id) {
            self.hold(outgoing, true);
        }
    }

    /// Forgets the filed payments but for these, and returns their memory. All that a snapshot which is `just_filed` leaves out counts as filed.
    pub fn forget_all_but(
        &mut self,
        dossiers: &HashSet<Dossier>,
        ids: &HashSet<PaymentId>,
        just_filed: Option<&Snapshot>,
    ) -> impl Sized + use<> {
        let unwanted = self.payments.extract_if(|id, held| {
            held.is_filed |= just_filed.is_some_and(|snapshot| snapshot.leaves_out(held.outgoing.entry));
            held.is_filed
                && !ids.contains(id)
                && !held.dossier.is_some_and(|dossier| dossiers.contains(&dossier))
        });
        let forgotten = Vec::from_iter(unwanted);
        for (id, held) in &forgotten {
            assert!(held.outgoing.state.is_settled(), "only what has ended is forgotten");
            self.leave(held.dossier, *id);
        }
        forgotten
    }
}

impl Snapshot {
    /// Whether the payment that this entry added had ended for good by then.
    fn leaves_out(&self, entry: u64) -> bool {
        entry < self.entries && self.payments.binary_search_by_key(&entry, |it| it.entry).is_err()
    }
}
