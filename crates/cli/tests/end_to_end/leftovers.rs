//! What a removed node, an abandoned draft or a stolen key leaves behind. The tests that should panic show open bugs.

use tallyline_devnet::Plan;
use tallyline_devnet::Role::{Archive, Bank};
use tallyline_protocol::{Grant, Offset, SecretKey, Term, Terms};
use tallyline_service::NodeKeys;

use crate::amending::{enact, propose, publish, sign};
use crate::client::payer;
use crate::rig::Rig;

#[test]
#[should_panic(expected = "a pass that the removed node has seen still works")]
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

/// One of five signers keeps its copy back, so a resumption is given up. Returns whether it can be completed after what happens `meanwhile`.
fn is_completed_late(meanwhile: &str) -> bool {
    let rig = Rig::bare();
    enact(&rig, "--suspend 0").expect(0);
    propose(&rig, "--resume 0", "abandoned");
    (0..5).for_each(|validator| drop(sign(&rig, validator, "abandoned").expect(0)));
    enact(&rig, meanwhile).expect(0);
    !publish(&rig, "abandoned", 0..5).stderr.contains("has replaced it")
}

#[test]
fn an_abandoned_draft_is_void_once_its_opposite_has_a_higher_version() {
    assert!(!is_completed_late("--suspend 0 --version 3"));
}

#[test]
#[should_panic(expected = "the abandoned draft has taken effect")]
fn an_abandoned_draft_lapses_by_itself() {
    assert!(!is_completed_late("--suspend 1"), "the abandoned draft has taken effect");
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
