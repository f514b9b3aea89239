//! Making the bank's payments, and remembering which are on their way.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use sha2::{Digest, Sha256};
use tallyline_payer::Now;
use tallyline_protocol::{
    Account, Allowance, Grant, Network, Offset, PaymentId, PublicKey, REVOKING_FROM, Range, Salt, SecretKey,
    Terms, Timestamp,
};

use super::{Action, Calendar};
use crate::books::Standing;

#[derive(Clone, Debug)]
pub(super) struct Outbox {
    pub calendar: Calendar,
    pub actions: VecDeque<Action>,
    pub network: Arc<Network>,
    key: SecretKey,
    /// The payments that are being sent, each with its payer and the steady time since when.
    sent: BTreeMap<PaymentId, (PublicKey, Timestamp)>,
    random: ([u8; 32], u64),
}

impl Outbox {
    pub fn new(network: Arc<Network>, key: SecretKey) -> Self {
        let (calendar, actions, sent, random) = Default::default();
        Self { calendar, actions, network, key, sent, random }
    }

    pub fn stir(&mut self, fresh: [u8; 32]) {
        self.random.0 = fresh;
    }

    pub fn draw<const N: usize>(&mut self) -> [u8; N] {
        self.random.1 += 1;
        let hash =
            Sha256::new().chain_update(self.random.0).chain_update(self.random.1.to_le_bytes()).finalize();
        *hash.first_chunk().expect("a hash is long enough")
    }

    /// An allowance under which the bank itself spends from an account, up to `limit`.
    pub fn allowance(&self, account: &Account, standing: &Standing, limit: Offset) -> Allowance {
        let (floor, signer) = (standing.floor.min(standing.known()), Some(self.key.public()));
        let term = self.network.term_of_bank(account.bank, &self.key.public()).unwrap_or_default();
        let generation = standing.signing_generation();
        let grant = Grant { floor, signer, term, generation, ..Grant::up_to(limit) };
        grant.sign(&self.network, &self.key, account)
    }

    /// The terms of a cancel of `range`. Any other payment differs only in its payee, reference and run.
    pub fn terms(
        &mut self,
        now: Now,
        account: Account,
        known: Offset,
        range: Range,
        allowance: Allowance,
    ) -> Terms {
        let plain = Terms::new(&self.network, account, account, range, self.calendar.date(now), allowance);
        Terms { known, salt: Salt(self.draw()), ..plain }
    }

    pub fn send(&mut self, now: Now, terms: Terms) -> PaymentId {
        assert_eq!(terms.check(&self.network), Ok(()), "the bank's own payments are valid");
        let id = terms.id(&self.network);
        self.sent.insert(id, (terms.payer.key, now.steady));
        self.actions.push_back(Action::Send(Box::new(terms)));
        id
    }

    /// A point that no revoking cancel has. It is above the `end` of the highest, so the next can join it.
    pub fn fresh_point(&mut self, end: Option<Offset>) -> Offset {
        let random = u64::from_le_bytes(self.draw());
        Offset(end.map_or(REVOKING_FROM.0 + (random >> 2), |end| end.0 + (random >> 40)))
    }

    /// Sends a revoking cancel: one whose yes shows a validator the account's generation and floor. Its point is beyond
    /// any holder's limit, so only the bank can take it.
    pub fn revoke(&mut self, now: Now, account: Account, standing: &Standing, start: Offset) -> PaymentId {
        let allowance = self.allowance(&account, standing, start);
        let terms =
            self.terms(now, account, standing.known(), Range { start, end: Offset(start.0 + 1) }, allowance);
        self.send(now, terms)
    }

    pub fn payer_of(&self, id: &PaymentId) -> Option<PublicKey> {
        self.sent.get(id).map(|&(payer, _)| payer)
    }

    /// Stops sending a payment, and returns its payer and since when it was being sent, if it was.
    pub fn withdraw(&mut self, id: PaymentId) -> Option<(PublicKey, Timestamp)> {
        self.sent.remove(&id).inspect(|_| self.actions.push_back(Action::Withdraw(id)))
    }
}
