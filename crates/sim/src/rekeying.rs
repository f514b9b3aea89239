//! Keys that change during a run.
//!
//! Each honest validator takes a new key whenever it starts, and signs its whole log with that. All machines share one keyring, so
//! nobody is late to hear of such a key. A bank's new key does reach each machine at a time of its own, and a thief goes on using the old.

use std::sync::Mutex;

use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{Amendment, BankIndex, Grant, Subject, Term, Terms, Timestamp, ValidatorIndex};
use tallyline_validator::rules::Identity;

use crate::amending::Amending;
use crate::scenario::Scenario;
use crate::setting::WARM_UP;
use crate::traffic::{Kind, Planned};

/// No other payment of a run is from this bank.
const BANK: BankIndex = BankIndex(3);

pub(crate) struct Rekeying {
    newest: Mutex<Sample>,
    old_until: Timestamp,
}

impl Scenario {
    /// The same, while validators and a bank change their keys.
    pub fn with_new_keys(mut self) -> Self {
        let Self { dice, sample, setting, payments, .. } = &mut self;
        let (network, span) = (&sample.network, setting.heals_at - WARM_UP);
        let (old, new, old_until) =
            (sample.bank_key(BANK), key(0, "new", 0), Sample::EPOCH + WARM_UP + dice.up_to(span));
        let subject = Subject::BankKey { bank: BANK, term: Term(1), replaces: Term::FIRST, old_until };
        let amendments =
            [sample.amendment(BANK, 1, false), Amendment::of_key(network, subject, new.public())];
        let cases = [
            (&new, 1, Kind::Amended),
            (&old, 0, Kind::Doubtful),
            (&old, 1, Kind::Refused),
            (&new, 2, Kind::Refused),
        ];
        for (payer, (signer, term, kind)) in (100..112).zip(cases.into_iter().cycle()) {
            let due = WARM_UP + dice.up_to(span);
            let mut terms = sample.terms(payer, payer + 1, 0, 1).dated(Sample::EPOCH + due);
            terms.payer.bank = BANK;
            terms.allowance =
                Grant { term: Term(term), ..Grant::up_to(Sample::LIMIT) }.sign(network, signer, &terms.payer);
            let payment = terms.sign(network, &sample.wallet(payer));
            payments.push(Planned {
                due,
                kind,
                id: payment.id(network),
                payment,
                by_rogue: dice.percent(40),
            });
        }
        payments.sort_by_key(|planned| planned.due);
        let amending = Amending::of(dice, sample, setting, amendments.map(|it| sample.signed(it)).into());
        Self {
            amending,
            rekeying: Some(Rekeying { newest: Mutex::new(self.sample.clone()), old_until }),
            ..self
        }
    }

    /// Who a validator is, from this start to the next.
    pub(crate) fn identity_at_start(&self, index: ValidatorIndex) -> Identity {
        let first =
            Identity::new(self.network.clone(), index, self.sample.validators[index.as_usize()].clone());
        let Some(rekeying) = &self.rekeying else { return first };
        let mut newest = rekeying.newest.lock().expect("a run has one thread");
        // A twin may go on with the old key, so none is retired within the run.
        newest.change_key(index, Timestamp(1 << 52));
        Identity { key: newest.validators[index.as_usize()].clone(), ..first }
    }

    /// Whether the key of a payment's allowance is out of use at this time.
    pub(crate) fn has_ended_key(&self, terms: &Terms, at: Timestamp) -> bool {
        self.rekeying.as_ref().is_some_and(|it| {
            terms.payer.bank == BANK && terms.allowance.term.is_first() && at > it.old_until
        })
    }
}
