//! Copies of one wallet among validators that vote by the real rule, with payments that arrive late and archives that hide some.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Account, Allowance, Amount, Bundle, DeathProof, Endorsement, Invalid, Keep, Offset, Payment, PaymentId,
    ProofFile, PublicKey, Receipt, Reference, Stamped, Terms, Timestamp, ValidatorIndex, VoidVotes,
    releasable,
};
use tallyline_wallet::{
    Declined, Entry, Fate, Grounds, Identity, OutgoingPayment, Paid, PaymentState, Refund, Wait, WaitingBill,
    WalletState,
};

/// Of six validators, five confirm and three kill.
const ALL: Range<u16> = 0..6;
const FUNDS: u64 = 1000;

/// The validators' logs, and the bank.
struct World {
    sample: Sample,
    now: Timestamp,
    deposited: u64,
    stamped: BTreeMap<PaymentId, (Payment, BTreeSet<u16>)>,
    /// The copy of a payment that each validator voted for. Twins may sign one in different ways.
    copies: BTreeMap<(PaymentId, u16), Payment>,
    /// The validators that wallets can reach.
    up: Range<u16>,
    /// The votes that wallets have handed to the bank.
    handed: Vec<Stamped>,
}

/// A process with the wallet open, and its disk.
struct Copy {
    state: WalletState,
    log: Vec<Entry>,
    /// What was saved with each entry of this process, by its number.
    grounds: BTreeMap<u64, Grounds>,
}

impl Copy {
    fn snapshot(&mut self) -> Vec<Entry> {
        for (entry, grounds) in self.state.poll_unsaved() {
            self.grounds.extend(grounds.map(|it| (self.log.len() as u64, it)));
            self.log.push(entry);
        }
        self.log.clone()
    }
}

impl World {
    fn new() -> Self {
        Self {
            sample: Sample::new(1, 6),
            now: Sample::EPOCH,
            deposited: FUNDS,
            stamped: BTreeMap::new(),
            copies: BTreeMap::new(),
            up: ALL,
            handed: Vec::new(),
        }
    }

    fn create(&mut self) -> Copy {
        self.open(vec![Entry::Complete(true)])
    }

    /// With an empty log, it has only the key.
    fn open(&mut self, log: Vec<Entry>) -> Copy {
        let identity = Identity { bank: self.sample.account(0).bank, key: self.sample.wallet(0) };
        let mut state = WalletState::new(Arc::new(self.sample.network.clone()), identity);
        log.iter().for_each(|entry| state.replay(entry).unwrap());
        state.handle_opened();
        let mut copy = Copy { state, log, grounds: BTreeMap::new() };
        self.ask_bank(&mut copy);
        copy
    }

    fn released(&self) -> u64 {
        let summary = |(id, (payment, voters)): (&PaymentId, &(Payment, BTreeSet<u16>))| {
            Stamped::new(*id, &payment.terms, voters.iter().copied().map(ValidatorIndex))
        };
        let stamped: Vec<_> = self.stamped.iter().map(summary).chain(self.handed.clone()).collect();
        releasable(self.sample.network.quorum(), &self.sample.account(0), &stamped).amount().0
    }

    fn ask_bank(&self, copy: &mut Copy) {
        let (sample, limit) = (&self.sample, Offset(self.deposited + self.released()));
        copy.state.handle_allowance(Allowance::issue(
            &sample.network,
            &sample.banks[0],
            &sample.account(0),
            limit,
        ));
        copy.state.handle_released_by_bank(self.now, self.released().into());
    }

    fn hand_to_bank(&mut self, copy: &mut Copy) {
        copy.snapshot();
        for saved in copy.state.poll_votes_for_bank() {
            let endorsement = match copy.grounds[&saved.votes].clone() {
                Grounds::Votes(votes) => votes,
                Grounds::Fate(fate) => fate.proof().into_receipt(&self.sample.network).unwrap().0,
            };
            let rivals = match saved.death.map(|number| &copy.grounds[&number]) {
                Some(Grounds::Fate(Fate::Dead(proof))) => proof.rivals.clone(),
                _ => Vec::new(),
            };
            let void = VoidVotes { endorsement, rivals }.verify(&self.sample.network).unwrap();
            let (id, payer, range, voters) = (void.id, void.payer, void.range, void.voters.iter().collect());
            self.handed.push(Stamped { id, payer, range, to_self: true, voters });
        }
    }

    fn send(&mut self, payment: Payment, validators: Range<u16>) {
        let (id, terms) = (payment.id(&self.sample.network), payment.terms);
        for validator in validators {
            let mut voted = self.stamped.values().filter(|(_, voters)| voters.contains(&validator));
            if !voted
                .any(|(other, _)| other.terms.overlaps(&terms) || other.terms.allowance.floor > terms.offset)
            {
                self.stamped.entry(id).or_insert((payment, BTreeSet::new())).1.insert(validator);
                self.copies.insert((id, validator), payment);
            }
        }
    }

    fn votes(&self, (payment, voters): &(Payment, BTreeSet<u16>)) -> Endorsement {
        let (network, mut by_copy) = (&self.sample.network, BTreeMap::<_, Vec<_>>::new());
        for &voter in voters {
            let copy = self.copies.get(&(payment.id(network), voter)).unwrap_or(payment);
            by_copy.entry(copy.signature).or_default().push(voter);
        }
        let parts = by_copy.into_iter().flat_map(|(signature, voters)| {
            self.sample
                .endorsement(&Bundle::new(network, vec![Payment { signature, ..*payment }]), 0, voters)
                .parts
        });
        Endorsement { payment: *payment, parts: parts.collect() }
    }

    /// What an honest archive says of one of the wallet's payments.
    fn inquire(&self, copy: &mut Copy, id: PaymentId) {
        let payment = copy.state.outgoing(id).unwrap().payment;
        let own = self.stamped.get(&id).map(|stamped| self.votes(stamped));
        let rivals =
            self.stamped.iter().filter(|(other, (it, _))| **other != id && it.terms.overlaps(&payment.terms));
        let proof = match own.clone().filter(|own| own.votes().count() >= 5) {
            Some(own) => ProofFile::Receipt(Receipt(own)),
            None => {
                ProofFile::Death(DeathProof::new(payment, rivals.map(|(_, it)| self.votes(it)).collect()))
            }
        };
        match (Fate::verify(&self.sample.network, id, proof), own) {
            (Some(fate), _) => copy.state.handle_fate(self.now, fate),
            (None, Some(own)) => copy.state.handle_votes(self.now, &own),
            (None, None) => {}
        }
    }

    fn deliver(&mut self, copy: &mut Copy, id: PaymentId) {
        if let Some(payment) = copy.state.to_send(id) {
            self.send(payment, self.up.clone());
        }
        self.inquire(copy, id);
    }

    /// Asks once, and sends nothing.
    fn sign(&mut self, copy: &mut Copy, bill: &str, amount: u64) -> Result<Payment, Declined> {
        self.now.0 += 1;
        let reference = Reference::new(bill.as_bytes()).unwrap();
        let id = copy.state.pay(self.now, self.sample.account(1), Amount(amount), reference)?;
        Ok(copy.state.outgoing(id).unwrap().payment)
    }

    /// Signs a bill while another waits behind it, and gets its receipt, so that the wallet is busy.
    fn lead(&mut self, copy: &mut Copy, bill: &str) {
        (0..2).for_each(|_| copy.state.handle_queued());
        let id = self.sign(copy, bill, 10).unwrap().id(&self.sample.network);
        self.deliver(copy, id);
    }

    /// Has a caller wait for a bill of 10, and returns its ticket.
    fn wait_for(&self, copy: &mut Copy, bill: &str) -> u64 {
        let (payee, reference) = (self.sample.account(1), Reference::new(bill.as_bytes()).unwrap());
        copy.state.handle_waiting(WaitingBill { payee, amount: Amount(10), reference, expires_at: None })
    }

    /// Returns the first of these bills, which leads the others, with their tickets.
    fn begin_batch(&mut self, copy: &mut Copy, bills: &[&str]) -> (PaymentId, Vec<u64>) {
        let tickets = bills.iter().map(|bill| self.wait_for(copy, bill)).collect();
        (self.sign(copy, bills[0], 10).unwrap().id(&self.sample.network), tickets)
    }

    /// Does what the wallet waits for, with an archive that lists only some payments.
    fn work(&mut self, copy: &mut Copy, wait: Wait, is_listed: impl Fn(&Payment) -> bool) {
        self.now.0 += 1;
        match wait {
            Wait::History | Wait::Proofs(_) => {
                let listed = self.stamped.values().map(|(payment, _)| *payment).filter(is_listed);
                copy.state.handle_history(listed.collect(), true);
            }
            Wait::Sweep => assert!(!copy.state.sweep(self.now).unwrap().is_empty()),
            Wait::Payment(_) | Wait::Postdated(_) => {
                copy.state.open().into_iter().for_each(|id| self.deliver(copy, id))
            }
            Wait::Release => {}
        }
    }

    /// Asks until the bill's payment is not dead, or the wallet gets nowhere.
    fn pay(
        &mut self,
        copy: &mut Copy,
        (bill, amount): (&str, u64),
        is_listed: impl Fn(&Payment) -> bool,
    ) -> Result<PaymentId, Declined> {
        for _ in 0..40 {
            self.ask_bank(copy);
            match self.sign(copy, bill, amount).map(|payment| payment.id(&self.sample.network)) {
                Err(Declined::Waiting(wait)) => self.work(copy, wait, &is_listed),
                Ok(id) => {
                    self.deliver(copy, id);
                    if copy.state.outgoing(id).unwrap().state != PaymentState::Dead {
                        return Ok(id);
                    }
                }
                refusal => return refusal,
            }
        }
        Err(self.sign(copy, bill, amount).unwrap_err())
    }

    /// A payment to the wallet, for a request.
    fn sale(&self) -> Terms {
        Terms { reference: Reference::new(b"tea.aaaaaaaaaaaaa").unwrap(), ..self.sample.terms(1, 0, 0, 10) }
    }

    /// The keep that names the sale at this point of its payer's line, or an expiry.
    fn verdict(&self, sale: Option<u64>) -> Keep {
        let id = |offset| Terms { offset: Offset(offset), ..self.sale() }.id(&self.sample.network);
        Keep::of(sale.map(id), &self.sale().reference).unwrap()
    }

    /// Asks once, and sends nothing. It knows that a keep is dead only if an archive `proves` it.
    fn propose(&mut self, copy: &mut Copy, proposal: Keep, proves: bool) -> Result<Payment, Declined> {
        self.now.0 += 1;
        self.ask_bank(copy);
        let is_dead = |it: &&OutgoingPayment| {
            let rivals = self
                .stamped
                .iter()
                .filter(|(id, (rival, _))| **id != it.id && rival.terms.overlaps(&it.payment.terms));
            proves && rivals.flat_map(|(_, (_, voters))| voters).count() >= 3
        };
        let dead: Vec<_> = copy.state.payments().iter().filter(is_dead).map(|it| it.id).collect();
        let id = copy.state.keep(self.now, proposal, &dead)?;
        Ok(copy.state.outgoing(id).unwrap().payment)
    }

    /// Asks until the request has a confirmed keep, or the wallet gets nowhere.
    fn keep(&mut self, copy: &mut Copy, proposal: Keep, proves: bool) -> Result<Keep, Declined> {
        for _ in 0..60 {
            match self.propose(copy, proposal, proves) {
                Err(Declined::Waiting(wait)) => self.work(copy, wait, |_| true),
                keep => {
                    let id = keep?.id(&self.sample.network);
                    if copy.state.outgoing(id).unwrap().state == PaymentState::Confirmed {
                        return Ok(Keep::from_terms(&keep?.terms).unwrap());
                    }
                }
            }
        }
        Err(self.propose(copy, proposal, proves).unwrap_err())
    }

    fn times_paid(&self, bill: &str) -> usize {
        let confirmed =
            self.stamped.values().filter(|(it, voters)| voters.len() >= 5 && !it.terms.is_self_payment());
        confirmed.filter(|(payment, _)| payment.terms.reference.as_bytes() == bill.as_bytes()).count()
    }

    fn spendable(&self, copy: &mut Copy) -> u64 {
        self.ask_bank(copy);
        copy.state.balance(self.now).spendable.0
    }
}

fn nothing(_: &Payment) -> bool {
    false
}

#[test]
fn a_bill_waits_for_the_votes_of_the_one_before() {
    let mut world = World::new();
    let mut wallet = world.create();
    let tea = world.sign(&mut wallet, "tea", 10).unwrap();
    let id = tea.id(&world.sample.network);
    for (voters, is_enough) in [(0..0, false), (0..2, false), (0..3, true)] {
        world.send(tea, voters);
        world.inquire(&mut wallet, id);
        wallet.state.handle_contested(id, true);
        let expected = (!is_enough).then_some(Declined::Waiting(Wait::Payment(id)));
        assert_eq!(world.sign(&mut wallet, "rent", 10).err(), expected);
    }
}

/// A gateway holds the second of two payments in flight, until a copy has paid the rent and shown its balance.
#[test]
fn a_held_payment_is_not_confirmed_beside_an_old_copys() {
    for kept in 0.. {
        let mut world = World::new();
        let mut wallet = world.create();
        world.lead(&mut wallet, "first");
        let held = [500, 100].map(|amount| world.sign(&mut wallet, "", amount).unwrap());
        // From the key alone, from just before `Busy`, and from every other moment.
        let Some(log) = wallet.snapshot().get(..kept).map(<[_]>::to_vec) else { break };
        let mut old = world.open(log);
        world.pay(&mut old, ("rent", 100), nothing).unwrap();
        world.send(held[1], ALL);
        let known = held.iter().filter(|it| old.state.outgoing(it.id(&world.sample.network)).is_some());
        assert_eq!(
            ["rent", ""].map(|bill| world.times_paid(bill)),
            [1, known.count()],
            "after {kept} entries"
        );
    }
}

#[test]
fn a_wallet_that_has_become_quiet_opens_without_a_sweep() {
    let mut world = World::new();
    let mut wallet = world.create();
    world.lead(&mut wallet, "first");
    let both = [100, 100].map(|amount| world.sign(&mut wallet, "", amount).unwrap());
    (0..2).for_each(|_| wallet.state.handle_dequeued());
    for (payment, spendable) in both.into_iter().zip([0, 790]) {
        world.deliver(&mut wallet, payment.id(&world.sample.network));
        let mut reopened = world.open(wallet.snapshot());
        assert_eq!(world.spendable(&mut reopened), spendable);
    }
    world.sign(&mut wallet, "tea", 1).unwrap();
    assert!(world.sign(&mut wallet, "", 1).is_err(), "its permission has ended");
}

#[test]
fn a_limit_that_rises_during_a_burst_does_not_lengthen_its_reach() {
    let mut world = World::new();
    let mut wallet = world.create();
    world.lead(&mut wallet, "first");
    let coffee = world.sign(&mut wallet, "", FUNDS - 10).unwrap().id(&world.sample.network);
    world.deposited += 500;
    world.ask_bank(&mut wallet);
    assert_eq!(world.sign(&mut wallet, "", 100), Err(Declined::Waiting(Wait::Payment(coffee))));
    world.deliver(&mut wallet, coffee);
    let tea = world.sign(&mut wallet, "", 100).unwrap().id(&world.sample.network);
    assert_eq!(world.sign(&mut wallet, "", 100), Err(Declined::Waiting(Wait::Payment(tea))));
}

#[test]
fn a_sweep_uses_up_little_of_a_rich_accounts_line() {
    let mut world = World { deposited: 1 << 62, ..World::new() };
    let [mut wallet, mut old] = [world.create(), world.create()];
    world.pay(&mut wallet, ("rent", 100), nothing).unwrap();
    world.pay(&mut old, ("tea", 1), nothing).unwrap();
    assert_eq!(world.released(), 1 << 40);
}

#[test]
fn a_restore_is_not_over_while_a_list_is_short() {
    let mut world = World::new();
    let mut wallet = world.create();
    let backup = wallet.snapshot();
    let paid = ["tea", "rent"].map(|bill| world.pay(&mut wallet, (bill, 100), nothing).unwrap());
    let mut restored = world.open(backup);
    restored.state.handle_restored();
    while let Some(wait) = restored.state.wait(world.now) {
        assert!(!restored.state.is_complete());
        world.work(&mut restored, wait, nothing);
    }
    assert!(restored.state.is_complete() && paid.iter().all(|&id| restored.state.outgoing(id).is_some()));
    assert_eq!(world.spendable(&mut restored), FUNDS - 200);
}

#[test]
fn a_floor_does_not_stand_in_for_the_payments_below_it() {
    let mut world = World::new();
    let mut wallet = world.create();
    let rent = world.pay(&mut wallet, ("rent", 100), nothing).unwrap();
    world.now = world.now + 2 * tallyline_protocol::FLOOR_AGE;
    world.pay(&mut wallet, ("tea", 1), nothing).unwrap();
    let mut restored = world.open(Vec::new());
    let waiting = world.pay(&mut restored, ("rent", 100), |payment| payment.terms.allowance.floor.0 == 100);
    assert_eq!(waiting, Err(Declined::Waiting(Wait::Proofs(tallyline_protocol::Range::below(Offset(100))))));
    assert_eq!(world.pay(&mut restored, ("rent", 100), |_| true), Ok(rent));
}

#[test]
fn a_dead_rival_does_not_stand_in_for_the_payment_that_killed_it() {
    let mut world = World::new();
    let [mut wallet, mut tablet] = [world.create(), world.create()];
    let rival = world.sign(&mut tablet, "tea", 100).unwrap();
    world.send(rival, 5..6);
    let rent = world.pay(&mut wallet, ("rent", 100), nothing).unwrap();
    let mut restored = world.open(Vec::new());
    assert_eq!(world.pay(&mut restored, ("rent", 100), |payment| *payment == rival), Ok(rent));
}

#[test]
fn a_sweep_that_meets_two_half_stamped_payments_ends_with_a_validator_down() {
    let mut world = World { up: 0..5, ..World::new() };
    let mut wallet = world.create();
    world.lead(&mut wallet, "first");
    let snapshot = wallet.snapshot();
    for voters in [0..2, 2..4] {
        let payment = world.sign(&mut wallet, "", 100).unwrap();
        world.send(payment, voters);
    }
    let mut old = world.open(snapshot);
    world.pay(&mut old, ("tea", 5), nothing).unwrap();
    assert_eq!(world.times_paid("tea"), 1);
    // The sweep has split those two, and nothing else.
    let in_flight = old.state.balance(world.now).in_flight.0;
    assert_eq!((in_flight, world.spendable(&mut old)), (200, FUNDS - 215));
}

#[test]
fn after_a_split_of_four_to_two_only_that_amount_is_stuck() {
    let mut world = World::new();
    let [mut wallet, mut tablet] = [world.create(), world.create()];
    let [rent, tea] = [(&mut wallet, "rent", 600), (&mut tablet, "tea", 5)]
        .map(|(copy, bill, amount)| world.sign(copy, bill, amount).unwrap());
    world.send(rent, 0..4);
    world.send(tea, 4..6);
    for (copy, bill, left) in [(&mut wallet, "gas", 390), (&mut tablet, "water", 380)] {
        world.pay(copy, (bill, 10), nothing).unwrap();
        assert_eq!((world.times_paid(bill), world.spendable(copy)), (1, left));
        assert_eq!(world.sign(copy, "rent", 600), Ok(rent), "it may yet have a receipt");
    }
}

/// The gateway gives the sweep to two honest validators and a liar, whose vote is in no log. Only the wallet is shown all three.
#[test]
fn a_liars_hidden_vote_does_not_end_a_cancel_that_the_bank_cannot_release() {
    let mut world = World::new();
    let mut wallet = world.create();
    world.pay(&mut wallet, ("rent", 100), nothing).unwrap();
    let mut restored = world.open(Vec::new());
    world.work(&mut restored, Wait::History, |_| true);
    restored.state.open().into_iter().for_each(|id| world.inquire(&mut restored, id));
    for id in restored.state.sweep(world.now).unwrap() {
        let sweep = restored.state.to_send(id).unwrap();
        world.send(sweep, 0..2);
        restored.state.handle_votes(world.now, &world.votes(&(sweep, [0, 1, 5].into())));
    }
    world.deposited += 10;
    world.now = world.now + 2 * tallyline_protocol::FLOOR_AGE;
    world.pay(&mut restored, ("tea", 10), nothing).unwrap();

    world.up = 0..4;
    restored.state.open().into_iter().for_each(|id| world.deliver(&mut restored, id));
    assert_eq!((world.spendable(&mut restored), restored.state.open()), (FUNDS - 100, Vec::new()));
}

/// The rent loses to another copy's tea. The votes that the wallet was shown release the rest of its range, and those in the logs do not.
#[test]
fn a_liars_hidden_vote_for_a_payment_that_dies_strands_nothing() {
    let mut world = World::new();
    let [mut wallet, mut tablet] = [world.create(), world.create()];
    let [rent, tea] = [(&mut wallet, "rent", 100), (&mut tablet, "tea", 10)]
        .map(|(copy, bill, amount)| world.sign(copy, bill, amount).unwrap());
    world.send(rent, 0..2);
    wallet.state.handle_votes(world.now, &world.votes(&(rent, [0, 1, 5].into())));
    world.send(tea, 2..6);
    world.inquire(&mut wallet, rent.id(&world.sample.network));
    world.pay(&mut wallet, ("gas", 5), |_| true).unwrap();
    // The tea itself has split the vote.
    assert!(world.spendable(&mut wallet) == FUNDS - 15, "money is stuck");
}

/// As above, but the liar's vote is also shown as the death of the cancel, before any validator has seen that.
fn cancel_beside_a_hidden_vote() -> (World, Copy) {
    let mut world = World::new();
    let [mut wallet, mut tablet] = [world.create(), world.create()];
    let [rent, tea] = [(&mut wallet, "rent", 100), (&mut tablet, "tea", 10)]
        .map(|(copy, bill, amount)| world.sign(copy, bill, amount).unwrap());
    world.send(rent, 0..2);
    let shown = world.votes(&(rent, [0, 1, 5].into()));
    wallet.state.handle_votes(world.now, &shown);
    world.send(tea, 2..6);
    world.inquire(&mut wallet, rent.id(&world.sample.network));
    world.now = world.now + 2 * tallyline_protocol::FLOOR_AGE;
    world.work(&mut wallet, Wait::History, |_| true);
    let cancels = wallet.state.sweep(world.now).unwrap();
    let cancel = wallet.state.to_send(cancels[0]).unwrap();
    wallet.state.handle_fate(world.now, Fate::Dead(DeathProof::new(cancel, vec![shown])));
    cancels.into_iter().rev().for_each(|id| world.deliver(&mut wallet, id));
    (world, wallet)
}

#[test]
fn a_hidden_vote_neither_kills_the_cancel_that_makes_up_for_it_nor_lets_the_floor_pass() {
    let (world, mut wallet) = cancel_beside_a_hidden_vote();
    assert_eq!(world.spendable(&mut wallet), FUNDS - 10);
}

/// The tea's range is stuck behind a split vote, and only the hidden vote releases it.
#[test]
fn a_wallet_does_not_wait_for_split_money_that_only_a_hidden_vote_releases() {
    let (mut world, mut wallet) = cancel_beside_a_hidden_vote();
    world.ask_bank(&mut wallet);
    world.hand_to_bank(&mut wallet);
    assert_eq!(world.spendable(&mut wallet), FUNDS);
    assert!(wallet.state.balance(world.now).returning == Amount(0), "it waits for ever");
}

/// Two cancels released the first points between them, and validators take neither any more.
#[test]
fn a_cancel_below_a_floor_does_not_keep_the_wallet_from_asking_for_the_rest() {
    let mut world = World::new();
    let cancel = world.sample.terms(0, 0, 0, 10);
    let other = Terms { issued_at: Timestamp(cancel.issued_at.0 + 1), ..cancel };
    let tea = Terms { floor: Offset(10), ..world.sample.terms(0, 1, 10, 5) };
    for (terms, voters) in [(cancel, 0..2), (other, 2..3), (tea, ALL)] {
        let allowance = world.create().state.allowance().unwrap();
        world.send(Terms { allowance, ..terms }.sign(&world.sample.network, &world.sample.wallet(0)), voters);
    }
    let mut restored = world.open(Vec::new());
    let is_listed = |it: &Payment| !it.terms.is_self_payment() || it.terms.issued_at != other.issued_at;
    world.work(&mut restored, Wait::History, is_listed);
    world.pay(&mut restored, ("rent", 100), |_| true).unwrap();
}

/// Neither can tell the payment from its own, so one never skips to the reach within which the other signs.
#[test]
fn two_copies_that_sign_one_bill_at_the_same_instant_pay_no_other_twice() {
    let mut world = World::new();
    let [mut wallet, mut twin] = [world.create(), world.create()];
    let instant = world.now;
    world.lead(&mut wallet, "first");
    world.now = instant;
    world.pay(&mut twin, ("first", 10), nothing).unwrap();
    let held = ["coffee", "rent"].map(|bill| world.sign(&mut wallet, bill, 100));
    world.pay(&mut twin, ("rent", 100), nothing).unwrap();
    held.into_iter().flatten().for_each(|payment| world.send(payment, ALL));
    assert!(world.times_paid("rent") == 1, "the rent is paid twice");
}

/// The same steps make the same memory, with the same permission. The two are then asked for their bills in different orders.
#[test]
fn a_busy_process_that_is_cloned_with_its_memory_pays_no_bill_twice() {
    let mut world = World::new();
    let (instant, mut clones) = (world.now, [world.create(), world.create()]);
    for clone in &mut clones {
        world.now = instant;
        world.lead(clone, "");
    }
    for (clone, bills) in clones.iter_mut().zip([["rent", ""], ["", "rent"]]) {
        let signed = bills.map(|bill| world.sign(clone, bill, 100));
        signed
            .into_iter()
            .flatten()
            .filter(|it| it.terms.reference != Reference::EMPTY)
            .for_each(|it| world.send(it, ALL));
    }
    assert_eq!(world.times_paid("rent"), 1);
    world.pay(&mut clones[1], ("rent", 100), nothing).unwrap();
    assert_eq!(world.times_paid("rent"), 1);
}

#[test]
fn bills_that_wait_together_are_in_flight_together_and_later_ones_wait() {
    let mut world = World::new();
    let mut wallet = world.create();
    let (leader, _) = world.begin_batch(&mut wallet, &["first", "a", "b", "b", "c"]);
    assert_eq!(wallet.state.open(), [leader]);
    world.deliver(&mut wallet, leader);
    let open = wallet.state.open();
    assert_eq!(
        (open.len(), world.sign(&mut wallet, "d", 10)),
        (3, Err(Declined::Waiting(Wait::Payment(open[0]))))
    );
    open.into_iter().for_each(|id| world.deliver(&mut wallet, id));
    assert_eq!(
        (["a", "b", "c"].map(|it| world.times_paid(it)), world.spendable(&mut wallet)),
        ([1; 3], FUNDS - 40)
    );
}

/// Twins begin a batch at the same instant, with one plan or with two, or the second signs the leader alone. Its callers may
/// give up, and it pays the last bill alone.
#[test]
fn twins_pay_no_bill_of_a_batch_twice() {
    for order in [&["a", "b", "c"][..], &["c", "b", "a"], &["a", "c", "b"], &["a", "c", "d"], &["a"]] {
        for gives_up in [false, true] {
            let mut world = World::new();
            let (instant, [mut wallet, mut twin]) = (world.now, [world.create(), world.create()]);
            let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
            world.deliver(&mut wallet, leader);
            let held: Vec<_> = wallet.state.open().iter().flat_map(|&id| wallet.state.to_send(id)).collect();
            world.now = instant;
            let (leader, tickets) = world.begin_batch(&mut twin, order);
            tickets.into_iter().filter(|_| gives_up).for_each(|it| twin.state.handle_withdrawn(it));
            world.deliver(&mut twin, leader);
            world.pay(&mut twin, ("c", 10), nothing).unwrap();
            held.into_iter().for_each(|payment| world.send(payment, ALL));
            assert_eq!(world.times_paid("c"), 1, "{order:?}, {gives_up}");
        }
    }
}

/// The twins' leader has one id, and each has its own signature stamped by some validators. The second may hear only of a few votes.
#[test]
fn twins_whose_leader_is_stamped_with_either_signature_pay_no_bill_twice() {
    for (order, share, shown) in [&["a", "c", "b"][..], &["a"]]
        .into_iter()
        .flat_map(|order| (0..=6).flat_map(move |share| [0..3, 3..6, ALL].map(|shown| (order, share, shown))))
    {
        let mut world = World::new();
        let (instant, [mut wallet, mut twin]) = (world.now, [world.create(), world.create()]);
        let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
        world.now = instant;
        let (same, tickets) = world.begin_batch(&mut twin, order);
        assert_eq!(same, leader);
        world.send(wallet.state.to_send(leader).unwrap(), 0..share);
        world.send(twin.state.to_send(leader).unwrap(), share..6);
        world.inquire(&mut wallet, leader);
        let held: Vec<_> = wallet.state.open().iter().flat_map(|&id| wallet.state.to_send(id)).collect();
        assert_eq!(held.len(), if share == 6 { 2 } else { 0 });
        twin.state.handle_votes(world.now, &world.votes(&(world.stamped[&leader].0, shown.collect())));
        tickets.into_iter().for_each(|it| twin.state.handle_withdrawn(it));
        let mut reopened = world.open(twin.snapshot());
        world.pay(&mut reopened, ("c", 10), nothing).unwrap();
        held.into_iter().for_each(|payment| world.send(payment, ALL));
        assert_eq!(["a", "c"].map(|bill| world.times_paid(bill)), [1, 1], "{order:?}, {share}");
    }
}

#[test]
fn a_liars_vote_for_a_forged_copy_of_its_leader_does_not_end_a_batch() {
    let mut world = World::new();
    let mut wallet = world.create();
    let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
    let mut copy = wallet.state.to_send(leader).unwrap();
    world.send(copy, 0..4);
    copy.signature.0[40] ^= 1;
    world.send(copy, 4..5);
    world.inquire(&mut wallet, leader);
    assert_eq!((wallet.state.open().len(), world.spendable(&mut wallet)), (2, FUNDS - 30));
}

/// Its last vote may also never come, so the wait ends when its callers' does.
#[test]
fn a_slow_leader_keeps_its_batch_while_its_callers_wait() {
    for gives_up in [false, true] {
        let mut world = World { up: 0..4, ..World::new() };
        let mut wallet = world.create();
        let (leader, tickets) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
        world.deliver(&mut wallet, leader);
        assert_eq!(wallet.state.wait(world.now), Some(Wait::Payment(leader)));
        if gives_up {
            tickets.into_iter().for_each(|it| wallet.state.handle_withdrawn(it));
            assert_eq!(wallet.state.wait(world.now), Some(Wait::Sweep));
        } else {
            world.up = ALL;
            world.deliver(&mut wallet, leader);
            assert_eq!(wallet.state.balance(world.now).in_flight, Amount(20));
        }
    }
}

/// A copy that adopts the leader skips no further.
#[test]
fn a_batch_stays_within_its_leaders_reach() {
    let mut world = World { deposited: 1 << 62, ..World::new() };
    let mut wallet = world.create();
    let (payee, reference) = (world.sample.account(1), Reference::new(b"fleet").unwrap());
    wallet.state.handle_waiting(WaitingBill {
        payee,
        amount: Amount((1 << 40) + 1),
        reference,
        expires_at: None,
    });
    let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
    world.deliver(&mut wallet, leader);
    assert_eq!(wallet.state.balance(world.now).in_flight, Amount(20));
}

#[test]
fn no_copy_from_any_moment_of_a_batch_pays_one_of_its_bills_twice() {
    for kept in 0.. {
        let mut world = World::new();
        let mut wallet = world.create();
        let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
        world.deliver(&mut wallet, leader);
        let held = world.sign(&mut wallet, "c", 10).unwrap();
        let Some(log) = wallet.snapshot().get(..kept).map(<[_]>::to_vec) else { break };
        let mut old = world.open(log);
        world.pay(&mut old, ("c", 10), nothing).unwrap();
        world.send(held, ALL);
        assert_eq!(world.times_paid("c"), 1, "after {kept} entries");
    }
}

/// Its range would be swept, and three such bills would lead one batch after another.
#[test]
fn a_bill_that_cannot_be_signed_is_refused_and_gets_no_range_in_a_batch() {
    let mut world = World::new();
    let mut wallet = world.create();
    let payee = Account { key: PublicKey([0; 32]), ..world.sample.account(1) };
    let references = [b"x", b"y", b"z"].map(|it| Reference::new(it).unwrap());
    for reference in references {
        wallet.state.handle_waiting(WaitingBill { payee, amount: Amount(300), reference, expires_at: None });
    }
    let refusal = wallet.state.pay(world.now, payee, Amount(300), references[0]);
    assert_eq!(refusal, Err(Declined::Invalid(Invalid::WeakKey)));
    let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
    world.deliver(&mut wallet, leader);
    assert_eq!(wallet.state.balance(world.now).unclaimed, Amount(0));
}

/// Pays three bills as a batch, with no word from the bank, and returns what is left of the funds.
fn after_a_batch() -> (World, Copy, u64) {
    let mut world = World::new();
    let mut wallet = world.create();
    let (leader, _) = world.begin_batch(&mut wallet, &["a", "b", "c"]);
    world.deliver(&mut wallet, leader);
    wallet.state.open().into_iter().for_each(|id| world.deliver(&mut wallet, id));
    (world, wallet, FUNDS - 30)
}

#[test]
fn a_wallet_spends_its_whole_balance_after_a_batch() {
    let (mut world, mut wallet, left) = after_a_batch();
    world.pay(&mut wallet, ("rest", left), nothing).unwrap();
    assert_eq!((world.times_paid("rest"), world.spendable(&mut wallet)), (1, 0));
}

#[test]
fn a_wallet_spends_its_whole_balance_after_a_batch_while_its_bank_is_down() {
    let (mut world, mut wallet, left) = after_a_batch();
    let signed = world.sign(&mut wallet, "rest", left);
    assert!(signed.is_ok(), "the last unit waits for the bank");
}

/// Processes begin batches, lose callers, are cloned with their memory, and are put back to any entry, while the clock often stands
/// still and any payment may reach any validator at any later time.
#[test]
fn no_run_of_batches_clones_and_old_copies_pays_a_bill_twice() {
    const BILLS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
    let (mut paid, mut batches) = (0, 0);
    for seed in 0..40 {
        let (mut world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
        let (mut copies, mut held) = ([world.create(), world.create()], Vec::new());
        for step in 0..24 {
            // For as long as both take the same steps at the same instants, they are clones. Their callers may come in another order.
            let (instant, dice) = (world.now, random.random());
            let are_clones = step < seed % 6;
            for copy in &mut copies {
                let turn = random.random_range(0..2);
                let mut random = StdRng::seed_from_u64(if are_clones { dice } else { random.random() });
                world.now = instant;
                world.ask_bank(copy);
                match random.random_range(0..10) {
                    0..3 => {
                        let first = random.random_range(0..BILLS.len());
                        let bills = (0..4).map(|at| BILLS[(first + (at + 2 * turn) % 4) % BILLS.len()]);
                        let tickets: Vec<_> = bills.map(|bill| world.wait_for(copy, bill)).collect();
                        match world.sign(copy, BILLS[first], 10) {
                            Ok(leader) => world.deliver(copy, leader.id(&world.sample.network)),
                            Err(Declined::Waiting(wait)) => world.work(copy, wait, nothing),
                            Err(_) => {}
                        }
                        tickets.into_iter().for_each(|it| copy.state.handle_withdrawn(it));
                    }
                    3..5 => _ = world.pay(copy, (BILLS[random.random_range(0..BILLS.len())], 10), nothing),
                    5..7 if !held.is_empty() => {
                        let validators = if random.random() { ALL } else { random.random_range(0..6)..6 };
                        world.send(held[random.random_range(0..held.len())], validators);
                    }
                    7 => _ = copy.state.open().pop().map(|id| copy.state.cancel(world.now, id)),
                    8 => {
                        let log = copy.snapshot();
                        *copy = world.open(log[..random.random_range(0..=log.len())].to_vec());
                    }
                    _ => copy.state.open().into_iter().for_each(|id| world.inquire(copy, id)),
                }
                let open = copy.state.open().into_iter().map(|id| copy.state.outgoing(id).unwrap().payment);
                let new: Vec<_> = open.filter(|it| !held.contains(it)).collect();
                held.extend(new);
            }
        }
        let mut last = world.open(Vec::new());
        world.pay(&mut last, ("last", 1), |_| true).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        held.into_iter().for_each(|payment| world.send(payment, ALL));
        assert!(BILLS.iter().all(|bill| world.times_paid(bill) <= 1), "seed {seed}");
        paid += BILLS.iter().map(|bill| world.times_paid(bill)).sum::<usize>();
        let is_leader = |it: &Payment| *it != it.terms.sign(&world.sample.network, &world.sample.wallet(0));
        batches += world.stamped.values().filter(|(it, voters)| is_leader(it) && voters.len() >= 5).count();
    }
    assert!(paid > 120 && batches > 15, "only {paid} bills were paid, in {batches} batches");
}

#[test]
fn a_bill_that_waits_ends_a_burst() {
    let mut world = World::new();
    let mut wallet = world.create();
    world.lead(&mut wallet, "");
    let signed = ["", "", "rent", ""].map(|bill| world.sign(&mut wallet, bill, 10).is_ok());
    assert_eq!(signed, [true, true, false, false]);
}

/// Copies sign, are snapshotted and restored, and hear only part of the truth, while any payment may reach any validator at
/// any later time. In the end one more copy must still be able to pay.
#[test]
fn no_run_of_copies_and_late_payments_pays_a_bill_twice() {
    const BILLS: [&str; 4] = ["a", "b", "c", "d"];
    let mut paid = 0;
    for seed in 0..60 {
        let (mut world, mut random) = (World::new(), StdRng::seed_from_u64(seed));
        let (mut copies, mut held) = ([world.create(), world.create()], Vec::new());
        for _ in 0..50 {
            let copy = &mut copies[usize::from(random.random_ratio(1, 4))];
            match random.random_range(0..12) {
                0..5 => {
                    (0..2).for_each(|_| copy.state.handle_queued());
                    world.ask_bank(copy);
                    if random.random()
                        && let Ok(first) = world.sign(copy, "", 1)
                    {
                        world.deliver(copy, first.id(&world.sample.network));
                        held.extend(world.sign(copy, "", 50));
                    }
                    for _ in 0..3 {
                        match world.sign(copy, BILLS[random.random_range(0..4)], 10) {
                            Ok(payment) => held.push(payment),
                            Err(Declined::Waiting(wait)) if random.random() => {
                                world.work(copy, wait, nothing)
                            }
                            Err(_) => {}
                        }
                    }
                    (0..2).for_each(|_| copy.state.handle_dequeued());
                }
                5..8 if !held.is_empty() => {
                    let validators = if random.random() { ALL } else { random.random_range(0..6)..6 };
                    world.send(held[random.random_range(0..held.len())], validators);
                }
                8 => copy.state.open().into_iter().for_each(|id| world.inquire(copy, id)),
                9 => _ = copy.state.open().pop().map(|id| copy.state.cancel(world.now, id)),
                _ => {
                    let log = copy.snapshot();
                    let kept = random.random_range(0..=log.len());
                    copies[random.random_range(0..2)] = world.open(log[..kept].to_vec());
                }
            }
        }
        let mut last = world.open(Vec::new());
        world.pay(&mut last, ("last", 1), |_| true).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        BILLS.iter().for_each(|bill| _ = world.pay(&mut last, (bill, 10), nothing));
        held.into_iter().for_each(|payment| world.send(payment, ALL));
        assert!(BILLS.iter().all(|bill| world.times_paid(bill) <= 1), "seed {seed}");
        paid += BILLS.iter().map(|bill| world.times_paid(bill)).sum::<usize>();
    }
    assert!(paid > 180, "only {paid} bills were paid");
}

/// The lost run's keep is held. Another above a point that is not taken could be confirmed beside it.
#[test]
fn a_keep_waits_for_its_turn_and_so_meets_a_held_one() {
    let mut world = World::new();
    let (mut lost, mut old, [paid, expired]) =
        (world.create(), world.create(), [Some(0), None].map(|it| world.verdict(it)));
    let held = world.propose(&mut lost, expired, false).unwrap();
    let rent = world.sign(&mut old, "rent", 10).unwrap().id(&world.sample.network);
    assert_eq!(world.propose(&mut old, paid, false), Err(Declined::Waiting(Wait::Payment(rent))));
    world.send(held, ALL);
    assert_eq!(world.keep(&mut old, paid, false), Ok(expired));
}

/// A liar may have given a lost run the fifth vote.
#[test]
fn a_keep_that_is_released_with_no_receipt_is_repeated_and_costs_nothing() {
    let mut world = World::new();
    let (mut wallet, [paid, expired]) = (world.create(), [Some(0), None].map(|it| world.verdict(it)));
    for (up, proposal, state) in
        [(0..4, paid, PaymentState::Released), (ALL, expired, PaymentState::Confirmed)]
    {
        world.up = up;
        let id = world.propose(&mut wallet, proposal, false).unwrap().id(&world.sample.network);
        world.deliver(&mut wallet, id);
        world.now = world.now + Duration::from_secs(5);
        assert_eq!((world.spendable(&mut wallet), wallet.state.outgoing(id).unwrap().state), (FUNDS, state));
    }
    assert_eq!(world.keep(&mut wallet, expired, false), Ok(paid));
    assert!(wallet.state.pay_back(world.now, &world.sale(), Refund::default()).is_ok());
}

/// The bank has released the unit long before the fifth vote comes, and is asked every second.
#[test]
fn a_keep_outwaits_a_quorum_however_slow() {
    for (delay_s, keeps) in [(3, 1), (8, 2), (600, 8)] {
        let mut world = World { up: 0..4, ..World::new() };
        let (mut wallet, paid) = (world.create(), world.verdict(Some(0)));
        let is_kept = (0..3 * delay_s).any(|_| {
            let answer = world.propose(&mut wallet, paid, false).map(|it| it.id(&world.sample.network));
            world.now = world.now + Duration::from_secs(1);
            for id in wallet.state.open() {
                let keep = wallet.state.to_send(id).unwrap();
                if world.now >= keep.terms.issued_at + Duration::from_secs(delay_s) {
                    world.send(keep, 4..5);
                }
                world.deliver(&mut wallet, id);
            }
            answer.is_ok_and(|id| world.stamped[&id].1.len() == 5)
        });
        assert_eq!((is_kept, wallet.state.payments().len()), (true, keeps), "{delay_s} s");
    }
}

/// Validators refuse it until tomorrow.
#[test]
fn a_keep_of_a_fast_clock_is_swept_once_the_clock_is_right() {
    let mut world = World::new();
    let (mut wallet, paid) = (world.create(), world.verdict(Some(0)));
    wallet.state.keep(world.now + Duration::from_secs(86_400), paid, &[]).unwrap();
    assert_eq!(world.propose(&mut wallet, paid, false), Err(Declined::Waiting(Wait::Sweep)));
    let sweep = wallet.state.sweep(world.now).unwrap()[0];
    world.deliver(&mut wallet, sweep);
    assert_eq!(world.keep(&mut wallet, paid, false), Ok(paid));
}

/// Two copies propose different ends at one point. A third sees that the point is released, and not which of them has won.
#[test]
fn of_two_released_keeps_at_one_point_neither_is_repeated_until_the_other_is_proved_dead() {
    for winner in [0, 1] {
        let mut world = World::new();
        let verdicts = [Some(0), None].map(|it| world.verdict(it));
        let rivals = verdicts.map(|it| {
            let mut lost = world.create();
            world.propose(&mut lost, it, false).unwrap()
        });
        world.send(rivals[winner], 0..2);
        world.send(rivals[1 - winner], 2..4);
        let mut wallet = world.open(Vec::new());
        world.work(&mut wallet, Wait::History, |_| true);
        world.work(&mut wallet, Wait::History, |_| true);
        rivals.iter().for_each(|it| world.inquire(&mut wallet, it.id(&world.sample.network)));
        world.work(&mut wallet, Wait::Sweep, |_| true);
        let sweep = *wallet.state.open().last().unwrap();
        world.deliver(&mut wallet, sweep);
        world.ask_bank(&mut wallet);
        world.send(rivals[winner], 4..6);
        assert!(matches!(world.keep(&mut wallet, verdicts[1 - winner], false), Err(Declined::Tied(..))));
        assert_eq!(world.keep(&mut wallet, verdicts[1 - winner], true), Ok(verdicts[winner]));
    }
}

#[test]
fn a_payment_that_another_copy_has_refunded_is_not_kept() {
    let mut world = World::new();
    let (mut lost, mut old) = (world.create(), world.create());
    let refund = lost.state.pay_back(world.now, &world.sale(), Refund::default()).unwrap();
    world.deliver(&mut lost, refund);
    let [returned, other] = [Some(0), Some(10)].map(|it| world.verdict(it));
    assert_eq!(world.keep(&mut old, returned, false), Err(Declined::Returned(refund)));
    assert_eq!(world.keep(&mut old, other, false), Ok(other));
}

/// The funds include the sale's own money.
#[test]
fn a_shop_that_has_spent_everything_can_still_keep_a_sale() {
    let mut world = World::new();
    let (mut wallet, sale) = (world.create(), world.verdict(Some(0)));
    world.pay(&mut wallet, ("takings", FUNDS), nothing).unwrap();
    assert_eq!(world.keep(&mut wallet, sale, false), Ok(sale));
    let (mut wallet, next) =
        (world.open(wallet.snapshot()), Keep::of(None, &Reference::new(&[b'b'; 20]).unwrap()).unwrap());
    assert_eq!(world.keep(&mut wallet, next, false), Ok(next));
    assert_eq!(world.spendable(&mut wallet), 0);
}

/// Old copies propose three different ends, and any keep may be held, or reach only some validators, at any time.
#[test]
fn all_confirmed_keeps_of_a_request_say_the_same() {
    let (mut ends, mut repeated) = ([0; 3], 0);
    for seed in 0..150 {
        let (mut world, mut rng) = (World::new(), StdRng::seed_from_u64(seed));
        let verdicts = [Some(0), Some(10), None].map(|it| world.verdict(it));
        let (mut copy, mut held) = (world.create(), Vec::<Payment>::new());
        let mut snapshots = vec![copy.snapshot()];
        for _ in 0..30 {
            // Or no keep would be old enough to be repeated.
            world.now = world.now + Duration::from_secs(60);
            let signed = match rng.random_range(0..9) {
                0 => {
                    snapshots.push(copy.snapshot());
                    copy = world.open(snapshots[rng.random_range(0..snapshots.len())].clone());
                    continue;
                }
                1 if !held.is_empty() => {
                    world.send(held[rng.random_range(0..held.len())], 0..rng.random_range(1..7));
                    continue;
                }
                2 => {
                    world.up = [ALL, 0..4, 2..6][rng.random_range(0..3)].clone();
                    continue;
                }
                1..8 => world.propose(&mut copy, verdicts[rng.random_range(0..3)], rng.random()),
                _ => world.sign(&mut copy, "", 3),
            };
            match signed {
                Ok(payment) => held.push(payment),
                Err(Declined::Waiting(wait)) => world.work(&mut copy, wait, |_| seed % 2 == 0),
                Err(_) => {}
            }
        }
        world.up = ALL;
        held.into_iter().for_each(|payment| world.send(payment, ALL));
        let mut last = world.open(Vec::new());
        let end =
            world.keep(&mut last, verdicts[0], true).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        let confirmed = world.stamped.values().filter(|(_, voters)| voters.len() >= 5);
        let keeps: Vec<_> = confirmed.filter_map(|(payment, _)| Keep::from_terms(&payment.terms)).collect();
        assert!(keeps.iter().all(|it| *it == end), "seed {seed}");
        ends[verdicts.iter().position(|it| *it == end).unwrap()] += 1;
        repeated += u32::from(keeps.len() > 1);
    }
    assert!(ends.iter().all(|&it| it > 10) && repeated > 3, "{ends:?}, and {repeated} had several keeps");
}
