//! A reader, and validators and archives that answer it in virtual time.

use std::collections::{HashMap, VecDeque};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{FromArchive, FromValidator, ToArchive, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, DeathProof, Receipt, Signature, Stamp, Timestamp, ValidatorIndex,
};
use tallyline_reader::{Core, Followed, Follower, Line, Options};
use tallyline_stand_in::{Conduct, Cursor, Liar, Signer, Validator};

use crate::narrow::{Answer, NarrowLine};
use crate::stage::{VALIDATORS, at, stamp};

/// Validators and archives answer one tick after they are asked.
pub struct Rig {
    pub sample: Sample,
    pub core: Core,
    /// Whether the view is fed.
    pub is_whole: bool,
    pub archives: Vec<Serves>,
    pub receipts: Vec<Receipt>,
    pub receipts_asked: usize,
    pub deaths: Vec<DeathProof>,
    pub deaths_asked: usize,
    pub lines: Vec<Line>,
    pub validators: Vec<Peer>,
    pub bodies: HashMap<BundleRoot, Body>,
    pub followed: Vec<Followed>,
    pub now: Timestamp,
    /// How much later than that their answers come.
    pub delay: Duration,
    pub on_the_way: VecDeque<(Timestamp, ValidatorIndex, FromValidator)>,
    /// What bodies and pages must cross, if anything.
    pub narrow: Option<NarrowLine>,
    /// If set, the bodies that are given wait here for the test to hand them on.
    pub intercepted: Option<Vec<Answer>>,
}

/// A scripted validator, and its link to the reader.
pub struct Peer {
    validator: Validator,
    liar: Liar,
    pub conduct: Conduct,
    pub cursor: Cursor,
    /// How many records it sends in a tick.
    pub speed: usize,
}

/// What an archive does.
#[derive(Clone, Copy)]
pub enum Serves {
    Honestly,
    Nothing,
    Rubbish,
    /// Asked for a log from some time on, it gives the first record.
    FromTheBeginning,
    /// It was cut off after each log's first record, and denies every receipt.
    Stale,
}

impl Rig {
    /// Only the follower, with no archives.
    pub fn new(options: &Options) -> Self {
        Self::with_archives(options, None)
    }

    pub fn with_archives(options: &Options, archives: Option<&[Serves]>) -> Self {
        Self::of(VALIDATORS.into(), options, archives)
    }

    pub fn of(validators: usize, options: &Options, archives: Option<&[Serves]>) -> Self {
        let (is_whole, archives) = (archives.is_some(), archives.unwrap_or_default().to_vec());
        let sample = Sample::new(7, validators).with_archives(archives.len() as u64);
        let mut core = Core::new(Arc::new(sample.network.clone()), options, at(0));
        (0..archives.len()).for_each(|archive| core.follower.set_archive_link(archive, true));
        let validators = Signer::all(&sample).map(Peer::new).collect();
        let (bodies, receipts, followed, lines, delay, on_the_way) = Default::default();
        Self {
            sample,
            core,
            is_whole,
            validators,
            archives,
            bodies,
            receipts,
            receipts_asked: 0,
            deaths: Vec::new(),
            deaths_asked: 0,
            followed,
            lines,
            now: at(0),
            delay,
            on_the_way,
            narrow: None,
            intercepted: None,
        }
    }

    /// Archives have every true log and body, [`Self::receipts`] and [`Self::deaths`].
    fn archive_answers(&self, serves: Serves, question: ToArchive) -> Vec<FromArchive> {
        let log = |validator: ValidatorIndex| &self.validators[validator.as_usize()].log;
        let page = |validator, from| {
            let mut page: Vec<_> = log(validator).iter().skip(from).take(50).cloned().collect();
            if matches!(serves, Serves::Rubbish) {
                page.iter_mut().for_each(|record| record.seal.signature = Signature([1; 64]));
            }
            vec![FromArchive::Records(page)]
        };
        match (question, serves) {
            (ToArchive::Heads, Serves::Stale) => {
                vec![FromArchive::Heads(
                    self.validators.iter().map(|it| Some(it.log.first()?.seal)).collect(),
                )]
            }
            (ToArchive::Receipts(_), Serves::Stale) => vec![FromArchive::Receipts(Vec::new(), Vec::new())],
            (ToArchive::Heads, _) => {
                vec![FromArchive::Heads(self.validators.iter().map(|it| Some(it.log.last()?.seal)).collect())]
            }
            (_, Serves::Nothing) => Vec::new(),
            (ToArchive::Records(validator, from), _) => page(validator, from.0 as usize),
            (ToArchive::RecordsSince(validator, _), Serves::FromTheBeginning) => {
                vec![FromArchive::Records(log(validator)[..1].to_vec())]
            }
            (ToArchive::RecordsSince(validator, time), _) => {
                page(validator, self.validators[validator.as_usize()].before(time))
            }
            (ToArchive::Bodies(roots), Serves::Honestly) => roots
                .into_iter()
                .map(|root| FromArchive::Body(root, self.bodies.get(&root).cloned()))
                .collect(),
            (ToArchive::Bodies(roots), _) => {
                roots.into_iter().map(|root| FromArchive::Body(root, None)).collect()
            }
            (ToArchive::Receipts(ids), Serves::Honestly) => {
                let id = |receipt: &Receipt| receipt.payment().id(&self.sample.network);
                let found: Vec<_> =
                    self.receipts.iter().filter(|it| ids.contains(&id(it))).take(2).cloned().collect();
                let roots = found.iter().map(|it| it.0.parts[0].place.bundle(&id(it)).unwrap());
                let bodies = roots.filter_map(|root| self.bodies.get(&root).cloned());
                vec![FromArchive::Receipts(found.clone(), bodies.collect())]
            }
            (ToArchive::Deaths(ids), _) => {
                let asked =
                    self.deaths.iter().filter(|it| ids.contains(&it.payment.id(&self.sample.network)));
                let mut found: Vec<_> = asked.take(16).cloned().collect();
                if matches!(serves, Serves::Rubbish) {
                    found.iter_mut().for_each(|proof| _ = proof.rivals[0].parts[0].votes.pop());
                }
                vec![FromArchive::Deaths(Default::default(), found)]
            }
            _ => vec![FromArchive::Receipts(Vec::new(), Vec::new())],
        }
    }

    pub fn connect(&mut self) {
        (0..self.validators.len() as u16)
            .for_each(|validator| self.core.follower.handle_connected(ValidatorIndex(validator), self.now));
    }

    pub fn stamp(&mut self, payer: u64) -> Stamp {
        self.large_stamp(payer..payer + 1)
    }

    pub fn large_stamp(&mut self, payers: std::ops::Range<u64>) -> Stamp {
        let payments = payers.map(|payer| self.sample.payment(payer, 0, 0, 10)).collect();
        let bundle = Bundle::new(&self.sample.network, payments);
        self.bodies.insert(bundle.root(), bundle.body().clone());
        stamp(&bundle, &[])
    }

    pub fn seal(
        &mut self,
        validators: impl IntoIterator<Item = u16>,
        timestamp: Timestamp,
        stamps: &[Stamp],
    ) {
        for validator in validators {
            self.validators[usize::from(validator)].seal(timestamp, stamps.to_vec());
        }
    }

    /// A heartbeat that declares all the time since the validator's last seal a gap.
    pub fn wake(&mut self, validator: u16, to: Timestamp) {
        self.validators[usize::from(validator)].wake(to);
    }

    fn send(&mut self, answer: Answer) {
        match (&mut self.narrow, &mut self.intercepted) {
            (Some(line), _) => line.push(answer),
            (_, Some(bodies)) if answer.is_body() => bodies.push(answer),
            _ => answer.deliver(&mut self.core.follower, self.now),
        }
    }

    pub fn run(&mut self, length: Duration) {
        let end = self.now + length;
        while self.now < end {
            self.now = self.now + Follower::TICK;
            for (to, message) in std::iter::from_fn(|| self.core.follower.poll_transmit()).collect::<Vec<_>>()
            {
                for answer in self.validators[to.as_usize()].answer(message, &self.bodies) {
                    self.on_the_way.push_back((self.now + self.delay, to, answer));
                }
            }
            while let Some((_, from, answer)) = self.on_the_way.pop_front_if(|(at, ..)| *at <= self.now) {
                self.send(Answer::Validator(from, answer));
            }
            for (from, validator) in (0..).map(ValidatorIndex).zip(&mut self.validators) {
                for _ in 0..validator.speed {
                    let Some(record) =
                        self.core.follower.wants_records(from).then(|| validator.poll()).flatten()
                    else {
                        break;
                    };
                    self.core.follower.handle_message(from, record, self.now);
                }
            }
            while let Some((archive, question)) = self.core.follower.poll_archive_transmit() {
                match &question {
                    ToArchive::Receipts(ids) => self.receipts_asked += ids.len(),
                    ToArchive::Deaths(ids) => self.deaths_asked += ids.len(),
                    _ => {}
                }
                for answer in self.archive_answers(self.archives[archive], question) {
                    self.send(Answer::Archive(archive, answer));
                }
            }
            if let Some(line) = &mut self.narrow {
                line.deliver(&mut self.core.follower, self.now);
            }
            if self.is_whole {
                self.core.handle_timeout_with(self.now, |followed| self.followed.push(followed.clone()));
                self.lines.extend(
                    std::iter::from_fn(|| self.core.view.poll_event()).map(|event| Line::from(&event)),
                );
            } else {
                self.core.follower.handle_timeout(self.now);
                self.followed.extend(std::iter::from_fn(|| self.core.follower.poll_followed()));
            }
        }
    }

    /// The sequence numbers taken from a validator. No record may have come before its bundles.
    pub fn taken(&self, validator: u16) -> Vec<u64> {
        let (mut roots, mut taken) = (Vec::new(), Vec::new());
        for followed in &self.followed {
            match followed {
                Followed::Bundle(bundle) => roots.push(bundle.root()),
                Followed::Record(record) if record.header().validator.0 == validator => {
                    assert!(record.stamps.iter().all(|stamp| roots.contains(&stamp.bundle)));
                    taken.push(record.header().sequence.0);
                }
                _ => {}
            }
        }
        taken
    }

    pub fn bodies_asked(&self) -> usize {
        self.validators.iter().map(|validator| validator.bodies_asked).sum()
    }
}

impl Peer {
    fn new(signer: Signer) -> Self {
        let (validator, liar) = (Validator::new(signer.clone()), Liar::new(signer));
        Self { validator, liar, conduct: Conduct::Honest, cursor: None, speed: 100 }
    }

    fn answer(&mut self, request: ToValidator, bodies: &HashMap<BundleRoot, Body>) -> Vec<FromValidator> {
        let answers = self.validator.answer(request, &mut self.cursor, |root| bodies.get(root).cloned());
        answers.into_iter().filter_map(|answer| self.liar.tell(&self.conduct, answer)).collect()
    }

    /// If it has pruned what it was about to send, it falls silent and does not say why.
    fn poll(&mut self) -> Option<FromValidator> {
        self.cursor.filter(|&next| next >= self.first)?;
        self.validator.poll(&mut self.cursor)
    }
}

impl Deref for Peer {
    type Target = Validator;

    fn deref(&self) -> &Validator {
        &self.validator
    }
}

impl DerefMut for Peer {
    fn deref_mut(&mut self) -> &mut Validator {
        &mut self.validator
    }
}

pub fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// A follower that is connected and current.
pub fn live(options: &Options) -> Rig {
    let mut rig = Rig::new(options);
    rig.connect();
    rig.run(ms(200));
    rig
}
