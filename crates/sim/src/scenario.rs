//! What a seed stands for.
//!
//! Each seed turns some kinds of trouble up and others off. A run with everything at once mostly stands
//! still, and finds less than many lopsided ones.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Account, BundleRoot, Network, PaymentRequest, ValidatorIndex};
use tallyline_validator::rules::Pace;

use crate::address::Address;
use crate::amending::Amending;
use crate::banking::Banking;
use crate::dice::{Dice, ms};
use crate::fault::{self, Fault};
use crate::holders::{self, Holder};
use crate::load::Load;
use crate::plots::{Move, Plot};
use crate::setting::{Setting, WARM_UP};
use crate::traffic::{self, Planned};

pub(crate) const READERS: usize = 2;

/// Everything about a run that is fixed before it starts.
pub struct Scenario {
    pub(crate) setting: Setting,
    pub(crate) sample: Sample,
    pub(crate) network: Arc<Network>,
    pub(crate) payments: Vec<Planned>,
    pub(crate) holders: Vec<Holder>,
    pub(crate) requests: Vec<PaymentRequest>,
    pub(crate) faults: Vec<(Duration, Fault)>,
    pub(crate) amending: Amending,
    pub(crate) rekeying: Option<crate::rekeying::Rekeying>,
    pub(crate) banking: Option<Banking>,
    pub(crate) plot: Option<Plot>,
    pub(crate) crooks: Vec<Account>,
    /// Its moves, in order of time, each with the schemer that makes it.
    pub(crate) moves: Vec<(Duration, Address, Move)>,
    /// Whether the reader that is not the archive jumps over what validators have pruned.
    pub(crate) skips_holes: bool,
    /// Whether honest validators tell that reader that they have lost some bodies.
    pub(crate) has_rot: bool,
    /// Whether that reader is shown only what a closed network shows a stranger.
    pub(crate) has_stranger: bool,
    pub(crate) dice: Dice,
    /// If set, fleets make the payments, and machines are finite.
    pub(crate) load: Option<Load>,
}

impl Scenario {
    /// The scenario of `seed`, which also picks the number of validators unless that is given.
    pub fn new(seed: u64, validators: Option<u16>) -> Self {
        Self::adjusted(seed, validators, 1, |_, _| {})
    }

    /// Like [`Self::new`], but longer. The archive is away for many checkpoint cycles, and meanwhile some validators lose their
    /// disks and their witnesses' in turn. So whatever a resync leaves out is gone for good.
    pub fn losing_disks_in_turn(seed: u64, validators: Option<u16>) -> Self {
        let mut scenario = Self::adjusted(seed, validators, 1, |dice, setting| {
            setting.heals_at += ms(2000);
            setting.only_victims = None;
            setting.pace.checkpoint_cycle_bytes = dice.pick(&[1, 16 << 10]);
            setting.retention = dice.percent(50).then(|| dice.duration(ms(3000))).or(setting.retention);
        });
        scenario.faults.extend(fault::disks_in_turn(&mut scenario.dice, &scenario.setting));
        scenario
    }

    fn adjusted(
        seed: u64,
        validators: Option<u16>,
        archives: u64,
        adjust: impl FnOnce(&mut Dice, &mut Setting),
    ) -> Self {
        let mut dice = Dice::new(seed);
        let usual = dice.pick(&[1, 4, 6, 6, 6, 6, 6, 6, 7, 9, 11]);
        let sample = Sample::new(seed, validators.unwrap_or(usual).into()).with_archives(archives);
        let mut setting = Setting::new(&mut dice, &sample.network, seed % 16 == 15);
        adjust(&mut dice, &mut setting);
        Self {
            payments: traffic::plan(&mut dice, &sample, &setting),
            holders: Vec::new(),
            requests: Vec::new(),
            faults: fault::plan(&mut dice, &setting),
            network: Arc::new(sample.network.clone()),
            setting,
            sample,
            dice,
            amending: Amending::default(),
            rekeying: None,
            banking: None,
            plot: None,
            crooks: Vec::new(),
            moves: Vec::new(),
            skips_holes: false,
            has_rot: false,
            has_stranger: false,
            load: None,
        }
    }

    /// Like [`Self::new`], but some accounts have real wallets on several devices, which are put back from snapshots and cloned.
    /// There are three archives, of which one may lie or stay down, and some runs are long enough for deadlines to pass.
    pub fn with_wallets(seed: u64, validators: Option<u16>) -> Self {
        Self::wallets_for_longer(seed, validators, Duration::ZERO)
    }

    pub(crate) fn wallets_for_longer(seed: u64, validators: Option<u16>, longer: Duration) -> Self {
        let mut scenario = Self::adjusted(seed, validators, 3, |dice, setting| {
            setting.heals_at += longer + dice.pick(&[ms(0), ms(1000), ms(5000)]);
            (setting.honest_archives, setting.lying_archive) =
                dice.pick(&[(3, None), (2, None), (2, Some(2)), (2, Some(2)), (2, Some(2))]);
        });
        let Self { dice, sample, setting, holders, requests, faults, .. } = &mut scenario;
        (*holders, *requests) = holders::plan(dice, sample, setting);
        setting
            .clients
            .extend((1..setting.honest_archives).chain(setting.lying_archive).map(Address::Archive));
        setting.clients.push(Address::Schemer);
        for holder in holders.iter() {
            setting.clients.extend(holder.devices.clone().map(Address::Device));
            faults.extend(fault::of_devices(dice, setting, holder.devices.clone().map(Address::Device)));
        }
        faults.extend(fault::around_holders(dice, setting));
        scenario
    }

    /// Like [`Self::with_wallets`], but the first holder's bank runs the product's decisions on two machines, which have the same
    /// faults as devices. Its operator gives both every order.
    pub fn with_a_bank(seed: u64, validators: Option<u16>) -> Self {
        let mut scenario = Self::wallets_for_longer(seed, validators, ms(5000));
        let Self { dice, sample, setting, holders, faults, banking, .. } = &mut scenario;
        *banking = Some(Banking::plan(dice, sample, setting, &mut holders[0]));
        setting.clients.extend((0..2).map(Address::Bank));
        faults.extend(fault::of_devices(dice, setting, (0..2).map(Address::Bank)));
        scenario
    }

    /// Like [`Self::with_a_bank`], with a daily limit, a midnight at which validators' clocks are slow, and an order that comes late.
    pub fn with_controls(seed: u64, validators: Option<u16>) -> Self {
        let mut scenario = Self::with_a_bank(seed, validators);
        let Self { dice, network, setting, faults, banking, .. } = &mut scenario;
        let midnight = setting.heals_at - ms(1000) - dice.up_to(ms(1000));
        banking.as_mut().expect("it has a bank").add_controls(dice, midnight, setting.heals_at);
        for validator in (0..network.quorum().validators()).filter(|_| dice.percent(80)) {
            faults.push((midnight - ms(300), Fault::Skew(Address::validator(validator), -2_000_000)));
        }
        scenario
    }

    pub(crate) fn banking(&self) -> &Banking {
        self.banking.as_ref().expect("only what runs with the real bank asks")
    }

    /// The same, with no fault, no liar and no loss of packets.
    pub fn without_faults(mut self) -> Self {
        self.faults.retain(|(_, fault)| matches!(fault, Fault::Heal));
        (self.setting.liars, self.setting.amnesiacs, self.setting.loss_percent) = Default::default();
        let liar = self.setting.lying_archive.take().map(Address::Archive);
        self.setting.clients.retain(|&client| client != Address::Schemer && Some(client) != liar);
        self
    }

    pub(crate) fn holder_of(&self, device: usize) -> &Holder {
        self.holders
            .iter()
            .find(|holder| holder.devices.contains(&device))
            .expect("every device has a holder")
    }

    /// The same, while banks are added, suspended and resumed.
    pub fn with_amendments(mut self) -> Self {
        let (amending, payments) = Amending::plan(&mut self.dice, &self.sample, &self.setting);
        self.payments.extend(payments);
        self.payments.sort_by_key(|planned| planned.due);
        Self { amending, ..self }
    }

    /// The same, with a reader that reaches no archive and jumps over holes in logs. It may miss payments, and its
    /// past-perfect point may stop, but all that it says must be true.
    pub fn with_holes(self) -> Self {
        Self { skips_holes: true, ..self }
    }

    /// Like [`Self::with_holes`], and honest validators give that reader a true loss notice in place of half of their bodies.
    /// They do that only when a body has rotted on both disks, which no fault here brings about.
    pub fn with_rot(self) -> Self {
        Self { has_rot: true, ..self.with_holes() }
    }

    /// The same, with a reader that gets only veiled bodies and receipts. It must keep every promise all the same.
    pub fn with_stranger(self) -> Self {
        Self { has_stranger: true, ..self }
    }

    pub(crate) fn is_stranger(&self, reader: Address) -> bool {
        self.has_stranger && matches!(reader, Address::Reader(_)) && reader != Address::ARCHIVE
    }

    pub(crate) fn is_rotten(&self, validator: ValidatorIndex, bundle: BundleRoot, asker: Address) -> bool {
        self.has_rot
            && self.skips_holes(asker)
            && matches!(asker, Address::Reader(_))
            && (bundle.0[0].is_multiple_of(4) || bundle.0[1 + validator.as_usize() % 31].is_multiple_of(3))
    }

    pub(crate) fn skips_holes(&self, reader: Address) -> bool {
        self.skips_holes && reader != Address::ARCHIVE
    }

    pub(crate) fn under(load: Load) -> Self {
        let sample = Sample::new(load.seed, load.validators.len()).with_gateways(load.listed_gateways as u64);
        Self {
            setting: Setting::under(&load),
            network: Arc::new(sample.network.clone()),
            sample,
            payments: Vec::new(),
            holders: Vec::new(),
            requests: Vec::new(),
            faults: load.faults(),
            dice: Dice::new(load.seed),
            amending: Amending::default(),
            rekeying: None,
            banking: None,
            plot: None,
            crooks: Vec::new(),
            moves: Vec::new(),
            skips_holes: false,
            has_rot: false,
            has_stranger: false,
            load: Some(load),
        }
    }

    pub(crate) fn load(&self) -> &Load {
        self.load.as_ref().expect("only what runs under load asks")
    }

    /// Whether the account's bank has signed a floor that no proofs support, which can leave a payment with no end.
    pub(crate) fn has_false_floor(&self, account: &Account) -> bool {
        let is_false =
            |it: &Planned| it.payment.terms.payer == *account && it.payment.terms.allowance.floor.0 > 0;
        self.payments.iter().any(is_false) || self.crooks.contains(account)
    }
}

impl Setting {
    fn new(dice: &mut Dice, network: &Network, has_busy_payer: bool) -> Self {
        let mut faulty = dice.shuffled(network.validators().map(|(index, _)| index));
        faulty.truncate(network.quorum().byzantine());
        let mut liars = faulty.len();
        if dice.percent(50) {
            liars = dice.index(liars + 1);
        }
        let others = faulty.split_off(liars);
        let mild = dice.percent(20);
        let retention = dice.percent(25).then(|| dice.duration(ms(1000)));
        // A few runs outlast the 30 s that a reader's horizon takes to mean anything.
        let length = if dice.percent(2) { ms(30_000) + dice.up_to(ms(15_000)) } else { dice.up_to(ms(4000)) };
        Self {
            validators: network.quorum().validators() as u16,
            liars: faulty.into_iter().collect(),
            amnesiacs: others.iter().copied().filter(|_| dice.percent(20)).collect(),
            only_victims: mild.then_some(others),
            gateways: 1 + dice.index(3),
            honest_archives: 1,
            lying_archive: None,
            clients: (0..READERS).map(Address::Reader).chain([Address::Rogue, Address::Wallet]).collect(),
            has_busy_payer,
            heals_at: WARM_UP + ms(200) + length,
            latency: dice.pick(&[ms(1), ms(10), ms(40)]),
            loss_percent: if mild { 0 } else { dice.pick(&[0, 0, 1, 5]) },
            sync_time: dice.pick(&[ms(1), ms(10), ms(40)]),
            pace: Pace {
                later_votes: 1 << 22,
                archive_log_bytes: 384 << 20,
                seal_interval: dice.pick(&[ms(1), ms(5), ms(20)]),
                heartbeat: dice.pick(&[ms(100), ms(200), ms(400)]),
                seals_in_flight: dice.pick(&[1, 2, 2, Pace::default().seals_in_flight]),
                recent_payments: if retention.is_some() && !mild { dice.pick(&[64, 4096]) } else { 4096 },
                checkpoint_cycle_bytes: dice.pick(&[1, 16 << 10, 1 << 20]),
                shard_bits: dice.pick(&[0, 2]),
                replay_threads: 0,
                most_holes: 34,
                ranges_a_bank: usize::MAX,
            },
            segment_bytes: dice.pick(&[300, 2000, 1 << 20]),
            retention: retention.filter(|_| !mild),
        }
    }

    /// Logs are pruned as they go, to save memory.
    fn under(load: &Load) -> Self {
        Self {
            validators: load.validators.len() as u16,
            liars: BTreeSet::new(),
            amnesiacs: BTreeSet::new(),
            only_victims: None,
            gateways: load.gateways.len(),
            honest_archives: 0,
            lying_archive: None,
            clients: (0..load.gateways.len()).map(Address::Fleet).collect(),
            has_busy_payer: false,
            heals_at: Duration::ZERO,
            latency: Duration::ZERO,
            loss_percent: 0,
            sync_time: load.longest_sync,
            pace: load.pace(),
            segment_bytes: 16 << 10,
            retention: Some(ms(1000)),
        }
    }
}
