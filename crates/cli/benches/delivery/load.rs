//! The scripted gateways and validators.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::body::Bytes;
use tallyline_api::delivery::Audience;
use tallyline_devnet::{Devnet, Role};
use tallyline_link::{Link, Listener};
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, BatchEntry, BatchPlace, Bundle, BundleRoot, Certificate, Network,
    Offset, Parcel, Range, ReceiptBatch, Reference, Run, SecretKey, Sequence, Stamp, Terms, Timestamp, Vote,
    random, sample, wire,
};
use tallyline_service::{Clock, SystemClock};
use tallyline_stand_in::{Bodies, Served, Signer};
use tokio::sync::broadcast;

use crate::Options;
use crate::payees::Tally;

pub const GATEWAYS: usize = 16;
pub const BANKS: u16 = 150;
/// Every payment's payer has its receipt just this long after its time of issue.
pub const PAYERS_WAIT: Duration = Duration::from_millis(100);
const PAYERS_OF_A_GATEWAY: u64 = 8192;
const SEAL_EVERY: Duration = Duration::from_millis(10);

pub struct Load {
    network: Arc<Network>,
    options: Options,
    signers: Vec<Signer>,
    banks: Vec<SecretKey>,
    bodies: Bodies,
    /// Every bundle that the validators have been given.
    offered: Arc<Mutex<Vec<BundleRoot>>>,
    gateways: Vec<broadcast::Sender<Bytes>>,
}

/// The largest bank has a fifth of the accounts.
fn bank_of(key: &SecretKey) -> BankIndex {
    let share = f64::from(u16::from_le_bytes([key.seed()[0], key.seed()[1]])) / 65536.0;
    BankIndex((share.powi(3) * f64::from(BANKS)) as u16)
}

pub fn shop(number: usize) -> Account {
    let key = sample::key(0, "shop", number as u64);
    Account { bank: bank_of(&key), key: key.public() }
}

pub fn sleep_until(time: Timestamp) {
    std::thread::sleep(time.since(SystemClock.now()));
}

impl Load {
    /// Listens in each validator's and gateway's place, and starts sealing.
    pub async fn start(devnet: &Devnet, options: &Options) -> Self {
        let (network, bodies, offered) = (devnet.network().clone(), Bodies::default(), Arc::default());
        let keys = |role: Role, index| devnet.keys(role.node(index)).unwrap();
        let listen = |role: Role, index| {
            let (address, key) = (devnet.node(role.node(index)).unwrap().listen, keys(role, index).link);
            async move { Listener::bind(address, &key, wire::MAX_FRAME_BYTES).await.unwrap() }
        };
        let (mut signers, mut logs, mut gateways) = (Vec::new(), Vec::new(), Vec::new());
        for (index, _) in network.validators() {
            let signer = Signer {
                network: network.clone(),
                index,
                key: keys(Role::Validator, index.as_usize()).signing,
            };
            let (log, listener) =
                (Served::new(signer.clone(), &bodies), listen(Role::Validator, index.as_usize()).await);
            signers.push(signer);
            logs.push(log.clone());
            tokio::spawn(async move {
                loop {
                    tokio::spawn(log.clone().serve(listener.accept().await));
                }
            });
        }
        for index in 0..GATEWAYS {
            let (frames, listening) = (broadcast::Sender::new(256), listen(Role::Gateway, index));
            gateways.push(frames.clone());
            let serve = async move {
                let listener = listening.await;
                loop {
                    tokio::spawn(feed(listener.accept().await, frames.subscribe()));
                }
            };
            // A busy machine is shared out by the thread, so each gateway needs one that no validator uses.
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            std::thread::spawn(move || runtime.block_on(serve));
        }
        std::thread::spawn({
            let offered = Arc::clone(&offered);
            move || keep_sealing(&logs, &offered)
        });
        let banks = (0..BANKS.into()).map(|bank| keys(Role::Bank, bank).signing).collect();
        Self { network, options: options.clone(), signers, banks, bodies, offered, gateways }
    }

    /// Signs every gateway's bundles beforehand. They are dated so as to leave time for that, and for each of so many
    /// processes to check every vote.
    pub fn prepare(&self, checkers: usize) -> Vec<Vec<(Bundle, Parcel)>> {
        let (Options { rate, seconds, bundles, .. }, shops) =
            (&self.options, Vec::from_iter((0..self.options.tills).map(shop)));
        let (mut trial, began) = (self.sign(0, &shops, SystemClock.now()), Instant::now());
        let (signed, signing) = (Vec::from_iter(trial.by_ref().take(8)), began.elapsed());
        signed.iter().for_each(|(_, parcel)| {
            assert_eq!(parcel.verify(&self.network).unwrap().iter().len() as u64, rate / bundles)
        });
        let work = (signing + (began.elapsed() - signing) * checkers as u32) / 8 * (bundles * seconds) as u32;
        let cores = std::thread::available_parallelism().unwrap().get().min(GATEWAYS) as u32;
        let (start, shops) = (SystemClock.now() + work * 3 / (2 * cores) + Duration::from_secs(4), &shops);
        std::thread::scope(|scope| {
            let threads =
                (0..GATEWAYS).map(|gateway| scope.spawn(move || self.sign(gateway, shops, start).collect()));
            Vec::from_iter(threads).into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }

    /// Returns what tills and banks should hear. The first also says how late the gateways were.
    pub fn pay(&self, prepared: Vec<Vec<(Bundle, Parcel)>>) -> (Tally, Tally) {
        std::thread::scope(|scope| {
            let run = |(gateway, bundles): (_, Vec<_>)| {
                scope.spawn(move || self.send(gateway, bundles.into_iter()))
            };
            let threads = Vec::from_iter(prepared.into_iter().enumerate().map(run));
            let tallies = threads.into_iter().map(|thread| thread.join().unwrap());
            tallies.reduce(|all, one| (all.0.add(one.0), all.1.add(one.1))).unwrap()
        })
    }

    /// One gateway's bundles, each with its parcel for the delivery nodes.
    fn sign(
        &self,
        gateway: usize,
        shops: &[Account],
        start: Timestamp,
    ) -> impl Iterator<Item = (Bundle, Parcel)> {
        let (network, Options { rate, seconds, bundles, .. }) = (&*self.network, self.options.clone());
        let payer = |number| {
            let key = sample::key(gateway as u64, "payer", number);
            let account = Account { bank: bank_of(&key), key: key.public() };
            (
                Allowance::issue(network, &self.banks[account.bank.as_usize()], &account, Offset(1 << 40)),
                account,
                key,
            )
        };
        let (payers, mut paid) = (Vec::from_iter((0..PAYERS_OF_A_GATEWAY).map(payer)), 0..);
        (gateway as u64..bundles * seconds).step_by(GATEWAYS).map(move |number| {
            let issued_at = start + Duration::from_secs_f64(number as f64 / bundles as f64);
            let payment = |count: u64| {
                let (allowance, payer, key) = &payers[(count % PAYERS_OF_A_GATEWAY) as usize];
                let (payee, start) = (
                    shops[(random::value::<f64>().powi(3) * shops.len() as f64) as usize],
                    Offset(2000 * count),
                );
                let terms =
                    Terms::new(network, *payer, payee, Range { start, end: start }, issued_at, *allowance);
                let reference = Reference::new(&random::value::<[u8; 32]>()).unwrap();
                Terms { amount: Amount(2000), known: Offset(0), run: Some(Run([1; 16])), reference, ..terms }
                    .sign(network, key)
            };
            let bundle =
                Bundle::new(network, paid.by_ref().take((rate / bundles) as usize).map(payment).collect());
            let parcel = self.certify(&bundle, Sequence(number));
            (bundle, parcel)
        })
    }

    fn certify(&self, bundle: &Bundle, sequence: Sequence) -> Parcel {
        let (stamp, time) = (
            Stamp { bundle: bundle.root(), ballot: Default::default() },
            bundle.payments()[0].terms.issued_at,
        );
        let vote =
            |signer: &Signer| Vote::sign(&self.network, &signer.key, (signer.index, sequence, time), &stamp);
        let votes = Vec::from_iter(self.signers[..self.network.quorum().size()].iter().map(vote)).into();
        let entry = |(index, &id)| BatchEntry {
            id,
            places: vec![BatchPlace { certificate: 0, place: bundle.place(index) }],
        };
        let entries = bundle.ids().iter().enumerate().map(entry).collect();
        Parcel::new(
            &ReceiptBatch { certificates: vec![Certificate { bundle: bundle.root(), votes }], entries },
            bundle.payments(),
        )
    }

    fn send(&self, gateway: usize, bundles: impl Iterator<Item = (Bundle, Parcel)>) -> (Tally, Tally) {
        let (mut to_tills, mut to_banks) = <(Tally, Tally)>::default();
        for (bundle, parcel) in bundles {
            let frame = wire::encode(&[parcel][..]);
            let confirmed_at = bundle.payments()[0].terms.issued_at + PAYERS_WAIT;
            // Validators seal in turn, so a quorum of the logs has the bundle when its payers have their receipts.
            sleep_until(confirmed_at - SEAL_EVERY * 4 / 5);
            self.bodies.add(&bundle);
            self.offered.lock().unwrap().push(bundle.root());
            sleep_until(confirmed_at);
            if random::within(0..100) >= self.options.hidden {
                _ = self.gateways[gateway].send(frame);
            }
            let now = SystemClock.now();
            for (id, payment) in bundle.ids().iter().zip(bundle.payments()) {
                to_tills.hear(*id, payment, now);
                Audience::of(&payment.terms)[1..]
                    .iter()
                    .flatten()
                    .for_each(|_| to_banks.hear(*id, payment, now));
            }
        }
        (to_tills, to_banks)
    }
}

async fn feed(link: Link, mut frames: broadcast::Receiver<Bytes>) -> tallyline_link::Result<()> {
    let (_unread, mut sender) = link.split();
    loop {
        let frame = match tokio::time::timeout(Duration::from_secs(1), frames.recv()).await {
            Ok(Ok(frame)) => frame,
            _ => wire::encode::<[Parcel]>(&[]),
        };
        sender.feed(&frame).await?;
        sender.flush().await?;
    }
}

fn keep_sealing(logs: &[Arc<Served>], offered: &Mutex<Vec<BundleRoot>>) {
    let (mut stamped, mut due) = (vec![0; logs.len()], Instant::now());
    for (turn, log) in logs.iter().enumerate().cycle() {
        due += SEAL_EVERY / logs.len() as u32;
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let stamp = |&bundle| Stamp { bundle, ballot: Default::default() };
        let stamps = Vec::from_iter(offered.lock().unwrap()[stamped[turn]..].iter().take(512).map(stamp));
        stamped[turn] += stamps.len();
        log.seal(SystemClock.now(), stamps);
        log.lock().prune();
    }
}
