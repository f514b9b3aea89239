//! Statements: what each bank owes the others, over the payments that no earlier statement holds.
//!
//! A statement's inputs are its cut and its receipts. All else is computed, so to recheck one is to draw it
//! up again, which [`Books`](crate::Books) do. Here is the format, and what can be checked without the log.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Amount, BankIndex, Confirmation, Digest, Domain, Network, PaymentId, Receipt, Signature, Term, Timestamp,
    wire,
};

use crate::cut::Cut;
use crate::error::Error;

/// One link in a chain of statements. It promises nothing until it is rechecked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Statement {
    /// Its place in the chain, from zero.
    pub number: u64,
    /// The hash of what the banks agreed on, which is the cut-off or else the cut, and of all that follows from it. Two banks that
    /// have the same have settled the same payments in every statement so far.
    pub hash: Digest,
    /// The hash of the statement before it.
    pub previous: Option<Digest>,
    /// How many payments it holds.
    pub payments: u64,
    /// The hash of their ids, ascending.
    pub payments_digest: Digest,
    /// By bank, up to the last that is a founder or has dealings in it. The net positions sum to zero.
    pub positions: Vec<Position>,
    /// The cut-off that chose its cut, if one did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<Timestamp>,
    /// Its heads extend the predecessor's, or stay put. It has every hole so far, and only the loss notices that are new.
    pub cut: Cut,
    /// For the payments that it holds and its cut does not confirm, by id.
    pub receipts: Vec<Receipt>,
}

/// One bank's dealings with all the others. Payments within the bank do not count.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Position {
    /// The bank.
    pub bank: BankIndex,
    /// What its customers paid.
    pub paid: u128,
    /// What its customers were paid.
    pub received: u128,
    /// What it is owed, or owes if negative.
    pub net: i128,
}

/// Every bank's position, while payments are being added up.
pub(crate) struct Positions(pub Vec<Position>);

impl Statement {
    /// Checks all that needs no log: the hash, the cut's signatures, the receipts and the arithmetic.
    ///
    /// Nobody signs a statement, so whoever edits one can mend its hash. Only recomputing it shows that it holds
    /// the right payments, and has the right positions.
    pub fn verify(&self, network: &Network) -> Result<(), Error> {
        self.cut.verify(network)?;
        let (mut ids, mut carried) = (Vec::new(), Positions::new(network));
        for receipt in &self.receipts {
            let terms = &receipt.payment().terms;
            ids.push(verify_receipt(network, receipt)?.id());
            carried.add((terms.payer.bank, terms.payee.bank), terms.amount);
        }
        let positions = || self.positions.iter().zip(&carried.0);
        let total =
            |side: fn(&Position) -> u128| self.positions.iter().map(side).try_fold(0, u128::checked_add);
        let (paid, received) = (total(|it| it.paid), total(|it| it.received));
        let most = u128::from(self.payments) * u128::from(u64::MAX);

        self.require(self.is_intact(), "its hash is not that of its contents")?;
        self.require((self.number == 0) == self.previous.is_none(), "all but the first have a predecessor")?;
        let is_by_bank = self.positions.iter().enumerate().all(|(index, it)| it.bank.as_usize() == index)
            && self.positions.len() >= carried.0.len()
            && self
                .positions
                .last()
                .is_some_and(|it| network.is_founder(it.bank) || it.paid > 0 || it.received > 0);
        self.require(is_by_bank, "it does not have one position for each bank, in order")?;
        let is_net = |it: &Position| it.received.checked_signed_diff(it.paid) == Some(it.net);
        self.require(self.positions.iter().all(is_net), "a net position is not received less paid")?;
        self.require(paid.is_some() && paid == received, "its positions do not sum to zero")?;
        self.require(paid <= Some(most), "so few payments cannot move so much")?;
        self.require(ids.is_sorted_by(|a, b| a < b), "its receipts are repeated or out of order")?;
        let covers = positions().all(|(all, part)| all.paid >= part.paid && all.received >= part.received);
        self.require(covers && self.payments >= ids.len() as u64, "it leaves out a receipt that it carries")?;
        if self.payments == ids.len() as u64 {
            let digest = payments_digest(self.payments, ids.into_iter().map(Ok))?;
            let is_exact = self.positions == carried.0 && self.payments_digest == digest;
            self.require(is_exact, "it holds only its receipts, and they do not give its figures")?;
        }
        Ok(())
    }

    /// Checks that it is the next after `previous`, as far as the two can show. Verify both first.
    pub fn verify_follows(&self, network: &Network, previous: &Self) -> Result<(), Error> {
        let is_next =
            previous.number.checked_add(1) == Some(self.number) && self.previous == Some(previous.hash);
        self.require(is_next, "it does not name that statement as its predecessor")?;
        let (hashes, earlier_hashes) = (self.cut.hashes(network), previous.cut.hashes(network));
        for ((validator, _), (head, earlier)) in network.validators().zip(hashes.iter().zip(&earlier_hashes))
        {
            if self.cut.end(validator) < previous.cut.end(validator) {
                return Err(Error::CutGoesBack(validator));
            }
            let stays_put = self.cut.end(validator) == previous.cut.end(validator);
            self.require(!stays_put || head == earlier, "its cut changes to another branch of a fork")?;
        }
        self.require(
            self.cut == self.cut.following(&previous.cut).since(&previous.cut),
            "it changes which earlier bodies or records are lost",
        )
    }

    /// What [`Self::hash`] should be.
    ///
    /// With a cut-off, it leaves out the cut and the receipts: a bank that lacks the end of a log has another cut, and the same payments.
    /// Otherwise it leaves out who signed the cut and how, since a validator's new key signs the same seals again.
    pub fn content_hash(&self) -> Digest {
        if let Some(until) = self.until {
            let Self { number, previous, payments, payments_digest, positions, cut, .. } = self;
            let figures = (number, previous, payments, payments_digest, positions);
            return Domain::Statement.hash(&("cut-off", figures, cut.network, until));
        }
        let (mut cut, blank) = (self.cut.clone(), (Term::FIRST, Signature([0; 64])));
        let edges = cut.holes.iter_mut().flat_map(|hole| hole.before.iter_mut().chain([&mut hole.after]));
        cut.heads
            .iter_mut()
            .flatten()
            .chain(edges)
            .for_each(|seal| (seal.header.term, seal.signature) = blank);
        cut.losses.iter_mut().for_each(|notice| (notice.lost.term, notice.signature) = blank);
        self.hash_with(&cut)
    }

    /// Whether its hash is that of its contents. In format 1 that covered the cut's signatures too.
    pub fn is_intact(&self) -> bool {
        self.hash == self.content_hash() || (self.until.is_none() && self.hash == self.hash_with(&self.cut))
    }

    fn hash_with(&self, cut: &Cut) -> Digest {
        let Self { number, previous, payments, payments_digest, positions, receipts, .. } = self;
        Domain::Statement.hash(&(
            "statement",
            number,
            previous,
            payments,
            payments_digest,
            positions,
            cut,
            receipts,
        ))
    }

    /// Names the first field in which it differs from the statement that was recomputed.
    pub(crate) fn compare(&self, right: &Self) -> Result<(), Error> {
        let fields = [
            ("number", self.number == right.number),
            ("previous", self.previous == right.previous),
            ("cut", self.cut == right.cut),
            ("receipts", self.receipts == right.receipts),
            ("payments", self.payments == right.payments),
            ("payments_digest", self.payments_digest == right.payments_digest),
            ("positions", self.positions == right.positions),
            ("hash", self.is_intact()),
        ];
        let wrong = fields.into_iter().find(|(_, same)| !same);
        wrong.map_or(Ok(()), |(field, _)| Err(Error::WrongStatement { number: right.number, field }))
    }

    fn require(&self, holds: bool, reason: &'static str) -> Result<(), Error> {
        holds.then_some(()).ok_or(Error::InconsistentStatement { number: self.number, reason })
    }
}

/// The hash of the wire encoding of `("payments", ids)`, without holding the ids.
pub(crate) fn payments_digest(
    count: u64,
    ids: impl Iterator<Item = Result<PaymentId, Error>>,
) -> Result<Digest, Error> {
    let mut hasher = Domain::Statement.hasher();
    hasher.update(&wire::encode(&("payments", count)));
    for id in ids {
        hasher.update(&id?.0);
    }
    Ok(hasher.finish())
}

pub(crate) fn verify_receipt(network: &Network, receipt: &Receipt) -> Result<Confirmation, Error> {
    receipt.verify(network).map_err(|reason| Error::BadReceipt { id: receipt.payment().id(network), reason })
}

impl Positions {
    pub fn new(network: &Network) -> Self {
        let mut positions = Self(Vec::new());
        positions.cover(network.file().banks.len());
        positions
    }

    /// Added banks get their rows from the payments, so that a statement does not depend on who knows an amendment.
    fn cover(&mut self, banks: usize) {
        let added = (self.0.len()..banks).map(|bank| BankIndex(bank as u16));
        self.0.extend(added.map(|bank| Position { bank, paid: 0, received: 0, net: 0 }));
    }

    /// No disk holds enough 64-bit amounts to overflow.
    pub fn add(&mut self, (payer, payee): (BankIndex, BankIndex), Amount(amount): Amount) {
        if payer != payee {
            self.cover(payer.max(payee).as_usize() + 1);
        }
        if let Ok([debtor, creditor]) = self.0.get_disjoint_mut([payer.as_usize(), payee.as_usize()]) {
            debtor.paid += u128::from(amount);
            debtor.net -= i128::from(amount);
            creditor.received += u128::from(amount);
            creditor.net += i128::from(amount);
        }
    }

    pub fn absorb(&mut self, other: &Self) {
        self.cover(other.0.len());
        for (sum, part) in self.0.iter_mut().zip(&other.0) {
            sum.paid += part.paid;
            sum.received += part.received;
            sum.net += part.net;
        }
    }
}
