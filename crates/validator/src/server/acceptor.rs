//! Lets clients in, and gives each the thread and the rate that go with its kind.

use std::collections::HashMap;
use std::sync::Arc;

use tallyline_link::{AccessList, Listener, SharedRate};
use tallyline_protocol::{Network, PublicKey};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::amendments::Witnessed;
use super::connection::{Shared, serve};
use super::event::Event;
use super::health::Health;
use super::pruning::Pruning;
use super::ratifying::Ratifier;
use super::served_log::ServedLog;
use super::threads::Threads;
use crate::rules::{Client, Sender};

/// With their queues and buffers full, this many take about a gigabyte.
const MAX_STRANGERS: usize = 256;

/// What each listed key may send: about 450,000 payments a second.
const LISTED_BYTES_PER_S: u32 = 128 << 20;
/// What all strangers together may send: several times the payments that the intake takes from them.
const STRANGER_BYTES_PER_S: u32 = 32 << 20;

/// Accepts clients, and holds them at their greeting until it is opened fully.
pub(super) struct Acceptor {
    welcoming: watch::Sender<bool>,
    _accepting: JoinSet<()>,
    _strangers: Threads,
}

impl Acceptor {
    /// Whom the listener should let in.
    pub(super) fn access_list(network: &Network) -> AccessList {
        AccessList { listed: listed(network), strangers: MAX_STRANGERS }
    }

    /// Listed clients are served on the current runtime.
    pub(super) fn open(
        listener: Listener,
        served_log: Arc<ServedLog>,
        pruning: Arc<Pruning>,
        events: mpsc::Sender<Event>,
        health: Health,
        amendments: Witnessed,
        ratifier: Ratifier,
    ) -> std::io::Result<Self> {
        let strangers = Threads::start("strangers", 1)?;
        let welcoming = watch::Sender::new(false);
        let mut accepting = JoinSet::new();
        accepting.spawn(accept(
            listener,
            strangers.handle().clone(),
            Shared {
                ratifier,
                served_log,
                pruning,
                events,
                health,
                amendments,
                welcoming: welcoming.subscribe(),
            },
        ));
        Ok(Self { welcoming, _accepting: accepting, _strangers: strangers })
    }

    pub(super) fn welcome(&self) {
        self.welcoming.send_replace(true);
    }
}

fn listed(network: &Network) -> Vec<PublicKey> {
    network.file().gateways.iter().chain(&network.file().archives).map(|service| service.link_key).collect()
}

async fn accept(listener: Listener, strangers: Handle, shared: Shared) {
    let relist = |network: &Network| {
        shared.pruning.handle_network(network);
        listed(network)
    };
    tokio::join!(
        shared.amendments.in_effect.keep_listing(&listener, relist),
        admit(&listener, strangers, &shared)
    );
}

async fn admit(listener: &Listener, strangers: Handle, shared: &Shared) {
    // A key keeps its number and its rate however the lists change.
    let mut known = HashMap::new();
    let strangers_rate = SharedRate::new(STRANGER_BYTES_PER_S);
    let mut connections = JoinSet::new();
    for client in (0..).map(Client) {
        let (link, shared) = (listener.accept().await, shared.clone());
        while connections.try_join_next().is_some() {}
        let network = shared.amendments.in_effect.network();
        if let Some(key) = link.peer().filter(|key| listed(&network).contains(key)) {
            let next = known.len();
            let (number, rate) =
                known.entry(key).or_insert_with(|| (next, SharedRate::new(LISTED_BYTES_PER_S)));
            let sender = network.archive_index(&key).map_or(Sender::Listed(*number), Sender::Archive);
            let link = if let Sender::Listed(_) = sender { link.probing_seldom() } else { link };
            connections.spawn(serve(shared, client, sender, rate.clone(), link));
        } else {
            let serving = serve(shared, client, Sender::Stranger(client), strangers_rate.clone(), link);
            connections.spawn_on(serving, &strangers);
        }
    }
}
