//! What the archive may have forgotten, and which answers that could change. [`crate::recall`] keeps it up to date, and defines its terms.

use foldhash::{HashMap, HashSet};
use tallyline_protocol::{
    BankIndex, Choice, Count, Fate, Kind, Quorum, Round, Standing, Tally, Timestamp, ValidatorSet,
};

use crate::address::Address;
use crate::known_payment::{Judgement, KnownPayment};

/// The latest time that every JSON parser reads exactly.
const END_OF_TIME: Timestamp = Timestamp((1 << 53) - 1);

/// How far the archive has got in finding out what it may have forgotten.
#[derive(Default)]
pub(crate) struct Recall {
    pub unheard: Unheard,
    /// The validators that are connected, and whose logs are not level yet.
    pub arriving: ValidatorSet,
    /// Whether so many logs are level that they show every confirmed payment.
    pub sees_all: bool,
    /// Whether a quorum of the logs is level.
    pub has_quorum: bool,
    /// Whether it has since asked the other nodes for amendments, which may list more archives.
    pub has_asked_for_amendments: bool,
    /// Whether there may be an archive that it has not heard of, since too few validators have given all their amendments.
    pub may_lack_archives: bool,
    /// Whether the archive may call itself ready.
    pub may_answer: bool,
    /// The names of the archives whose receipts it has yet to copy and make durable.
    pub awaited_archives: Vec<String>,
    /// For each list that may lack a payment, by the tag of its payee or search or the number of its bank, when the
    /// latest such was issued.
    pub horizons: HashMap<u64, Timestamp>,
    /// When the latest payment was issued that is open here, and that votes in a skipped part of a log may have confirmed.
    pub in_doubt: Option<Timestamp>,
    /// Any bank's exceptions may lack the void votes of a payment that was issued no later than this.
    pub deaths_horizon: Option<Timestamp>,
    /// These banks' exceptions may lack a death that needed a hidden vote, until the payment has ended again.
    pub ending_again: HashSet<BankIndex>,
}

/// Who may have votes that the archive once held.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unheard {
    /// The logs that are not level.
    pub logs: ValidatorSet,
    /// Whether some other archive, or a damaged journal of its own, has yet to give its receipts.
    pub archives: bool,
    /// Whether some other archive that is not excused has yet to give the logs as far as it had them, with its side of each fork.
    pub copies: bool,
    pub boundary: Address,
    /// No payment that was stamped before the start was issued later than this.
    pub issued_by: Timestamp,
}

impl Recall {
    /// Whether every log has been level since the start.
    pub fn has_every_log(&self) -> bool {
        self.has_quorum && self.unheard.logs.is_empty()
    }

    /// When the latest payment was issued that is open here, and may have been confirmed.
    pub fn latest_unlisted(&self) -> Option<Timestamp> {
        self.horizons.values().max().copied().max(self.in_doubt)
    }

    /// A payment with few votes is listed under its payer only once it has been reviewed, as its death is reported.
    pub fn unconfirmed_horizon(&self) -> Option<Timestamp> {
        self.unheard.unconfirmed_horizon().max(self.deaths_horizon)
    }

    pub fn exceptions_horizon(&self, bank: BankIndex) -> Option<Timestamp> {
        self.deaths_horizon.or(self.ending_again.contains(&bank).then_some(self.unheard.issued_by))
    }
}

impl Unheard {
    pub fn could_confirm(&self, quorum: Quorum, known: &KnownPayment) -> bool {
        let hidden = if self.archives { quorum.byzantine() } else { 0 };
        let hoped_for = |Count { round, .. }| Count {
            round,
            yes: self.most(&known.tally, round, Choice::Yes) + hidden,
            no: 0,
        };
        let counts = known.tally.counts().map(hoped_for);
        Standing::of(quorum, known.payment.terms.kind(), counts).fate == Fate::Confirmed && self.is_old(known)
    }

    pub fn could_kill(&self, quorum: Quorum, known: &KnownPayment, judged: &Judgement) -> bool {
        let kind = known.payment.terms.kind();
        let hidden = if kind == Kind::Transfer { quorum.byzantine() } else { 0 };
        let feared = |Count { round, no, .. }| Count {
            round,
            yes: 0,
            no: self.most(&judged.tally, round, Choice::No).max(no + hidden),
        };
        let counts = judged.tally.counts().map(feared);
        Standing::of(quorum, kind, counts).fate == Fate::Dead
            && (self.is_old(known) || judged.rivals.iter().any(|rival| self.is_old(rival)))
    }

    /// How many validators may have logged such a vote.
    fn most(&self, tally: &Tally, round: Round, choice: Choice) -> usize {
        (tally.voters(round, choice) | self.logs).len()
    }

    /// Whether a payment that no level log shows, such as one that died with a single vote, may yet come from another archive.
    pub fn could_reveal(&self) -> bool {
        !self.logs.is_empty() && self.copies
    }

    /// A payment that was issued no later than this may be only in a log that is not level, or on another archive's side of a fork.
    pub fn horizon(&self) -> Option<Timestamp> {
        (!self.logs.is_empty() || self.copies).then_some(self.issued_by)
    }

    /// The same for a payment that may have only one vote. No date bounds that while a log is not level, since its clock may have leapt.
    pub fn unconfirmed_horizon(&self) -> Option<Timestamp> {
        if self.logs.is_empty() { self.horizon() } else { Some(END_OF_TIME) }
    }

    fn is_old(&self, known: &KnownPayment) -> bool {
        known.votes().any(|stored| stored.ballot.source < self.boundary)
    }
}
