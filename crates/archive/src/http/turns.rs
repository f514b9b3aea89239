//! Sharing large answers between clients.
//!
//! An address has only a few such answers in the making or unread at once, and fewer of any one kind. So it can neither
//! fill the queue for the disk nor make the archive hold more than a few pages, and its other requests wait for its own.

use std::net::{IpAddr, SocketAddr};

use axum::body::Bytes;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use tallyline_protocol::BankIndex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::Answer;
use crate::frontend::{Frontend, QUEUE_TIMEOUT};
use crate::shares::Shares;

const FOR_AN_ADDRESS: usize = 8;
const FOR_A_KIND: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Kind {
    Feed(BankIndex),
    Exceptions(BankIndex),
    Log,
    Bundle,
    Amendment,
}

/// An address, and one kind of its requests or all of them.
type Lane = (IpAddr, Option<Kind>);

#[derive(Clone, Default)]
pub(super) struct Turns(Shares<Lane>);

/// The right to make one large answer, and to hold it until it has been read.
pub(super) struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

struct Held {
    json: Vec<u8>,
    _turn: Turn,
}

impl Turns {
    pub async fn take(&self, client: SocketAddr, kind: Kind) -> Answer<Turn> {
        let source = tallyline_link::source(client.ip());
        let both = async {
            let of_kind = self.0.enter((source, Some(kind)), FOR_A_KIND).await;
            Turn { _permits: [of_kind, self.0.enter((source, None), FOR_AN_ADDRESS).await] }
        };
        timeout(QUEUE_TIMEOUT, both).await.map_err(|_| Frontend::busy())
    }
}

impl Turn {
    /// The turn lasts until the last byte has been sent, or the client is gone.
    pub fn answer(self, answer: &impl Serialize) -> Response {
        let json = serde_json::to_vec(answer).expect("an answer is JSON");
        ([(CONTENT_TYPE, "application/json")], Bytes::from_owner(Held { json, _turn: self })).into_response()
    }
}

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.json
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn unread_answers_hold_up_only_their_own_address() {
        let (turns, [stranger, bank]) = (Turns::default(), [1, 2].map(|host| ([10, 0, 0, host], 1).into()));
        let ask = |client, index| {
            let turn = tokio::task::unconstrained(turns.take(client, Kind::Feed(BankIndex(index))));
            turn.now_or_never().map(|turn| turn.unwrap().answer(&"a page"))
        };
        let mut unread: Vec<_> = (0..100).filter_map(|_| ask(stranger, 0)).collect();
        assert_eq!(unread.len(), FOR_A_KIND);
        unread.extend((1..100).filter_map(|index| ask(stranger, index)));
        assert_eq!(unread.len(), FOR_AN_ADDRESS);
        assert!(ask(bank, 0).is_some());
        unread.clear();
        assert!(ask(stranger, 0).is_some());
    }
}
