//! The keys that validators and banks have had after their first.
//!
//! A key is a fact that is only ever added, and it means the same to every part of a process. So all the clones of a network share one
//! keyring: once any of them has been amended, the others check votes by the new key, and dial with the new link key.
//! Term 0 takes no lock, and nor does any validator's key.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use super::{Network, ValidatorInfo, trim_url};
use crate::amendment::{Amendment, SignedAmendment, Subject};
use crate::invalid::Invalid;
use crate::proof_error::ProofError;
use crate::signature::PublicKey;
use crate::topic::Topic;
use crate::units::{BankIndex, Term, Timestamp, ValidatorIndex};
use crate::validator_set::ValidatorSet;

type Learner = Arc<dyn Fn(&Network) + Send + Sync>;

pub(super) struct Keyring {
    /// Each validator's term 1, which leads to its later ones.
    validators: Box<[OnceLock<Box<LaterTerm>>]>,
    has_retirements: OnceLock<()>,
    banks: Mutex<BTreeMap<(BankIndex, Term), PublicKey>>,
    /// The amendments that brought these keys, in an order in which they can be checked.
    amendments: Mutex<Vec<SignedAmendment>>,
    misses: AtomicU64,
    learner: Mutex<Option<Learner>>,
}

struct LaterTerm {
    info: ValidatorInfo,
    /// Whether a new operator took the seat with these keys.
    is_handover: bool,
    /// The earlier keys gave no yes to a payment that was issued at this time or later.
    from: OnceLock<Timestamp>,
    next: OnceLock<Box<LaterTerm>>,
}

/// One operator's time in a seat, which may span several terms.
#[derive(Clone, Copy, Debug)]
pub struct Tenure<'a> {
    /// The term in which it began.
    pub first_term: Term,
    /// The operator with the keys of that term.
    pub first: &'a ValidatorInfo,
    /// The operator with its newest keys.
    pub newest: &'a ValidatorInfo,
    /// Whether the seat has passed to another since.
    pub has_ended: bool,
}

impl Keyring {
    pub(super) fn new(validators: usize) -> Self {
        let (has_retirements, banks, amendments, misses, learner) = Default::default();
        Self {
            validators: (0..validators).map(|_| OnceLock::new()).collect(),
            has_retirements,
            banks,
            amendments,
            misses,
            learner,
        }
    }

    /// From term 1 on.
    #[inline]
    fn later_terms(&self, validator: ValidatorIndex) -> impl Iterator<Item = &LaterTerm> {
        let first = self.validators.get(validator.as_usize()).and_then(OnceLock::get);
        std::iter::successors(first, |term| term.next.get()).map(|term| &**term)
    }
}

impl std::fmt::Debug for Keyring {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Keyring")
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

impl Network {
    /// One validator with its newest keys, if the index is in range.
    pub fn validator(&self, index: ValidatorIndex) -> Option<&ValidatorInfo> {
        self.terms_of(index).last()
    }

    /// Every validator with its newest keys, and its index.
    pub fn validators(&self) -> impl Iterator<Item = (ValidatorIndex, &ValidatorInfo)> {
        (0..).map(ValidatorIndex).map_while(|index| Some((index, self.validator(index)?)))
    }

    /// A validator with each of the keys that it has had, from term 0 on.
    #[inline]
    pub fn terms_of(&self, index: ValidatorIndex) -> impl Iterator<Item = &ValidatorInfo> {
        let later = self.keyring.later_terms(index).map(|term| &term.info);
        self.file.validators.get(index.as_usize()).into_iter().chain(later)
    }

    /// The term in which a validator signs with `key`.
    pub fn term_of(&self, index: ValidatorIndex, key: &PublicKey) -> Option<Term> {
        self.terms_of(index).position(|info| info.key == *key).map(|term| Term(term as u16))
    }

    /// Who held a seat in `term`, if that term is known.
    pub fn tenure(&self, index: ValidatorIndex, term: Term) -> Option<Tenure<'_>> {
        self.terms_of(index).nth(term.0.into())?;
        let begin = |first_term, first| Tenure { first_term, first, newest: first, has_ended: false };
        let mut tenure = begin(Term::FIRST, &self.file.validators[index.as_usize()]);
        for (later, number) in self.keyring.later_terms(index).zip(1..=u16::MAX) {
            match later.is_handover {
                true if number > term.0 => return Some(Tenure { has_ended: true, ..tenure }),
                true => tenure = begin(Term(number), &later.info),
                false => tenure.newest = &later.info,
            }
        }
        Some(tenure)
    }

    /// The seat for which `key` has signed in any term, and who held it then.
    pub fn tenure_of(&self, key: &PublicKey) -> Option<(ValidatorIndex, Tenure<'_>)> {
        self.validators().find_map(|(index, _)| Some((index, self.tenure(index, self.term_of(index, key)?)?)))
    }

    /// A test of whether the present holder of a seat has left it. A link to one that has must end, even if the other side keeps it open.
    pub fn departure_from(&self, index: ValidatorIndex) -> impl Fn() -> bool + Send + Sync + use<> {
        let (keyring, known) = (self.keyring.clone(), self.keyring.later_terms(index).count());
        move || keyring.later_terms(index).skip(known).any(|it| it.is_handover)
    }

    /// Whether a validator has had this link key, and has a newer one.
    pub fn is_retired_link_key(&self, link_key: &PublicKey) -> bool {
        let had = |index| self.terms_of(index).any(|info| info.link_key == *link_key);
        self.validators().any(|(index, newest)| newest.link_key != *link_key && had(index))
    }

    /// The key with which a validator signs in `term`.
    #[inline]
    pub fn validator_key(&self, index: ValidatorIndex, term: Term) -> Result<PublicKey, ProofError> {
        let first = self.file.validators.get(index.as_usize()).ok_or(ProofError::UnknownValidator(index))?;
        if term.is_first() {
            return Ok(first.key);
        }
        let key = self.terms_of(index).nth(term.0.into()).map(|info| info.key);
        key.ok_or_else(|| self.missed(ProofError::UnknownTerm(index)))
    }

    /// Whether any validator's key is known to be retired.
    #[inline]
    pub fn has_retirements(&self) -> bool {
        self.keyring.has_retirements.get().is_some()
    }

    /// Refuses the yeses for a payment of this date if more than β of them are by keys that were retired by then.
    ///
    /// No honest validator gives such a yes, so this never refuses a proof while at most β lie, and whoever builds one need not know
    /// of it. But however many retired keys leak, they add no more to a new payment's receipt than β liars could.
    #[inline]
    pub fn check_retirements(
        &self,
        issued_at: Timestamp,
        yeses: impl Iterator<Item = (ValidatorIndex, Term)>,
    ) -> Result<(), ProofError> {
        if !self.has_retirements() {
            return Ok(());
        }
        let is_retired = |&(validator, term): &(ValidatorIndex, Term)| {
            let mut successors = self.keyring.later_terms(validator).skip(term.0.into());
            successors.any(|later| later.from.get().is_some_and(|&from| from <= issued_at))
        };
        let retired: ValidatorSet = yeses.filter(is_retired).map(|(validator, _)| validator).collect();
        if retired.len() > self.quorum.byzantine() { Err(ProofError::RetiredKeys) } else { Ok(()) }
    }

    /// The key with which a bank signs in `term`.
    #[inline]
    pub fn bank_key(&self, bank: BankIndex, term: Term) -> Result<PublicKey, Invalid> {
        let first = self.bank(bank).ok_or(Invalid::UnknownBank)?;
        if term.is_first() {
            return Ok(first.key);
        }
        let key = lock(&self.keyring.banks).get(&(bank, term)).copied();
        key.ok_or_else(|| self.missed(Invalid::UnknownTerm))
    }

    /// Every key that a bank has had, by rising term.
    pub fn keys_of_bank(&self, bank: BankIndex) -> Vec<(Term, PublicKey)> {
        let (first, all) = (self.bank(bank).map(|info| (Term::FIRST, info.key)), lock(&self.keyring.banks));
        let later = all.range((bank, Term::FIRST)..=(bank, Term(u16::MAX)));
        first.into_iter().chain(later.map(|(&(_, term), &key)| (term, key))).collect()
    }

    /// The term in which a bank signs with `key`. An abandoned draft that is completed may give it an earlier one too.
    pub fn term_of_bank(&self, bank: BankIndex, key: &PublicKey) -> Option<Term> {
        self.keys_of_bank(bank).into_iter().filter_map(|(term, own)| (own == *key).then_some(term)).max()
    }

    /// How many amendments of this clone give a bank a new key.
    pub fn later_bank_keys(&self) -> usize {
        self.positions.range(Topic::BankKey(BankIndex(0), Term::FIRST)..).count()
    }

    /// The last time at which a bank's key of `term` funds a payment or signs a valid pass, by this clone's own amendments.
    #[inline]
    pub fn end_of_bank_key(&self, bank: BankIndex, term: Term) -> Timestamp {
        let keys = self.positions.range(Topic::BankKey(bank, term)..=Topic::BankKey(bank, Term(u16::MAX)));
        let end = |(_, &position): (_, &usize)| match self.file.amendments[position].amendment.subject {
            Subject::BankKey { term: later, old_until, .. } if later > term => Some(old_until),
            _ => None,
        };
        keys.filter_map(end).min().unwrap_or(Timestamp(u64::MAX))
    }

    /// Every listed node's key, and every key that a validator or a bank has ever had.
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        let validators = self.validators().flat_map(|(index, _)| self.terms_of(index));
        (validators.flat_map(|it| [it.key, it.link_key]))
            .chain(self.file.nodes().map(|(_, &link_key)| link_key))
            .chain(self.banks().flat_map(|(bank, _)| self.keys_of_bank(bank)).map(|(_, key)| key))
    }

    /// Has `learner` called, in place of any earlier one, whenever a clone is asked for a key that it lacks. Anyone can cause that, so
    /// it must return at once.
    pub fn on_unknown_term(&self, learner: impl Fn(&Network) + Send + Sync + 'static) {
        *lock(&self.keyring.learner) = Some(Arc::new(learner));
    }

    /// How often any clone has been asked for a key that it lacked.
    pub fn key_misses(&self) -> u64 {
        self.keyring.misses.load(Relaxed)
    }

    /// How many amendments about keys the clones have taken between them.
    pub fn key_amendment_count(&self) -> usize {
        lock(&self.keyring.amendments).len()
    }

    /// The amendments about keys that only other clones have taken, in an order in which they can be checked.
    pub fn key_amendments_of_others(&self) -> Vec<SignedAmendment> {
        let is_lacking = |it: &&SignedAmendment| self.amendment(it.amendment.topic()).is_none();
        lock(&self.keyring.amendments).iter().filter(is_lacking).cloned().collect()
    }

    #[cold]
    fn missed<E>(&self, error: E) -> E {
        self.keyring.misses.fetch_add(1, Relaxed);
        let learner = lock(&self.keyring.learner).clone();
        learner.inspect(|learner| learner(self));
        error
    }

    /// Takes what an amendment that has been checked says about keys.
    pub(super) fn add_keys(&self, signed: &SignedAmendment) {
        let Keyring { validators, has_retirements, banks, amendments, .. } = &*self.keyring;
        let (Amendment { subject, key, name, http, .. }, mut amendments) =
            (&signed.amendment, lock(amendments));
        if amendments.iter().all(|it| it.amendment.topic() != signed.amendment.topic()) {
            amendments.push(signed.clone());
        }
        let later =
            |validator, term: u16| self.keyring.later_terms(validator).nth(term.checked_sub(1)?.into());
        match *subject {
            Subject::ValidatorKey { validator, term, link_key, ref address } => {
                let before =
                    self.terms_of(validator).nth(usize::from(term.0) - 1).expect("that key has signed it");
                let (mut info, is_handover) =
                    (ValidatorInfo { key: *key, link_key, ..before.clone() }, address.is_some());
                if let Some(address) = address {
                    info.name.clone_from(name);
                    // A network that is [for a validator](Network::for_a_validator) learns no address either.
                    if !before.address.is_empty() {
                        (info.address, info.http) = (address.clone(), http.clone());
                        info.http.iter_mut().for_each(trim_url);
                    }
                }
                let place =
                    later(validator, term.0 - 1).map_or(&validators[validator.as_usize()], |it| &it.next);
                place.get_or_init(|| {
                    Box::new(LaterTerm { info, is_handover, from: OnceLock::new(), next: OnceLock::new() })
                });
            }
            Subject::Retirement { validator, term, from } => {
                later(validator, term.0).expect("that key has signed it").from.get_or_init(|| from);
                has_retirements.get_or_init(|| ());
            }
            Subject::BankKey { bank, term, .. } => _ = lock(banks).entry((bank, term)).or_insert(*key),
            Subject::Bank(_) | Subject::Node { .. } | Subject::Outflow { .. } => {}
        }
    }
}
