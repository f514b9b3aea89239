//! The two kinds of decisions that a courier can follow, behind the one face that its shell needs.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::Failure;
use tallyline_protocol::{
    Death, DeathProof, Network, Payment, PaymentId, ReceiptBatch, Timestamp, VerifiedBatch,
};

use crate::{
    Caller, Counts, CourierOptions, Delivery, Dialling, Dispatcher, Order, Setback, Submission,
    VerifiedDeaths,
};

#[derive(Debug)]
pub(crate) enum Decider {
    Server(Box<Dispatcher>),
    Wallet(Box<Caller>),
}

/// Writes methods that both kinds have.
macro_rules! of_either {
    ($(fn $name:ident($($argument:ident: $kind:ty),*) $(-> $result:ty)?;)*) => {$(
        pub fn $name(&mut self, $($argument: $kind),*) $(-> $result)? {
            match self {
                Self::Server(it) => it.$name($($argument),*),
                Self::Wallet(it) => it.$name($($argument),*),
            }
        }
    )*};
}

impl Decider {
    pub fn new(network: Arc<Network>, routes: usize, options: CourierOptions) -> Self {
        match options.dialling {
            Dialling::Always => Self::Server(Dispatcher::new(network, routes, options).into()),
            Dialling::OnDemand { .. } => Self::Wallet(Caller::new(network, routes, options).into()),
        }
    }

    of_either! {
        fn handle_resend(route: usize, payments: Vec<Payment>);
        fn handle_withdrawal(id: PaymentId) -> usize;
        fn handle_connected(now: Timestamp, route: usize);
        fn handle_alive(route: usize);
        fn awaits(batch: &ReceiptBatch) -> bool;
        fn handle_receipts(now: Timestamp, route: usize, batch: &Arc<VerifiedBatch>);
        fn handle_deaths(now: Timestamp, route: usize, deaths: &Arc<VerifiedDeaths>);
        fn handle_death(now: Timestamp, route: usize, death: Death, proof: DeathProof);
        fn handle_failures(now: Timestamp, route: usize, failures: Vec<(PaymentId, Failure)>);
        fn handle_timeout(now: Timestamp);
        fn poll_timeout() -> Option<Timestamp>;
        fn poll_deliveries() -> Vec<Delivery>;
        fn connected() -> usize;
        fn counts() -> Counts;
    }

    /// For what only a wallet's courier does.
    pub fn wallet(&mut self) -> Option<&mut Caller> {
        if let Self::Wallet(caller) = self { Some(caller) } else { None }
    }

    pub fn handle_submissions(
        &mut self,
        now: Timestamp,
        time_of_day: Timestamp,
        submissions: impl Iterator<Item = (PaymentId, Submission)>,
    ) {
        match self {
            Self::Server(dispatcher) => {
                dispatcher.handle_clock(now, time_of_day);
                submissions.for_each(|(id, submission)| dispatcher.handle_submission(now, id, submission));
            }
            Self::Wallet(caller) => caller.handle_submissions(now, time_of_day, submissions),
        }
    }

    pub fn handle_disconnected(&mut self, now: Timestamp, route: usize, setback: Setback) {
        match self {
            Self::Server(dispatcher) => dispatcher.handle_disconnected(now, route),
            Self::Wallet(caller) => caller.handle_disconnected(now, route, setback),
        }
    }

    pub fn poll_order(&mut self) -> Option<Order> {
        match self {
            Self::Server(it) => {
                it.poll_send().map(|(route, attempt, payments)| Order::Send(route, attempt, payments))
            }
            Self::Wallet(it) => it.poll_order(),
        }
    }

    pub fn handshake(&mut self) -> Option<Duration> {
        self.wallet()?.handshake()
    }
}
