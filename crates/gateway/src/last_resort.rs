//! A gateway's payment routes, for an archive to serve. Wallets that have only HTTP use them while no gateway answers.
//!
//! The relay links as a stranger. So whatever the public sends here, it gets only the validators' small budget for strangers, and
//! takes nothing from the archive's own share, which ends split payments.

use axum::Router;
use tallyline_relay::Relay;
use tallyline_service::OwnThread;
use tallyline_service::amendments::Amendments;
use utoipa::OpenApi;

use crate::archives::Archives;
use crate::outage::Standing;
use crate::parking::{Pace, Parking};

/// These routes park requests as a gateway would that had one in so many of the server's connections.
const CONNECTIONS_PER_OWN: usize = 8;

/// The routes, which work until this is dropped, and their part of an OpenAPI document.
#[derive(OpenApi)]
#[openapi(
    paths(crate::http::submit, crate::batch::submit_batch),
    components(schemas(tallyline_api::gateway::Hole))
)]
pub struct LastResort {
    /// `POST /v1/payments` and `POST /v1/payments/batch`.
    pub routes: Router,
    _running: Vec<OwnThread>,
}

impl LastResort {
    /// Links to every validator now, since a payment that comes here has no time left for handshakes.
    pub fn start(amendments: &Amendments, max_connections: usize) -> std::io::Result<Self> {
        let network = amendments.network();
        let (relay, _running) = crate::on_own_threads(0, |_| Relay::stand_by(amendments.watch()))?;
        let archives = Archives::new(amendments.clone()).map_err(std::io::Error::other)?;
        // It holds no payment: an archive has few connections to spare.
        let standing = tokio::sync::watch::channel(Standing::CutOff).1;
        let parking = Parking::new(
            max_connections.div_ceil(CONNECTIONS_PER_OWN),
            standing,
            Default::default(),
            Pace::among(1).into(),
        );
        Ok(Self { routes: crate::http::payment_routes(network, relay, archives, parking), _running })
    }
}
