//! What amendments change, what they never do, and the rule for signing them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{
    Amendment, AmendmentError, BankIndex, BankRefusal, Bundle, DraftError, Drafts, Network, NotAgreed,
    Offset, SignedAmendment, SignedDraft, Subject, Term, Timestamp, ValidatorIndex,
};

const FOUNDER: BankIndex = BankIndex(0);
const ADDED: BankIndex = BankIndex(4);

fn amended(sample: &Sample, amendments: &[(BankIndex, u32, bool)]) -> Network {
    let mut network = sample.network.clone();
    for &(bank, version, suspended) in amendments {
        network.amend(&sample.signed(sample.amendment(bank, version, suspended))).unwrap();
    }
    network
}

#[test]
fn amendments_decide_what_is_stamped_and_spoil_no_bundle() {
    use BankRefusal::{ForgedAllowance, Suspended, UnknownBank};
    let sample = Sample::new(1, 6);
    let banks = [[FOUNDER, ADDED], [ADDED, FOUNDER], [ADDED, ADDED], [FOUNDER, BankIndex(1)], [ADDED, ADDED]];
    let mut payments: Vec<_> =
        (0..).zip(banks).map(|(payer, banks)| sample.payment_between(banks, payer, 0, 1)).collect();
    payments[4].terms.allowance.limit = Offset(u64::MAX);
    payments[4] = payments[4].terms.sign(&sample.network, &sample.wallet(4));
    let bundle = Arc::new(Bundle::new(&sample.network, payments));
    let refusals = |amendments: &[_]| {
        let valid = bundle.clone().verify(&amended(&sample, amendments)).unwrap();
        std::array::from_fn::<_, 5, _>(|index| valid.bank_refusal(index))
    };
    let (unknown, suspended, forged) = (Some(UnknownBank), Some(Suspended), Some(ForgedAllowance));
    assert_eq!(refusals(&[]), [unknown, unknown, unknown, None, unknown]);
    assert_eq!(refusals(&[(ADDED, 1, false)]), [None, None, None, None, forged]);
    assert_eq!(refusals(&[(ADDED, 2, true)]), [None, suspended, None, None, forged]);
    assert_eq!(refusals(&[(ADDED, 2, true), (ADDED, 1, false)]), [None, suspended, None, None, forged]);
    assert_eq!(refusals(&[(ADDED, 2, true), (ADDED, 5, false)]), [None, None, None, None, forged]);
    assert_eq!(
        refusals(&[(ADDED, 1, false), (FOUNDER, 1, true)]),
        [suspended, None, None, suspended, forged]
    );
}

#[test]
fn a_receipt_holds_whatever_its_verifier_knows_and_the_network_file_keeps_its_id() {
    let sample = Sample::new(1, 6);
    let bundle = Bundle::new(&sample.network, vec![sample.payment_between([ADDED, FOUNDER], 0, 0, 1)]);
    for amendments in [&[][..], &[(ADDED, 1, false)], &[(ADDED, 2, true), (FOUNDER, 1, true)]] {
        let network = amended(&sample, amendments);
        let reread = Network::from_toml(&network.to_toml()).unwrap();
        assert_eq!((reread.id(), reread.file()), (sample.network.id(), network.file()));
        sample.receipt(&bundle, 0).verify(&reread).unwrap();
    }
    let forged =
        amended(&sample, &[(ADDED, 1, true)]).to_toml().replace("suspended = true", "suspended = false");
    assert!(Network::from_toml(&forged).unwrap_err().to_string().contains("changed after signing"));
}

#[test]
fn a_validator_signs_one_amendment_for_a_version_and_one_key_for_an_index() {
    let (sample, mut drafts) = (Sample::new(1, 6), Drafts::default());
    let ours = |version| sample.amendment(ADDED, version, true);
    let rival = |version| Amendment { key: key(1, "rival", 0).public(), ..ours(version) };
    let mut sign = |network: &Network, draft| drafts.record(network, &draft);
    let network = &sample.network;
    assert_eq!(sign(network, ours(17)), Err(DraftError::Version(0)));
    assert_eq!(sign(network, ours(2)), Ok(()));
    assert_eq!(sign(network, ours(2)), Ok(()));
    assert_eq!(sign(network, ours(1)), Err(DraftError::Version(2)));
    assert_eq!(sign(network, Amendment { name: "other".into(), ..ours(2) }), Err(DraftError::Version(2)));
    assert_eq!(sign(network, rival(3)), Err(DraftError::RivalKey(ADDED)));
    assert_eq!(
        sign(network, Amendment { subject: Subject::Bank(BankIndex(19)), ..rival(1) }),
        Err(DraftError::FarIndex(BankIndex(2)))
    );
    let taken = Amendment { subject: Subject::Bank(BankIndex(5)), key: sample.banks[0].public(), ..ours(1) };
    assert_eq!(sign(network, taken), Err(DraftError::RepeatedKey));

    // The others chose the rival, so this validator goes along with it.
    let mut network = network.clone();
    network.amend(&sample.signed(rival(30))).unwrap();
    assert!(matches!(sign(&network, ours(31)), Err(DraftError::Unfit(_))));
    assert_eq!(sign(&network, rival(3)), Err(DraftError::Version(30)));
    assert_eq!(sign(&network, rival(31)), Ok(()));
}

#[test]
fn copies_with_rival_drafts_merge_to_one_that_allows_neither() {
    let sample = Sample::new(1, 6);
    let ours = |version| sample.amendment(ADDED, version, true);
    let other_key = |version| Amendment { key: key(1, "rival", 0).public(), ..ours(version) };
    let other_name = Amendment { name: "other".into(), ..ours(2) };
    for (rival, has_our_key) in
        [(other_key(1), false), (other_key(2), false), (other_key(3), false), (other_name, true)]
    {
        let (pair, mut copies) = ([ours(2), rival], [Drafts::default(), Drafts::default()]);
        copies.iter_mut().zip(&pair).for_each(|(copy, draft)| copy.record(&sample.network, draft).unwrap());
        let [mut merged, mut reversed] = copies.clone();
        merged.merge(&copies[1]);
        reversed.merge(&copies[0]);
        assert_eq!(merged, reversed);
        assert!(pair.iter().all(|draft| merged.record(&sample.network, draft).is_err()), "{pair:?}");
        assert_eq!(merged.record(&sample.network, &ours(4)).is_ok(), has_our_key);
        // Once a quorum has chosen, it goes along.
        assert_eq!(merged.record(&amended(&sample, &[(ADDED, 4, true)]), &ours(5)), Ok(()));
    }
}

#[test]
fn a_lost_copy_allows_nothing_until_a_copy_with_drafts_is_found() {
    let (sample, mut whole) = (Sample::new(1, 6), Drafts::default());
    let draft = sample.amendment(ADDED, 1, true);
    whole.record(&sample.network, &draft).unwrap();
    for (other, expected) in
        [(Drafts::default(), Drafts::lost()), (Drafts::lost(), Drafts::lost()), (whole.clone(), whole)]
    {
        for (mut ours, theirs) in [(Drafts::lost(), other.clone()), (other, Drafts::lost())] {
            ours.merge(&theirs);
            assert_eq!(ours, expected);
        }
    }
    assert_eq!(Drafts::lost().record(&sample.network, &draft), Err(DraftError::Lost));
}

#[test]
fn no_draft_lets_a_bank_pay_until_its_index_is_in_effect() {
    let (sample, mut drafts) = (Sample::new(1, 6), Drafts::default());
    let draft = |version, suspended| sample.amendment(ADDED, version, suspended);
    let unsuspended = Err(DraftError::JoinsUnsuspended(ADDED));
    assert_eq!(drafts.record(&sample.network, &draft(1, false)), unsuspended);
    let disguised = Amendment { name: "west\x1b[F".into(), ..draft(1, true) };
    assert_eq!(drafts.record(&sample.network, &disguised), Err(DraftError::UnprintableName));
    assert_eq!(drafts.record(&sample.network, &draft(1, true)), Ok(()));
    assert_eq!(drafts.record(&sample.network, &draft(2, false)), unsuspended);
    assert_eq!(drafts.record(&amended(&sample, &[(ADDED, 1, true)]), &draft(2, false)), Ok(()));
}

proptest! {
    /// Validator 0 signs everything. The others are offered drafts in any order, and hear of some that took effect.
    #[test]
    fn rival_drafts_never_both_take_effect(offers in prop::collection::vec((1..4u32, 0..2u64, any::<bool>(), any::<[u8; 3]>()), 1..12)) {
        let sample = Sample::new(1, 6);
        let mut validators = vec![(sample.network.clone(), Drafts::default()); 6];
        let (mut signers, mut in_effect) = (BTreeMap::new(), Vec::<Amendment>::new());
        for (version, owner, suspended, [asked, also_asked, told]) in offers {
            let amendment = Amendment { key: key(1, "rival", owner).public(), ..sample.amendment(ADDED, version, suspended) };
            let collected: &mut BTreeMap<_, _> = signers.entry(amendment.digest()).or_default();
            for (index, (network, drafts)) in validators.iter_mut().enumerate() {
                if index == 0 || (asked | also_asked) >> index & 1 == 1 && drafts.record(network, &amendment).is_ok() {
                    collected.insert(index, amendment.sign(&sample.network, ValidatorIndex(index as u16), &sample.validators[index]));
                }
            }
            let signed = SignedAmendment { amendment: amendment.clone(), signatures: collected.values().copied().collect() };
            if sample.network.clone().amend(&signed).is_ok() {
                for earlier in &in_effect {
                    prop_assert!(earlier.key == amendment.key && (earlier.version != version || *earlier == amendment));
                }
                in_effect.push(amendment);
                for (_, (network, _)) in validators.iter_mut().enumerate().filter(|(index, _)| told >> index & 1 == 1) {
                    network.amend(&signed).unwrap();
                }
            }
        }
    }
}

#[test]
fn consents_lapse_but_leave_the_last_signer_time_to_show_the_others() {
    let (sample, until, second) = (Sample::new(1, 6), Timestamp(1 << 50), Duration::from_secs(1));
    let (network, amendment) = (&sample.network, sample.amendment(FOUNDER, 1, true));
    let signers = || (0..5).map(ValidatorIndex).zip(&sample.validators);
    let consents = signers().map(|(index, key)| amendment.consent(network, index, key, until)).collect();
    let mut draft = SignedDraft { amendment, signatures: Vec::new(), consents };
    assert_eq!((draft.check(network), draft.check_agreed(network, until)), (Ok(()), Ok(())));
    assert_eq!(draft.check_agreed(network, until + second), Err(NotAgreed::Lapsed { has: 0, needs: 5 }));

    let signature = draft.amendment.sign(network, ValidatorIndex(0), &sample.validators[0]);
    (0..2).for_each(|_| draft.add_signature(network, signature).unwrap());
    assert_eq!(draft.check_agreed(network, until + 600 * second), Ok(()));
    assert_eq!(
        draft.check_agreed(network, until + 601 * second),
        Err(NotAgreed::Lapsed { has: 1, needs: 5 })
    );

    let forged = Err(AmendmentError::BadSignature(ValidatorIndex(1)));
    assert_eq!(draft.add_signature(network, draft.consents[1].by), forged);
    draft.consents[1].until = until + second;
    assert_eq!(draft.check(network), forged);
}

#[test]
fn a_validator_signs_one_new_key_for_only_one_seat_or_bank() {
    let sample = Sample::new(1, 6);
    let (network, [new, link, other]) = (&sample.network, [0, 1, 2].map(|it| key(1, "new", it).public()));
    let seat = |index, keys| Amendment::of_next_keys(network, ValidatorIndex(index), keys, None);
    let bank = |index, term, key| {
        let (bank, old_until) = (BankIndex(index), Sample::EPOCH);
        Amendment::of_key(
            network,
            Subject::BankKey { bank, term: Term(term), replaces: Term::FIRST, old_until },
            key,
        )
    };
    let refused = Err(DraftError::PromisedKey);
    for (first, second, expected) in [
        (seat(4, [new, link]), seat(2, [new, other]), refused),
        (seat(4, [new, link]), seat(2, [other, link]), refused),
        (seat(4, [new, link]), bank(0, 1, new), refused),
        (bank(0, 1, new), seat(2, [new, link]), refused),
        (bank(0, 1, new), bank(1, 1, new), refused),
        (bank(0, 1, new), bank(0, 2, new), Ok(())),
        (bank(0, 1, new), seat(2, [other, link]), Ok(())),
    ] {
        let mut drafts = Drafts::default();
        drafts.record(network, &first).unwrap();
        assert_eq!(drafts.record(network, &second), expected, "{first:?} and then {second:?}");
    }
}
