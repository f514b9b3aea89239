//! Turning orders into signed payments. A wallet is only a number until it pays: its key follows from the number.
//!
//! All of an account's payments are signed before any has a receipt, so they are one run, and validators take them in any order.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, MAX_LIFETIME, Network, Offset, Payment, PaymentId, Range, Run,
    Salt, SecretKey, Terms, Timestamp, sample,
};

use super::{Kind, Order, scatter};

/// Enough for every merchant. Deriving a key costs as much as signing.
const REMEMBERED_PAYEES: usize = 1 << 17;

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

/// Signs as every wallet, and as their banks.
#[derive(Clone)]
pub struct Signer {
    network: Arc<Network>,
    banks: Arc<[(BankIndex, SecretKey)]>,
    salt: u64,
    lifetime: Duration,
    payees: HashMap<u64, Account>,
}

impl Signer {
    /// Opens accounts at `banks`, of which there must be one at least. Another `salt` gives other accounts.
    pub fn new(network: Arc<Network>, banks: Vec<(BankIndex, SecretKey)>, salt: u64) -> Self {
        Self { network, banks: banks.into(), salt, lifetime: MAX_LIFETIME, payees: HashMap::default() }
    }

    /// Gives each payment a deadline this long after it is due.
    pub fn within(self, lifetime: Duration) -> Self {
        Self { lifetime, ..self }
    }

    /// Appends the one or two payments of `order`, for a load that begins at `start`.
    pub fn sign(&mut self, order: &Order, start: Timestamp, signed: &mut Vec<Signed>) {
        let Order { row, number, .. } = *order;
        let payee = self.payee(row.payee);
        let (payer, key) = self.wallet(row.payer);
        let bank = &self.bank(row.payer).1;
        // Forgers take turns at the two signatures. Both are well formed, so only the mathematics refuses them.
        let (payer_key, bank_key) = match (row.kind, number % 2) {
            (Kind::Forged, 0) => (&sample::key(self.salt, "forger", number), bank),
            (Kind::Forged, _) => (&key, &key),
            _ => (&key, bank),
        };
        let allowance = Allowance::issue(&self.network, bank_key, &payer, Offset(order.limit));
        for &rival in if row.kind == Kind::DoubleSpend { &[false, true][..] } else { &[false] } {
            let payee = if rival { self.wallet(!row.payee).0 } else { payee };
            let (offset, issued_at) = (Offset(order.offset), start + Duration::from_micros(row.at_us));
            let terms = Terms {
                amount: Amount(row.amount),
                known: Offset(0),
                run: Some(Run(self.unique(!row.payer))),
                salt: Salt(self.unique(number)),
                deadline: issued_at + self.lifetime,
                reference: row.kind.reference(number, rival),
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

    fn payee(&mut self, number: u64) -> Account {
        if let Some(account) = self.payees.get(&number) {
            return *account;
        }
        if self.payees.len() == REMEMBERED_PAYEES {
            self.payees.clear();
        }
        let account = self.wallet(number).0;
        self.payees.insert(number, account);
        account
    }

    fn wallet(&self, number: u64) -> (Account, SecretKey) {
        let key = sample::key(self.salt, "fleet", number);
        (Account { bank: self.bank(number).0, key: key.public() }, key)
    }

    /// The first banks have the most customers.
    fn bank(&self, number: u64) -> &(BankIndex, SecretKey) {
        let fraction = (scatter(!number) >> 11) as f64 / (1u64 << 53) as f64;
        &self.banks[(fraction * fraction * self.banks.len() as f64) as usize]
    }
}
