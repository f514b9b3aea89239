//! Every way in which a validator's words are falsified on their way to a client.

use std::time::Duration;

use tallyline_protocol::wire::{Answer, FromValidator, Refusal, ToValidator};
use tallyline_protocol::{
    Ballot, Body, BundleError, BundleRoot, Record, Round, SealHash, Sequence, Stamp, Timestamp, Vote,
};

use crate::Signer;

/// How a validator treats a client. The simulator also lets a gateway be silent, withhold or be late.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Conduct {
    /// As the production code does.
    #[default]
    Honest,
    /// It drops every bundle or payment unread.
    Silent,
    /// It does all the work, and keeps its votes to itself. A gateway sends signs of life in place of receipts.
    Withholds,
    /// All that it says is held back for this long, by whatever carries it.
    Late(Duration),
    /// It says at once that every bundle is malformed.
    Slanders,
    /// It refuses every payment at once.
    Refuses(Refusal),
    /// It answers every payment with a properly signed no, in any round.
    Denies,
    /// Its votes do not verify.
    FalseSignatures,
    /// It leaves out a third of each bundle, a different third from its neighbours.
    Excludes,
    /// It cites bundles that do not exist, and votes in others' names.
    Invents,
    /// It serves no bodies.
    WithholdsBodies,
    /// It serves false ones.
    FalseBodies,
    /// It adds so many microseconds to the times of its seals and votes. They are properly signed and chained, so a
    /// client has to beat them by the protocol's own means. The true log, when it comes back, does not link to them.
    Shifts(i64),
    /// The same, and it votes yes for whatever it is sent, in any round. Two clients that are shown different shifts hold a fork.
    Equivocates(i64),
}

/// The face that a validator shows to one client.
#[derive(Clone, Debug)]
pub struct Liar {
    signer: Signer,
    /// The last record shown, if it was false.
    forged: Option<(Sequence, SealHash)>,
    /// The last seal heard of, which a vote that was never made can claim to be in.
    latest: Option<(Sequence, Timestamp)>,
}

impl Liar {
    /// One that has said nothing yet.
    pub fn new(signer: Signer) -> Self {
        Self { signer, forged: None, latest: None }
    }

    /// Its own answers to a request, if the validator behind it is not to see that.
    pub fn intercept(
        &self,
        conduct: &Conduct,
        request: &ToValidator,
        now: Timestamp,
    ) -> Option<Vec<FromValidator>> {
        let (bundle, positions) = match (conduct, request) {
            (_, ToValidator::Submit(bundle, body)) => (*bundle, 0..body.claimed_count()),
            (Conduct::Silent | Conduct::WithholdsBodies, ToValidator::GetBodies(_)) => {
                return Some(Vec::new());
            }
            (Conduct::Denies, ToValidator::Propose(proposal)) => {
                let answer = self.deny(proposal.bundle, proposal.round, proposal.body.claimed_count(), now);
                return Some(vec![FromValidator::Voted(proposal.round, answer)]);
            }
            (Conduct::Silent, ToValidator::Propose(_)) => return Some(Vec::new()),
            (Conduct::Slanders | Conduct::Refuses(_), ToValidator::Propose(proposal)) => {
                let reason = BundleError::Malformed.into();
                return Some(vec![FromValidator::Declined(proposal.bundle, proposal.round, reason)]);
            }
            _ => return None,
        };
        let (vote, refused, refusal): (_, Vec<_>, _) = match conduct {
            Conduct::Silent => return Some(Vec::new()),
            Conduct::Slanders => return Some(vec![FromValidator::Rejected(bundle, BundleError::Malformed)]),
            Conduct::Denies => {
                return Some(vec![FromValidator::Answer(self.deny(
                    bundle,
                    Round::FIRST,
                    positions.len(),
                    now,
                ))]);
            }
            Conduct::Refuses(refusal) => (None, positions.collect(), refusal.clone()),
            Conduct::Excludes => {
                let third: Vec<_> = positions
                    .filter(|at| (at + self.signer.index.as_usize() / 3).is_multiple_of(3))
                    .collect();
                let vote = self.vote((Sequence(0), now), 0, bundle, third.iter().copied().collect());
                (Some(vote), third, Refusal::Overlaps)
            }
            _ => return None,
        };
        let refusals = refused.into_iter().map(|position| (position as u16, refusal.clone())).collect();
        Some(vec![FromValidator::Answer(Box::new(Answer { bundle, vote, earlier: Vec::new(), refusals }))])
    }

    /// What the client is told in place of the validator's reply.
    pub fn tell(&mut self, conduct: &Conduct, mut reply: FromValidator) -> Option<FromValidator> {
        let shift_us = if let Conduct::Shifts(us) | Conduct::Equivocates(us) = *conduct { us } else { 0 };
        let votes_for_all = matches!(conduct, Conduct::Equivocates(_));
        match (conduct, &mut reply) {
            (Conduct::Withholds, FromValidator::Answer(_) | FromValidator::Voted(..)) => return None,
            (Conduct::WithholdsBodies, FromValidator::Body(..) | FromValidator::Places(..)) => return None,
            (Conduct::FalseBodies, FromValidator::Body(_, body)) => *body = Some(Body(vec![1, 2, 3].into())),
            (Conduct::FalseBodies, FromValidator::Places(_, places)) => {
                places.iter_mut().for_each(|(_, place)| place.path.index ^= 1);
            }
            (Conduct::FalseSignatures, FromValidator::Answer(answer) | FromValidator::Voted(_, answer)) => {
                answer.vote.iter_mut().for_each(|vote| vote.timestamp.0 += 1);
            }
            (Conduct::Invents, FromValidator::Answer(answer) | FromValidator::Voted(_, answer)) => {
                if let Answer { bundle, vote: Some(vote), earlier, .. } = &mut **answer {
                    let invented = |number| BundleRoot(bundle.0.map(|byte| byte ^ number));
                    *earlier = (1..=200).map(|number| (invented(number), vote.clone())).collect();
                    vote.validator.0 += 1000;
                }
            }
            (_, FromValidator::Answer(answer)) => {
                self.forge_votes(answer, Round::FIRST, shift_us, votes_for_all);
            }
            (_, FromValidator::Voted(round, answer)) => {
                self.forge_votes(answer, *round, shift_us, votes_for_all)
            }
            (_, FromValidator::Record(record)) => self.forge_seal(record, shift_us),
            _ => {}
        }
        Some(reply)
    }

    fn deny(&self, bundle: BundleRoot, round: Round, payments: usize, now: Timestamp) -> Box<Answer> {
        let (Signer { network, index, key }, mut ballot) = (&self.signer, Ballot::new(round));
        (0..payments).for_each(|position| ballot.say_no(position));
        let vote = match round {
            Round::FIRST => Vote::sign_unlogged(network, key, *index, now, &Stamp { bundle, ballot }),
            _ => self.vote((Sequence(0), now), 0, bundle, ballot),
        };
        Box::new(Answer { bundle, vote: Some(vote), earlier: Vec::new(), refusals: Vec::new() })
    }

    fn forge_seal(&mut self, record: &mut Record, shift_us: i64) {
        let (mut header, forged) = (record.seal.header, self.forged.take());
        if shift_us != 0 {
            header.timestamp.0 = header.timestamp.0.saturating_add_signed(shift_us);
            header.gap = None;
            if let Some((_, previous)) = forged.filter(|(sequence, _)| sequence.next() == header.sequence) {
                header.previous = previous;
            }
            self.forged = Some((header.sequence, header.hash(&self.signer.network)));
            record.seal = header.sign(&self.signer.network, &self.signer.key);
        }
    }

    fn forge_votes(&mut self, answer: &mut Answer, round: Round, shift_us: i64, votes_for_all: bool) {
        let seal_of = |vote: &Vote| (vote.sequence, vote.timestamp);
        self.latest = answer.vote.as_ref().filter(|vote| vote.is_logged()).map(seal_of).or(self.latest);
        if let Some(seal) = self.latest.filter(|_| votes_for_all) {
            let vote = Some(self.vote(seal, shift_us, answer.bundle, Ballot::new(round)));
            *answer = Answer { bundle: answer.bundle, vote, earlier: Vec::new(), refusals: Vec::new() };
        } else if shift_us != 0 {
            let Answer { bundle, vote, earlier, .. } = answer;
            let earlier = earlier.iter_mut().map(|(bundle, vote)| (*bundle, vote));
            for (bundle, vote) in vote.iter_mut().map(|vote| (*bundle, vote)).chain(earlier) {
                let (Signer { network, index, key }, ballot) = (&self.signer, vote.ballot.clone());
                *vote = if vote.is_logged() {
                    self.vote(seal_of(vote), shift_us, bundle, ballot)
                } else {
                    let timestamp = Timestamp(vote.timestamp.0.saturating_add_signed(shift_us));
                    Vote::sign_unlogged(network, key, *index, timestamp, &Stamp { bundle, ballot })
                };
            }
        }
    }

    fn vote(&self, seal: (Sequence, Timestamp), shift_us: i64, bundle: BundleRoot, ballot: Ballot) -> Vote {
        let (Signer { network, index, key }, (sequence, timestamp)) = (&self.signer, seal);
        let seal = (*index, sequence, Timestamp(timestamp.0.saturating_add_signed(shift_us)));
        Vote::sign(network, key, seal, &Stamp { bundle, ballot })
    }
}
