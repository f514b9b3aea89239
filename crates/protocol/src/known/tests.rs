use super::*;
use crate::sample::{Sample, key};
use crate::signature::BATCHES;
use crate::{
    Amendment, BankIndex, BankRefusal, Domain, Grant, Invalid, Offset, Payment, SecretKey, Subject, Term,
};

fn verdict(known: &KnownValid, network: &Network, payments: &[Payment]) -> Option<BundleError> {
    let bundle = Arc::new(Bundle::new(network, payments.to_vec()));
    let alone = bundle.clone().verify(network).err();
    assert_eq!(known.verify_each(network, vec![bundle]).remove(0).err(), alone);
    alone
}

#[test]
fn knowing_a_payment_changes_no_verdict() {
    let (sample, known) = (Sample::new(1, 1), KnownValid::default());
    let [first, second, third] = [1, 2, 3].map(|payer| sample.payment(payer, 0, 0, 1));
    let check = |payments: &[Payment]| verdict(&known, &sample.network, payments);
    let invalid = |index, reason| Some(BundleError::Invalid { index, reason });
    assert_eq!(check(&[first, second]), None);

    let same_id = Payment { signature: third.signature, ..second };
    let mut unfunded = second.terms;
    unfunded.allowance.limit.0 += 1;
    let unfunded = unfunded.sign(&sample.network, &sample.wallet(2));
    // Twice, since a bundle that was refused must leave nothing behind.
    for _ in 0..2 {
        assert_eq!(check(&[first, third, same_id]), invalid(2, Invalid::ForgedPayment));
        assert_eq!(check(&[first, unfunded]), invalid(1, Invalid::ForgedAllowance));
        assert_eq!(check(&[first, first]), Some(BundleError::Repeated { index: 1 }));
    }
    assert_eq!(verdict(&known, &Sample::new(2, 1).network, &[first]), invalid(0, Invalid::WrongNetwork));
    assert_eq!(check(&[second, first]), None);
}

#[test]
fn a_valid_payment_is_known_in_any_bundle() {
    let (sample, known) = (Sample::new(1, 1), KnownValid::default());
    let [first, second] = [1, 2].map(|payer| sample.payment(payer, 0, 0, 1));
    verdict(&known, &sample.network, &[first]);
    let both = Bundle::new(&sample.network, vec![second, first]);
    assert_eq!(both.leaves().iter().map(|leaf| known.lock().has(leaf)).collect::<Vec<_>>(), [false, true]);
}

#[test]
fn the_ring_forgets_the_oldest_and_trusts_no_hint() {
    let leaf = |number: u32| Domain::PaymentLeaf.hash(&number);
    let (mut ring, count) = (Ring::default(), LEAST_LEAVES as u32 + 1000);
    (0..count).for_each(|number| ring.add(&leaf(number)));
    assert_eq!(ring.leaves.len(), LEAST_LEAVES);
    assert!(!(0..1000).any(|number| ring.has(&leaf(number))));

    let mut newest = leaf(count - 1);
    assert!(ring.has(&newest));
    newest.0[31] ^= 1;
    assert!(!ring.has(&newest));
}

#[test]
fn a_ring_that_grows_keeps_what_it_knew_and_then_holds_more() {
    let (known, leaf) = (KnownValid::default(), |number: usize| Domain::PaymentLeaf.hash(&number));
    let count =
        |numbers: std::ops::Range<usize>| numbers.filter(|&number| known.lock().has(&leaf(number))).count();
    (0..300_000).for_each(|number| known.lock().add(&leaf(number)));
    let before = count(0..300_000);
    known.make_room_for(2_000_000);
    assert!(count(0..300_000) >= before);
    (300_000..1_000_000).for_each(|number| known.lock().add(&leaf(number)));
    assert!(count(200_000..300_000) > 80_000);
}

/// A network whose first bank has a second key, and that key.
fn with_a_later_key() -> (Sample, SecretKey) {
    let (mut sample, later) = (Sample::new(1, 1), key(1, "later", 0));
    let subject = Subject::BankKey {
        bank: BankIndex(0),
        term: Term(1),
        replaces: Term::FIRST,
        old_until: Sample::EPOCH,
    };
    let signed = sample.signed(Amendment::of_key(&sample.network, subject, later.public()));
    sample.network.amend(&signed).unwrap();
    (sample, later)
}

/// A payment from the first bank, whose allowance is signed by `bank`.
fn allowed(sample: &Sample, bank: &SecretKey, term: Term, payer: u64, offset: u64) -> Payment {
    let mut terms = sample.payment_between([BankIndex(0); 2], payer, offset, 1).terms;
    terms.allowance = Grant { term, ..Grant::up_to(Offset(100)) }.sign(&sample.network, bank, &terms.payer);
    terms.sign(&sample.network, &sample.wallet(payer))
}

/// Checks payments in bundles of ten. Returns the sizes of the batches, and the refusals by position.
fn batches(
    known: &KnownValid,
    network: &Network,
    payments: &[Payment],
) -> (Vec<usize>, Vec<(usize, BankRefusal)>) {
    let bundles = payments.chunks(10).map(|it| Arc::new(Bundle::new(network, it.to_vec()))).collect();
    BATCHES.take();
    let valid: Vec<_> = known.verify_each(network, bundles).into_iter().map(Result::unwrap).collect();
    let refusals = (0..payments.len()).filter_map(|at| Some((at, valid[at / 10].bank_refusal(at % 10)?)));
    (BATCHES.take(), refusals.collect())
}

#[test]
fn allowances_are_checked_once_and_those_under_later_keys_in_one_batch() {
    let (sample, later) = with_a_later_key();
    for (bank, term, at_first) in [(sample.bank_key(BankIndex(0)), 0, vec![80]), (later, 1, vec![40, 40])] {
        let known = KnownValid::default();
        let pay =
            |offset| Vec::from_iter((0..40).map(|payer| allowed(&sample, &bank, Term(term), payer, offset)));
        assert_eq!(batches(&known, &sample.network, &pay(0)), (at_first, vec![]));
        assert_eq!(batches(&known, &sample.network, &pay(1)), (vec![40], vec![]));
    }
}

#[test]
fn a_forged_allowance_under_a_later_key_is_refused_alone_and_every_time() {
    let ((sample, later), known) = (with_a_later_key(), KnownValid::default());
    let mut payments = Vec::from_iter((0..30).map(|payer| allowed(&sample, &later, Term(1), payer, 0)));
    payments[17] = allowed(&sample, &key(1, "forger", 0), Term(1), 3, 1);
    for _ in 0..3 {
        assert_eq!(batches(&known, &sample.network, &payments).1, [(17, BankRefusal::ForgedAllowance)]);
    }
}

#[test]
fn a_known_allowance_vouches_for_no_other() {
    let ((sample, _), known) = (with_a_later_key(), KnownValid::default());
    let true_one = allowed(&sample, &sample.bank_key(BankIndex(0)), Term::FIRST, 1, 5);
    assert_eq!(verdict(&known, &sample.network, &[true_one]), None);
    let changes: [fn(&mut crate::Terms); 7] = [
        |terms| terms.allowance.limit.0 += 1,
        |terms| terms.allowance.floor.0 += 1,
        |terms| terms.allowance.generation.0 += 1,
        |terms| terms.allowance.signer = Some(terms.payer.key),
        |terms| terms.allowance.signature.0[40] ^= 1,
        |terms| terms.payer.bank = BankIndex(1),
        |terms| terms.allowance.term = Term(1),
    ];
    for change in changes {
        let mut terms = true_one.terms;
        change(&mut terms);
        let bundle = Bundle::new(&sample.network, vec![terms.sign(&sample.network, &sample.wallet(1))]);
        match known.verify_each(&sample.network, vec![bundle.into()]).remove(0) {
            Ok(valid) => assert_eq!(valid.bank_refusal(0), Some(BankRefusal::ForgedAllowance)),
            Err(error) => {
                assert_eq!(error, BundleError::Invalid { index: 0, reason: Invalid::ForgedAllowance })
            }
        }
    }
}

#[test]
fn a_full_shard_of_allowances_forgets_a_few() {
    use allowances::MOST_IN_A_SHARD as MOST;
    let print = |account| Fingerprint { shard: 0, account: account as u32, allowance: [1; 8] };
    let mut table = Allowances::default();
    (0..3 * MOST).for_each(|account| table.add(&print(account)));
    let held = (0..3 * MOST).filter(|&account| table.has(&print(account))).count();
    assert!((MOST / 8 * 7..=MOST).contains(&held) && table.has(&print(3 * MOST - 1)));
}
