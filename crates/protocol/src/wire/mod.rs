//! What nodes say to each other, and how it is encoded: as [postcard](https://postcard.jamesmunns.com/wire-format).

mod archive;
mod gateway;
mod strangers;
mod validator;

pub use archive::{FromArchive, MAX_IMPORTED, MAX_RECEIPT_REQUESTS, ToArchive};
pub use gateway::{
    Attempt, Failure, Forwarded, FromGateway, LONGEST_BACKOFF, LONGEST_RETRY_AFTER, ToGateway,
};
pub use validator::{
    Answer, Description, FromValidator, Greeting, LISTED_ALLOTMENT, MAX_BODY_REQUESTS, MAX_GIVEN_AMENDMENTS,
    MAX_NAMED_HOLES, PlacesFound, PlacesWanted, Refusal, STRANGER_ALLOTMENT, Start, ToValidator,
};

pub use crate::encoding::{DecodeError, decode, decode_canonical, encode, encode_frame};

/// No frame on a public link is longer than this.
pub const MAX_FRAME_BYTES: usize = 1 << 20;
