//! Whether a payment request can no longer be paid.
//!
//! A payment that can be confirmed, in any round, has more than n − α honest yeses of round 0. Each lies between 30 s before
//! its issue and its deadline. So any α logs that are whole over a request's lifetime show every payment that could pay it.

use tallyline_protocol::{
    Choice, Expiry, Fate, MAX_ISSUED_AHEAD, PaymentRequest, Quorum, RequestReference, Round, Seal, Tally,
    Terms, Timestamp, ValidatorSet,
};

/// How much of one validator's log an archive holds.
#[derive(Clone, Copy, Debug)]
pub struct HeldLog {
    /// Its last seal.
    pub head: Seal,
    /// If records or bodies are missing, the latest time that any of them may have.
    pub whole_since: Option<Timestamp>,
}

/// Why an archive does not say that a request has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotExpired {
    /// A right payment is confirmed. It is at this position among those given.
    Paid(usize),
    /// Fewer than a quorum of the logs have passed the expiry.
    TooFewLogs,
    /// A quorum has, but some of those lack part of the request's lifetime.
    LostHistory,
    /// A payment that may pay it has not ended.
    OpenPayment,
}

/// The statement that `request` has expired. `logs` has an entry for each validator. `payments` must have each one that
/// [may pay it](PaymentRequest::may_be_paid_by)
/// with an honest yes in them, each with its votes as read after those heads, and with its rivals' yeses as noes.
pub fn expiry(
    quorum: Quorum,
    request: &PaymentRequest,
    logs: &[Option<HeldLog>],
    payments: impl IntoIterator<Item = (Terms, Tally)>,
) -> Result<Expiry, NotExpired> {
    let opens_at = RequestReference::parse(&request.reference).map_or(Timestamp::ZERO, |it| it.opens_at());
    let passed = logs.iter().flatten().filter(|log| log.head.header.timestamp > request.expires_at);
    let is_whole = |log: &&HeldLog| log.whole_since.is_none_or(|since| since + MAX_ISSUED_AHEAD < opens_at);
    let heads: Vec<_> = passed.clone().filter(is_whole).map(|log| log.head).collect();
    let whole: ValidatorSet = heads.iter().map(|head| head.header.validator).collect();
    let mut is_open = false;
    for (position, (terms, mut tally)) in payments.into_iter().enumerate() {
        if !request.may_be_paid_by(&terms) {
            continue;
        }
        // These logs have passed the deadline, after which an honest validator gives no yes in round 0.
        tally.add(Round::FIRST, Choice::No, whole - tally.voters(Round::FIRST, Choice::Yes));
        match tally.standing(quorum, terms.kind()).fate {
            Fate::Confirmed if request.is_paid_by(&terms) => return Err(NotExpired::Paid(position)),
            Fate::Pending | Fate::Contested => is_open = true,
            // Only a till can check another request's nonce. It finds that payment by its search.
            Fate::Confirmed | Fate::Dead => {}
        }
    }
    if passed.count() < quorum.size() {
        Err(NotExpired::TooFewLogs)
    } else if heads.len() < quorum.size() {
        Err(NotExpired::LostHistory)
    } else if is_open {
        Err(NotExpired::OpenPayment)
    } else {
        Ok(Expiry::of(request, heads))
    }
}
