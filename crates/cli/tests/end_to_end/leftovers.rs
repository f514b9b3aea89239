//! What a removed node, an abandoned draft or a stolen key leaves behind. The tests that should panic show open bugs.

use std::time::Duration;

use tallyline_devnet::Plan;
use tallyline_devnet::Role::{Archive, Bank, Gateway, Validator, Witness};
use tallyline_link::Listener;
use tallyline_passes::Passes;
use tallyline_protocol::{
    AmendmentError, Applicant, Grant, Offset, SecretKey, SignedAmendment, SignedDraft, Term, Terms,
};
use tallyline_reader::{Options, Reader};
use tallyline_service::amendments::{Amendments, collect_signatures};
use tallyline_service::{Clock, NodeKeys, SystemClock, client};

use crate::amending::{enact, propose, publish, sign};
use crate::client::payer;
use crate::learning_keys::founding;
use crate::program::eventually;
use crate::rig::Rig;

#[test]
fn removing_an_archive_voids_the_passes_that_it_has_seen() {
    let rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let with_the_pass = rig.http();
    let opens = |archive| {
        let url = format!("{}/v1/positions", rig.node(Archive.node(archive)).http);
        rig.runtime.block_on(async { with_the_pass.get(url).send().await }).unwrap().status() != 401
    };
    assert!(opens(0));
    enact(&rig, &format!("--remove {}", rig.devnet.network().file().archives[0].link_key)).expect(0);
    assert!(!opens(1), "a pass that the removed node has seen still works");
}

#[test]
fn a_wallet_whose_bank_knows_of_a_removal_learns_of_it_before_it_has_a_pass() {
    let rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    enact(&rig, &format!("--remove {}", rig.devnet.network().file().archives[0].link_key)).expect(0);
    let (known, applicant) =
        (Amendments::new(founding(&rig)), Applicant::of_signer(rig.terms(0, 1).payer, &payer()));
    let passes = Passes::of_account(known.network(), applicant, None).shunning_removed(known.clone());
    let pass = eventually("the bank knows of the removal", || {
        let pass = rig.runtime.block_on(passes.issue(&client::new().unwrap())).ok()??;
        pass.compare_removals(rig.devnet.network()).is_gt().then_some(pass)
    });
    assert_eq!(known.network().file().archives.len(), 2);
    assert!(pass.verify(&known.network(), SystemClock.now()).is_ok());
}

/// Five operators sign a resumption of bank 0, with these options. It is not published.
fn abandon_a_resumption(rig: &Rig, options: &str) -> SignedDraft {
    enact(rig, "--suspend 0").expect(0);
    propose(rig, "--resume 0", "abandoned");
    for validator in 0..5 {
        rig.run(&format!("amendment sign --config config/validator-{validator}.toml abandoned {options}"))
            .expect(0);
    }
    serde_json::from_slice(&std::fs::read(rig.devnet.dir().join("abandoned")).unwrap()).unwrap()
}

const PUBLISH: &str = "amendment publish --network network.toml abandoned";

#[test]
fn an_abandoned_draft_is_void_once_its_opposite_has_a_higher_version() {
    let rig = Rig::bare();
    abandon_a_resumption(&rig, "");
    enact(&rig, "--suspend 0 --version 3").expect(0);
    assert!(rig.run(PUBLISH).expect(1).stderr.contains("has replaced it"));
}

#[test]
fn an_abandoned_draft_lapses_by_itself() {
    let rig = Rig::bare();
    let draft = abandon_a_resumption(&rig, "--valid-s 0");
    // That is how a lost record of drafts is made again, and it must revive none.
    (0..5).for_each(|validator| drop(sign(&rig, validator, "abandoned").expect(0)));
    sign(&rig, 5, "abandoned").expect(0);
    assert!(publish(&rig, "abandoned", 0..6).expect(1).stderr.contains("the draft has lapsed"));
    let signatures = draft.consents.iter().map(|it| it.by).chain(draft.signatures).collect();
    let forged = SignedAmendment { amendment: draft.amendment, signatures };
    assert!(matches!(rig.devnet.network().is_superseded_by(&forged), Err(AmendmentError::BadSignature(_))));
}

#[test]
fn signatures_that_are_collected_in_time_cannot_be_kept_for_later() {
    assert_is_finished_after(|rig, draft| {
        rig.runtime.block_on(collect_signatures(rig.devnet.network(), draft)).unwrap();
    });
}

#[test]
fn nor_can_those_that_are_one_short_of_a_quorum() {
    assert_is_finished_after(|rig, draft| {
        rig.kill(Validator, 4..6);
        assert!(rig.runtime.block_on(collect_signatures(rig.devnet.network(), draft)).is_err());
        rig.restart(Validator, 5..6);
    });
}

fn assert_is_finished_after(collect: impl FnOnce(&mut Rig, &mut SignedDraft)) {
    let mut rig = Rig::without_banks();
    let mut draft = abandon_a_resumption(&rig, "");
    assert_eq!(draft.supporters_at(SystemClock.now() + Duration::from_secs(7 * 86_400)), 0);
    collect(&mut rig, &mut draft);
    let file = rig.node(Validator.node(5)).data.join("amendments/bank-0.json");
    eventually("the signatures cannot be kept", || {
        let saved: SignedAmendment = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
        (saved.amendment == draft.amendment).then_some(())
    });
}

/// An open bug: only archives finish a draft, and validators remember one that they have signed only until they restart.
#[test]
#[should_panic(expected = "the signatures can be kept")]
fn signatures_cannot_be_kept_though_the_signers_restart_while_the_archives_are_down() {
    let mut rig = Rig::without_banks();
    let mut draft = abandon_a_resumption(&rig, "");
    rig.kill(Archive, 0..3);
    rig.runtime.block_on(collect_signatures(rig.devnet.network(), &mut draft)).unwrap();
    rig.kill(Validator, 0..6);
    rig.restart(Validator, 0..6);
    rig.restart(Archive, 0..3);
    rig.wait_ready();
    std::thread::sleep(Duration::from_secs(20));
    let file = rig.node(Validator.node(5)).data.join("amendments/bank-0.json");
    let saved: SignedAmendment = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    assert!(saved.amendment == draft.amendment, "the signatures can be kept");
}

#[test]
fn validators_call_no_other_for_an_unfinished_draft_or_for_want_of_archives() {
    let mut rig = Rig::bare();
    let mut draft = abandon_a_resumption(&rig, "");
    rig.kill(Validator, 4..6);
    let collecting = collect_signatures(rig.devnet.network(), &mut draft);
    assert!(rig.runtime.block_on(collecting).is_err());
    rig.kill(Witness, 0..6);
    rig.kill(Gateway, 0..rig.devnet.network().file().gateways.len());
    let absent = std::net::TcpListener::bind(&rig.devnet.network().file().validators[5].address).unwrap();
    std::thread::sleep(Duration::from_secs(6));
    absent.set_nonblocking(true).unwrap();
    assert!(absent.accept().is_err(), "a validator has called");
}

#[test]
#[should_panic(expected = "the account is unusable")]
fn an_account_on_which_a_thief_of_the_bank_s_key_has_signed_can_pay_under_the_next() {
    const LINE: Offset = Offset(1 << 60);
    let rig = Rig::bare();
    let (network, thief) = (rig.devnet.network(), SecretKey::generate());
    let gets_a_yes = |terms: Terms, grant: Grant, bank: &SecretKey, signer: &SecretKey| {
        let terms = Terms { allowance: grant.sign(network, bank, &terms.payer), ..terms };
        rig.offer(0, &[terms.sign(network, signer)]).unwrap().vote.is_some_and(|vote| vote.covers(0))
    };
    let forged = Grant { limit: LINE, signer: Some(thief.public()), ..Grant::default() };
    assert!(gets_a_yes(
        rig.terms(0, LINE.0),
        forged,
        &rig.devnet.keys(Bank.node(0)).unwrap().signing,
        &thief
    ));
    enact(&rig, "--bank-key 0 --new-keys new.key --overlap-s 0").expect(0);
    let next = NodeKeys::load(rig.devnet.dir().join("new.key")).unwrap().signing;
    let honest = Grant { limit: Offset(100), term: Term(1), ..Grant::default() };
    assert!(gets_a_yes(rig.terms(0, 1), honest, &next, &payer()), "the account is unusable");
}

#[test]
fn a_running_reader_calls_an_added_archive() {
    let (rig, runtime) = (Rig::bare(), tokio::runtime::Runtime::new().unwrap());
    let (key, reader_key, _there) = (SecretKey::generate(), SecretKey::generate(), runtime.enter());
    let options = Options { identity: Some(reader_key.clone()), ..Options::default() };
    let _reader = Reader::start(founding(&rig), options);
    let added = runtime.block_on(Listener::bind(([127, 0, 0, 1], 0).into(), &key, 1 << 20)).unwrap();
    let (address, link_key) = (added.local_addr(), key.public());
    let part = format!(
        "[[archives]]\nname = 'west'\nlink_key = '{link_key}'\naddress = '{address}'\nhttp = 'http://{address}'"
    );
    std::fs::write(rig.devnet.dir().join("part.toml"), part).unwrap();
    enact(&rig, "--add part.toml --role archive");
    let called = async { while added.accept().await.peer() != Some(reader_key.public()) {} };
    let called = runtime.block_on(tokio::time::timeout(Duration::from_secs(10), called));
    assert!(called.is_ok(), "the added archive is not called");
}
