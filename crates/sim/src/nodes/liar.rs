//! Scripted validators whose script the seed writes. They keep no ranges, so they vote for double spends, for
//! invalid payments and for the same payment twice, and both ways in any round.
//! After a restart they begin their logs again.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::wire::{
    Answer, FromValidator, PlacesFound, PlacesWanted, Refusal, Start, ToValidator,
};
use tallyline_protocol::{
    Ballot, Body, Bundle, BundleError, BundleRoot, LostBody, MAX_BUNDLE_PAYMENTS, Round, SealHash, Sequence,
    Signature, Stamp, Term, Timestamp, ValidatorIndex, VoteProof,
};
use tallyline_stand_in::{Cursor, Validator};

use super::{Exit, Input, Node, decode};
use crate::context::Context;
use crate::links::LinkId;

pub(super) struct Liar {
    index: ValidatorIndex,
    faces: Vec<Face>,
    /// Which face each client is shown, and how far it has been sent that face's log.
    clients: BTreeMap<LinkId, (usize, Cursor)>,
    bodies: BTreeMap<BundleRoot, Body>,
    beats_at: Duration,
}

/// One side of a fork.
struct Face {
    validator: Validator,
    habits: Habits,
}

/// The chances are percentages.
#[derive(Debug)]
struct Habits {
    offset_us: i64,
    wanders: bool,
    is_silent: bool,
    omits: u64,
    says_no: u64,
    invents_rounds: u64,
    withholds_bodies: u64,
    invents_bundles: u64,
    corrupts: u64,
}

impl Face {
    fn new(context: &mut Context, index: ValidatorIndex) -> Self {
        let dice = context.dice();
        let offset_us = dice.pick(&[0, 30_000, 2_000_000, 60_000_000, 1 << 50]);
        let habits = Habits {
            offset_us: dice.pick(&[offset_us, -offset_us]),
            wanders: dice.percent(15),
            is_silent: dice.percent(15),
            omits: dice.pick(&[0, 0, 0, 40]),
            says_no: dice.pick(&[0, 0, 40, 100]),
            invents_rounds: dice.pick(&[0, 0, 30]),
            withholds_bodies: dice.pick(&[0, 0, 50, 100]),
            invents_bundles: dice.pick(&[0, 0, 0, 0, 10]),
            corrupts: dice.pick(&[0, 0, 0, 20]),
        };
        Self { validator: Validator::new(context.signer(index)), habits }
    }

    /// It pays no heed to what was proposed, and gives a later yes any date.
    fn ballot(&self, context: &mut Context, round: Round, count: usize) -> Ballot {
        let (mut ballot, now, dice) = (Ballot::new(round), context.wall(), context.dice());
        for index in 0..=count {
            if dice.percent(self.habits.omits) {
                ballot.abstain(index);
            } else if dice.percent(self.habits.says_no) {
                ballot.say_no(index);
            } else if round != Round::FIRST {
                ballot.date_yes(index, dice.pick(&[now, now, Timestamp::ZERO, Timestamp(u64::MAX)]));
            }
        }
        ballot
    }

    fn seal(&mut self, context: &mut Context, mut stamps: Vec<Stamp>) {
        let Self { validator, habits } = self;
        let wander = if habits.wanders { context.dice().roll(0..=1_000_000) } else { 0 };
        let timestamp = Timestamp(context.wall().0.saturating_add_signed(habits.offset_us) - wander);
        if context.dice().percent(habits.invents_bundles) {
            let bundle = BundleRoot([validator.next() as u8; 32]);
            stamps.push(Stamp { bundle, ballot: Default::default() });
        }
        if context.dice().percent(habits.corrupts / 4) {
            validator.seal_with(timestamp, stamps, |header| header.previous = SealHash([1; 32]));
        } else {
            validator.seal(timestamp, stamps);
        }
    }
}

impl Liar {
    pub fn start(context: &mut Context, index: ValidatorIndex) -> Self {
        let faces: Vec<_> = (0..context.dice().pick(&[1, 2, 2])).map(|_| Face::new(context, index)).collect();
        context.trace(&Vec::from_iter(faces.iter().map(|face| &face.habits)));
        Self { index, faces, clients: BTreeMap::new(), bodies: BTreeMap::new(), beats_at: context.now }
    }

    /// Every face stamps the bundle in its own way, and the sender is answered by the one that it knows.
    fn stamp(&mut self, context: &mut Context, link: LinkId, root: BundleRoot, body: Body, round: Round) {
        let count = body.claimed_count();
        self.bodies.insert(root, body);
        for face in &mut self.faces {
            let mut stamps = vec![Stamp { bundle: root, ballot: face.ballot(context, round, count) }];
            if context.dice().percent(face.habits.invents_rounds) {
                let round = Round(context.dice().pick(&[0, 1, 1, 2, 3, u32::MAX]));
                stamps.push(Stamp { bundle: root, ballot: face.ballot(context, round, count) });
            }
            face.seal(context, stamps);
        }
        let face = &self.faces[self.clients[&link].0];
        let record = face.validator.log.last().expect("it has just sealed");
        let (header, sample) = (record.seal.header, &context.scenario.sample);
        let mut vote = sample.vote(self.index.0, header.sequence.0, header.timestamp, &record.stamps[0]);
        let refusals =
            vote.ballot.exclusions().iter().map(|index| (index as u16, Refusal::Overlaps)).collect();
        let mut earlier = Vec::new();
        match context.dice().percent(face.habits.corrupts).then(|| context.dice().roll(0..=4)) {
            None => {}
            Some(0) => vote.proof = VoteProof::Signed(Signature([3; 64])),
            Some(1) => vote.validator.0 ^= 1,
            Some(2) => vote = record.vote(0),
            Some(3) => earlier.extend(self.bodies.keys().map(|&other| (other, vote.clone()))),
            Some(_) => return context.send(link, &FromValidator::Rejected(root, BundleError::Malformed)),
        }
        let answer = Box::new(Answer { bundle: root, vote: Some(vote), earlier, refusals });
        let answer = if round == Round::FIRST {
            FromValidator::Answer(answer)
        } else {
            FromValidator::Voted(round, answer)
        };
        context.send(link, &answer);
    }

    fn send_body(&self, context: &mut Context, link: LinkId, (sequence, root): (Sequence, BundleRoot)) {
        let mut body = self.bodies.get(&root).cloned();
        if context.dice().percent(self.faces[self.clients[&link].0].habits.withholds_bodies) {
            match context.dice().roll(0..=3) {
                0 => return,
                1 => body = None,
                2 => {
                    self.claim_loss(context, link, sequence, root);
                    body = None;
                }
                _ => body = self.bodies.values().next().cloned(),
            }
        }
        context.send(link, &FromValidator::Body(root, body));
    }

    /// It may name the wrong payments, or places that its votes leave out.
    fn send_places(&self, context: &mut Context, link: LinkId, mut wanted: PlacesWanted) {
        if context.dice().percent(self.faces[self.clients[&link].0].habits.withholds_bodies) {
            wanted.ids.reverse();
        }
        let mut found = PlacesFound::new(&wanted);
        for &(_, Stamp { bundle: root, .. }) in &wanted.stamps {
            if let Some(Ok(bundle)) =
                self.bodies.get(&root).map(|body| Bundle::decode(&context.scenario.network, body.clone()))
            {
                found.search(&Stamp { bundle: root, ballot: Default::default() }, &bundle);
            }
        }
        context.send(link, &found.finish());
    }

    /// The notice names any payments at all, at any time, and may be in another validator's name.
    fn claim_loss(&self, context: &mut Context, link: LinkId, sequence: Sequence, bundle: BundleRoot) {
        let scenario = context.scenario.clone();
        let ids = scenario.payments.iter().map(|planned| planned.id);
        let ids = ids.filter(|_| context.dice().percent(30)).take(MAX_BUNDLE_PAYMENTS).collect();
        let times = [Timestamp::ZERO, context.wall(), Timestamp(u64::MAX)];
        let timestamp = context.dice().pick(&times);
        let validator = ValidatorIndex(self.index.0 ^ u16::from(context.dice().percent(20)));
        let notice = LostBody { validator, term: Term::FIRST, sequence, timestamp, bundle, ids }
            .sign(&scenario.network, &scenario.sample.validators[self.index.as_usize()]);
        context.judge().count("false loss notices");
        context.send(link, &FromValidator::Lost(Box::new(notice)));
    }
}

impl Node for Liar {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        let (link, request) = match input {
            Input::Message(link, bytes) => (link, decode(&bytes)),
            Input::Closed(link) | Input::Opened(link, _) => {
                self.clients.remove(&link);
                return Ok(());
            }
        };
        let faces = self.faces.len();
        let (face, sent) = self.clients.entry(link).or_insert_with(|| (context.dice().index(faces), None));
        let Face { validator, habits } = &mut self.faces[*face];
        match request {
            _ if habits.is_silent && !matches!(request, ToValidator::Greeting(_)) => {}
            ToValidator::Submit(root, body) => self.stamp(context, link, root, body, Round::FIRST),
            ToValidator::Propose(it) => self.stamp(context, link, it.bundle, it.body, it.round),
            ToValidator::Follow(Start::Before(_) | Start::Newest) => {
                *sent = Some(context.dice().index(validator.log.len() + 1));
            }
            ToValidator::GetBodies(wanted) => {
                wanted.into_iter().for_each(|stamp| self.send_body(context, link, stamp))
            }
            ToValidator::GetPlaces(wanted) => self.send_places(context, link, *wanted),
            other => validator.answer(other, sent, |_| None).iter().for_each(|it| context.send(link, it)),
        }
        Ok(())
    }

    fn act(&mut self, context: &mut Context) -> Result<Option<Duration>, Exit> {
        if self.beats_at <= context.now {
            self.beats_at = context.now + context.scenario.setting.pace.heartbeat;
            self.faces.iter_mut().for_each(|face| face.seal(context, Vec::new()));
        }
        for (&link, (face, sent)) in &mut self.clients {
            while let Some(record) = self.faces[*face].validator.poll(sent) {
                context.send(link, &record);
            }
        }
        Ok(Some(self.beats_at))
    }
}
