//! How the validator votes on one payment, in round 0 and later. Nothing here changes any state.
//!
//! In each round an honest validator gives a payment at most one of yes and no, and gives no two rivals a yes.
//!
//! - In round 0 a yes takes the range, so a range that is partly free has had none, and only that gets a no. A no is not
//!   remembered. It need not be, since each reason for it lasts: points stay taken, and seals' times, fences and generations only
//!   rise. A later yes is forgotten only below the floor, where nothing gets a vote.
//! - In later rounds every vote is remembered until the floor passes it. A forgotten yes could be the rival only of a payment that
//!   starts below the floor or whose `known` is below it, and those get no yes.

use tallyline_chain::{AccountKey, Cast, Kept, LaterVote, Yes};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{
    BankRefusal, Choice, Claim, Kind, MAX_ISSUED_AHEAD, OwnYes, PaymentId, Round, Terms, Timestamp,
};

use super::ranges::{Line, Ranges, Search, Taken};

/// What a proposal asks for one payment, with support that holds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Asked {
    pub choice: Choice,
    pub own_yes: OwnYes,
    /// When the archives before this one have had their turns.
    pub not_before: Timestamp,
}

/// What a vote depends on in a valid payment's terms. It is a fifth of their size, and a worker thread can extract it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Facts {
    pub key: AccountKey,
    /// What a yes in round 0 would record.
    yes: Yes,
    issued_at: Timestamp,
    deadline: Timestamp,
}

/// A valid payment, and all that a vote on it in a seal of the time `now` rests on.
pub(super) struct Case<'a> {
    pub ranges: &'a Ranges,
    pub id: PaymentId,
    pub facts: &'a Facts,
    pub now: Timestamp,
}

impl Facts {
    pub fn new((terms, key): (&Terms, AccountKey)) -> Self {
        Self { key, yes: Yes::new(terms), issued_at: terms.issued_at, deadline: terms.deadline }
    }

    /// These facts with a deadline of `end` at the latest.
    pub fn ending_by(self, end: Timestamp) -> Self {
        Self { deadline: self.deadline.min(end), ..self }
    }

    /// Its yes in round 0, if it gets one.
    pub fn cast(&self, id: PaymentId) -> Cast {
        Cast { id, account: self.key, vote: Kept::Yes(self.yes) }
    }
}

impl Case<'_> {
    /// A yes, `None` for a no, or why there is no vote.
    pub fn first_round(
        &self,
        bank_refusal: Option<BankRefusal>,
        by_bank: bool,
    ) -> Result<Option<Yes>, Refusal> {
        let &Self { ranges, id, facts: &Facts { key, yes, deadline, .. }, now } = self;
        // Anyone can forge an allowance that names a bank's later key, so answer without looking at the account. A no is safe,
        // since such a payment has never had a yes here.
        if let Some(forged) = bank_refusal.filter(|why| why.is_unauthorised()) {
            return if deadline < now { Ok(None) } else { Err(Refusal::Bank(forged)) };
        }
        let claim = yes.claim;
        let (line, taken) = ranges.look(key, claim.range);
        if claim.range.start < line.floor {
            return Err(Refusal::BelowFloor);
        }
        if taken == Taken::All {
            return Err(Refusal::Overlaps);
        }
        let passes = taken == Taken::Nothing
            && now <= deadline
            && yes.generation >= line.generation
            && line.is_known_to(&claim)
            // If a later round's yes has dated the payment, a yes now would give it a second date.
            && ranges.later(key).first_yes(key, id, claim.range.end).is_none();
        if !passes {
            return Ok(None);
        }
        bank_refusal.map_or(Ok(()), |refusal| Err(Refusal::Bank(refusal)))?;
        self.check_date()?;
        if claim.kind != Kind::Cancel && claim.known < line.floor {
            return Err(Refusal::BelowFloor);
        }
        ranges.check_room(key, &yes, by_bank)?;
        Ok(Some(yes))
    }

    /// The vote that the payment already has in a later round: its `first_yes`, or `None` for a no.
    pub fn vote_in(&self, round: Round) -> Option<Option<Timestamp>> {
        let &Facts { key, yes, .. } = self.facts;
        let mut votes = self.ranges.later(key).votes_on(key, self.id, yes.claim.range.end);
        votes.find_map(|(held, first_yes)| (held == round).then_some(first_yes))
    }

    /// The answer to an archive's proposal, for a payment that has no vote in that round.
    pub fn later_round(
        &self,
        round: Round,
        archive: u16,
        asked: &Asked,
        search: &mut Search,
    ) -> Result<LaterVote, Refusal> {
        let &Self { ranges, id, facts: &Facts { key, yes, .. }, now } = self;
        let (claim @ Claim { range, known, .. }, later) = (yes.claim, ranges.later(key));
        let (Line { floor, .. }, taken) = ranges.look(key, range);
        if range.start < floor {
            return Err(Refusal::BelowFloor);
        }
        self.check_date()?;
        if now < asked.not_before {
            return Err(Refusal::OutOfTurn);
        }
        if !ranges.has_later_room(key, archive) {
            return Err(Refusal::ProposalQuota);
        }
        let no = LaterVote { id, end: claim.range.end, round, archive, yes: None };
        if asked.choice == Choice::No
            || later.has_rival(key, round, &claim, search).ok_or(Refusal::ProposalQuota)?
        {
            return Ok(no);
        }
        // The payment can have no yes, so refuse it. A no would be unsafe: nobody proposed one, it stands for no rival's yes, and
        // it could kill a payment that has a receipt.
        if known < floor {
            return Err(Refusal::BelowFloor);
        }
        let first_yes = match asked.own_yes {
            OwnYes::ForThis(time) => time,
            // The table does not say who took the range, so this payment may have been dated already.
            OwnYes::NotShown if taken == Taken::All => return Err(Refusal::OwnYesNeeded),
            OwnYes::NotShown | OwnYes::ForOverlapping => later.first_yes(key, id, no.end).unwrap_or(now),
        };
        Ok(LaterVote { yes: Some((claim, first_yes)), ..no })
    }

    fn check_date(&self) -> Result<(), Refusal> {
        if self.facts.issued_at > self.now + MAX_ISSUED_AHEAD { Err(Refusal::Early) } else { Ok(()) }
    }
}
