//! The real intake and stamper, with a set speed of checking and a witness that can go quiet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::{Chain, WitnessStatus};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{FromValidator, Rejection, ToValidator};
use tallyline_protocol::{BundleRoot, KnownValid, Network, Sequence, ValidBundle, ValidatorIndex};
use tallyline_store::MemoryDisk;
use tallyline_validator::rules::{
    Client, Identity, Intake, Memory, Moment, Pace, Quotas, Sender, Stamper, Submission, check_batch,
};

use crate::world::ms;

/// Every bundle that any validator has checked, so that the test pays for it once.
pub type Checked = BTreeMap<BundleRoot, ValidBundle>;

pub struct Validator {
    network: Arc<Network>,
    intake: Intake,
    known: KnownValid,
    stamper: Stamper,
    cost: Duration,
    checking: VecDeque<(Duration, Vec<Submission>)>,
    free_at: Duration,
    saving: VecDeque<(Duration, Sequence)>,
    witness_delay: Duration,
    pub outputs: Vec<(Client, FromValidator)>,
}

impl Validator {
    pub fn new(sample: &Sample, index: u16, payments_per_s: u32, quotas: Quotas, pace: Pace) -> Self {
        let (network, key) =
            (Arc::new(sample.network.clone()), sample.validators[usize::from(index)].clone());
        let identity = Identity { network: network.clone(), index: ValidatorIndex(index), key };
        let options = tallyline_store::Options { segment_bytes: 1 << 20 };
        let mut chain =
            Chain::open(Arc::new(MemoryDisk::new()), options, network.clone(), identity.index).unwrap();
        chain.create().unwrap();
        let memory = Memory::replay(&identity, &pace, chain.history()).unwrap();
        Self {
            network,
            intake: Intake::new(quotas),
            known: KnownValid::default(),
            stamper: Stamper::new(identity, pace, memory, status(Duration::ZERO), Duration::ZERO),
            cost: Duration::from_secs(1) / payments_per_s,
            checking: VecDeque::new(),
            free_at: Duration::ZERO,
            saving: VecDeque::new(),
            witness_delay: Duration::ZERO,
            outputs: Vec::new(),
        }
    }

    pub fn with_witness_delay(self, witness_delay: Duration) -> Self {
        Self { witness_delay, ..self }
    }

    pub fn handle(&mut self, now: Duration, from: (Client, Sender), request: ToValidator, checked: &Checked) {
        let (client, sender) = from;
        match request {
            ToValidator::Submit(root, body) => {
                let address = [0; 4].into();
                self.intake.handle_submission(Submission { client, sender, address, root, body }, now);
            }
            ToValidator::GetBodies(wanted) => {
                self.outputs.extend(wanted.into_iter().map(|(_, root)| {
                    (client, FromValidator::Body(root, Some(checked[&root].body().clone())))
                }))
            }
            other => panic!("a relay has no reason to send {other:?}"),
        }
    }

    pub fn tick(&mut self, now: Duration, hears_witness: bool, checked: &mut Checked) {
        while let Some((_, batch)) = self.checking.pop_front_if(|(done, _)| *done <= now) {
            for sent in batch {
                let check = || {
                    check_batch(&self.network, &self.known, std::slice::from_ref(&sent)).remove(0).unwrap()
                };
                self.stamper
                    .handle_bundle(sent.client, checked.entry(sent.root).or_insert_with(check).clone());
            }
        }
        let is_saved = |done| hears_witness && done + self.witness_delay <= now;
        while let Some((_, next)) = self.saving.pop_front_if(|(done, _)| is_saved(*done)) {
            self.stamper.handle_synced(next);
            self.stamper.handle_witnessed(next, status(now), now);
        }
        while let Some(release) = self.stamper.poll_release() {
            let answers = release.answers.into_iter();
            self.outputs.extend(answers.map(|(to, answer)| (to, FromValidator::Answer(Box::new(answer)))));
        }
        if let Some(entry) = self.stamper.poll_entry(Moment { wall: Sample::EPOCH + now, uptime: now }) {
            // Stamping and saving are about four times as fast as checking.
            let start = self.saving.back().map_or(now, |&(done, _)| now.max(done - ms(4)));
            let done = start + ms(4) + self.cost * entry.head.payments() as u32 / 4;
            self.saving.push_back((done, entry.sequence().next()));
        }
        self.start_checks(now);
    }

    fn start_checks(&mut self, now: Duration) {
        self.intake.handle_time(now);
        while self.free_at < now + ms(1)
            && self.intake.may_check(self.stamper.waiting_payments())
            && let Some(batch) = self.intake.poll_batch(now)
        {
            let payments: usize = batch.iter().map(|sent| sent.body.claimed_count()).sum();
            self.free_at = self.free_at.max(now) + self.cost * payments as u32;
            self.checking.push_back((self.free_at, batch));
        }
        while let Some(shed) = self.intake.poll_shed() {
            self.outputs.push((shed.client, FromValidator::Rejected(shed.root, Rejection::Busy)));
        }
    }
}

fn status(now: Duration) -> WitnessStatus {
    WitnessStatus { clock: Sample::EPOCH + now, short_of_room: false }
}
