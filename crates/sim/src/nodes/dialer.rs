//! A client's links, which are dialled again whenever they end.

use std::collections::BTreeMap;

use bytes::Bytes;
use tallyline_protocol::wire::{FromValidator, Greeting, ToValidator};
use tallyline_protocol::{BundleRoot, ValidatorIndex, Vote};
use tallyline_reader::Follower;

use super::{Input, decode};
use crate::address::Address;
use crate::context::Context;
use crate::links::LinkId;

/// Peers are numbered in the order given.
pub(super) struct Dialer {
    peers: Vec<(Address, Option<LinkId>)>,
    by_link: BTreeMap<LinkId, usize>,
}

pub(super) enum News {
    Up(usize),
    Down(usize),
    From(usize, Bytes),
    /// On a link that was not dialled from here, or is no longer in use.
    Other(LinkId, Bytes),
    Nothing,
}

impl Dialer {
    pub fn new(context: &mut Context, peers: impl IntoIterator<Item = Address>) -> Self {
        let peers = peers.into_iter().inspect(|&peer| context.dial(peer)).map(|peer| (peer, None)).collect();
        Self { peers, by_link: BTreeMap::new() }
    }

    pub fn to_validators(context: &mut Context) -> Self {
        Self::new(context, context.scenario.setting.indexes().map(Address::Validator))
    }

    pub fn link(&self, peer: usize) -> Option<LinkId> {
        self.peers[peer].1
    }

    pub fn handle(&mut self, context: &mut Context, input: Input) -> News {
        match input {
            Input::Opened(link, address) => {
                let peer = self.peers.iter().position(|peer| peer.0 == address).expect("it was dialled");
                self.peers[peer].1 = Some(link);
                self.by_link.insert(link, peer);
                News::Up(peer)
            }
            Input::Message(link, bytes) => match self.by_link.get(&link) {
                Some(&peer) if self.link(peer) == Some(link) => News::From(peer, bytes),
                Some(_) => News::Nothing,
                None => News::Other(link, bytes),
            },
            Input::Closed(link) => match self.by_link.get(&link) {
                Some(&peer) if self.link(peer) == Some(link) => {
                    self.hang_up(context, peer);
                    News::Down(peer)
                }
                _ => News::Nothing,
            },
        }
    }

    pub fn hang_up(&mut self, context: &mut Context, peer: usize) {
        if let Some(link) = self.peers[peer].1.take() {
            context.close(link);
            context.dial(self.peers[peer].0);
        }
    }

    /// Sends a message, unless the link is down.
    pub fn send(
        &self,
        context: &mut Context,
        peer: usize,
        message: &(impl serde::Serialize + std::fmt::Debug),
    ) {
        if let Some(link) = self.link(peer) {
            context.send(link, message);
        }
    }

    /// Greets a validator as a client that submits payments.
    pub fn greet(&self, context: &mut Context, peer: usize, newest_vote: Option<(BundleRoot, Vote)>) {
        let network = context.scenario.network.id();
        let greeting = Greeting { network, newest_seal: None, newest_vote, submits: true };
        self.send(context, peer, &ToValidator::Greeting(Box::new(greeting)));
    }
}

pub(super) fn follow(context: &Context, follower: &mut Follower, news: News) {
    let (index, now) = (|peer| ValidatorIndex(peer as u16), context.steady());
    match news {
        News::Up(peer) => follower.handle_connected(index(peer), now),
        News::Down(peer) => follower.handle_disconnected(index(peer)),
        News::From(peer, bytes) if context.scenario.is_stranger(context.me.address) => {
            let message = decode::<FromValidator>(&bytes).veiled(&context.scenario.network);
            follower.handle_message(index(peer), message, now)
        }
        News::From(peer, bytes) => follower.handle_message(index(peer), decode(&bytes), now),
        News::Other(..) | News::Nothing => {}
    }
}
