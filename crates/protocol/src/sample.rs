//! A network whose every secret follows from a seed, for tests, examples and synthetic load.
//! Anyone who knows the seed can sign for everyone, so it must never hold real money.

use crate::{
    Account, Allowance, Amendment, Amount, Ballot, BankIndex, BankInfo, Bundle, Choice, Currency, DeathProof,
    Domain, Endorsement, Format, Grant, Network, NetworkFile, Offset, Part, Payment, Quorum, Range, Receipt,
    Record, Round, Run, SealHash, SealHeader, SecretKey, Sequence, ServiceInfo, SignedAmendment, Stamp,
    Subject, Term, Terms, Timestamp, ValidatorIndex, ValidatorInfo, Vote,
};

/// A network and all its signing keys.
#[derive(Clone, Debug)]
pub struct Sample {
    /// The network. Its addresses lead nowhere.
    pub network: Network,
    /// The validators' signing keys.
    pub validators: Vec<SecretKey>,
    /// The banks' signing keys.
    pub banks: Vec<SecretKey>,
    seed: u64,
}

/// The key that `seed` gives to the `index`th holder of `role`.
pub fn key(seed: u64, role: &str, index: u64) -> SecretKey {
    SecretKey::from_seed(Domain::Account.hash(&("sample", seed, role, index)).0)
}

/// A network file's entry for a stand-in archive, which has only an HTTP server.
pub fn archive_at(http: String) -> ServiceInfo {
    ServiceInfo {
        name: String::new(),
        link_key: SecretKey::generate().public(),
        address: String::new(),
        http,
    }
}

impl Sample {
    /// When sample payments are issued.
    pub const EPOCH: Timestamp = Timestamp(1_800_000_000_000_000);
    /// The limit of every sample allowance.
    pub const LIMIT: Offset = Offset(1_000_000_000);

    /// A network of `validators` with the default fault limits, and three banks.
    pub fn new(seed: u64, validators: usize) -> Self {
        let quorum = Quorum::most_tolerant(validators).expect("a sample has validators");
        let validators: Vec<_> = (0..validators as u64).map(|index| key(seed, "validator", index)).collect();
        let banks: Vec<_> = (0..3).map(|index| key(seed, "bank", index)).collect();
        let validator = |(index, secret): (u64, &SecretKey)| ValidatorInfo {
            name: format!("validator-{index}"),
            key: secret.public(),
            link_key: key(seed, "validator-link", index).public(),
            address: format!("validator-{index}.invalid:7000"),
            http: None,
        };
        let bank = |(index, secret): (u64, &SecretKey)| BankInfo {
            name: format!("bank-{index}"),
            key: secret.public(),
            http: None,
        };
        let file = NetworkFile {
            outflow: None,
            name: format!("sample-{seed}"),
            byzantine: quorum.byzantine(),
            omission: quorum.omission(),
            currency: Currency { code: "EUR".to_owned(), decimals: 2 },
            validators: (0..).zip(&validators).map(validator).collect(),
            banks: (0..).zip(&banks).map(bank).collect(),
            gateways: Vec::new(),
            archives: Vec::new(),
            delivery: Vec::new(),
            closed: false,
            times: crate::Times::default(),
            auditors: Vec::new(),
            amendments: Vec::new(),
        };
        Self { network: Network::new(file).expect("sample keys differ"), validators, banks, seed }
    }

    /// The same network, with so many gateways listed.
    pub fn with_gateways(self, count: u64) -> Self {
        let file = NetworkFile { gateways: self.services("gateway", count), ..self.network.file().clone() };
        Self { network: Network::new(file).expect("gateways do not make a network invalid"), ..self }
    }

    /// The same network, with so many archives listed.
    pub fn with_archives(self, count: u64) -> Self {
        let file = NetworkFile { archives: self.services("archive", count), ..self.network.file().clone() };
        Self { network: Network::new(file).expect("archives do not make a network invalid"), ..self }
    }

    /// The same members, in a network where each bank's customers may pay other banks so much an hour.
    pub fn with_outflow(self, an_hour: u64) -> Self {
        let file = NetworkFile {
            outflow: Some(crate::Outflow::of_each(Amount(an_hour))),
            ..self.network.file().clone()
        };
        Self { network: Network::new(file).expect("the limit is in range"), ..self }
    }

    /// A draft that changes such a limit.
    pub fn outflow_amendment(&self, bank: BankIndex, version: u32, an_hour: Option<u64>) -> Amendment {
        let subject = Subject::Outflow { bank, an_hour: an_hour.map(Amount) };
        Amendment { version, ..Amendment::of_key(&self.network, subject, self.bank_key(bank).public()) }
    }

    /// The same network, closed to strangers.
    pub fn closed(self) -> Self {
        let file = NetworkFile { closed: true, ..self.network.file().clone() };
        Self { network: Network::new(file).expect("any network can be closed"), ..self }
    }

    fn services(&self, role: &str, count: u64) -> Vec<ServiceInfo> {
        let service = |index| ServiceInfo {
            name: format!("{role}-{index}"),
            link_key: key(self.seed, &format!("{role}-link"), index).public(),
            address: format!("{role}-{index}.invalid:7000"),
            http: format!("http://{role}-{index}.invalid"),
        };
        (0..count).map(service).collect()
    }

    /// The link key of a listed archive.
    pub fn archive_key(&self, index: u64) -> SecretKey {
        key(self.seed, "archive-link", index)
    }

    /// The key of the bank at any index, founding or not.
    pub fn bank_key(&self, bank: BankIndex) -> SecretKey {
        key(self.seed, "bank", bank.0.into())
    }

    /// An amendment about that bank.
    pub fn amendment(&self, bank: BankIndex, version: u32, suspended: bool) -> Amendment {
        let (network, key, name) = (self.network.id(), self.bank_key(bank).public(), format!("bank-{bank}"));
        Amendment { network, subject: Subject::Bank(bank), version, suspended, key, name, http: None }
    }

    /// An amendment with a quorum's signatures.
    pub fn signed(&self, amendment: Amendment) -> SignedAmendment {
        let signers = (0..).map(ValidatorIndex).zip(&self.validators).take(self.network.quorum().size());
        SignedAmendment {
            signatures: signers.map(|(index, key)| amendment.sign(&self.network, index, key)).collect(),
            amendment,
        }
    }

    /// Lists an archive at `http`, or else removes it.
    pub fn relisting(&self, archive: u64, version: u32, http: Option<&str>) -> SignedAmendment {
        let subject =
            Subject::Node { role: crate::NodeRole::Archive, address: http.map(|_| "archive:1".into()) };
        let plain = Amendment::of_key(&self.network, subject, self.archive_key(archive).public());
        self.signed(Amendment { version, suspended: http.is_none(), http: http.map(Into::into), ..plain })
    }

    /// The amendment that gives a validator its next key, with every validator's signature, and that key.
    pub fn next_key(&self, validator: ValidatorIndex) -> (SignedAmendment, SecretKey) {
        self.next_key_of(validator, None)
    }

    /// Passes a seat to a new operator of this name.
    pub fn hand_over(&mut self, validator: ValidatorIndex, name: &str) {
        let (signed, new) = self.next_key_of(validator, Some(name));
        self.network.amend(&signed).expect("all have signed");
        self.validators[validator.as_usize()] = new;
    }

    fn next_key_of(&self, validator: ValidatorIndex, name: Option<&str>) -> (SignedAmendment, SecretKey) {
        let term = Term(self.network.terms_of(validator).count() as u16);
        let [new, link] =
            ["key", "link"].map(|kind| key(self.seed, &format!("{kind}-{term}"), validator.0.into()));
        let keys @ [key, link_key] = [new.public(), link.public()];
        let newcomer = name.map(|name| ValidatorInfo {
            name: name.into(),
            key,
            link_key,
            address: format!("{name}.example:7100"),
            http: None,
        });
        let amendment = Amendment::of_next_keys(&self.network, validator, keys, newcomer.as_ref());
        let signers = (0..).map(ValidatorIndex).zip(&self.validators);
        let signatures = signers.map(|(index, key)| amendment.sign(&self.network, index, key)).collect();
        (SignedAmendment { amendment, signatures }, new)
    }

    /// Gives a validator its next key, which retires the others at `from`.
    pub fn change_key(&mut self, validator: ValidatorIndex, from: Timestamp) {
        let (signed, new) = self.next_key(validator);
        self.network.amend(&signed).expect("all have signed");
        let retirement = SignedAmendment::retirement(&self.network, validator, &new, from);
        self.network.amend(&retirement).expect("the new key has signed");
        self.validators[validator.as_usize()] = new;
    }

    /// A payment like [`Self::payment`], but between accounts at any two banks.
    pub fn payment_between(&self, banks: [BankIndex; 2], payer: u64, offset: u64, amount: u64) -> Payment {
        let mut terms = self.terms(payer, payer + 1, offset, amount);
        [terms.payer.bank, terms.payee.bank] = banks;
        terms.allowance =
            Allowance::issue(&self.network, &self.bank_key(banks[0]), &terms.payer, Self::LIMIT);
        terms.sign(&self.network, &self.wallet(payer))
    }

    /// The secret key of a numbered wallet.
    pub fn wallet(&self, number: u64) -> SecretKey {
        key(self.seed, "wallet", number)
    }

    /// The account of a numbered wallet.
    pub fn account(&self, number: u64) -> Account {
        Account {
            bank: BankIndex((number % self.banks.len() as u64) as u16),
            key: self.wallet(number).public(),
        }
    }

    /// Funded terms between two numbered wallets, of a lone payment whose signer knows all below it.
    pub fn terms(&self, payer: u64, payee: u64, offset: u64, amount: u64) -> Terms {
        let account = self.account(payer);
        let allowance =
            Allowance::issue(&self.network, &self.banks[account.bank.as_usize()], &account, Self::LIMIT);
        let start = Range { start: Offset(offset), end: Offset(offset) };
        let terms = Terms::new(&self.network, account, self.account(payee), start, Self::EPOCH, allowance);
        Terms { amount: Amount(amount), ..terms }
    }

    /// [`Self::terms`], signed by the payer.
    pub fn payment(&self, payer: u64, payee: u64, offset: u64, amount: u64) -> Payment {
        self.terms(payer, payee, offset, amount).sign(&self.network, &self.wallet(payer))
    }

    /// A payment of the one run that all such payments share, so that validators take them in any order.
    pub fn run_payment(&self, payer: u64, payee: u64, offset: u64, amount: u64) -> Payment {
        let terms =
            Terms { known: Offset(0), run: Some(Run([1; 16])), ..self.terms(payer, payee, offset, amount) };
        terms.sign(&self.network, &self.wallet(payer))
    }

    /// A bundle whose body spells every payment out, so that it is as large as if they had nothing in common.
    pub fn plain_bundle(&self, payments: &[Payment]) -> Bundle {
        Bundle::decode(&self.network, crate::Body(crate::wire::encode(payments)))
            .expect("callers bound their bundles")
    }

    /// A payment of format 1.
    pub fn old_payment(&self, payer: u64, payee: u64, offset: u64, amount: u64) -> Payment {
        let terms = self.terms(payer, payee, offset, amount);
        let digest = Domain::Allowance.hash(&(self.network.id(), terms.payer, Self::LIMIT));
        let signature = self.banks[terms.payer.bank.as_usize()].sign(Domain::Allowance, &digest);
        let (allowance, deadline) =
            (Grant::up_to(Self::LIMIT).with_signature(signature), Timestamp(u64::MAX));
        let terms = Terms { format: Format::One, known: Offset(0), deadline, allowance, ..terms };
        terms.sign(&self.network, &self.wallet(payer))
    }

    /// The record that follows `previous` in a validator's log.
    pub fn record(
        &self,
        validator: u16,
        previous: Option<&Record>,
        timestamp: Timestamp,
        stamps: Vec<Stamp>,
    ) -> Record {
        let previous = previous.map(|record| record.seal.header);
        let header = SealHeader {
            validator: ValidatorIndex(validator),
            term: Term::FIRST,
            sequence: previous.map_or(Sequence(0), |header| header.sequence.next()),
            timestamp,
            previous: previous.map_or(SealHash::GENESIS, |header| header.hash(&self.network)),
            stamps: SealHeader::stamps_root(&stamps),
            gap: None,
        };
        Record { seal: header.sign(&self.network, &self.validators[usize::from(validator)]), stamps }
    }

    /// A validator's signed vote for `stamp`.
    pub fn vote(&self, validator: u16, sequence: u64, timestamp: Timestamp, stamp: &Stamp) -> Vote {
        let seal = (ValidatorIndex(validator), Sequence(sequence), timestamp);
        Vote::sign(&self.network, &self.validators[usize::from(validator)], seal, stamp)
    }

    /// The votes of `voters` on the payment at `index` of `bundle`, a microsecond apart and a second later in each round. They
    /// say the same of the whole bundle, and a yes is dated as in round 0.
    pub fn part(
        &self,
        bundle: &Bundle,
        index: usize,
        round: Round,
        choice: Choice,
        voters: impl IntoIterator<Item = u16>,
    ) -> Part {
        let vote = |voter| {
            let (mut ballot, first) = (Ballot::new(round), Timestamp(Self::EPOCH.0 + u64::from(voter)));
            match choice {
                Choice::No => (0..bundle.ids().len()).for_each(|index| ballot.say_no(index)),
                Choice::Yes if round == Round::FIRST => {}
                Choice::Yes => ballot.date_yes(0, first),
            }
            let sealed_at = first + std::time::Duration::from_secs(round.0.into());
            self.vote(voter, round.0.into(), sealed_at, &Stamp { bundle: bundle.root(), ballot })
        };
        Part { place: bundle.place(index), votes: voters.into_iter().map(vote).collect() }
    }

    /// The yeses of round 0 of `voters` for the payment at `index` of `bundle`.
    pub fn endorsement(
        &self,
        bundle: &Bundle,
        index: usize,
        voters: impl IntoIterator<Item = u16>,
    ) -> Endorsement {
        let part = self.part(bundle, index, Round::FIRST, Choice::Yes, voters);
        Endorsement { payment: bundle.payments()[index], parts: vec![part] }
    }

    /// A receipt of round 0 with the smallest quorum.
    pub fn receipt(&self, bundle: &Bundle, index: usize) -> Receipt {
        self.receipt_in(bundle, index, Round::FIRST)
    }

    /// A receipt of any round with the smallest quorum.
    pub fn receipt_in(&self, bundle: &Bundle, index: usize, round: Round) -> Receipt {
        let part = self.part(bundle, index, round, Choice::Yes, 0..self.network.quorum().size() as u16);
        Receipt(Endorsement { payment: bundle.payments()[index], parts: vec![part] })
    }

    /// The receipts of a whole bundle, as a gateway sends them.
    pub fn batch(&self, bundle: &Bundle) -> crate::ReceiptBatch {
        Self::batch_of(bundle, self.receipt(bundle, 0).0.parts.remove(0).votes)
    }

    /// The same with these votes.
    pub fn batch_of(bundle: &Bundle, votes: Vec<Vote>) -> crate::ReceiptBatch {
        let places = |index| vec![crate::BatchPlace { certificate: 0, place: bundle.place(index) }];
        let entries = bundle
            .ids()
            .iter()
            .enumerate()
            .map(|(index, &id)| crate::BatchEntry { id, places: places(index) });
        crate::ReceiptBatch {
            certificates: vec![crate::Certificate { bundle: bundle.root(), votes: votes.into() }],
            entries: entries.collect(),
        }
    }

    /// A proof of death with the smallest quorum of noes.
    pub fn death(&self, bundle: &Bundle, index: usize, round: Round) -> DeathProof {
        let part = self.part(bundle, index, round, Choice::No, 0..self.network.quorum().size() as u16);
        DeathProof { payment: bundle.payments()[index], rivals: Vec::new(), noes: vec![part] }
    }
}
