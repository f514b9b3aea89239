//! Account statements: the payments in the journal, put in order of time.
//!
//! A statement is given only for a period that the archives' feeds have [covered](Coverage). The journal then gets a
//! [`Fact::BookedUntil`](crate::books::Fact::BookedUntil), and a payment that is confirmed later all the same is booked after
//! that time. So a statement never changes, and each one opens with the balance at which the one before closed.
//!
//! The journal can be lost, and another receipt can give a payment another timestamp. So each start and end of a period is also an
//! [`Order::Boundary`](crate::books::Order::Boundary), from whose [`Checksum`](crate::books::Checksum) a restored bank books its lines as they were.
//!
//! Nothing is done until a statement is asked for. The [`Daybook`] then catches up with the journal, off the writer's thread.

mod booking;
mod coverage;
mod daybook;
mod shelf;
#[cfg(test)]
mod tests;

pub use coverage::Coverage;
pub use daybook::{Daybook, Extract};
pub use shelf::Shelf;
