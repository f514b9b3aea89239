//! A running validator that gateways and three archives ask for votes. The other five validators sign whatever a test needs.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{
    Ballot, Bundle, Choice, Generation, Grant, KnownValid, Offset, Part, Payment, Proposal, ProposalBuilder,
    ProposalError, Round, Run, Salt, Stamp, Terms, Timestamp,
};
use tallyline_validator::rules::{Client, Sender, Submission, check_batch};

use crate::rig::{Running, Site};

pub const GATEWAY: Sender = Sender::Listed(0);
pub const YES: Said = Ok(Choice::Yes);
pub const NO: Said = Ok(Choice::No);

pub type Said = Result<Choice, Refusal>;

/// A payment, as far as the rules look at it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pay {
    pub payer: u64,
    pub start: u64,
    pub end: u64,
    pub known: u64,
    /// Zero is none.
    pub run: u8,
    pub floor: u64,
    pub generation: u64,
    pub salt: u64,
    pub is_cancel: bool,
    pub by_bank: bool,
    /// In seconds from the test's start. The deadline is an hour later.
    pub issued_s: i64,
}

/// A lone payment whose signer knows all below it.
pub fn pay(start: u64, end: u64) -> Pay {
    Pay { start, end, known: start, ..Pay::default() }
}

pub fn expired(pay: Pay) -> Pay {
    Pay { issued_s: -4000, ..pay }
}

pub struct Voter {
    pub site: Site,
    pub running: Running,
    /// The bytes of bodies that it has logged.
    pub logged: usize,
    /// Its round-0 yeses, which proposals show it.
    pub yeses: Vec<(Terms, Part)>,
    /// When the votes that support a proposal were sealed.
    pub supported_at: Timestamp,
}

/// What an answer says of the payment at `index`, newly or by an earlier stamp on the same bundle.
pub fn said(answer: &Answer, index: usize) -> Said {
    let earlier = answer.earlier.iter().filter(|(bundle, _)| *bundle == answer.bundle).map(|(_, vote)| vote);
    let refusal = answer.refusals.iter().find(|(refused, _)| usize::from(*refused) == index);
    match (answer.vote.iter().chain(earlier).find_map(|vote| vote.choice(index)), refusal) {
        (Some(choice), None) => Ok(choice),
        (None, Some((_, refusal))) => Err(refusal.clone()),
        _ => panic!("payment {index} must have either a vote or a refusal: {answer:?}"),
    }
}

impl Voter {
    pub fn new() -> Self {
        Self::at(Site::new())
    }

    pub fn at(mut site: Site) -> Self {
        let running = site.start().unwrap();
        Self { site, running, logged: 0, yeses: Vec::new(), supported_at: Sample::EPOCH }
    }

    /// Takes the power away, after pruning all that the checkpoint allows. `heartbeats` move the checkpoint on first.
    pub fn restart(&mut self, heartbeats: usize, loses_its_disk: bool) {
        (0..heartbeats).for_each(|_| drop(self.site.heartbeat(&mut self.running)));
        let needed = self.running.chain.needed().0;
        self.running.chain.pruner().prune(needed).unwrap();
        self.site.witness.chain().pruner().prune(needed).unwrap();
        self.site.disk.crash(0);
        if loses_its_disk {
            self.site.disk = tallyline_store::FaultyDisk::new();
        }
        self.running = self.site.start().unwrap();
    }

    pub fn sign(&self, pay: Pay) -> Payment {
        let sample = &self.site.sample;
        let payee = pay.payer + u64::from(!pay.is_cancel);
        let issued_at = Timestamp(Sample::EPOCH.0.saturating_add_signed(pay.issued_s * 1_000_000));
        let terms = sample.terms(pay.payer, payee, pay.start, pay.end - pay.start).dated(issued_at);
        let bank = sample.bank_key(terms.payer.bank);
        let grant = Grant {
            floor: Offset(pay.floor),
            generation: Generation(pay.generation),
            signer: pay.by_bank.then(|| bank.public()),
            ..Grant::up_to(Offset(pay.end))
        };
        let terms = Terms {
            known: Offset(pay.known),
            run: (pay.run > 0).then_some(Run([pay.run; 16])),
            salt: Salt(u128::from(pay.salt).to_le_bytes()),
            allowance: grant.sign(&sample.network, &bank, &terms.payer),
            ..terms
        };
        terms.sign(&sample.network, &if pay.by_bank { bank } else { sample.wallet(pay.payer) })
    }

    pub fn bundle(&self, pays: &[Pay]) -> Bundle {
        self.site.sample.plain_bundle(&pays.iter().map(|&pay| self.sign(pay)).collect::<Vec<_>>())
    }

    /// Checks a submission, and queues it for the next entry.
    pub fn queue(
        &mut self,
        sender: Sender,
        bundle: &Bundle,
        proposal: Option<Proposal>,
    ) -> Result<(), ProposalError> {
        let (root, body, proposal) = (bundle.root(), bundle.body().clone(), proposal.map(Arc::new));
        let sent = Submission { client: Client(1), sender, address: [0; 4].into(), root, body, proposal };
        let identity = &self.site.identity;
        let checked =
            check_batch(&identity.network, identity.index, &KnownValid::default(), &[sent]).remove(0)?;
        self.running.stamper.handle_bundle(Client(1), checked);
        Ok(())
    }

    pub fn send(&mut self, sender: Sender, bundle: &Bundle, proposal: Option<Proposal>) -> Answer {
        self.queue(sender, bundle, proposal).unwrap();
        let mut publication = self.site.commit(&mut self.running, &[]);
        self.logged += publication.entry.bodies.iter().map(|body| body.0.len()).sum::<usize>();
        let answer =
            publication.voted.pop().map_or_else(|| publication.answers.remove(0).1, |(.., answer)| answer);
        assert_eq!(
            answer.vote.iter().filter(|vote| vote.is_logged()).count(),
            publication.record.stamps.len()
        );
        if let Some(vote) = &answer.vote {
            vote.verify(&self.site.sample.network, &answer.bundle).unwrap();
            for (index, payment) in bundle.payments().iter().enumerate() {
                if vote.round() == Round::FIRST && vote.covers(index) {
                    self.yeses.push((
                        payment.terms,
                        Part { place: bundle.place(index), votes: vec![vote.clone()] },
                    ));
                }
            }
        }
        answer
    }

    /// Round 0, from a gateway.
    pub fn offer(&mut self, pay: Pay) -> Said {
        said(&self.send(GATEWAY, &self.bundle(&[pay]), None), 0)
    }

    /// Asks for `choice` on a whole bundle, with the support of `voters`.
    pub fn proposal(&self, bundle: &Bundle, round: u32, choice: Choice, voters: &[u16]) -> Proposal {
        let (sample, mut ballot) = (&self.site.sample, Ballot::new(Round(round - 1)));
        let mut builder = ProposalBuilder::new(Round(round), bundle);
        for index in 0..bundle.ids().len() {
            builder.ask(index, choice);
            if choice == Choice::No {
                ballot.say_no(index);
            }
        }
        let stamp = Stamp { bundle: bundle.root(), ballot };
        let votes = voters.iter().map(|&voter| sample.vote(voter, 1, self.supported_at, &stamp)).collect();
        builder.show(&sample.network, &bundle.payments()[0].terms, &[Part { place: bundle.place(0), votes }]);
        for (terms, part) in &self.yeses {
            builder.show(&sample.network, terms, std::slice::from_ref(part));
        }
        builder.finish()
    }

    pub fn propose_as(&mut self, archive: usize, pays: &[Pay], round: u32, choice: Choice) -> Answer {
        let bundle = self.bundle(pays);
        self.send(Sender::Archive(archive), &bundle, Some(self.proposal(&bundle, round, choice, &[3, 4, 5])))
    }

    pub fn turn(&self, pay: Pay, round: u32) -> usize {
        self.site.sample.network.turn(&self.site.sample.account(pay.payer), Round(round))
    }

    /// A later round, from the archive whose turn it is.
    pub fn propose(&mut self, pay: Pay, round: u32, choice: Choice) -> Said {
        said(&self.propose_as(self.turn(pay, round), &[pay], round, choice), 0)
    }

    /// The `first_yes` of a later yes, a second after the last seal.
    pub fn first_yes(&mut self, pay: Pay, round: u32) -> Timestamp {
        self.site.wait(Duration::from_secs(1));
        let vote = self.propose_as(self.turn(pay, round), &[pay], round, Choice::Yes).vote.unwrap();
        assert!(vote.covers(0));
        vote.first_yes(0)
    }
}
