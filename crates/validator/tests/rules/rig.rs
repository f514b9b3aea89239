//! One validator and its witness, driven step by step.

use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::{Chain, Entry, FromWitness, ToWitness};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Answer};
use tallyline_protocol::{Bundle, Grant, Offset, Payment, Record, Terms, Timestamp, ValidatorIndex};
use tallyline_store::{FaultyDisk, Options};
use tallyline_validator::rules::{
    Client, Identity, Memory, Moment, Pace, Phase, Publication, ReconcileError, Reconciler, Stamper, Step,
};
use tallyline_witness::{Session, Witness};

pub const PACE: Pace = Pace {
    seal_interval: Duration::from_millis(5),
    heartbeat: Duration::from_millis(100),
    seals_in_flight: 2,
    recent_payments: 400,
    checkpoint_cycle_bytes: 32 << 10,
    shard_bits: 2,
    replay_threads: 3,
    most_holes: 80,
    ranges_a_bank: usize::MAX,
    later_votes: 1 << 22,
    archive_log_bytes: 1 << 30,
};

/// What outlives a validator's process.
pub struct Site {
    pub sample: Sample,
    pub identity: Identity,
    pub disk: FaultyDisk,
    pub witness_disk: FaultyDisk,
    pub witness: Witness,
    pub pace: Pace,
    pub now: Moment,
    pub witness_clock: Timestamp,
    /// Whether clients' frames arrive.
    pub hears: bool,
    sessions: u64,
}

/// A validator's process.
pub struct Running {
    pub chain: Chain,
    pub stamper: Stamper,
    session: Session,
}

pub fn open(identity: &Identity, disk: &FaultyDisk) -> Chain {
    let options = Options { segment_bytes: 2048 };
    Chain::open(Arc::new(disk.clone()), options, identity.network.clone(), identity.index).unwrap()
}

fn over_link(request: &ToWitness) -> ToWitness {
    wire::decode(&wire::encode(request)).unwrap()
}

impl Site {
    pub fn new() -> Self {
        Self::of(Self::sample(), ValidatorIndex(2))
    }

    pub fn sample() -> Sample {
        Sample::new(1, 6).with_archives(3)
    }

    pub fn of(sample: Sample, index: ValidatorIndex) -> Self {
        let network = Arc::new(sample.network.clone());
        let identity = Identity::new(network, index, sample.validators[index.as_usize()].clone());
        let (disk, witness_disk) = (FaultyDisk::new(), FaultyDisk::new());
        open(&identity, &disk).create().unwrap();
        open(&identity, &witness_disk).create().unwrap();
        let witness = Witness::new(open(&identity, &witness_disk), 0);
        let now = Moment { wall: Sample::EPOCH, uptime: Duration::ZERO };
        Self {
            sample,
            identity,
            disk,
            witness_disk,
            witness,
            pace: PACE,
            now,
            witness_clock: Sample::EPOCH,
            hears: true,
            sessions: 0,
        }
    }

    pub fn wait(&mut self, time: Duration) {
        self.now = Moment { wall: self.now.wall + time, uptime: self.now.uptime + time };
        self.witness_clock = self.witness_clock + time;
    }

    pub fn restart_witness_on(&mut self, disk: FaultyDisk) {
        self.witness = Witness::new(open(&self.identity, &disk), 0);
        self.witness_disk = disk;
    }

    pub fn start(&mut self) -> Result<Running, ReconcileError> {
        let mut chain = open(&self.identity, &self.disk);
        let (session, status) = self.reconcile(Phase::Starting, &mut chain, usize::MAX)?.unwrap();
        let memory = Memory::replay(&self.identity, &self.pace, chain.history()).unwrap();
        let mut stamper = Stamper::new(self.identity.clone(), self.pace, memory, status, self.now.uptime);
        stamper.handle_receiving(true);
        Ok(Running { chain, stamper, session })
    }

    /// Gives up, as a crash would, after `steps` exchanges.
    pub fn reconcile(
        &mut self,
        phase: Phase,
        chain: &mut Chain,
        steps: usize,
    ) -> Result<Option<(Session, tallyline_chain::WitnessStatus)>, ReconcileError> {
        self.sessions += 1;
        let session = Session(self.sessions);
        let (mut reconciler, mut request) = Reconciler::start(phase, chain, false);
        for _ in 0..steps {
            match reconciler.handle(
                chain,
                self.witness.handle(session, over_link(&request), self.witness_clock).unwrap(),
            )? {
                Step::Send(next) => request = next,
                Step::Done(_, status) => return Ok(Some((session, status))),
            }
        }
        Ok(None)
    }

    pub fn reconnect(&mut self, running: &mut Running) -> Result<(), ReconcileError> {
        running.session = self.reconcile(Phase::Running, &mut running.chain, usize::MAX)?.unwrap().0;
        Ok(())
    }

    /// Makes an entry, and saves it nowhere.
    pub fn entry(&mut self, running: &mut Running, payments: &[Payment]) -> Entry {
        if !payments.is_empty() {
            let bundle = Arc::new(Bundle::new(&self.sample.network, payments.to_vec()));
            running.stamper.handle_bundle(Client(1), bundle.verify(&self.sample.network).unwrap());
        }
        self.wait(running.stamper.deadline().unwrap().saturating_sub(self.now.uptime));
        if self.hears {
            running.stamper.handle_heard(self.now.uptime);
        }
        running.stamper.poll_entry(self.now).unwrap()
    }

    pub fn save_locally(&mut self, running: &mut Running, entry: &Entry) {
        running.chain.append(entry).unwrap();
        running.chain.sync().unwrap();
        running.stamper.handle_synced(entry.sequence().next());
    }

    pub fn save_at_witness(&mut self, running: &mut Running, entry: &Entry) -> FromWitness {
        let entry = running.stamper.poll_witness().unwrap_or_else(|| entry.clone());
        let reply = self.tell_witness(running, ToWitness::Append(vec![entry]).abridged(self.identity.salt));
        if let FromWitness::Saved { through: Some(next), status } = reply {
            running.stamper.handle_witnessed(next, status, self.now.uptime);
        }
        reply
    }

    pub fn tell_witness(&mut self, running: &Running, request: ToWitness) -> FromWitness {
        self.witness.handle(running.session, over_link(&request), self.witness_clock).unwrap()
    }

    pub fn commit(&mut self, running: &mut Running, payments: &[Payment]) -> Publication {
        let entry = self.entry(running, payments);
        self.save_locally(running, &entry);
        self.save_at_witness(running, &entry);
        running.stamper.poll_publication().unwrap()
    }

    pub fn submit(&mut self, running: &mut Running, payments: &[Payment]) -> Answer {
        self.commit(running, payments).answers.remove(0).1
    }

    pub fn heartbeat(&mut self, running: &mut Running) -> Record {
        self.commit(running, &[]).record
    }

    pub fn with_floor(&self, terms: Terms, floor: u64) -> Terms {
        let (grant, bank) = (
            Grant { floor: Offset(floor), ..terms.allowance.grant() },
            self.sample.bank_key(terms.payer.bank),
        );
        Terms { allowance: grant.sign(&self.sample.network, &bank, &terms.payer), ..terms }
    }

    /// Whether a payment of wallet `payer` for this range gets a new yes. Each call makes a different payment.
    pub fn stamps(&mut self, running: &mut Running, payer: u64, offset: u64, amount: u64) -> bool {
        let mut terms = self.sample.run_payment(payer, 0, offset, amount).terms;
        terms.reference =
            tallyline_protocol::Reference::new(&self.now.uptime.as_micros().to_le_bytes()).unwrap();
        let payment = terms.sign(&self.sample.network, &self.sample.wallet(payer));
        self.submit(running, &[payment]).vote.is_some_and(|vote| vote.covers(0))
    }
}
