//! What follows from noes and later rounds: announcements, evidence, releases and the expiry of requests.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tallyline_api::archive::{Awaited, PaymentStatus, RequestState, Settlement, State, SurveyedLine};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Amount, Ballot, Bundle, Choice, Expired, Offset, PayBack, Payment, PaymentRequest, Reference,
    ReleaseProof, Round, Stamp, Terms, Timestamp, VoidVotes, wire,
};

use super::Bank;
use super::incomplete::Stage;
use crate::disk::{Search, search_tag};
use crate::query::QueryContext;

impl Stage {
    /// Each validator says the same of all these payments. A later yes dates them to the start of the test.
    fn vote(&mut self, validators: Range<u16>, payments: &[Payment], round: u32, choice: Choice) {
        self.vote_dated(validators, payments, (Round(round), choice), Sample::EPOCH);
    }

    fn vote_dated(
        &mut self,
        validators: Range<u16>,
        payments: &[Payment],
        (round, choice): (Round, Choice),
        date: Timestamp,
    ) {
        let (bundle, mut ballot) =
            (Arc::new(Bundle::new(&self.sample.network, payments.to_vec())), Ballot::new(round));
        match choice {
            Choice::No => (0..payments.len()).for_each(|index| ballot.say_no(index)),
            Choice::Yes if round != Round::FIRST => ballot.date_yes(0, date),
            Choice::Yes => {}
        }
        validators.for_each(|it| {
            self.seal(it, &bundle, vec![Stamp { bundle: bundle.root(), ballot: ballot.clone() }])
        });
    }

    fn status(&self, payment: Payment) -> PaymentStatus {
        let mut context = QueryContext::new(&self.writer.store);
        let known = context.with_votes(payment).unwrap();
        let judged = context.judge(&known).unwrap();
        context.status(&known, &judged)
    }

    /// The verified proofs of account 0 from a point on, and where they end.
    fn settled(&self, from: u64) -> (Vec<Settlement>, u64) {
        let payer = self.sample.account(0);
        let page = QueryContext::new(&self.writer.store).settled(&payer, Offset(from)).unwrap();
        assert!(!page.more);
        (page.verify(&self.sample.network, &payer).unwrap(), page.to)
    }

    /// A request of account 1 that lasts for the test's first 30 s.
    fn request(&self, label: &str) -> PaymentRequest {
        let expires_at = Sample::EPOCH + Duration::from_secs(30);
        PaymentRequest::new(&[7; 32], self.sample.account(1), Amount(5), label, expires_at, 30).unwrap()
    }

    fn pay(&self, payer: u64, request: &PaymentRequest) -> Payment {
        let terms = Terms {
            reference: request.reference,
            deadline: request.expires_at,
            ..self.sample.terms(payer, 1, 0, 5)
        };
        terms.sign(&self.sample.network, &self.sample.wallet(payer))
    }

    /// Whether the request is paid, or else has provably expired, unless it is open.
    fn outcome(&self, request: &PaymentRequest) -> Result<bool, Awaited> {
        match QueryContext::new(&self.writer.store)
            .request_state(request, &self.sample.archive_key(0), true)
            .unwrap()
        {
            RequestState::Open { waits_for } => Err(waits_for),
            RequestState::Paid { .. } => Ok(true),
            RequestState::Expired { statement } => {
                let statements = [wire::decode(&statement.0).unwrap()];
                Expired::verify(&self.sample.network, request, &statements).unwrap();
                let tag = search_tag(&Search::Paying(request.reference, request.payee, request.amount));
                let mut payments =
                    self.writer.store.index.references.walk([tag, 0, 0]..=[tag, u64::MAX, u64::MAX]);
                assert_eq!(statements[0].expiry.is_brief(), payments.next().is_none());
                Ok(false)
            }
        }
    }
}

#[test]
fn votes_of_different_rounds_do_not_add_up_and_a_later_quorum_is_announced_once_with_its_first_date() {
    let mut stage = Stage::new();
    let (payment, other) = (stage.sample.payment(1, 0, 0, 1), stage.sample.payment(2, 1, 0, 1));
    stage.stamp(0..3, &[payment]);
    stage.vote(3..6, &[payment], 0, Choice::No);
    stage.wait();
    stage.vote(2..6, &[payment], 1, Choice::Yes);
    stage.vote(0..2, &[payment], 1, Choice::No);
    stage.wait();
    assert_eq!((stage.status(payment).state, stage.confirmed()), (State::Pending, 0));

    stage.stamp(0..6, &[other]);
    for (round, bundle) in [(2, &[payment][..]), (2, &[other, payment]), (3, &[payment, other])] {
        stage.vote(0..5, bundle, round, Choice::Yes);
        stage.wait();
        stage = stage.restart();
    }
    let (status, mut bank) = (stage.status(payment), Bank::default());
    assert_eq!((status.state, status.round, status.timestamp), (State::Confirmed, 2, Some(Sample::EPOCH)));
    bank.read(&stage.writer);
    assert_eq!((bank.confirmed, stage.confirmed()), (vec![status.id], 2));
}

#[test]
fn a_later_rounds_receipt_that_comes_before_a_quorum_of_round_0_is_announced_once() {
    let mut stage = Stage::new();
    let payments = [0, 2].map(|payer| stage.sample.payment(payer, 1, 0, 1));
    let proposed = Bundle::new(&stage.sample.network, vec![payments[0]]);
    stage.writer.import(&stage.sample.receipt_in(&proposed, 0, Round(1))).unwrap();
    assert_eq!(stage.confirmed(), 1);
    stage = stage.restart();
    stage.stamp(0..6, &payments);
    stage.wait();
    assert_eq!((stage.confirmed(), stage.writer.store.summary.read().later_receipts.len()), (2, 0));
}

#[test]
fn evidence_is_by_round_in_one_bundle_or_two() {
    let late = Sample::EPOCH + Duration::from_secs(1);
    for (second, date, is_rival, kind) in [
        ((0, Choice::No), late, false, Some("yes_and_no")),
        ((1, Choice::Yes), late, false, Some("two_first_yeses")),
        ((0, Choice::Yes), late, true, Some("overlapping_votes")),
        ((1, Choice::No), late, false, None),
        ((1, Choice::Yes), Sample::EPOCH, false, None),
        ((1, Choice::Yes), late, true, None),
    ] {
        for copies in 1..=2 {
            let mut stage = Stage::new();
            let [payment, rival] = [1, 2].map(|amount| stage.sample.payment(0, 1, 0, amount));
            stage.stamp(0..6, &[payment]);
            let again = [if is_rival { rival } else { payment }, stage.sample.payment(2, 1, 0, 1)];
            stage.vote_dated(5..6, &again[..copies], (Round(second.0), second.1), date);
            stage.wait();
            let found = stage.writer.store.accusations().unwrap();
            assert_eq!(
                Vec::from_iter(found.iter().map(|it| &*it.kind)),
                Vec::from_iter(kind),
                "{second:?} {copies}"
            );
        }
    }
}

#[test]
fn a_point_is_released_only_by_a_quorum_of_first_round_yeses_for_void_payments() {
    let mut stage = Stage::new();
    let [paid, doomed, cancel, next] = [(1, 0, 3), (1, 3, 4), (0, 3, 4), (1, 7, 1)]
        .map(|(payee, offset, amount)| stage.sample.payment(0, payee, offset, amount));
    stage.stamp(0..5, &[paid, next]);
    stage.stamp(0..3, &[doomed]);
    stage.stamp(3..4, &[cancel]);
    stage.vote(4..6, &[doomed], 0, Choice::No);
    stage.vote(5..6, &[doomed], 1, Choice::Yes);
    stage.vote(0..5, &[doomed], 1, Choice::No);
    assert_eq!((stage.status(doomed).state, stage.settled(0).1), (State::Dead, 3));

    stage.wait();
    stage.stamp(4..5, &[cancel]);
    stage.wait();
    let stage = stage.restart();
    let (proofs, to) = stage.settled(0);
    let [Settlement::Spent(_), Settlement::Released(release), Settlement::Spent(_)] = &proofs[..] else {
        panic!("{proofs:?}")
    };
    assert_eq!((release.points().ranges(), to), (&[cancel.terms.range()][..], 8));
    let mut bank = Bank::default();
    bank.read(&stage.writer);
    assert_eq!(bank.void.len(), 5);
}

#[test]
fn yeses_for_a_payment_that_has_not_ended_release_nothing() {
    let mut stage = Stage::new();
    stage.stamp(0..2, &[stage.sample.payment(0, 1, 0, 4)]);
    stage.stamp(2..6, &[stage.sample.payment(0, 0, 0, 4)]);
    stage.wait();
    let mut bank = Bank::default();
    bank.read(&stage.writer);
    assert_eq!((stage.settled(0).1, bank.void.len()), (0, 4));
}

#[test]
fn a_release_with_a_hidden_vote_is_kept_served_and_passed_to_the_bank() {
    let mut stage = Stage::new();
    let cancel = Bundle::new(&stage.sample.network, vec![stage.sample.payment(0, 0, 0, 4)]);
    stage.stamp(0..4, cancel.payments());
    let proof =
        ReleaseProof { voids: vec![VoidVotes::of_cancel(stage.sample.endorsement(&cancel, 0, 0..5))] };
    let release = proof.verify(&stage.sample.network).unwrap();
    assert!(!QueryContext::new(&stage.writer.store).holds(&release).unwrap());
    stage.writer.import_release(&proof, &release).unwrap();

    let (stage, mut bank) = (stage.restart(), Bank::default());
    assert!(QueryContext::new(&stage.writer.store).holds(&release).unwrap());
    bank.read(&stage.writer);
    assert_eq!((stage.settled(2), bank.void.len()), ((vec![Settlement::Released(release)], 4), 5));
}

#[test]
fn a_release_with_a_liars_hidden_votes_ends_the_payments_on_its_points() {
    let mut stage = Stage::new();
    let sample = &stage.sample;
    let [payment, cancel] =
        [1, 0].map(|payee| sample.terms(0, payee, 0, 4).sign(&sample.network, &sample.wallet(0)));
    let noes = vec![sample.part(&Bundle::new(&sample.network, vec![payment]), 0, Round(1), Choice::No, 0..5)];
    let dead = VoidVotes {
        endorsement: sample.endorsement(&Bundle::new(&sample.network, vec![payment]), 0, 0..2),
        rivals: Vec::new(),
        noes,
    };
    let cancelled =
        VoidVotes::of_cancel(sample.endorsement(&Bundle::new(&sample.network, vec![cancel]), 0, 2..5));
    let unseen = sample.terms(0, 2, 3, 9).sign(&sample.network, &sample.wallet(0));
    let proof = ReleaseProof { voids: vec![dead, cancelled] };
    stage.stamp(0..2, &[payment]);
    stage.vote(0..4, &[payment], 1, Choice::No);
    assert_eq!(stage.status(payment).state, State::Pending);

    stage.writer.import_release(&proof, &proof.verify(&stage.sample.network).unwrap()).unwrap();
    stage.wait();
    let stage = stage.restart();
    for payment in [payment, unseen] {
        assert_eq!(stage.status(payment).state, State::Dead);
        let mut context = QueryContext::new(&stage.writer.store);
        let known = context.with_votes(payment).unwrap();
        let judged = context.judge(&known).unwrap();
        let death = context.death_proof(&known, &judged).unwrap();
        assert_eq!(death.verify(&stage.sample.network).unwrap().id(), known.id);
    }
}

/// What a survey of these payers' lines answers, and how much it reads.
fn survey(stage: &Stage, payers: Range<u64>, points: Range<u64>) -> (Vec<(u64, bool)>, usize) {
    let (mut context, mut reached) = (QueryContext::new(&stage.writer.store), Vec::new());
    for payer in payers.map(|payer| stage.sample.account(payer)) {
        let line = SurveyedLine { key: payer.key, from: points.start, until: points.end };
        reached.extend(context.survey(payer.bank, &[line]).unwrap().iter().map(|it| (it.to, it.more)));
    }
    (reached, context.work)
}

#[test]
fn a_survey_goes_as_far_as_the_proofs_do() {
    let mut stage = Stage::new();
    let [first, second, cancel, open, fifth, beyond_a_gap] = [(1, 0), (1, 1), (0, 2), (1, 3), (1, 4), (1, 6)]
        .map(|(payee, at)| stage.sample.payment(0, payee, at, 1));
    let other_cancel = Terms { reference: Reference::new(b"other").unwrap(), ..cancel.terms };
    let other_cancel = other_cancel.sign(&stage.sample.network, &stage.sample.wallet(0));
    stage.stamp(0..5, &[first, second, fifth, beyond_a_gap]);
    stage.stamp(0..3, &[cancel, open]);
    for (more_votes, to) in [(None, 2), (Some(other_cancel), 3), (Some(open), 5)] {
        more_votes.into_iter().for_each(|payment| stage.stamp(3..5, &[payment]));
        let proved = QueryContext::new(&stage.writer.store).settled(&stage.sample.account(0), Offset(0));
        assert_eq!((survey(&stage, 0..2, 0..7).0, proved.unwrap().to), (vec![(to, false), (0, false)], to));
    }
}

#[test]
fn a_survey_reads_one_row_for_each_payment_and_one_tally_for_each_bundle() {
    let (mut stage, payers, bundles) = (Stage::new(), 120, 36);
    for at in 0..bundles {
        stage.stamp(0..5, &Vec::from_iter((0..payers).map(|payer| stage.sample.payment(payer, 1000, at, 1))));
    }
    let surveys = (0..payers).map(|payer| survey(&stage, payer..payer + 1, 0..bundles));
    let work: usize = surveys.inspect(|it| assert_eq!(it.0, [(bundles, false)])).map(|it| it.1).sum();
    assert_eq!(work as u64, payers * bundles + 16 * (payers + bundles));
}

#[test]
fn a_survey_of_a_long_line_goes_on_where_it_stopped() {
    let mut stage = Stage::new();
    let line = Vec::from_iter((0..5000).map(|at| stage.sample.payment(0, 1, at, 1)));
    line.chunks(1000).for_each(|bundle| stage.stamp(0..5, bundle));
    assert_eq!([0, 4096].map(|from| survey(&stage, 0..1, from..5000).0), [[(4096, true)], [(5000, false)]]);
}

#[test]
fn an_expiry_waits_for_another_codes_payment_unless_that_could_outlive_it() {
    let mut stage = Stage::new();
    let (own, second) = (stage.request("tea"), Duration::from_secs(1));
    let code =
        |expires_at| PaymentRequest::new(&[7; 32], own.payee, own.amount, "tea", expires_at, 31).unwrap();
    let [earlier, later] = [code(own.expires_at - second), code(own.expires_at + second)];
    let payments = [stage.pay(2, &earlier), stage.pay(3, &later)];
    stage.stamp(0..3, &payments);
    stage.wait();
    assert_eq!(stage.outcome(&own), Err(Awaited::Payment));
    stage.vote(0..5, &payments[..1], 1, Choice::Yes);
    stage.wait();
    assert_eq!([own, earlier].map(|it| stage.outcome(&it)), [Ok(false), Ok(true)]);
}

#[test]
fn a_request_expires_once_a_quorum_of_logs_has_passed_it_and_every_right_payment_is_dead() {
    let mut stage = Stage::new();
    let [unpaid, stray, split, late] = ["unpaid", "stray", "split", "late"].map(|label| stage.request(label));
    let unseen = stage.request("unseen");
    stage.stamp(0..1, &[stage.pay(0, &stray)]);
    stage.stamp(0..3, &[stage.pay(2, &split), stage.pay(3, &late)]);
    let overdue =
        Terms { deadline: unpaid.expires_at + Duration::from_secs(1), ..stage.pay(4, &unpaid).terms };
    stage.stamp(0..6, &[overdue.sign(&stage.sample.network, &stage.sample.wallet(4))]);
    stage.search_later(0..4, b"only four logs go on");
    assert_eq!(stage.outcome(&unpaid), Err(Awaited::Validators));

    // The last log may hold a second yes, and a liar may have cast a third.
    stage.search_later(0..5, b"and then five");
    assert_eq!([unpaid, stray].map(|it| stage.outcome(&it)), [Ok(false), Err(Awaited::Payment)]);
    assert_eq!(stage.outcome(&unseen), Ok(false));
    stage.wait();
    assert_eq!(
        [stray, split, late].map(|it| stage.outcome(&it)),
        [Ok(false), Err(Awaited::Payment), Err(Awaited::Payment)]
    );
    stage.vote(0..5, &[stage.pay(2, &split)], 1, Choice::No);
    stage.vote(0..5, &[stage.pay(3, &late)], 1, Choice::Yes);
    for _ in 0..2 {
        assert_eq!([split, late].map(|it| stage.outcome(&it)), [Ok(false), Ok(true)]);
        stage.wait();
    }
}

#[test]
fn a_payment_that_had_only_a_no_keeps_its_request_open_once_it_has_yeses() {
    for is_catching_up in [false, true] {
        let mut stage = Stage::new();
        stage.writer.store.recall.write().may_answer = !is_catching_up;
        let request = stage.request("order");
        let payments = [stage.pay(0, &request), stage.sample.payment(2, 1, 0, 1)];
        (1..=2).for_each(|length| stage.vote(5..6, &payments[..length], 0, Choice::No));
        stage.wait();
        stage.stamp(0..3, &payments);
        assert_eq!(stage.outcome(&request), Err(Awaited::Payment));
    }
}

#[test]
fn no_request_expires_on_logs_that_lack_a_record_or_a_body_of_its_lifetime() {
    let mut stage = Stage::new();
    let request = stage.request("order");
    let payment = stage.pay(0, &request);
    stage.lose(0, &[payment]);
    stage.skip(1, Sample::EPOCH - Duration::from_secs(30));
    stage.wait();
    stage.lose(2, &[stage.sample.payment(2, 1, 0, 1)]);
    assert_eq!(stage.outcome(&request), Err(Awaited::History));
    stage.stamp_but([3], &[payment], 0..1);
    assert_eq!(stage.outcome(&request), Err(Awaited::Payment));
}

#[test]
fn a_search_finds_all_of_an_orders_requests_and_all_of_a_payments_pay_backs() {
    let mut stage = Stage::new();
    let first = stage.request("order.17");
    let again =
        PaymentRequest::new(&[7; 32], first.payee, first.amount, "order.17", first.expires_at, 31).unwrap();
    let sales = [stage.pay(0, &first), stage.pay(2, &again), stage.pay(3, &stage.request("order"))];
    let original = sales[0].id(&stage.sample.network);
    let refunds = [1, 2].map(|number| {
        let terms = Terms {
            reference: PayBack { original, number }.reference(),
            ..stage.sample.terms(1, 0, number.into(), 1)
        };
        terms.sign(&stage.sample.network, &stage.sample.wallet(1))
    });
    stage.stamp(0..5, &[&sales[..], &refunds].concat());
    let found = |search| {
        QueryContext::new(&stage.writer.store)
            .with_reference(search, Default::default(), 10)
            .unwrap()
            .0
            .payments
            .len()
    };
    let order = Search::Order(Reference::new(b"order.17").unwrap(), first.payee, first.amount);
    let exact = Search::Paying(first.reference, first.payee, first.amount);
    let searches = [order, exact, Search::PayingBack(original), Search::All(refunds[0].terms.reference)];
    assert_eq!(searches.map(found), [2, 1, 2, 1]);
}
