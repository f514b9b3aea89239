//! A till learns of an expiry through a delivery node, and believes only the archives' signatures.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tallyline_devnet::Plan;
use tallyline_protocol::{Amount, Network};
use tallyline_wallet::{Mark, RequestState, Till, Wallet};

use super::Scene;
use super::front::Conduct;
use crate::program::{PATIENCE, eventually};

#[test]
fn a_node_brings_an_expiry_and_cannot_pass_it_off_as_another() {
    let scene = Scene::of(Plan::default());
    let (mut file, bob) = (scene.file(), scene.rig.devnet.customers().unwrap()[1].account);
    let archives = scene.intercept(file.archives.iter_mut().map(|it| &mut it.http));
    let nodes = scene.intercept(file.delivery.iter_mut().map(|it| &mut it.http));
    archives.iter().for_each(|it| it.behave(Conduct::SignsNothing));
    let (network, folder) = (Arc::new(Network::new(file).unwrap()), tempfile::tempdir().unwrap());
    let till = scene.payee.block_on(async { Till::open(&folder, network, bob, Mark::START) }).unwrap();
    let (wallet, network) = (scene.rig.devnet.wallet("bob"), scene.rig.devnet.network().clone());
    till.requests().use_wallet(move || Wallet::open(wallet.clone(), network.clone(), Default::default()));
    let ending = |label: &'static str| {
        let requests = till.requests().clone();
        scene.payee.spawn(async move {
            let request = requests.open(Amount(5), label, Duration::from_secs(1)).await.unwrap();
            tokio::time::timeout(PATIENCE, requests.outcome(request.reference)).await.unwrap().unwrap()
        })
    };
    assert_eq!(scene.payee.block_on(ending("tea")).unwrap(), RequestState::Expired);

    nodes.iter().for_each(|it| it.behave(Conduct::Repeats));
    let cake = ending("cake");
    let replays = || nodes.iter().map(|it| it.replays.load(SeqCst)).sum::<usize>();
    eventually("the till asks again after false statements", || (replays() >= 2).then_some(()));
    assert!(!cake.is_finished());
    archives.iter().for_each(|it| it.behave(Conduct::Honest));
    assert_eq!(scene.payee.block_on(cake).unwrap(), RequestState::Expired);
}
