//! However a link's bytes are cut up, its frames are those that its length prefixes describe.
#![no_main]

use std::pin::{Pin, pin};
use std::task::{Context, Poll, Waker};

use tallyline_link::{Error, Receiver};
use tokio::io::{AsyncRead, ReadBuf};

const MAX_FRAME: usize = 300;

/// Gives a few bytes at a time, and makes the reader wait before each few.
struct Trickle<'a> {
    bytes: &'a [u8],
    step: usize,
    ready: bool,
}

impl AsyncRead for Trickle<'_> {
    fn poll_read(mut self: Pin<&mut Self>, _: &mut Context, out: &mut ReadBuf) -> Poll<std::io::Result<()>> {
        self.ready = !self.ready;
        if !self.ready {
            return Poll::Pending;
        }
        let count = self.step.min(out.remaining()).min(self.bytes.len());
        out.put_slice(self.bytes.split_off(..count).unwrap());
        Poll::Ready(Ok(()))
    }
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (step, mut rest) = input;
    let mut receiver =
        Receiver::new(Trickle { bytes: rest, step: usize::from(step) + 1, ready: false }, MAX_FRAME);
    loop {
        // Every read that has to wait is cancelled.
        let Poll::Ready(read) = pin!(receiver.frame()).poll(&mut Context::from_waker(Waker::noop())) else {
            continue;
        };
        let length = rest.first_chunk().map(|&prefix| u32::from_be_bytes(prefix) as usize);
        let whole = length.and_then(|length| rest[4..].get(..length & !(1 << 31)));
        match read {
            Ok(frame) => {
                assert!(length <= Some(MAX_FRAME) && whole == Some(&frame));
                rest = &rest[4 + frame.len()..];
            }
            Err(Error::Closed) => return assert!(rest.is_empty()),
            Err(Error::Truncated) => return assert!(!rest.is_empty() && whole.is_none()),
            Err(Error::Oversized { .. }) => return assert!(length > Some(MAX_FRAME)),
            Err(Error::Farewell { reason, .. }) => {
                return assert!(
                    length >= Some(1 << 31) && whole.is_some() && !reason.contains(char::is_control)
                );
            }
            Err(error) => panic!("{error}"),
        }
    }
});
