//! Finding a stretch of free ports, without racing other devnets on the machine.
//!
//! A TCP port that is free now may be taken before its node starts, or while its node is down. So devnets also
//! claim ports among themselves, a block at a time, by holding the UDP port at the block's start. A claim ends
//! with its process, however that ends.

use std::net::{Ipv4Addr, UdpSocket};
use std::ops::Range;

use tokio::net::TcpSocket;

use crate::{Error, Result};

const BLOCK: usize = 64;
/// Below the ports that Linux gives to outgoing connections, any of which could take a stopped node's place.
const BLOCKS: Range<usize> = 10_240 / BLOCK..32_768 / BLOCK;
const ATTEMPTS: usize = 200;

/// Keeps other devnets off a stretch of ports while it lives.
#[derive(Debug, Default)]
pub(crate) struct Reservation {
    _blocks: Vec<UdpSocket>,
}

/// The first of `count` free ports.
pub(crate) fn find(count: usize) -> Result<(u16, Reservation)> {
    let starts = BLOCKS.start..BLOCKS.end.saturating_sub(count.div_ceil(BLOCK));
    let attempt = |_| {
        let base =
            (!starts.is_empty()).then(|| tallyline_protocol::random::within(starts.clone()) * BLOCK)? as u16;
        let reservation = reserve(base, count)?;
        (base..).take(count).all(is_free).then_some((base, reservation))
    };
    (0..ATTEMPTS).find_map(attempt).ok_or(Error::NoPorts(count))
}

/// It does not listen. A child that another thread is starting holds a copy of each socket until it has loaded its program,
/// and a listening one would keep the node off the port.
fn is_free(port: u16) -> bool {
    let bind =
        |it: TcpSocket| it.set_reuseaddr(true).and_then(|()| it.bind((Ipv4Addr::LOCALHOST, port).into()));
    TcpSocket::new_v4().and_then(bind).is_ok()
}

/// Claims `count` ports from `base`, unless another devnet has some of them.
pub(crate) fn reserve(base: u16, count: usize) -> Option<Reservation> {
    let blocks = usize::from(base) / BLOCK..(usize::from(base) + count).div_ceil(BLOCK);
    let hold = |block: usize| UdpSocket::bind((Ipv4Addr::LOCALHOST, u16::try_from(block * BLOCK).ok()?)).ok();
    Some(Reservation { _blocks: blocks.map(hold).collect::<Option<_>>()? })
}
