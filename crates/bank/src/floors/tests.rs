//! One account's steps, with an archive that the test plays.

use std::sync::mpsc::{self, Receiver};

use axum::Json;
use axum::routing::get;
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::{Bundle, FLOOR_AGE, NetworkFile, Round, Terms};
use tallyline_service::api::client;
use tallyline_service::api::text::Base64;
use tallyline_service::{HttpConfig, NodeKeys, Shutdown};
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
    };
    let file = NetworkFile { archives: vec![archive_at(http)], ..sample.network.file().clone() };
    std::fs::write(&config.network, Network::new(file).unwrap().to_toml()).unwrap();
    NodeKeys { signing: sample.banks[0].clone(), ..NodeKeys::generate() }.save(&config.keys).unwrap();
    let (bank, writer, inbox) = Bank::open(&config, &Monitor::new(), &Shutdown::new()).unwrap().unwrap();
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

/// The archive shows three payments with so many votes. Returns the allowance's floor after each step, and the floor that was carried.
async fn floors(voters: u16, had_a_dispute: bool) -> (Vec<u64>, Option<u64>) {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (network, account) = (&sample.network, sample.account(0));
    let bundle = Bundle::new(network, [0, 10, 20].map(|offset| sample.payment(0, 1, offset, 10)).into());
    let proof =
        |index| ProofFile::Receipt(Receipt(sample.endorsement(&bundle, index, 0..voters))).encode(network);
    let page = Settled { proofs: (0..3).map(proof).map(Base64).collect(), to: 30, more: false };
    let routes = axum::Router::new().route("/v1/accounts/{account}/settled", get(Json(page)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (bank, actions) =
        started_bank(&sample, folder.path(), format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async { axum::serve(listener, routes).await });

    let paid = [0, 1, 2].map(|index| confirmed(&sample, &bundle, index));
    let pay = bank.tell(move |writer| {
        had_a_dispute.then(|| writer.floors.handle_activity(Duration::ZERO, account.key, true));
        writer.take(paid)
    });
    pay.unwrap();
    let floor =
        async || bank.with(move |writer| writer.teller.books.standing(&account.key)).await.unwrap().floor.0;
    let (http, mut floors) = (client::new().unwrap(), vec![floor().await]);
    for _ in 0..2 {
        // The treasury has paid too, and so has steps of its own.
        let step = bank.with(move |writer| {
            let later = writer.age() + FLOOR_AGE;
            Ok(std::iter::from_fn(|| writer.floors.poll(later)).find(|step| step.account == account.key))
        });
        take_step(&bank, &http, step.await.unwrap().unwrap()).await.unwrap();
        floors.push(floor().await);
        // An account whose survey allowed nothing is watched again only once it is active.
        let be_active = bank.tell(move |writer| {
            writer.floors.handle_activity(Duration::ZERO, account.key, false);
            Ok(())
        });
        be_active.unwrap();
    }
    let carried = payments(actions.try_iter()).find(|it| it.sign(network, &bank.key).verify(network).is_ok());
    (floors, carried.map(|cancel| cancel.allowance.floor.0))
}

#[tokio::test]
async fn a_floor_rises_on_true_receipts_and_is_carried_after_a_dispute() {
    assert_eq!(floors(4, true).await, (vec![0, 0, 0], None));
    assert_eq!(floors(5, false).await, (vec![0, 0, 10], None));
    assert_eq!(floors(5, true).await, (vec![0, 0, 10], Some(10)));
}
