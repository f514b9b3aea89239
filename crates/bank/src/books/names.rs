//! How the names of deposits and withdrawals look.
//!
//! An older release kept only a name's hash in the books, so its look is taken from the journal. If the journal has lost that record,
//! the name is *unspelled* until something else shows it. Any new name for the same account and amount could then be its look-alike.

use std::collections::BTreeMap;

use tallyline_protocol::{Amount, PaymentId, PublicKey, Reference};

use super::{Books, Fact, Key, Made, Movement, Rows};
use crate::Result;

const UNSPELLED: &str = "unspelled";

/// Each such name by its account, its amount and its hash, with the payment that had it. A deposit of format 1 had none.
pub(super) type Unspelled = BTreeMap<(PublicKey, Amount, [u8; 16]), Option<PaymentId>>;

impl<R: Rows> Books<R> {
    /// Whether one has a name that a person could take for this one.
    pub fn has_look_alike(&self, account: &PublicKey, movement: Movement, name: &str) -> Result<bool> {
        let key =
            Key::appearance(account, movement, &Reference::new(name.as_bytes()).expect("a name is short"));
        Ok(self.rows.get(&key)?.is_some())
    }

    /// Whether an account has moved this amount under a name that is unspelled.
    pub fn has_unspelled(&self, account: &PublicKey, amount: Amount) -> bool {
        self.unspelled.range((*account, amount, [0; _])..=(*account, amount, [0xff; _])).next().is_some()
    }

    /// The payment of each unspelled name.
    pub(crate) fn unspelled(&self) -> Vec<Option<PaymentId>> {
        self.unspelled.values().copied().collect()
    }

    /// Whether [`Self::handle_unspelled`] has ever been called.
    pub(crate) fn knows_its_unspelled(&self) -> Result<bool> {
        Ok(self.rows.get(&Key::note(UNSPELLED))?.is_some())
    }

    /// These rows have names that are in no record which the journal can read.
    pub(crate) fn handle_unspelled(&mut self, rows: impl IntoIterator<Item = (Key, Made)>) {
        for (key, Made { amount, payment }) in rows {
            let (account, hash) = key.account_and_hash();
            self.unspelled.insert((account, amount, hash), payment.map(|(id, _)| id));
        }
        self.save_unspelled();
    }

    /// Takes each of these names that is an unspelled one. Its hash shows that, so they may come from anyone.
    pub(crate) fn handle_spellings(&mut self, names: &[(PublicKey, Amount, Reference)]) {
        let before = self.unspelled.len();
        for &(account, amount, name) in names {
            for movement in [Movement::Deposit, Movement::Withdrawal] {
                let (_, hash) = Key::named(&account, movement, name.as_bytes()).account_and_hash();
                if self.unspelled.remove(&(account, amount, hash)).is_some() {
                    self.note_look(&account, movement, &name);
                }
            }
        }
        if self.unspelled.len() < before {
            self.save_unspelled();
        }
    }

    /// The deposit or withdrawal that a fact makes, if any.
    pub(crate) fn movement_in(&self, fact: &Fact) -> Option<(PublicKey, Movement, Reference, Amount)> {
        match fact {
            Fact::DepositedBefore(account, name, amount) => {
                Some((*account, Movement::Deposit, Reference::new(name.as_bytes())?, *amount))
            }
            Fact::Confirmed(it) if it.payer == self.treasury && !it.payee.is_the_banks() => {
                Some((it.payee.key, Movement::Deposit, it.reference, it.range.amount()))
            }
            Fact::Confirmed(it)
                if it.by_bank && it.payee == self.treasury && it.payer.bank == it.payee.bank =>
            {
                Some((it.payer.key, Movement::Withdrawal, it.reference, it.range.amount()))
            }
            _ => None,
        }
    }

    pub(super) fn note_look(&mut self, account: &PublicKey, movement: Movement, name: &Reference) {
        self.write(Key::appearance(account, movement, name), &());
    }

    fn save_unspelled(&mut self) {
        self.rows.set(Key::note(UNSPELLED), Some(&tallyline_protocol::wire::encode(&self.unspelled)));
    }
}

pub(super) fn saved_unspelled(rows: &impl Rows) -> Result<Unspelled> {
    rows.get(&Key::note(UNSPELLED))?.map_or(Ok(Unspelled::new()), |row| super::decode(&row))
}
