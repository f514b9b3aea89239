//! Which amendments take effect, and what a network makes of them.

use std::collections::{BTreeMap, BTreeSet};

use super::{BankInfo, MAX_BANKS, Network, ValidatorInfo, trim_url};
use crate::amendment::{
    Amendment, AmendmentError, BankRefusal, NodeRole, SignedAmendment, Subject, ValidatorSignature,
};
use crate::hash::{Digest, Domain};
use crate::outflow::Outflow;
use crate::signature::{PublicKey, SecretKey, SignatureCheck};
use crate::topic::Topic;
use crate::units::{BankIndex, Term, Timestamp, ValidatorIndex};

impl Network {
    /// The newest amendment that is known of a topic.
    pub fn amendment(&self, topic: impl Into<Topic>) -> Option<&SignedAmendment> {
        self.positions.get(&topic.into()).map(|&position| &self.file.amendments[position])
    }

    /// This very amendment with its signatures, if it is its topic's newest.
    pub fn in_effect(&self, amendment: &Amendment) -> Option<&SignedAmendment> {
        self.amendment(amendment.topic()).filter(|it| it.amendment == *amendment)
    }

    /// The newest amendment of each topic, in an order in which they can be checked.
    pub fn amendments(&self) -> &[SignedAmendment] {
        &self.file.amendments
    }

    /// The version of a topic's newest amendment, or 0.
    pub fn version_of(&self, topic: impl Into<Topic>) -> u32 {
        self.amendment(topic).map_or(0, |signed| signed.amendment.version)
    }

    /// The version of each topic's newest amendment.
    pub fn versions(&self) -> Vec<(Topic, u32)> {
        self.amendments().iter().map(|it| (it.amendment.topic(), it.amendment.version)).collect()
    }

    /// The amendments that whoever has these `versions` lacks, in an order in which they can be checked.
    pub fn amendments_beyond(&self, versions: Vec<(Topic, u32)>) -> impl Iterator<Item = &SignedAmendment> {
        let theirs = BTreeMap::from_iter(versions);
        self.amendments()
            .iter()
            .filter(move |it| theirs.get(&it.amendment.topic()) < Some(&it.amendment.version))
    }

    /// Whether a bank's newest amendment suspends it.
    pub fn is_suspended(&self, bank: BankIndex) -> bool {
        self.amendment(bank).is_some_and(|signed| signed.amendment.suspended)
    }

    /// The banks that have this key, in any term. There can be several, since an abandoned draft can be completed until it lapses.
    pub fn indexes_of(&self, key: &PublicKey) -> Vec<BankIndex> {
        self.banks().map(|(bank, _)| bank).filter(|&bank| self.term_of_bank(bank, key).is_some()).collect()
    }

    /// The only one of these, or else the only one that is not suspended, as that of an abandoned draft always is.
    pub fn index_in_use(&self, indexes: &[BankIndex]) -> Option<BankIndex> {
        let mut fit = indexes.iter().filter(|&&index| indexes.len() == 1 || !self.is_suspended(index));
        fit.next().copied().filter(|_| fit.next().is_none())
    }

    /// Whether validators stamp payments from the first bank's accounts to the second's, as far as is known here.
    pub fn clears(&self, payer: BankIndex, payee: BankIndex) -> Result<(), BankRefusal> {
        if self.bank(payer).is_none() || self.bank(payee).is_none() {
            Err(BankRefusal::UnknownBank)
        } else if payer != payee && self.is_suspended(payer) {
            Err(BankRefusal::Suspended)
        } else {
            Ok(())
        }
    }

    /// How many signatures an amendment needs.
    pub fn signatures_needed(&self, amendment: &Amendment) -> usize {
        if let Subject::Retirement { .. } = amendment.subject { 1 } else { self.quorum.size() }
    }

    /// Checks that an amendment has the signatures that it needs, and returns whether it is newer than what is known.
    pub fn is_superseded_by(&self, signed: &SignedAmendment) -> Result<bool, AmendmentError> {
        self.check_signatures(signed)?;
        let (has, needs) = (signed.signatures.len() as u16, self.signatures_needed(&signed.amendment) as u16);
        if has < needs {
            return Err(AmendmentError::TooFewSignatures { has, needs });
        }
        Ok(signed.amendment.version > self.version_of(signed.amendment.topic()))
    }

    /// Checks an amendment and takes it in. Returns whether it was newer than what was known.
    pub fn amend(&mut self, signed: &SignedAmendment) -> Result<bool, AmendmentError> {
        if !self.is_superseded_by(signed)? {
            return Ok(false);
        }
        // The new amendment goes last in the file, since it may be signed by keys that came after the amendment that it replaces.
        let (amendment, topic) = (&signed.amendment, signed.amendment.topic());
        if let Some(replaced) = self.positions.remove(&topic) {
            self.file.amendments.remove(replaced);
            self.positions.values_mut().filter(|it| **it > replaced).for_each(|it| *it -= 1);
        }
        self.positions.insert(topic, self.file.amendments.len());
        self.file.amendments.push(signed.clone());
        match amendment.subject {
            Subject::Bank(bank) if !self.is_founder(bank) => {
                let Amendment { key, name, mut http, .. } = amendment.clone();
                http.iter_mut().for_each(trim_url);
                self.added.insert(bank, BankInfo { name, key, http });
            }
            Subject::Node { role, ref address } => self.list_node(role, address.as_deref(), amendment),
            _ => self.add_keys(signed),
        }
        Ok(true)
    }

    /// Checks an amendment and whatever signatures it has so far. One about a validator must have that validator's from the start.
    pub fn check_signatures(&self, signed: &SignedAmendment) -> Result<(), AmendmentError> {
        self.check_amendment(&signed.amendment)?;
        let (digest, mut seen, mut checks) = (signed.amendment.digest(), BTreeSet::new(), Vec::new());
        for signed_by in &signed.signatures {
            checks.push(self.signature_check(signed_by, Domain::Amendment, digest)?);
            if !seen.insert(signed_by.validator) {
                return Err(AmendmentError::RepeatedValidator(signed_by.validator));
            }
        }
        if let Some(&position) = SignatureCheck::failures(&checks).first() {
            return Err(AmendmentError::BadSignature(signed.signatures[position].validator));
        }
        // The validator's own current key must have signed, so that no number of retired keys can take its seat.
        let holder = match signed.amendment.subject {
            Subject::ValidatorKey { validator, term, .. } => (validator, Term(term.0 - 1)),
            Subject::Retirement { validator, term, .. } => (validator, term),
            _ => return Ok(()),
        };
        let has_signed = signed.signatures.iter().any(|it| (it.validator, it.term) == holder);
        has_signed.then_some(()).ok_or(AmendmentError::NotByHolder(holder.0))
    }

    pub(crate) fn signature_check(
        &self,
        &ValidatorSignature { validator, term, signature }: &ValidatorSignature,
        domain: Domain,
        digest: Digest,
    ) -> Result<SignatureCheck, AmendmentError> {
        self.validator(validator).ok_or(AmendmentError::UnknownValidator(validator))?;
        let key = self.terms_of(validator).nth(term.0.into()).ok_or(AmendmentError::UnknownTerm)?.key;
        Ok(SignatureCheck { key, domain, digest, signature })
    }

    pub(crate) fn check_amendment(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        let key = amendment.key;
        require(amendment.network == self.id, AmendmentError::WrongNetwork)?;
        require(self.is_well_formed(amendment), AmendmentError::Malformed)?;
        require(!key.has_small_order(), AmendmentError::WeakKey)?;
        match amendment.subject {
            Subject::Bank(bank) | Subject::Outflow { bank, .. } => require(
                self.bank(bank).is_none_or(|known| known.key == key),
                AmendmentError::AnotherKey(bank),
            ),
            Subject::BankKey { bank, term, replaces, .. } => {
                let keys = self.keys_of_bank(bank);
                // The bank's first key need not be known yet. The amendment that added the bank may have been replaced by a newer
                // version, which comes later in the file.
                require(
                    replaces.is_first() || keys.iter().any(|it| it.0 == replaces),
                    AmendmentError::UnknownTerm,
                )?;
                require(keys.iter().all(|it| it.0 != term || it.1 == key), AmendmentError::KeyTaken)
            }
            Subject::ValidatorKey { validator, term, link_key, .. } => {
                require(!link_key.has_small_order(), AmendmentError::WeakKey)?;
                let mut terms = self.terms_of(validator).skip(usize::from(term.0) - 1);
                require(terms.next().is_some(), AmendmentError::UnknownTerm)?;
                require(
                    terms.next().is_none_or(|it| (it.key, it.link_key) == (key, link_key)),
                    AmendmentError::KeyTaken,
                )
            }
            Subject::Retirement { validator, term, .. } => {
                let known = self.terms_of(validator).nth(term.0.into()).ok_or(AmendmentError::UnknownTerm)?;
                require(known.key == key, AmendmentError::KeyTaken)
            }
            // A node may not have a founding key, since a network file in which a key appeared twice would not open.
            Subject::Node { .. } => {
                let validators = self.file.validators.iter().flat_map(|it| [it.key, it.link_key]);
                let mut founding = validators.chain(self.file.banks.iter().map(|it| it.key));
                require(founding.all(|it| it != key), AmendmentError::KeyTaken)
            }
        }
    }

    fn is_well_formed(&self, Amendment { subject, version, suspended, name, http, .. }: &Amendment) -> bool {
        let is_short = |text: &String| text.len() <= Amendment::MAX_TEXT_BYTES;
        let is_final = *version == 1 && !suspended;
        let is_plain = is_final && name.is_empty() && http.is_none();
        let is_later_term = |validator: &ValidatorIndex, term: &Term| {
            validator.as_usize() < self.quorum.validators() && !term.is_first()
        };
        let is_bare = !suspended && name.is_empty() && http.is_none();
        // Every client must be able to hold the time in JSON and in TOML.
        if let Subject::BankKey { old_until: time, .. } | Subject::Retirement { from: time, .. } = subject
            && time.0 >> 53 > 0
        {
            return false;
        }
        let fits_subject = match subject {
            Subject::Bank(bank) => bank.as_usize() < MAX_BANKS,
            Subject::BankKey { bank, term, replaces, .. } => {
                is_plain && bank.as_usize() < MAX_BANKS && replaces < term
            }
            Subject::ValidatorKey { validator, term, address: Some(address), .. } => {
                let is_named = !name.is_empty() && !address.is_empty() && is_short(address);
                is_final && is_named && is_later_term(validator, term)
            }
            Subject::ValidatorKey { validator, term, .. } | Subject::Retirement { validator, term, .. } => {
                is_plain && is_later_term(validator, term)
            }
            Subject::Node { role, address } => {
                address.is_some() == (!suspended && matches!(role, NodeRole::Gateway | NodeRole::Archive))
                    && http.is_some() == (!suspended && *role != NodeRole::Auditor)
                    && address.iter().all(is_short)
            }
            Subject::Outflow { bank, an_hour } => {
                is_bare && bank.as_usize() < MAX_BANKS && an_hour.is_none_or(Outflow::is_a_limit)
            }
        };
        fits_subject && *version > 0 && is_short(name) && http.iter().all(is_short)
    }
}

impl Amendment {
    /// An amendment whose subject is a change of keys, and which therefore needs no other field.
    pub fn of_key(network: &Network, subject: Subject, key: PublicKey) -> Self {
        Self {
            network: network.id(),
            subject,
            version: 1,
            suspended: false,
            key,
            name: String::new(),
            http: None,
        }
    }

    /// The amendment that gives a validator its next keys, and with a `newcomer` also that one's name and addresses.
    pub fn of_next_keys(
        network: &Network,
        validator: ValidatorIndex,
        [key, link_key]: [PublicKey; 2],
        newcomer: Option<&ValidatorInfo>,
    ) -> Self {
        let term = Term(network.terms_of(validator).count() as u16);
        let address = newcomer.map(|it| it.address.clone());
        let (name, http) = newcomer.map(|it| (it.name.clone(), it.http.clone())).unwrap_or_default();
        let subject = Subject::ValidatorKey { validator, term, link_key, address };
        Self { name, http, ..Self::of_key(network, subject, key) }
    }

    /// Signs it as it is, in the term of `key`. An honest validator first has [`Drafts::record`](crate::Drafts::record) witnessed.
    pub fn sign(&self, network: &Network, validator: ValidatorIndex, key: &SecretKey) -> ValidatorSignature {
        ValidatorSignature {
            validator,
            term: network.term_of(validator, &key.public()).unwrap_or_default(),
            signature: key.sign(Domain::Amendment, &self.digest()),
        }
    }
}

impl SignedAmendment {
    /// A validator's word, by its new `key`, that its earlier ones gave no yes to a payment that was issued at `from` or later.
    pub fn retirement(
        network: &Network,
        validator: ValidatorIndex,
        key: &SecretKey,
        from: Timestamp,
    ) -> Self {
        let term = network.term_of(validator, &key.public()).unwrap_or_default();
        let amendment =
            Amendment::of_key(network, Subject::Retirement { validator, term, from }, key.public());
        Self { signatures: vec![amendment.sign(network, validator, key)], amendment }
    }
}
