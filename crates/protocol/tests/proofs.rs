//! Receipts, batches of receipts and death proofs accept what is proved, and nothing near it.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::*;

/// n = 6, so α = 5.
fn setting() -> (Sample, Bundle) {
    let sample = Sample::new(1, 6);
    let bundle = Bundle::new(&sample.network, (0..3).map(|payer| sample.payment(payer, 9, 10, 10)).collect());
    (sample, bundle)
}

fn stamp(bundle: &Bundle, left_out: &[usize]) -> Stamp {
    Stamp { bundle: bundle.root(), ballot: left_out.iter().copied().collect() }
}

fn assert_no_bit_can_change(network: &Network, file: &ProofFile) {
    let holds =
        |bytes: &[u8]| ProofFile::decode(network, bytes).is_ok_and(|file| file.verify(network).is_ok());
    let bytes = file.encode(network);
    assert!(holds(&bytes));
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.to_vec();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert!(!holds(&changed), "bit {bit} can change");
    }
    assert!((0..bytes.len()).all(|length| !holds(&bytes[..length])));
    assert!(!holds(&[&bytes[..], &[0]].concat()));
}

#[test]
fn a_receipt_may_span_bundles_and_forms_of_vote_and_no_bit_of_it_can_change() {
    let (sample, bundle) = setting();
    let retry = Bundle::new(&sample.network, vec![sample.payment(7, 9, 0, 1), bundle.payments()[1]]);
    let record = sample.record(5, None, Sample::EPOCH, vec![stamp(&bundle, &[1]), stamp(&retry, &[0])]);
    let mut endorsement = sample.endorsement(&bundle, 1, 0..4);
    endorsement.parts.push(Part { place: retry.place(1), votes: vec![record.vote(1)] });
    assert_no_bit_can_change(&sample.network, &ProofFile::Receipt(Receipt(endorsement)));
}

#[test]
fn a_receipt_needs_a_quorum_of_different_validators_that_cover_the_payment() {
    let (sample, bundle) = setting();
    let with_fifth = |vote: Option<Vote>| {
        let mut endorsement = sample.endorsement(&bundle, 1, 0..4);
        endorsement.parts[0].votes.extend(vote);
        Receipt(endorsement).verify(&sample.network).err()
    };
    let vote = |voter, left_out| sample.vote(voter, 3, Sample::EPOCH, &stamp(&bundle, left_out));
    let posing_as = |index| Some(Vote { validator: ValidatorIndex(index), ..vote(4, &[]) });
    assert_eq!(with_fifth(Some(vote(4, &[0, 2]))), None);
    assert_eq!(with_fifth(None), Some(ProofError::TooFewVotes { held: 4, needed: 5 }));
    assert_eq!(with_fifth(Some(vote(3, &[]))), Some(ProofError::RepeatedValidator(ValidatorIndex(3))));
    assert_eq!(with_fifth(Some(vote(4, &[1]))), Some(ProofError::Excluded(ValidatorIndex(4))));
    assert_eq!(with_fifth(posing_as(5)), Some(ProofError::BadSignature(ValidatorIndex(5))));
    assert_eq!(with_fifth(posing_as(6)), Some(ProofError::UnknownValidator(ValidatorIndex(6))));
}

#[test]
fn a_receipt_for_another_network_says_so() {
    let (sample, bundle) = setting();
    let bytes = ProofFile::Receipt(sample.receipt(&bundle, 0)).encode(&sample.network);
    let refusal = ProofFile::decode(&Sample::new(2, 6).network, &bytes);
    assert_eq!(refusal, Err(FileError::WrongNetwork(sample.network.id())));
}

#[test]
fn a_batch_confirms_only_the_payments_that_have_a_quorum() {
    let (sample, bundle) = setting();
    let vote = |voter, left_out| sample.vote(voter, 0, Sample::EPOCH, &stamp(&bundle, left_out));
    let entry = |id: usize, at: usize| BatchEntry {
        id: bundle.ids()[id],
        places: vec![BatchPlace { certificate: 0, place: bundle.place(at) }],
    };
    let batch = |fifth, entries| {
        let votes: Vec<_> = (0..4).map(|voter| vote(voter, &[])).chain([fifth]).collect();
        ReceiptBatch {
            certificates: vec![Certificate { bundle: bundle.root(), votes: votes.into() }],
            entries,
        }
        .verify(&sample.network)
    };

    let verified = batch(vote(4, &[2]), vec![entry(0, 0), entry(1, 1)]).unwrap();
    for (index, confirmation) in verified.confirmations().iter().enumerate() {
        let receipt =
            verified.receipt(sample.network.quorum(), &verified.entries[index], bundle.payments()[index]);
        assert_eq!(receipt.verify(&sample.network), Ok(*confirmation));
    }
    let too_few = Some(ProofError::TooFewVotes { held: 4, needed: 5 });
    assert_eq!(batch(vote(4, &[2]), vec![entry(0, 0), entry(2, 2)]).err(), too_few);
    assert_eq!(batch(vote(3, &[]), vec![entry(0, 0)]).err(), too_few);
    assert_eq!(batch(vote(4, &[2]), vec![entry(0, 0), entry(2, 1)]).err(), Some(ProofError::BadPath));
}

#[test]
fn a_receipt_file_is_the_same_whether_or_not_it_shares_its_votes_encoding() {
    let (sample, bundle) = setting();
    let vote = |voter, left_out| sample.vote(voter, 0, Sample::EPOCH, &stamp(&bundle, left_out));
    // A bare quorum; one with a vote that leaves the last payment out; and more than a quorum.
    for more in [vec![vote(4, &[])], vec![vote(4, &[2])], vec![vote(4, &[2]), vote(5, &[])]] {
        let votes: Vec<_> = (0..4).map(|voter| vote(voter, &[])).chain(more).collect();
        let certificates = vec![Certificate { bundle: bundle.root(), votes: votes.into() }];
        let batch = ReceiptBatch { certificates, entries: Vec::new() };
        for (index, &payment) in bundle.payments().iter().enumerate() {
            let places = vec![BatchPlace { certificate: 0, place: bundle.place(index) }];
            let entry = BatchEntry { id: bundle.ids()[index], places };
            let plain = ProofFile::Receipt(batch.receipt(sample.network.quorum(), &entry, payment));
            assert_eq!(batch.receipt_file(&sample.network, &entry, payment), plain.encode(&sample.network));
        }
    }
}

#[test]
fn death_takes_enough_different_validators_behind_true_rivals() {
    let (sample, bundle) = setting();
    let payment = bundle.payments()[1];
    let rival = |payer, offset, amount, voters| {
        let payment = sample.payment(payer, 9, offset, amount);
        sample.endorsement(&Bundle::new(&sample.network, vec![payment]), 0, voters)
    };
    let verdict = |rivals| DeathProof { payment, rivals, noes: Vec::new() }.verify(&sample.network).err();
    let too_few = Some(ProofError::TooFewVotes { held: 4, needed: 5 });
    assert_eq!(verdict(vec![rival(1, 5, 6, 0..4), rival(1, 19, 5, 0..2)]), too_few);
    assert_eq!(verdict(vec![rival(1, 10, 10, 0..5)]), Some(ProofError::NotARival));
    assert_eq!(verdict(vec![rival(1, 20, 5, 0..5)]), Some(ProofError::NotARival));
    assert_eq!(verdict(vec![rival(2, 10, 10, 0..5)]), Some(ProofError::NotARival));
    let rivals = vec![rival(1, 5, 6, 0..2), rival(1, 19, 5, 2..3)];
    let noes = [(1, 0..4), (0, 3..5)]
        .map(|(round, voters)| sample.part(&bundle, 1, Round(round), Choice::No, voters));
    assert_no_bit_can_change(
        &sample.network,
        &ProofFile::Death(DeathProof::with_noes(payment, noes.into(), rivals)),
    );
}

#[test]
fn a_record_is_bound_to_its_stamps_and_their_order() {
    let (sample, bundle) = setting();
    let record =
        sample.record(2, None, Sample::EPOCH, vec![stamp(&bundle, &[0]), stamp(&bundle, &[1, 1023])]);
    assert_eq!(record.stamps[1].leaf(), Domain::StampLeaf.hash(&record.stamps[1]));
    let (mut reordered, mut redated) = (record.clone(), record.clone());
    reordered.stamps.reverse();
    redated.seal.header.timestamp.0 += 1;
    let verdicts = Record::verify_each(&sample.network, vec![reordered, record, redated]);
    let errors: Vec<_> = verdicts.into_iter().map(Result::err).collect();
    let signer = ValidatorIndex(2);
    assert_eq!(errors, [Some(ProofError::WrongStamps(signer)), None, Some(ProofError::BadSignature(signer))]);
}

#[test]
fn an_extract_gives_the_valid_copy_of_a_payment_though_a_liar_stamped_a_forged_one() {
    let (sample, bundle) = setting();
    let payment = bundle.payments()[0];
    let forged = Bundle::new(&sample.network, vec![Payment { signature: Signature([1; 64]), ..payment }]);
    let record = |voter| {
        let stamped = if voter == 0 { &forged } else { &bundle };
        sample.record(voter, None, Sample::EPOCH, vec![stamp(stamped, &[])])
    };
    let verdict = |copy| {
        let payments = vec![(copy, vec![forged.place(0), bundle.place(0)])];
        Extract { records: (0..5).map(record).collect(), payments }.verify(&sample.network).map(|it| it[0].1)
    };
    assert_eq!(verdict(payment), Ok(payment));
    assert_eq!(verdict(forged.payments()[0]), Err(Invalid::ForgedPayment.into()));
}

#[test]
fn an_extract_counts_one_round_and_dates_a_payment_by_its_first_yeses() {
    let (sample, bundle) = setting();
    let record = |(voter, round)| {
        let vote = sample.part(&bundle, 0, Round(round), Choice::Yes, [voter]).votes.remove(0);
        sample.record(voter, None, vote.timestamp, vec![Stamp { bundle: bundle.root(), ballot: vote.ballot }])
    };
    let verdict = |rounds: &[u32]| {
        let payments = vec![(bundle.payments()[0], vec![bundle.place(0)])];
        let records = (0..).zip(rounds.iter().copied()).map(record).collect();
        Extract { records, payments }.verify(&sample.network).map(|it| (it[0].0.round(), it[0].0.timestamp()))
    };
    assert_eq!(verdict(&[1, 1, 1, 1, 1, 0]), Ok((Round(1), Timestamp(Sample::EPOCH.0 + 2))));
    assert_eq!(verdict(&[1, 1, 1, 1, 2, 0]), Err(ProofError::TooFewVotes { held: 4, needed: 5 }));
}

/// If each place met each stamp, this would take 10¹¹ steps.
#[test]
fn an_extract_that_repeats_stamps_places_and_payments_takes_no_longer_than_to_read() {
    let (sample, bundle) = setting();
    let (payment, place) = (bundle.payments()[0], bundle.place(0));
    let record = |voter| sample.record(voter, None, Sample::EPOCH, vec![stamp(&bundle, &[]); 1024]);
    let records = (0..5).map(record).flat_map(|record| vec![record; 100]).collect();
    let mut payments = vec![(payment, vec![place.clone()]); 100_000];
    payments[0].1 = vec![place; 100_000];
    assert_eq!(Extract { records, payments }.verify(&sample.network).unwrap().len(), 100_000);
}

#[test]
fn the_longest_vote_fits_its_limit() {
    let (mut ballot, time) = (Ballot::new(Round(u32::MAX)), Timestamp(u64::MAX));
    (0..MAX_BALLOT_DATES).for_each(|at| ballot.date_yes(500 + at, Timestamp(time.0 - at as u64)));
    ballot.say_no(MAX_BUNDLE_PAYMENTS - 1);
    assert!(ballot.is_full());
    let path = merkle::Path { index: 1023, count: 1024, siblings: vec![Digest([0; 32]); 10] };
    let place = Place { signature_hash: SignatureHash([0; 64]), path: path.clone() };
    let (previous, gap, signature) =
        (SealHash::GENESIS, Some(Gap { from: time, to: time }), Signature([0; 64]));
    let (validator, term, sequence) = (ValidatorIndex(1023), Term(u16::MAX), Sequence(u64::MAX));
    let vote = Vote {
        validator,
        term,
        sequence,
        timestamp: time,
        ballot,
        proof: VoteProof::Sealed { previous, gap, path, signature },
    };
    assert!(
        MAX_PAYMENT_BYTES + wire::encode(&vec![Part { place, votes: vec![vote] }]).len()
            <= MAX_PROOF_BYTES_PER_VOTE
    );
}
