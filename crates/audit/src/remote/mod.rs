//! Sources at the far end of a link. They block, so they must be used from outside the runtime's threads.

mod archive;
mod call;
mod shared;
mod validators;

pub use archive::Archive;
pub use call::Caller;
pub use validators::Validators;
