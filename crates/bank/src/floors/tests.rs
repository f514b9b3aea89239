//! Surveys and raises, with an archive that the test plays.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, Receiver};

use axum::Json;
use axum::routing::post;
use tallyline_api::archive::{Feed, Reached};
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::{Bundle, FLOOR_AGE, Network, NetworkFile, Round, Terms};
use tallyline_service::{HttpConfig, NodeKeys, Shutdown, client};
use tokio::net::TcpListener;

use super::*;
use crate::Config;
use crate::books::Entry;
use crate::teller::Action;

fn confirmed(sample: &Sample, bundle: &Bundle, index: usize) -> Fact {
    let confirmation = sample.receipt(bundle, index).verify(&sample.network).unwrap();
    Fact::Confirmed(Entry::new(&sample.network, &confirmation, &bundle.payments()[index].terms))
}

fn payments(actions: impl Iterator<Item = Vec<Action>>) -> impl Iterator<Item = Box<Terms>> {
    actions.flatten().filter_map(|action| if let Action::Send(terms) = action { Some(terms) } else { None })
}

/// Bank 0, and what it would have signed and sent.
fn started_bank(
    sample: &Sample,
    folder: &std::path::Path,
    http: String,
) -> (Arc<Bank>, Receiver<Vec<Action>>) {
    let config = Config {
        network: folder.join("network.toml"),
        keys: folder.join("bank.key"),
        index: None,
        data: folder.join("data"),
        mirror: folder.join("mirror"),
        one_disk: true,
        operator_token: folder.join("token"),
        http: HttpConfig::new(([127, 0, 0, 1], 0).into()),
        pay_back: false,
        opening_deposits: Vec::new(),
        opening_orders: None,
        read_token: None,
        money_token: None,
        control_token: None,
        backup: None,
        backup_every_s: None,
    };
    let file = NetworkFile { archives: vec![archive_at(http)], ..sample.network.file().clone() };
    std::fs::write(&config.network, Network::new(file).unwrap().to_toml()).unwrap();
    NodeKeys { signing: sample.banks[0].clone(), ..NodeKeys::generate() }.save(&config.keys).unwrap();
    let (bank, writer, inbox) =
        crate::start::open(&config, &Monitor::new(), &Shutdown::new()).unwrap().unwrap();
    let ((sender, actions), network) = (mpsc::channel(), &sample.network);
    std::thread::spawn(|| writer.run(inbox, sender));
    let next =
        || Bundle::new(network, vec![payments(actions.iter()).next().unwrap().sign(network, &bank.key)]);
    let death = sample.death(&next(), 0, Round::FIRST).verify(network).unwrap();
    let tell_the_time = bank.tell(move |writer| {
        let now = writer.now();
        writer.teller.handle_death(now, death);
        Ok(())
    });
    tell_the_time.unwrap();
    let start = confirmed(sample, &next(), 0);
    bank.tell(|writer| writer.take([start])).unwrap();
    (Arc::new(bank), actions)
}

/// Each of so many payers has made three payments, and the archive holds proofs up to `filed`, ten points in each answer. Returns
/// their floors, the floor that was carried, and how many questions the archive got.
async fn floors(payers: usize, filed: u64, had_a_dispute: bool) -> (BTreeSet<u64>, Option<u64>, usize) {
    let (sample, folder, questions) =
        (Sample::new(1, 6), tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
    let (network, counter) = (&sample.network, questions.clone());
    let answer = async move |Json(Survey { lines }): Json<Survey>| {
        counter.fetch_add(1, Ordering::Relaxed);
        let reached = lines.iter().map(|line| filed.min(line.from + 10));
        Json(Surveyed { lines: reached.map(|to| Reached { to, more: to < filed }).collect() })
    };
    let routes = axum::Router::new().route("/v1/banks/0/survey", post(answer));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (bank, actions) =
        started_bank(&sample, folder.path(), format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async { axum::serve(listener, routes).await });

    let payers = Vec::from_iter((0..).filter(|&payer| sample.account(payer).bank == bank.index).take(payers));
    let mut feed = Feed::default();
    for &payer in &payers {
        let bundle =
            Bundle::new(network, [0, 10, 20].map(|offset| sample.payment(payer, 1, offset, 10)).into());
        let proved = |(index, &payment)| (sample.receipt(&bundle, index).verify(network).unwrap(), payment);
        feed.confirmed.extend(bundle.payments().iter().enumerate().map(proved));
        if had_a_dispute {
            bank.floors.lock().handle_dispute(sample.account(payer).key, Range::below(Offset(5)));
        }
    }
    bank.take_feed(&feed, None).await.unwrap();
    let (http, later) = (client::new().unwrap(), bank.age() + FLOOR_AGE);
    while survey(&bank, &http, || later).await.unwrap() > 0 {}
    assert_eq!(raise(&bank, later).await.unwrap(), 0);
    while raise(&bank, later + FLOOR_AGE).await.unwrap() > 0 {}
    let keys = Vec::from_iter(payers.iter().map(|&payer| sample.account(payer).key));
    let floors = bank
        .with(move |writer| keys.iter().map(|key| Ok(writer.teller.books.standing(key)?.floor.0)).collect());
    let floors = floors.await.unwrap();
    let carried = payments(actions.try_iter()).find(|it| it.sign(network, &bank.key).verify(network).is_ok());
    (floors, carried.map(|cancel| cancel.allowance.floor.0), questions.load(Ordering::Relaxed))
}

#[tokio::test]
async fn a_floor_rises_once_the_archives_hold_its_proofs_and_is_carried_after_a_dispute() {
    assert_eq!(floors(1, 20, true).await, ([0].into(), None, 3));
    assert_eq!(floors(1, 30, false).await, ([10].into(), None, 3));
    assert_eq!(floors(1, 30, true).await, ([10].into(), Some(10), 3));
}

#[tokio::test]
async fn a_thousand_accounts_share_each_question() {
    assert_eq!(floors(MAX_SURVEYED + 1, 30, false).await, ([10].into(), None, 2 * 3));
}
