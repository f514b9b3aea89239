//! The socket options that every Tallyline connection uses, HTTP included.

use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::io::Errno;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket};

const BACKLOG: u32 = 4096;
const UNSENT_BYTES: u32 = 128 << 10;

/// How long to stop accepting after an error such as running out of descriptors, which would otherwise spin.
pub const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// Listens on `address`, even while a killed predecessor's connections linger there.
///
/// `[::]` is every address of both families, whatever the system's default. On a machine without IPv6 that is every one of IPv4.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = match if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() } {
        Err(error)
            if Errno::from_io_error(&error) == Some(Errno::AFNOSUPPORT)
                && address.ip() == Ipv6Addr::UNSPECIFIED =>
        {
            return listen((Ipv4Addr::UNSPECIFIED, address.port()).into());
        }
        socket => socket?,
    };
    if address.is_ipv6() {
        SockRef::from(&socket).set_only_v6(false)?;
    }
    socket.set_reuseaddr(true)?;
    socket
        .bind(address)
        .and_then(|()| socket.listen(BACKLOG))
        .map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

/// Keeps the kernel from holding megabytes for a peer that does not read, or that sends more than is read.
///
/// Bytes on their way to the peer are not limited. The peer can send about `window_bytes` in a round trip.
pub fn hold_little(stream: &impl AsFd, window_bytes: usize) -> io::Result<()> {
    let socket = SockRef::from(stream);
    #[cfg(target_os = "linux")]
    socket.set_tcp_notsent_lowat(UNSENT_BYTES)?;
    socket.set_recv_buffer_size(window_bytes)
}

/// Sends without delay, and fails an idle connection once the peer's machine has been silent for `patience`.
///
/// That leaves out a connection with unacknowledged bytes. For those a client uses [`crate::Link::stranded`] or a limit on
/// silence, and a server leaves such a connection to the kernel or to its [`crate::Slots`].
pub fn tune(stream: &impl AsFd, patience: Duration) -> io::Result<()> {
    let socket = SockRef::from(stream);
    socket.set_tcp_nodelay(true)?;
    let probe = (patience / 4).max(Duration::from_secs(1));
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(probe * 2).with_interval(probe).with_retries(3))
}

/// Fails a connection whose peer has taken no waiting byte for `patience`, even if it is alive and only not reading.
pub(crate) fn fail_unless_taken(stream: &impl AsFd, patience: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_user_timeout(Some(patience))?;
    Ok(())
}

/// Whether all that the peer has sent has been read, and it will send no more. The socket must not block.
pub(crate) fn has_hung_up(stream: &impl AsFd) -> bool {
    SockRef::from(stream).peek(&mut [MaybeUninit::uninit()]).is_ok_and(|bytes| bytes == 0)
}
