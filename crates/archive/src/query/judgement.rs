//! Finding what stands in a payment's way, and so its fate.
//!
//! A range that starts low may end anywhere, so the search reads the keys of all the payer's payments that end above the
//! start of this one. That is a handful, unless the payer is very busy or means harm. No search is cut short and then
//! believed: one that outruns its allowance fails, and is done again where it holds up nobody else.

use tallyline_protocol::{
    Fate, MAX_ISSUED_AHEAD, Obstacle, Offset, Opposition, PaymentId, Range, Terms, ValidatorSet,
};

use super::QueryContext;
use crate::disk::{Entry, account_tag, id_tag};
use crate::error::{Error, Result};
use crate::known_payment::{KnownPayment, StoredVote};

/// A search goes this far even if the payment is already dead, so that in an ordinary dispute every rival is seen.
const MIN_ROWS: usize = 16;

/// Where a payment stands, and why.
pub(crate) struct Judgement {
    pub fate: Fate,
    pub opposition: Opposition,
    /// Each has a voter that none before it has, so there are at most n.
    pub rivals: Vec<KnownPayment>,
    /// Whether the journal says that the payment is dead.
    pub is_recorded: bool,
}

impl Judgement {
    /// The judgement of a payment if these are all its rivals, and only `floors` have stamped a floor above it.
    pub fn against(
        context: &mut QueryContext,
        known: &KnownPayment,
        rivals: &[PaymentId],
        floors: ValidatorSet,
    ) -> Result<Self> {
        let find = |&id| context.find(id)?.ok_or(Error::DamagedIndex);
        let (rivals, mut opposition) = (
            rivals.iter().map(find).collect::<Result<Vec<_>>>()?,
            Opposition { floors, ..Opposition::default() },
        );
        rivals.iter().for_each(|rival| opposition.add(Obstacle::Rival, rival.voters()));
        let fate = Fate::of(context.quorum, known.voters(), &opposition);
        Ok(Self { fate, opposition, rivals, is_recorded: false })
    }

    pub fn rival_ids(&self) -> Vec<PaymentId> {
        self.rivals.iter().map(|rival| rival.id).collect()
    }
}

impl QueryContext<'_> {
    /// Fails with [`Error::LongSearch`] if it would have to read more than [`Self::max_rows`].
    pub fn judge(&mut self, known: &KnownPayment) -> Result<Judgement> {
        if known.is_confirmed(self.quorum) {
            return Judgement::against(self, known, &[], ValidatorSet::default());
        }
        self.recorded_death(known)?.map_or_else(|| self.search(known), Ok)
    }

    /// Whether the payment is undecided here, and yet may have been called final before the archive started.
    pub fn may_have_forgotten(&self, known: &KnownPayment, judged: &Judgement) -> bool {
        !judged.fate.is_final()
            && (self.unheard.could_confirm(self.quorum, known)
                || self.unheard.could_kill(self.quorum, &judged.rivals))
    }

    /// Whether an archive that lost nothing might list this payment as confirmed, while this one does not.
    pub fn may_be_unlisted(&self, known: &KnownPayment) -> bool {
        !known.is_announced() && self.unheard.could_confirm(self.quorum, known)
    }

    pub fn recorded_death(&mut self, known: &KnownPayment) -> Result<Option<Judgement>> {
        for address in self.store.index.deaths(&known.id) {
            let Entry::Void(report) = self.store.journal.read(address?)? else {
                return Err(Error::DamagedIndex);
            };
            if self.payment(report.copy)?.id(&self.store.network) == known.id {
                return Ok(Some(Judgement {
                    is_recorded: true,
                    ..Judgement::against(self, known, &report.rivals, ValidatorSet::default())?
                }));
            }
        }
        Ok(None)
    }

    /// The validators whose vote for these terms cannot lie in a part of their log that was skipped.
    pub fn whole_logs(&self, terms: &Terms) -> ValidatorSet {
        let logs = self.store.network.validators().zip(&self.whole_since);
        let whole =
            logs.filter(|(_, since)| since.is_none_or(|since| since + MAX_ISSUED_AHEAD < terms.issued_at));
        whole.map(|((validator, _), _)| validator).collect()
    }

    /// Looks for what is in the payment's way, even if it is confirmed.
    pub fn search(&mut self, known: &KnownPayment) -> Result<Judgement> {
        let (index, terms) = (&self.store.index, &known.payment.terms);
        let (payer, range, voters) = (account_tag(&terms.payer), terms.range(), known.voters());
        let (mut opposition, mut rivals) = (Opposition::default(), Vec::new());
        let may_be_floored = self.whole_logs(terms) - voters;
        let above = [payer, range.start.0.saturating_add(1), 0]..=[payer, u64::MAX, u64::MAX];
        for (read, row) in index.outgoing.walk(above).enumerate() {
            if read >= MIN_ROWS && opposition.is_fatal(self.quorum) {
                break;
            }
            if read >= self.max_rows {
                return Err(Error::LongSearch);
            }
            self.work += 1;
            let ([_, end, tag], (amount, floor, location)) = row?;
            let other = Range { start: Offset(end.saturating_sub(amount.0)), end: Offset(end) };
            let Some(obstacle) = Obstacle::to(range, other, floor) else { continue };
            let wanted = match obstacle {
                Obstacle::Rival => ValidatorSet::all(self.quorum) - opposition.rivals,
                Obstacle::Floor => may_be_floored - opposition.rivals - opposition.floors,
            };
            // Most rows show no new validator, and then no payment is read.
            if wanted.is_empty() || tag == id_tag(&known.id) || (index.voters(tag)? & wanted).is_empty() {
                continue;
            }
            let id = self.payment(location)?.id(&self.store.network);
            let Some(other) = self.find(id)?.filter(|it| it.payment.terms.payer == terms.payer) else {
                continue;
            };
            match obstacle {
                Obstacle::Rival if !(other.voters() & wanted).is_empty() => {
                    opposition.add(obstacle, other.voters());
                    rivals.push(other);
                }
                Obstacle::Rival => {}
                Obstacle::Floor => opposition.add(obstacle, self.logged_voters(&other) & wanted),
            }
        }
        Ok(Judgement {
            fate: Fate::of(self.quorum, voters, &opposition),
            opposition,
            rivals,
            is_recorded: false,
        })
    }

    /// Leaves out votes that are ahead of the heads, before which a vote for another payment can still come.
    fn logged_voters(&self, known: &KnownPayment) -> ValidatorSet {
        let is_logged = |stored: &StoredVote| {
            !stored.is_imported() && stored.ballot.timestamp <= self.heads[stored.ballot.validator.as_usize()]
        };
        known.votes().filter(is_logged).map(|stored| stored.ballot.validator).collect()
    }
}
