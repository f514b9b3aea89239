//! Both ends of a link between gateways: what a bundler takes from its edges, and what an edge hears from its bundlers.

use tallyline_protocol::Timestamp;
use tallyline_protocol::wire::{Forwarded, FromGateway};

use super::Dispatcher;
use crate::intake::Waiting;
use crate::output::Output;

/// The session in which an edge's own relay serves it.
const EDGE_SESSION: u64 = u64::MAX;

impl Dispatcher {
    /// Takes payments from the gateway at place `edge` in the network file. They are bundled here, so none goes round in a circle.
    pub fn handle_forwarded(&mut self, now: Timestamp, edge: usize, session: u64, payments: Vec<Forwarded>) {
        let copy = |forwarded| Waiting::forwarded(&self.network, edge, forwarded);
        self.handle_edge_copies(now, session, payments.into_iter().map(copy).collect());
    }

    /// The same for payments that have been hashed.
    pub(crate) fn handle_edge_copies(&mut self, now: Timestamp, session: u64, copies: Vec<Waiting>) {
        if self.edge.is_none() {
            self.intake.serve_edges();
        }
        self.take_copies(now, session, copies, false);
    }

    /// The link to one of its [bundlers](crate::bundlers_of) has begun or ended.
    pub fn handle_bundler_link(&mut self, now: Timestamp, bundler: usize, is_connected: bool) {
        self.edge.as_mut().expect("only an edge has bundlers").handle_link(now, bundler, is_connected);
        self.take_progress(now);
    }

    /// Takes a message from one of this edge's bundlers, which may be lying.
    pub fn handle_bundler(&mut self, now: Timestamp, bundler: usize, reply: FromGateway) {
        self.edge.as_mut().expect("only an edge has bundlers").handle_reply(now, bundler, reply);
        self.take_progress(now);
    }

    /// Passes payments from an edge to its own relay, and the replies back.
    pub(super) fn serve_own_edge(&mut self, now: Timestamp) {
        while let Some(edge) = &mut self.edge {
            while let Some(output) = self.clients.poll_output() {
                match output {
                    Output::Reply(EDGE_SESSION, reply) => edge.handle_own_reply(now, reply),
                    output => self.outputs.push_back(output),
                }
            }
            let copies = edge.poll_own();
            if copies.is_empty() {
                return;
            }
            self.take_copies(now, EDGE_SESSION, copies, false);
        }
    }
}
