//! Payments whose quorum the logs do not show: votes that liars hide, and votes in parts that were skipped.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{
    Bundle, Endorsement, Evidence, LostBody, MAX_ISSUED_AHEAD, Part, Payment, Receipt, Record, Reference,
    Stamp, Terms, Timestamp, ValidatorIndex, ValidatorSet,
};
use tallyline_reader::Followed;
use tallyline_store::FaultyDisk;

use super::Resend;
use crate::config::DEFAULT_CHECKPOINT_KIB;
use crate::disk::Search;
use crate::query::QueryContext;
use crate::writer::Writer;

/// Six validators, of which five confirm and one may lie.
pub struct Stage {
    pub sample: Sample,
    pub writer: Writer,
    logs: Vec<Option<Record>>,
    now: Duration,
    disk: FaultyDisk,
    folder: tempfile::TempDir,
}

impl Stage {
    pub fn new() -> Self {
        Self::of(6)
    }

    pub fn of(validators: usize) -> Self {
        let (sample, folder) = (Sample::new(1, validators).with_archives(1), tempfile::tempdir().unwrap());
        let (network, disk) = (Arc::new(sample.network.clone()), FaultyDisk::new());
        let writer =
            Writer::open(network, Arc::new(disk.clone()), folder.path(), DEFAULT_CHECKPOINT_KIB).unwrap();
        writer.store.recall.write().may_answer = true;
        Self { sample, writer, logs: vec![None; validators], now: Duration::ZERO, disk, folder }
    }

    pub fn restart(self) -> Self {
        self.writer.close().unwrap();
        let (network, disk) = (Arc::new(self.sample.network.clone()), Arc::new(self.disk.clone()));
        let writer = Writer::open(network, disk, self.folder.path(), DEFAULT_CHECKPOINT_KIB).unwrap();
        writer.store.recall.write().may_answer = true;
        Self { writer, ..self }
    }

    /// The first four validators stamp the payment, and a receipt is posted that also has the last one's hidden vote.
    fn hand_in(&mut self, payment: Payment) -> Receipt {
        self.stamp(0..4, &[payment]);
        let bundle = Bundle::new(&self.sample.network, vec![payment]);
        let hidden = self.sample.vote(5, 1 << 40, Timestamp(u64::MAX), &Stamp::all(bundle.root()));
        let votes = self.logs[..4].iter().flatten().map(|record| record.vote(0)).chain([hidden]).collect();
        let receipt = Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] });
        self.writer.import(&receipt).unwrap();
        receipt
    }

    fn sign(&mut self, validator: u16, time: Timestamp, stamps: Vec<Stamp>) -> Followed {
        let last = &mut self.logs[usize::from(validator)];
        let record = self.sample.record(validator, last.as_ref(), time, stamps);
        Followed::Record(Arc::new(last.insert(record).clone().verify(&self.sample.network).unwrap()))
    }

    pub fn stamp(&mut self, validators: impl IntoIterator<Item = u16>, payments: &[Payment]) {
        self.stamp_but(validators, payments, 0..0);
    }

    pub fn stamp_but(
        &mut self,
        validators: impl IntoIterator<Item = u16>,
        payments: &[Payment],
        excluded: std::ops::Range<usize>,
    ) {
        let bundle = Arc::new(Bundle::new(&self.sample.network, payments.to_vec()));
        for validator in validators {
            let stamp = Stamp { bundle: bundle.root(), ballot: excluded.clone().collect() };
            let record = self.sign(validator, Sample::EPOCH + self.now, vec![stamp]);
            self.writer.take(&[Followed::Bundle(bundle.clone()), record], self.now).unwrap();
        }
    }

    /// Seals the stamps of a bundle that the archive is given first.
    pub fn seal(&mut self, validator: u16, bundle: &Arc<Bundle>, stamps: Vec<Stamp>) {
        let record = self.sign(validator, Sample::EPOCH + self.now, stamps);
        self.writer.take(&[Followed::Bundle(bundle.clone()), record], self.now).unwrap();
    }

    /// A validator stamps these payments, and loses the bundle before the archive gets it.
    pub fn lose(&mut self, validator: u16, payments: &[Payment]) {
        let (network, timestamp) = (self.sample.network.clone(), Sample::EPOCH + self.now);
        let bundle = Bundle::new(&network, payments.to_vec());
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        let record = self.sign(validator, timestamp, vec![stamp]);
        let sequence = self.logs[usize::from(validator)].as_ref().unwrap().seal.header.sequence;
        let (bundle, ids) = (bundle.root(), bundle.ids().to_vec());
        let lost = LostBody {
            validator: ValidatorIndex(validator),
            term: tallyline_protocol::Term::FIRST,
            sequence,
            timestamp,
            bundle,
            ids,
        };
        let notice = lost.sign(&network, &self.sample.validators[usize::from(validator)]);
        self.writer.take(&[Followed::Lost(Arc::new(notice)), record], self.now).unwrap();
    }

    /// A log goes on at `time`, after a record that the archive never gets.
    pub fn skip(&mut self, validator: u16, time: Timestamp) {
        let [_, record] = [(); 2].map(|()| self.sign(validator, time, Vec::new()));
        self.writer.take(&[record], self.now).unwrap();
    }

    /// A log goes on from another record than the one that the archive has.
    fn fork(&mut self, validator: u16) {
        let last = self.logs[usize::from(validator)].clone();
        let time = Sample::EPOCH + self.now;
        let [ours, theirs] = [0, 1].map(|us| {
            self.sample.record(validator, last.as_ref(), time + Duration::from_micros(us), Vec::new())
        });
        let next = self.sample.record(validator, Some(&theirs), time + Duration::from_micros(2), Vec::new());
        let evidence = Followed::Evidence(Box::new(Evidence::BrokenLink(ours.seal, next.seal)));
        self.logs[usize::from(validator)] = Some(next.clone());
        let [ours, next] =
            [ours, next].map(|it| Followed::Record(Arc::new(it.verify(&self.sample.network).unwrap())));
        self.writer.take(&[evidence, ours, next], self.now).unwrap();
    }

    /// What the archive sends after a minute, in which every validator is heard from.
    pub fn wait(&mut self) -> Vec<Resend> {
        self.now += Duration::from_secs(60);
        let heartbeats: Vec<_> =
            (0..6).map(|it| self.sign(it, Sample::EPOCH + self.now, Vec::new())).collect();
        self.writer.take(&heartbeats, self.now).unwrap();
        self.sent_after(Duration::ZERO)
    }

    fn sent_after(&mut self, wait: Duration) -> Vec<Resend> {
        self.now += wait;
        self.writer.handle_live(ValidatorSet::all(self.sample.network.quorum()));
        while self.writer.review_next(self.now).unwrap() {}
        std::iter::from_fn(|| self.writer.poll_resend(self.now)).collect()
    }

    /// A payment for an order, with the range from `offset`.
    fn order(&self, reference: &[u8], offset: u64) -> Payment {
        let reference = Reference::new(reference).unwrap();
        Terms { reference, ..self.sample.terms(0, 1, offset, 1) }
            .sign(&self.sample.network, &self.sample.wallet(0))
    }

    /// How many payments a search lists, and whether it is caught up to the present, a minute later in these logs.
    pub fn search_later(&mut self, logs: std::ops::Range<u16>, reference: &[u8]) -> (usize, bool) {
        self.now += Duration::from_secs(60);
        let heartbeats: Vec<_> = logs.map(|it| self.sign(it, Sample::EPOCH + self.now, Vec::new())).collect();
        self.writer.take(&heartbeats, self.now).unwrap();
        let (mut context, reference) =
            (QueryContext::new(&self.writer.store), Reference::new(reference).unwrap());
        let (page, _) = context.with_reference(Search::All(reference), Default::default(), 10).unwrap();
        (page.payments.len(), page.caught_up_to == Sample::EPOCH + self.now)
    }

    fn horizon(&self) -> Option<Timestamp> {
        QueryContext::new(&self.writer.store).horizon
    }

    pub fn confirmed(&self) -> u64 {
        self.writer.store.summary.read().confirmed
    }
}

#[test]
fn a_liar_can_neither_give_an_archive_a_horizon_nor_move_it() {
    let mut stage = Stage::new();
    let [early, late, far] = [1, 2, 1_000_000].map(|seconds| Sample::EPOCH + Duration::from_secs(seconds));
    stage.skip(0, far);
    assert_eq!(stage.horizon(), None);
    stage.skip(1, early);
    assert_eq!(stage.horizon(), Some(early + MAX_ISSUED_AHEAD));
    stage.skip(2, late);
    stage.skip(0, Timestamp(u64::MAX));
    assert_eq!(stage.horizon(), Some(late + MAX_ISSUED_AHEAD));
}

#[test]
fn a_payment_that_the_horizon_covers_holds_up_no_read() {
    for is_skipped in [false, true] {
        let mut stage = Stage::new();
        let short = stage.sample.payment(0, 1, 0, 1);
        if is_skipped {
            stage.skip(4, Sample::EPOCH);
        }
        stage.stamp(0..4, &[short]);
        stage.wait();
        let mut context = QueryContext::new(&stage.writer.store);
        let undecided = context.undecided_of_account(short.terms.payee, Default::default()).unwrap();
        assert_eq!((context.horizon.is_some(), undecided.is_some()), (is_skipped, !is_skipped));
    }
}

#[test]
fn a_payment_that_lacks_only_a_skipped_vote_is_re_sent_and_in_doubt_until_it_confirms() {
    let mut stage = Stage::new();
    let [short, hopeless] = [0, 2].map(|payer| stage.sample.payment(payer, 1, 0, 1));
    stage.skip(4, Sample::EPOCH);
    stage.stamp(0..4, &[short]);
    stage.stamp(0..3, &[hopeless]);
    assert_eq!((stage.wait()[0].0.ids().len(), stage.writer.indexer.doubts.len()), (2, 1));
    assert_eq!(stage.horizon(), Some(short.terms.issued_at));
    stage.stamp([5], &[short]);
    assert_eq!((stage.confirmed(), stage.writer.indexer.doubts.len()), (1, 0));
    assert_eq!(stage.horizon(), None);
}

#[test]
fn a_lost_vote_bounds_its_payment_and_counts_once_the_bundle_comes_from_another() {
    let mut stage = Stage::new();
    let [payment, companion] = [0, 1].map(|payer| stage.sample.payment(payer, 2, 0, 1));
    let status = |stage: &Stage| {
        let mut context = QueryContext::new(&stage.writer.store);
        let known = context.with_votes(payment).unwrap();
        context.own_status(&known)
    };
    (0..2).for_each(|validator| stage.lose(validator, &[payment, companion]));
    stage.wait();
    stage.stamp([2], &[payment]);
    assert_eq!((status(&stage).votes, status(&stage).min), (1, Sample::EPOCH));
    let root = tallyline_protocol::Bundle::new(&stage.sample.network, vec![payment, companion]).root();
    assert_eq!(stage.writer.store.losses(&root).unwrap().len(), 2);

    stage.stamp(3..5, &[payment, companion]);
    stage.wait();
    assert_eq!((status(&stage).votes, stage.writer.store.summary.read().confirmed), (5, 1));
}

#[test]
fn a_receipt_is_taken_though_its_bundle_is_lost_and_not_announced_again_if_the_bundle_turns_up() {
    let mut stage = Stage::new();
    let payments = [0, 1].map(|payer| stage.sample.payment(payer, 2, 0, 1));
    let bundle = Bundle::new(&stage.sample.network, payments.to_vec());
    (0..5).for_each(|validator| stage.lose(validator, &payments));
    stage.writer.import(&stage.sample.receipt(&bundle, 1)).unwrap();
    assert_eq!(stage.confirmed(), 1);
    stage.stamp([5], &payments);
    stage.wait();
    assert_eq!(stage.confirmed(), 2);
}

#[test]
fn a_payment_that_only_a_posted_receipt_confirms_is_sent_until_the_logs_confirm_it() {
    for room in [usize::MAX, 0] {
        let mut stage = Stage::new();
        let payment = stage.sample.payment(0, 1, 0, 1);
        stage.hand_in(payment);
        for _ in 0..3 {
            stage.writer.indexer.review_queue.room = room;
            let sent = stage.wait();
            assert_eq!(sent.len(), 1, "the validator that missed it is not sent it");
            assert_eq!(
                (sent[0].0.payments(), Vec::from_iter(sent[0].1.iter())),
                (&[payment][..], vec![ValidatorIndex(4), ValidatorIndex(5)])
            );
            stage = stage.restart();
        }
        stage.stamp([4], &[payment]);
        assert!(stage.wait().is_empty());
        assert_eq!((stage.writer.indexer.review_queue.len(), stage.confirmed()), (0, 1));
        assert!(stage.restart().wait().is_empty());
    }
}

#[test]
fn a_payment_whose_quorum_needs_a_forker_is_sent_until_the_other_logs_confirm_it() {
    for room in [usize::MAX, 0] {
        let mut stage = Stage::new();
        let [whole, plain, split, posted, other] =
            [0, 2, 3, 4, 5].map(|payer| stage.sample.payment(payer, 1, 0, 1));
        stage.fork(5);
        stage.stamp((0..6).rev(), &[whole]);
        assert_eq!(stage.writer.indexer.review_queue.len(), 0);
        stage.stamp([0, 1, 2, 3, 5], &[plain]);
        stage.stamp(0..3, &[split]);
        stage.stamp_but([3, 5], &[other, split], 0..1);
        stage.hand_in(posted);
        stage.stamp([5], &[posted]);
        for _ in 0..3 {
            stage.writer.indexer.review_queue.room = room;
            let (bundle, to) = stage.wait().pop().expect("the validator that missed them is not sent them");
            assert_eq!((bundle.ids().len(), Vec::from_iter(to.iter())), (3, vec![ValidatorIndex(4)]));
            assert!([plain, split, posted].iter().all(|it| bundle.payments().contains(it)));
            stage = stage.restart();
        }
        stage.stamp([4], &[plain, split, posted]);
        assert!(stage.wait().is_empty());
        assert_eq!((stage.writer.indexer.review_queue.len(), stage.confirmed()), (0, 4));
        assert!(stage.restart().wait().is_empty());
    }
}

#[test]
fn payments_that_need_a_forker_hold_up_no_pending_one_and_all_get_their_turn() {
    let mut stage = Stage::new();
    let first = stage.sample.payment(0, 1, 0, 1);
    stage.fork(5);
    let line = Vec::from_iter((0..5000).map(|offset| stage.sample.payment(2, 1, offset, 1)));
    line.chunks(1000).for_each(|payments| stage.stamp([0, 1, 2, 3, 5], payments));
    stage.stamp(0..4, &[first]);
    let mut sent = stage.wait();
    assert!(sent[0].0.payments().contains(&first));
    let mut stamped = std::collections::BTreeSet::new();
    for _ in 0..1000 {
        for (bundle, _) in sent {
            assert!(bundle.ids().iter().all(|id| stamped.insert(*id)));
            stage.stamp([4], bundle.payments());
        }
        sent = stage.sent_after(Duration::from_millis(250));
    }
    assert_eq!((stamped.len(), stage.writer.indexer.review_queue.len()), (5001, 0));
}

#[test]
fn a_receipt_that_is_posted_again_and_again_is_journaled_and_sent_no_more_for_it() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(0, 1, 0, 1);
    let receipt = stage.hand_in(payment);
    let post_again = |stage: &mut Stage| {
        let end = stage.writer.appender.end();
        (0..50).for_each(|_| stage.writer.import(&receipt).unwrap());
        assert_eq!(stage.writer.appender.end(), end);
        stage.wait().len()
    };
    assert_eq!(post_again(&mut stage), 1);
    stage.stamp([4], &[payment]);
    stage.wait();
    assert_eq!(post_again(&mut stage), 0);
}

#[test]
fn a_liars_votes_for_ever_new_future_seals_are_not_all_journaled() {
    let mut stage = Stage::new();
    let bundle = Bundle::new(&stage.sample.network, vec![stage.sample.payment(0, 1, 0, 1)]);
    stage.stamp(0..5, bundle.payments());
    stage.wait();
    let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
    let [first, second] = [1000..1200, 1200..1210].map(|seals| {
        for seal in seals {
            let mut receipt = Receipt(stage.sample.endorsement(&bundle, 0, 0..4));
            let time = Sample::EPOCH + Duration::from_secs(1_000_000_000 + seal);
            receipt.0.parts[0].votes.push(stage.sample.vote(5, seal, time, &stamp));
            receipt.verify(&stage.sample.network).unwrap();
            stage.writer.import(&receipt).unwrap();
        }
        stage.writer.appender.end()
    });
    assert_eq!(first, second, "the journal goes on growing");
    assert!(stage.writer.store.summary.read().has_evidence(ValidatorIndex(5), "double_vote"));
}

#[test]
fn the_first_future_vote_is_held_against_later_ones_and_against_the_log_across_a_restart() {
    let mut stage = Stage::new();
    let payment = stage.sample.payment(0, 1, 0, 1);
    stage.stamp(0..5, &[payment]);
    let post = |stage: &mut Stage, filler| {
        let [bundle, other] = [vec![payment], vec![payment, stage.sample.payment(2, 1, filler, 1)]]
            .map(|payments| Bundle::new(&stage.sample.network, payments));
        let stamp = Stamp { bundle: other.root(), ballot: Default::default() };
        let vote = stage.sample.vote(5, 1000, Sample::EPOCH + Duration::from_secs(1), &stamp);
        let mut receipt = Receipt(stage.sample.endorsement(&bundle, 0, 0..4));
        receipt.0.parts.push(Part { place: other.place(0), votes: vec![vote] });
        receipt.verify(&stage.sample.network).unwrap();
        stage.writer.import(&receipt).unwrap();
    };
    let kinds = |stage: &Stage| {
        Vec::from_iter(stage.writer.store.summary.read().validators[5].evidence.iter().map(|it| it.0.clone()))
    };
    post(&mut stage, 0);
    let mut stage = stage.restart();
    post(&mut stage, 0);
    assert!(kinds(&stage).is_empty());
    post(&mut stage, 1);
    assert_eq!(kinds(&stage), ["double_vote"]);
    stage.wait();
    assert_eq!(kinds(&stage), ["double_vote", "time_reversed"]);
}

#[test]
fn a_posted_cancel_is_let_go_once_every_other_validator_has_ruled_it_out() {
    let mut stage = Stage::new();
    stage.hand_in(stage.sample.payment(0, 0, 0, 1));
    stage.stamp([4], &[stage.sample.payment(0, 1, 0, 2)]);
    assert!(stage.wait().is_empty());
    assert_eq!(stage.writer.indexer.review_queue.len(), 0);
}

#[test]
fn a_posted_receipt_that_round_0_cannot_bear_out_is_proposed() {
    let mut stage = Stage::new();
    stage.writer.proposer = crate::endings::Proposer::new(stage.writer.store.network.clone(), Some(0));
    stage.hand_in(stage.sample.payment(0, 1, 0, 1));
    stage.stamp([4], &[stage.sample.payment(0, 1, 0, 2)]);
    let now = Duration::from_secs(1);
    while stage.writer.review_next(now).unwrap() {}
    let sent = stage.writer.proposer.poll_transmit(now).unwrap().message;
    assert!(matches!(sent, ToValidator::Propose(proposal) if proposal.yes.contains(0)));
}

/// Validator 5 was away when the others voted, and validator 0 went away before the archive had read its vote.
#[test]
fn a_search_is_not_caught_up_past_a_payment_whose_last_vote_is_in_a_log_that_lags() {
    for has_paid_on in [false, true] {
        let mut stage = Stage::new();
        let payment = stage.order(b"17", 0);
        stage.stamp(1..5, &[payment]);
        if has_paid_on {
            stage.stamp(1..6, &[stage.order(b"19", 1)]);
        }
        assert_eq!(stage.search_later(1..6, b"17"), (0, false));
        assert_eq!(stage.search_later(1..6, b"18"), (0, true));
        // No review has joined the two bundles yet.
        stage.stamp([0], &[payment, stage.sample.payment(2, 1, 0, 1)]);
        assert_eq!(stage.search_later(1..6, b"17"), (1, true));
    }
}

#[test]
fn no_payment_that_cannot_get_a_quorum_and_no_liars_vote_holds_up_a_search() {
    for (voters, opposed) in [(0..1, 1..6), (0..2, 2..6), (0..1, 0..0)] {
        let mut stage = Stage::new();
        stage.stamp(voters, &[stage.order(b"17", 0)]);
        stage.stamp(opposed, &[stage.order(b"a rival", 0)]);
        assert_eq!(stage.search_later(1..6, b"17"), (0, true));
    }
}

/// The other validators refuse it, as they do once its bank is suspended. A liar can add one vote to those in the logs, and so can
/// a log that lags.
#[test]
fn a_pending_payment_holds_up_a_search_only_if_somebody_may_have_its_receipt() {
    for (voters, logs, is_caught_up) in
        [(1..3, 1..6, true), (1..4, 0..6, true), (1..4, 1..6, false), (1..5, 0..6, false)]
    {
        let mut stage = Stage::new();
        stage.stamp(voters.clone(), &[stage.order(b"17", 0)]);
        assert_eq!(stage.search_later(logs.clone(), b"17"), (0, is_caught_up), "{voters:?}, {logs:?}");
    }
}

#[test]
fn a_payment_that_was_parked_before_the_start_is_undecided_at_once() {
    let mut stage = Stage::new();
    stage.stamp(0..4, &[stage.sample.payment(0, 1, 0, 1)]);
    stage.writer.indexer.review_queue.room = 0;
    stage.wait();
    assert_eq!(stage.writer.indexer.review_queue.len(), 0);
    let (stage, unheld) = (stage.restart(), ValidatorSet::from_iter([ValidatorIndex(5)]));
    let bank = stage.sample.account(1).bank;
    let undecided = QueryContext::new(&stage.writer.store).undecided(bank, &Default::default(), unheld);
    assert_eq!(undecided.unwrap().len(), 1);
}
