//! The work that takes a millisecond or more: signatures and hashing. A job is a pure function, so a shell
//! runs it on any thread and a simulator runs it in place.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use tallyline_protocol::wire::{self, Attempt, Failure, ToValidator};
use tallyline_protocol::{
    BankRefusal, Body, Bundle, BundleRoot, Choice, DeathBatch, Invalid, Network, Payment, ProofError,
    ReceiptBatch, SignatureCheck, Timestamp, ValidatorIndex,
};

use crate::flight::{FlightId, HeldVote};
use crate::intake::{Conduct, Key, Origin, Waiting};

/// Work for another thread. Its [`Done`] must go back to [`crate::Dispatcher::handle_done`].
#[derive(Debug)]
pub struct Job {
    pub(crate) kind: Kind,
    pub(crate) work: Work,
}

/// The result of a [`Job`].
#[derive(Debug)]
pub struct Done {
    pub(crate) kind: Kind,
    pub(crate) outcome: Outcome,
}

/// Each kind has its own workers, so that neither forgers nor a wave of retries can hold up fresh payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    OwnVotes,
    Payments,
    EarlierVotes,
    SuspectPayments,
}

impl Kind {
    /// In the order in which they are started.
    pub const ALL: [Self; 4] = [Self::OwnVotes, Self::Payments, Self::EarlierVotes, Self::SuspectPayments];

    /// How many run at once. Each checks about 80,000 payments a second.
    pub fn workers(self) -> usize {
        if self == Self::SuspectPayments { 1 } else { 3 }
    }
}

/// One bundle's votes within one flight.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SourceId {
    pub flight: FlightId,
    pub source: usize,
}

#[derive(Debug)]
pub(crate) enum Work {
    /// An edge checks payments, and bundles none.
    Screen(Vec<Waiting>),
    Audit {
        bundler: usize,
        choice: Choice,
        batch: ReceiptBatch,
    },
    Pack {
        batch: Vec<Waiting>,
        cut_at: Timestamp,
        time_of_day: Timestamp,
    },
    Check {
        id: SourceId,
        root: BundleRoot,
        known_good: Vec<HeldVote>,
        unknown: Vec<HeldVote>,
    },
    Decode {
        from: ValidatorIndex,
        root: BundleRoot,
        body: Body,
    },
}

#[derive(Debug)]
pub(crate) enum Outcome {
    Screened(Screened),
    Audited { liar: Option<usize> },
    Packed(Packed),
    Checked { id: SourceId, root: BundleRoot, good: Vec<HeldVote>, liars: Vec<ValidatorIndex> },
    Decoded { from: ValidatorIndex, bundle: Option<Arc<Bundle>> },
}

#[derive(Debug, Default)]
pub(crate) struct Screened {
    /// The valid payments, each with whether validators should refuse it for its bank.
    pub valid: Vec<(Waiting, bool)>,
    pub failed: Vec<(Key, Failure)>,
    pub conduct: Conduct,
}

#[derive(Debug)]
pub(crate) struct Packed {
    /// The valid payments, each bundle with the frame that submits it and with its payments' origins. Those that validators should refuse
    /// for their banks have a bundle to themselves, and so have those that are past their deadline. Such payments cost their signer
    /// nothing, and a bundle is kept whole and for ever if a single payment of it gets a yes.
    pub bundles: Vec<(Arc<Bundle>, Bytes, Vec<Origin>)>,
    pub failed: Vec<(Key, Failure)>,
    pub conduct: Conduct,
    /// When the first of its payments came, not counting the backlog.
    pub oldest: Timestamp,
    pub cut_at: Timestamp,
}

impl Job {
    /// How many payments and how many votes it checks, which is nearly all of its cost.
    pub fn size(&self) -> (usize, usize) {
        match &self.work {
            Work::Audit { batch, .. } => (0, batch.certificates.iter().map(|it| it.votes.len()).sum()),
            Work::Pack { batch, .. } | Work::Screen(batch) => (batch.len(), 0),
            Work::Check { unknown, .. } => (0, unknown.len()),
            Work::Decode { .. } => (0, 0),
        }
    }

    /// Whether it takes less than waking another thread and being woken again.
    pub fn is_quick(&self) -> bool {
        matches!(self.size(), (1..=4, 0))
    }

    /// Whether new payments wait for it, and no known forger has had a hand in it.
    pub(crate) fn is_urgent(&self) -> bool {
        matches!(self.kind, Kind::OwnVotes | Kind::Payments)
    }

    /// Does the work.
    pub fn run(self, network: &Network) -> Done {
        let outcome = match self.work {
            Work::Screen(batch) => Outcome::Screened(screen(network, &batch)),
            Work::Audit { bundler, choice, batch } => {
                let flaw = match choice {
                    Choice::Yes => batch.verify(network).err(),
                    Choice::No => DeathBatch(batch).verify(network).err(),
                };
                // An unknown term is no lie, since the bundler may have heard of a validator's next key first.
                let flaw = flaw.filter(|flaw| !matches!(flaw, ProofError::UnknownTerm(_)));
                Outcome::Audited { liar: flaw.map(|_| bundler) }
            }
            Work::Pack { batch, cut_at, time_of_day } => {
                Outcome::Packed(pack(network, &batch, cut_at, time_of_day))
            }
            Work::Check { id, root, known_good: mut good, unknown } => {
                let liars = check(network, &root, unknown, &mut good);
                Outcome::Checked { id, root, good, liars }
            }
            Work::Decode { from, root, body } => {
                // Only ids and places are needed, and a closed network gives no more than those to a wallet that is its own gateway.
                let bundle = network.sight_of(None).decode_as(network, root, body);
                Outcome::Decoded { from, bundle: bundle.ok().map(Arc::new) }
            }
        };
        Done { kind: self.kind, outcome }
    }
}

fn pack(network: &Network, batch: &[Waiting], cut_at: Timestamp, time_of_day: Timestamp) -> Packed {
    let urgent = batch.iter().filter(|waiting| waiting.attempt != Attempt::Backlog);
    let oldest = urgent.map(|waiting| waiting.since).fold(cut_at, Timestamp::min);
    let Screened { valid, failed, conduct } = screen(network, batch);
    // Those that are cleared, those that are doubtful, and those that have expired.
    let mut apart: [(Vec<_>, Vec<_>); 3] = Default::default();
    for (Waiting { payment, origin, .. }, is_doubtful) in valid {
        let group = if payment.terms.deadline < time_of_day { 2 } else { usize::from(is_doubtful) };
        apart[group].extend([(payment, origin)]);
    }
    let bundle = |(payments, origins)| {
        let bundle = Bundle::new(network, payments);
        let frame = wire::encode(&ToValidator::Submit(bundle.root(), bundle.body().clone()));
        (Arc::new(bundle), frame, origins)
    };
    let bundles = apart.into_iter().filter(|(payments, _)| !payments.is_empty()).map(bundle).collect();
    Packed { bundles, failed, conduct, oldest, cut_at }
}

fn screen(network: &Network, batch: &[Waiting]) -> Screened {
    let payments: Vec<_> = batch.iter().map(|waiting| waiting.payment).collect();
    let mut screened = Screened { valid: Vec::with_capacity(batch.len()), ..Screened::default() };
    let mut seen = HashSet::with_capacity_and_hasher(batch.len(), Default::default());
    let mut is_doubtful = vec![false; batch.len()];
    let mut verdicts: Vec<_> = Payment::verify_each(network, &payments)
        .into_iter()
        .zip(&payments)
        .map(|(verdict, it)| it.terms.check_current().and(verdict).map_err(Failure::Invalid))
        .collect();
    // Other refusals are left to the validators, which may know a later amendment, or have voted already.
    for (position, refusal) in Payment::bank_refusals(network, &payments) {
        let failure = match refusal {
            BankRefusal::ForgedAllowance => Failure::Invalid(Invalid::ForgedAllowance),
            // A suspended bank's wallets retry until it is resumed, and must not keep every validator busy meanwhile.
            BankRefusal::Suspended if batch[position].attempt == Attempt::Backlog => Failure::Bank(refusal),
            BankRefusal::Suspended
            | BankRefusal::UnknownBank
            | BankRefusal::UnknownKey
            | BankRefusal::OverQuota
            | BankRefusal::OverLimit => {
                is_doubtful[position] = true;
                continue;
            }
        };
        verdicts[position] = verdicts[position].clone().and(Err(failure));
    }
    for ((waiting, verdict), is_doubtful) in batch.iter().zip(verdicts).zip(is_doubtful) {
        let conduct = screened.conduct.entry(waiting.origin).or_default();
        let key = waiting.key();
        match verdict {
            Ok(id) if seen.insert(id) => {
                conduct.0 += 1;
                screened.valid.push((*waiting, is_doubtful));
            }
            // Its payer has signed it in two ways, and a bundle holds an id once. The retry will find its votes.
            Ok(_) => screened.failed.push((key, Failure::Busy { retry_after_ms: 0 })),
            Err(failure) => {
                conduct.1 += usize::from(matches!(
                    failure,
                    Failure::Invalid(Invalid::ForgedPayment | Invalid::ForgedAllowance)
                ));
                screened.failed.push((key, failure));
            }
        }
    }
    screened
}

/// Adds the true votes to `good`, and returns who sent the others.
fn check(
    network: &Network,
    root: &BundleRoot,
    votes: Vec<HeldVote>,
    good: &mut Vec<HeldVote>,
) -> Vec<ValidatorIndex> {
    let (mut checks, mut liars) = (Vec::with_capacity(votes.len()), Vec::new());
    for held in &votes {
        match held.vote.signature_check(network, root) {
            Ok(check) => checks.push((check, held.vote.validator)),
            Err(_) => liars.push(held.vote.validator),
        }
    }
    let (checks, voters): (Vec<_>, Vec<_>) = checks.into_iter().unzip();
    liars.extend(SignatureCheck::failures(&checks).into_iter().map(|failed| voters[failed]));
    good.extend(votes.into_iter().filter(|held| !liars.contains(&held.vote.validator)));
    liars
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::BankIndex;
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn of_a_suspended_bank_s_payments_only_the_backlog_is_kept_from_the_validators_and_doubtful_ones_go_apart()
     {
        let (sample, [suspended, other]) = (Sample::new(1, 6), [0, 1].map(BankIndex));
        let mut network = sample.network.clone();
        network.amend(&sample.signed(sample.amendment(suspended, 1, true))).unwrap();
        let cases = [
            ([suspended, other], Attempt::Backlog),
            ([suspended, other], Attempt::First),
            ([suspended, other], Attempt::Retry),
            ([suspended, suspended], Attempt::Backlog),
            ([other, suspended], Attempt::Backlog),
            ([BankIndex(99), other], Attempt::Backlog),
        ];
        let waiting = |(payer, (banks, attempt))| {
            let payment = sample.payment_between(banks, payer, 0, 1);
            Waiting { since: Sample::EPOCH, ..Waiting::new(&network, Origin(0), attempt, payment) }
        };
        let batch: Vec<_> = (0..).zip(cases).map(waiting).collect();
        let packed = pack(&network, &batch, Sample::EPOCH, Sample::EPOCH);
        let refused = (batch[0].id, batch[0].payment.signature);
        assert_eq!(packed.failed, [(refused, Failure::Bank(BankRefusal::Suspended))]);
        let bundles: Vec<_> = packed.bundles.iter().map(|(bundle, ..)| bundle.ids().to_vec()).collect();
        let ids =
            |positions: &[usize]| positions.iter().map(|&position| batch[position].id).collect::<Vec<_>>();
        assert_eq!(bundles, [ids(&[3, 4]), ids(&[1, 2, 5])]);
    }
}
