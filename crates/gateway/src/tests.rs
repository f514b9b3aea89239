//! One address holds all of some kind of place, and another wants one.

use std::future::pending;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};
use std::sync::Arc;

use axum::extract::{ConnectInfo, Query, State};
use futures_util::FutureExt;
use tallyline_api::gateway::SubmitQuery;
use tallyline_protocol::Network;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Attempt, Failure};
use tallyline_relay::Relay;
use tallyline_service::amendments::Amendments;
use tokio::runtime::Builder;
use tokio::sync::watch;
use tokio::task::unconstrained;

use crate::api::Api;
use crate::archives::{Archives, MAX_INQUIRIES};
use crate::batch::{MAX_OPEN, submit_batch};
use crate::outage::Standing;
use crate::parking::{Kind, Pace, Parking};

pub(crate) const CROWD: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const OTHER: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 2));

pub(crate) fn parking(max_connections: usize, standing: Standing) -> (Parking, watch::Sender<Standing>) {
    let (judged, standing) = watch::channel(standing);
    (Parking::new(max_connections, standing, Arc::default(), Pace::at_least(usize::MAX).into()), judged)
}

/// Its runtime never runs, so no request is ever answered, and each that gets a place keeps it.
fn with_stalled_api(test: impl FnOnce(&Arc<Api>, &Sample)) {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let _entered = runtime.enter();
    let (sample, archive) = (Sample::new(1, 6).with_archives(1), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut file = sample.network.file().clone();
    file.archives[0].http = format!("http://{}", archive.local_addr().unwrap());
    let network = Arc::new(Network::new(file).unwrap());
    let archives = Archives::new(Amendments::new(network.clone())).unwrap();
    test(
        &Arc::new(Api::new(
            network.clone(),
            Relay::start(network, None),
            archives,
            parking(64, Standing::HasQuorum).0,
        )),
        &sample,
    );
}

#[track_caller]
fn assert_gives_way<F: Future>(places: usize, request: impl Fn(IpAddr) -> F) {
    let mut open = Vec::new();
    for address in std::iter::repeat_n(CROWD, places + 1).chain([OTHER, CROWD]) {
        open.push((address, Box::pin(unconstrained(request(address)))));
        open.retain_mut(|(_, request)| request.now_or_never().is_none());
    }
    let held_by = |address| open.iter().filter(|it| it.0 == address).count();
    assert_eq!([CROWD, OTHER].map(held_by), [places - 1, 1]);
}

#[test]
fn no_address_keeps_every_place_for_batches() {
    with_stalled_api(|api, sample| {
        let body = wire::encode(&vec![sample.payment(0, 1, 0, 1)]);
        assert_gives_way(MAX_OPEN, |address| {
            let (client, query) = (SocketAddr::new(address, 1), SubmitQuery { attempt: Attempt::First });
            submit_batch(State(api.clone()), ConnectInfo(client), Query(query), body.clone())
        });
    });
}

#[test]
fn no_address_keeps_every_inquiry_at_the_archives() {
    with_stalled_api(|api, sample| {
        let payment = sample.payment(0, 1, 0, 1);
        assert_gives_way(MAX_INQUIRIES, |address| api.archives.proof(address, &payment));
    });
}

#[test]
fn no_address_keeps_every_place_for_copies() {
    with_stalled_api(|api, _| {
        for (kind, places) in [(Kind::Retry, 8), (Kind::Backlog, 32), (Kind::Expired, 8)] {
            assert_gives_way(places, |address| {
                api.parking.admit(address, kind, pending::<Result<(), Failure>>())
            });
        }
    });
}
