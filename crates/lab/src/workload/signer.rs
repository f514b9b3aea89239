//! Turning orders into signed payments. A wallet is only a number until it pays: its key follows from the number.
//!
//! All of an account's payments are signed before any has a receipt, so they are one run, and validators take them in any order.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_passes::Passes;
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, Generation, Grant, Network, Offset, Payment, PaymentId,
    PaymentRequest, Range, Reference, Run, Salt, SecretKey, Terms, Timestamp, sample,
};

use super::{Kind, Order, scatter};

/// Enough for every merchant. Deriving a key costs as much as signing.
const REMEMBERED_PAYEES: usize = 1 << 17;
/// In the whole scheme, all payments but one in so many answer a request.
const UNREQUESTED_ONE_IN: u64 = 10;
/// What each account has spent before, and how long its requests last, if the load is [like phones'](Signer::like_phones).
const SPENT_BEFORE: u64 = 1_000_000;
const REQUEST_LIFETIME: Duration = Duration::from_secs(900);
/// How the references begin of payments that are no part of the load, as when a merchant spends its takings.
pub const ONWARD: &[u8] = b"takings";

/// A payment that is ready to send.
#[derive(Clone, Copy, Debug)]
pub struct Signed {
    /// The payment.
    pub payment: Payment,
    /// Its id.
    pub id: PaymentId,
    /// Its payer's number.
    pub payer: u64,
    /// How many rows that payer had before it.
    pub earlier: u64,
    /// The kind of row that it came from.
    pub kind: Kind,
    /// Whether it is the second payment of a double spend.
    pub rival: bool,
    /// The gateway that the row names.
    pub gateway: Option<usize>,
}

impl Signed {
    /// When it is to be sent.
    pub fn due(&self) -> Timestamp {
        self.payment.terms.issued_at
    }
}

/// Signs as every wallet, and unless the whole scheme runs, as their banks.
#[derive(Clone)]
pub struct Signer {
    network: Arc<Network>,
    banks: Arc<[(BankIndex, SecretKey)]>,
    salt: u64,
    lifetime: Duration,
    /// Each with the secret of its requests.
    payees: HashMap<u64, (Account, [u8; 32])>,
    /// In the whole scheme, what real banks have given each payer.
    allowances: Option<Arc<HashMap<u64, Allowance>>>,
    /// See [`Self::like_phones`].
    renewal: Option<u64>,
}

impl Signer {
    /// Opens accounts at `banks`, of which there must be one at least. Another `salt` gives other accounts.
    pub fn new(network: Arc<Network>, banks: Vec<(BankIndex, SecretKey)>, salt: u64) -> Self {
        Self {
            lifetime: network.longest_deadline(),
            network,
            banks: banks.into(),
            salt,
            payees: HashMap::default(),
            allowances: None,
            renewal: None,
        }
    }

    /// Gives each payment a deadline this long after it is due.
    pub fn within(self, lifetime: Duration) -> Self {
        Self { lifetime, ..self }
    }

    /// Signs what the product's wallets would on an old network: lone payments above a floor, mostly for requests, of which one in
    /// `renewal` brings a new allowance. Validators must then get each payer's payments in order.
    pub fn like_phones(self, renewal: u64) -> Self {
        Self { renewal: Some(renewal), ..self.within(REQUEST_LIFETIME) }
    }

    /// What the wallets show on a closed network. They share a bank's pass, since no bank need have opened their accounts.
    pub fn passes(&self) -> Passes {
        let (bank, key) = &self.banks[0];
        Passes::of_bank(self.network.clone(), *bank, key.clone())
    }

    /// Opens accounts at only the first `count` of its banks.
    pub fn keep_banks(&mut self, count: usize) {
        self.banks = self.banks[..count].into();
    }

    /// From now on pays under these allowances, and mostly in answer to requests.
    pub fn join_scheme(&mut self, allowances: HashMap<u64, Allowance>) {
        self.allowances = Some(Arc::new(allowances));
    }

    /// A merchant's payment of its takings. It is in the run of the merchant's other payments, and so no rival of theirs.
    pub fn sign_onward(
        &self,
        merchant: u64,
        payee: Account,
        range: Range,
        allowance: Allowance,
        now: Timestamp,
    ) -> Payment {
        let (payer, key) = self.wallet(merchant);
        let terms = Terms {
            known: Offset(0),
            run: Some(Run(self.unique(!merchant))),
            reference: Reference::new(ONWARD).expect("a word fits"),
            ..Terms::new(&self.network, payer, payee, range, now, allowance)
        };
        terms.sign(&self.network, &key)
    }

    /// Appends the one or two payments of `order`, for a load that begins at `start`.
    pub fn sign(&mut self, order: &Order, start: Timestamp, signed: &mut Vec<Signed>) {
        let Order { row, number, .. } = *order;
        let (payee, request_secret) = self.payee(row.payee);
        let (payer, key) = self.wallet(row.payer);
        let bank = &self.bank(row.payer).1;
        // Forgers take turns at the two signatures. Both are well formed, so only the mathematics refuses them.
        let (payer_key, bank_key) = match (row.kind, number % 2) {
            (Kind::Forged, 0) => (&sample::key(self.salt, "forger", number), bank),
            (Kind::Forged, _) => (&key, &key),
            _ => (&key, bank),
        };
        let from_bank = self.allowances.as_ref().and_then(|allowances| allowances.get(&row.payer));
        let offset = Offset(order.offset + self.renewal.map_or(0, |_| SPENT_BEFORE));
        let allowance = match (from_bank, self.renewal) {
            (Some(allowance), _) if bank_key.public() == bank.public() => *allowance,
            (_, Some(renewal)) => {
                let renewals = (order.earlier + scatter(row.payer) % renewal) / renewal;
                let limit = Offset((2 + renewals) * SPENT_BEFORE * renewal.min(100));
                let grant =
                    Grant { floor: Offset(SPENT_BEFORE), generation: Generation(1), ..Grant::up_to(limit) };
                grant.sign(&self.network, bank_key, &payer)
            }
            _ => Allowance::issue(&self.network, bank_key, &payer, Offset(order.limit)),
        };
        let is_requested = (from_bank.is_some() || self.renewal.is_some()) && number % UNREQUESTED_ONE_IN > 0;
        for &rival in if row.kind == Kind::DoubleSpend { &[false, true][..] } else { &[false] } {
            let payee = if rival { self.wallet(row.rivals_payee()).0 } else { payee };
            let issued_at = start + Duration::from_micros(row.at_us);
            let deadline = issued_at + self.lifetime;
            let reference = if is_requested && !rival {
                let (label, lifetime_s) = (row.kind.label(number), self.lifetime.as_secs() as u32 + 1);
                let request = PaymentRequest::new(
                    &request_secret,
                    payee,
                    Amount(row.amount),
                    &label,
                    deadline,
                    lifetime_s,
                );
                request.expect("it has a label, an amount and a lifetime").reference
            } else {
                row.kind.reference(number, rival)
            };
            let terms = Terms {
                amount: Amount(row.amount),
                known: self.renewal.map_or(Offset(0), |_| offset),
                run: self.renewal.is_none().then(|| Run(self.unique(!row.payer))),
                salt: Salt(self.unique(number)),
                deadline,
                reference,
                ..Terms::new(
                    &self.network,
                    payer,
                    payee,
                    Range { start: offset, end: offset },
                    issued_at,
                    allowance,
                )
            };
            let (payment, id) = (terms.sign(&self.network, payer_key), terms.id(&self.network));
            signed.push(Signed {
                payment,
                id,
                payer: row.payer,
                earlier: order.earlier,
                kind: row.kind,
                rival,
                gateway: row.gateway,
            });
        }
    }

    /// Sixteen bytes that look random, and are the same whenever a load is signed again.
    fn unique(&self, number: u64) -> [u8; 16] {
        (u128::from(scatter(number)) << 64 | u128::from(scatter(number ^ self.salt))).to_le_bytes()
    }

    fn payee(&mut self, number: u64) -> (Account, [u8; 32]) {
        if let Some(payee) = self.payees.get(&number) {
            return *payee;
        }
        if self.payees.len() == REMEMBERED_PAYEES {
            self.payees.clear();
        }
        let (account, key) = self.wallet(number);
        *self.payees.entry(number).or_insert((account, PaymentRequest::secret(&key)))
    }

    /// The account and the key that a number stands for.
    pub fn wallet(&self, number: u64) -> (Account, SecretKey) {
        let key = sample::key(self.salt, "fleet", number);
        (Account { bank: self.bank(number).0, key: key.public() }, key)
    }

    /// The first banks have the most customers.
    fn bank(&self, number: u64) -> &(BankIndex, SecretKey) {
        let fraction = (scatter(!number) >> 11) as f64 / (1u64 << 53) as f64;
        &self.banks[(fraction * fraction * self.banks.len() as f64) as usize]
    }
}
