//! Lets clients in, and gives each the thread and the rate that go with its kind.

use std::sync::Arc;

use tallyline_link::{AccessList, Listener, SharedRate};
use tallyline_protocol::{Network, PublicKey};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::amendments::Witnessed;
use super::connection::{Shared, serve};
use super::event::Event;
use super::feed::Feed;
use super::health::Health;
use super::pruning::Pruning;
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
        feed: Arc<Feed>,
        pruning: Arc<Pruning>,
        events: mpsc::Sender<Event>,
        health: Health,
        amendments: Witnessed,
    ) -> std::io::Result<Self> {
        let strangers = Threads::start("strangers", 1)?;
        let welcoming = watch::Sender::new(false);
        let mut accepting = JoinSet::new();
        accepting.spawn(accept(
            listener,
            strangers.handle().clone(),
            Shared { feed, pruning, events, health, amendments, welcoming: welcoming.subscribe() },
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
    let listed = listed(&shared.feed.identity.network);
    let rates: Vec<_> = listed.iter().map(|_| SharedRate::new(LISTED_BYTES_PER_S)).collect();
    let strangers_rate = SharedRate::new(STRANGER_BYTES_PER_S);
    let mut connections = JoinSet::new();
    for client in (0..).map(Client) {
        let (link, shared) = (listener.accept().await, shared.clone());
        while connections.try_join_next().is_some() {}
        if let Some(number) = listed.iter().position(|&key| link.peer() == Some(key)) {
            let gateways = shared.feed.identity.network.file().gateways.len();
            let sender = number.checked_sub(gateways).map_or(Sender::Listed(number), Sender::Archive);
            let link = if number < gateways { link.probing_seldom() } else { link };
            connections.spawn(serve(shared, client, sender, rates[number].clone(), link));
        } else {
            let serving = serve(shared, client, Sender::Stranger(client), strangers_rate.clone(), link);
            connections.spawn_on(serving, &strangers);
        }
    }
}
