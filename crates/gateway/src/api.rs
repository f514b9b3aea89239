//! What the routes that take payments share.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::quality::RandomState;
use tallyline_protocol::Network;
use tallyline_relay::{Origin, Relay};

use crate::archives::Archives;
use crate::parking::Parking;

pub(crate) struct Api {
    pub network: Arc<Network>,
    pub relay: Relay,
    pub batches: tallyline_link::Slots,
    pub archives: Archives,
    pub parking: Parking,
    pub origins: RandomState,
}

impl Api {
    pub fn new(network: Arc<Network>, relay: Relay, archives: Archives, parking: Parking) -> Self {
        Self {
            network,
            relay,
            batches: tallyline_link::Slots::for_requests(crate::batch::MAX_OPEN),
            archives,
            parking,
            origins: RandomState::default(),
        }
    }

    /// Requests come and go, so forgeries are blamed on the address.
    pub fn origin(&self, address: IpAddr) -> Origin {
        Origin(self.origins.hash_one(tallyline_link::source(address)) | 1 << 63)
    }
}
