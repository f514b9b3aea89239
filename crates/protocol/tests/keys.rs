//! What leaked keys and rival drafts can do once keys change.

use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{
    Amendment, AmendmentError, BankIndex, BankRefusal, Bundle, Certificate, Choice, DraftError, Drafts,
    Network, NodeRole, Parcel, Payment, Positions, ProofError, Proposal, ProposalError, Round, Subject, Term,
    ValidatorIndex,
};

fn with_new_keys(old: &Sample) -> Sample {
    let mut new = old.clone();
    (0..6).for_each(|validator| new.change_key(ValidatorIndex(validator), Sample::EPOCH));
    new
}

#[test]
fn retired_keys_neither_confirm_a_later_payment_nor_start_a_round_for_it() {
    let old = Sample::new(1, 6);
    let bundle = Bundle::new(&old.network, vec![old.payment(0, 1, 0, 5)]);
    let (parcel, mut yes) = (Parcel::new(&old.batch(&bundle), bundle.payments()), Positions::default());
    yes.insert(0);
    let votes = old.part(&bundle, 0, Round::FIRST, Choice::Yes, 0..3).votes.into();
    let (certificates, (no, others, places)) =
        (vec![Certificate { bundle: bundle.root(), votes }], Default::default());
    let proposal = Proposal {
        round: Round(1),
        bundle: bundle.root(),
        body: bundle.body().clone(),
        yes,
        no,
        certificates,
        others,
        places,
    };
    let verdicts =
        |network| (parcel.verify(network).err(), proposal.verify(network, &bundle, ValidatorIndex(5)).err());
    assert_eq!(verdicts(&old.network), (None, None));
    with_new_keys(&old);
    assert_eq!(verdicts(&old.network), (Some(ProofError::RetiredKeys.into()), Some(ProposalError::BadVote)));
}

#[test]
fn retired_keys_take_no_seat() {
    let old = Sample::new(1, 6);
    let (mut network, validator) = (with_new_keys(&old).network, ValidatorIndex(0));
    for (term, error) in [(1, AmendmentError::KeyTaken), (2, AmendmentError::NotByHolder(validator))] {
        let subject = Subject::ValidatorKey {
            validator,
            term: Term(term),
            link_key: key(1, "thief", 1).public(),
            address: None,
        };
        let rival = old.signed(Amendment::of_key(&network, subject, key(1, "thief", 0).public()));
        assert_eq!(network.amend(&rival), Err(error));
    }
    assert_eq!(
        Network::from_toml(&network.to_toml()).unwrap().validator(validator),
        network.validator(validator)
    );
}

#[test]
fn no_draft_for_a_banks_key_goes_below_one_that_may_still_be_completed() {
    let (network, mut drafts) = (&Sample::new(1, 6).network, Drafts::default());
    let mut sign = |term, owner| {
        let subject = Subject::BankKey {
            bank: BankIndex(1),
            term: Term(term),
            replaces: Term::FIRST,
            old_until: Sample::EPOCH,
        };
        drafts.record(network, &Amendment::of_key(network, subject, key(1, "new", owner).public()))
    };
    assert_eq!([sign(2, 0), sign(2, 0), sign(2, 1)], [Ok(()), Ok(()), Err(DraftError::RivalTerm)]);
    let too_far = Err(DraftError::BankTerm { newest: Term::FIRST, highest: Term(2) });
    assert_eq!([sign(1, 1), sign(19, 1), sign(18, 1)], [too_far, too_far, Ok(())]);
}

#[test]
fn a_key_keeps_its_later_term_when_an_abandoned_draft_for_it_is_completed() {
    let (sample, bank, new) = (Sample::new(1, 6), BankIndex(1), key(1, "new", 0).public());
    let mut network = sample.network.clone();
    for term in [2, 1].map(Term) {
        let subject = Subject::BankKey { bank, term, replaces: Term::FIRST, old_until: Sample::EPOCH };
        network.amend(&sample.signed(Amendment::of_key(&sample.network, subject, new))).unwrap();
        assert_eq!(network.term_of_bank(bank, &new), Some(Term(2)));
    }
}

/// Any other refusal lets the validator look at the account, and its answer would tell a stranger what that has spent.
#[test]
fn an_unknown_key_is_named_whatever_else_is_wrong() {
    let sample = Sample::new(1, 6);
    let mut payment = sample.payment_between([BankIndex(0), BankIndex(9999)], 0, 0, 1);
    payment.terms.allowance.term = Term(1);
    assert_eq!(Payment::bank_refusals(&sample.network, &[payment]), [(0, BankRefusal::UnknownKey)]);
}

#[test]
fn the_lists_of_nodes_do_not_depend_on_the_order_of_amendments() {
    let sample = Sample::new(1, 6).with_archives(3);
    let node = |key, address: Option<String>| {
        let (suspended, http) = (address.is_none(), address.clone());
        let plain =
            Amendment::of_key(&sample.network, Subject::Node { role: NodeRole::Archive, address }, key);
        sample.signed(Amendment { suspended, http, ..plain })
    };
    let [added, also] = [0, 1].map(|number| node(key(1, "new", number).public(), Some("host".into())));
    let removed = node(sample.archive_key(1).public(), None);
    let lists = [[&added, &also, &removed], [&also, &removed, &added]].map(|order| {
        let mut network = sample.network.clone();
        for signed in order {
            network.amend(signed).unwrap();
            network = Network::from_toml(&network.to_toml()).unwrap();
        }
        network.file().archives.clone()
    });
    assert_eq!((&lists[0], lists[0].len()), (&lists[1], 4));
}
