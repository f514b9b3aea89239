//! What the routes that take payments share.

use std::hash::BuildHasher;
use std::net::IpAddr;
use std::sync::Arc;

use foldhash::quality::RandomState;
use parking_lot::Mutex;
use tallyline_protocol::Network;
use tallyline_relay::{Origin, Relay};

use crate::archives::Archives;
use crate::parking::Parking;
use crate::refusals::RefusalPace;

pub(crate) struct Api {
    pub network: Arc<Network>,
    pub relay: Relay,
    pub batches: tallyline_link::Slots,
    pub archives: Archives,
    pub parking: Parking,
    pub origins: RandomState,
    pub refusals: Mutex<RefusalPace>,
}

impl Api {
    /// Requests come and go, so forgeries are blamed on the address.
    pub fn origin(&self, address: IpAddr) -> Origin {
        Origin(self.origins.hash_one(tallyline_link::source(address)) | 1 << 63)
    }
}
