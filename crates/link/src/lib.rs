//! Authenticated, framed connections between Tallyline's nodes.
//!
//! A [`Link`] is TLS 1.3 over TCP. There are no certificates: each side is an Ed25519 key (RFC 7250), and the
//! caller of [`connect`] says which key must answer, from the network file. A client may stay anonymous.
//! Both sides must speak the same [`VERSION`].
//! On top go frames: a big-endian `u32` length, then that many bytes. A length with its top bit set marks a farewell,
//! the last frame of a peer that hangs up: one byte, 1 if trying again may help, and then its reason in UTF-8.
//!
//! A peer may lie, stall or vanish, so everything it can make us hold has a bound: frame sizes, handshakes in
//! progress, open links, and the bytes waiting for it in an [`Outbox`].

mod awaited;
mod backoff;
mod dial;
mod error;
mod farewell;
mod gate;
mod link;
mod listener;
mod members;
mod names;
mod outbox;
mod receiver;
mod roll;
mod sender;
mod shared_rate;
mod slots;
pub mod tcp;
#[cfg(test)]
mod tests;
mod tls;
mod version;

pub use awaited::Awaited;
pub use backoff::Backoff;
pub use error::{Error, Result};
pub use gate::{Call, CallQueue, Gate, Turns, is_refusal_at_gate, turn_away};
pub use link::{Link, connect, connect_telling, connect_to_anyone, is_in_reach};
pub use listener::{AccessList, Listener};
pub use members::Members;
pub use names::look_up;
pub use outbox::{Drain, Outbox, PushError, outbox};
pub use receiver::Receiver;
pub use sender::Sender;
pub use shared_rate::SharedRate;
pub use slots::{InUse, Slot, Slots, source};
pub use version::VERSION;
