//! A stretch of bad network in front of a validator.
//!
//! A cut closes nothing and refuses nothing: bytes just stop, as they do in a partition, and each side has to find
//! that out for itself. A delay is added to what the validator sends, without limiting how much it can send.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::schedule::Schedule;

const READ_BYTES: usize = 64 << 10;
/// How many reads can be on the way at once.
const IN_TRANSIT: usize = 4096;
const POLL: Duration = Duration::from_millis(10);

/// Carries every connection that `listener` accepts to `validator`.
pub async fn serve(listener: TcpListener, validator: SocketAddr, schedule: Arc<Schedule>) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(carry(client, validator, schedule.clone()))),
            Err(_) => sleep(POLL).await,
        }
    }
}

async fn carry(client: TcpStream, validator: SocketAddr, schedule: Arc<Schedule>) -> io::Result<()> {
    healed(&schedule).await;
    let validator = TcpStream::connect(validator).await?;
    client.set_nodelay(true)?;
    validator.set_nodelay(true)?;
    let ((from_client, to_client), (from_validator, to_validator)) =
        (client.into_split(), validator.into_split());
    tokio::select! {
        ended = pipe(from_client, to_validator, &schedule, false) => ended,
        ended = pipe(from_validator, to_client, &schedule, true) => ended,
    }
}

async fn pipe(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    schedule: &Schedule,
    delays: bool,
) -> io::Result<()> {
    let (departures, mut arrivals) = mpsc::channel::<(Option<Instant>, Bytes)>(IN_TRANSIT);
    let read = async move {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(READ_BYTES);
            let read = from.read_buf(&mut buffer).await;
            healed(schedule).await;
            let delay = Some(schedule.now().delay).filter(|delay| delays && !delay.is_zero());
            let arrival = (delay.map(|delay| Instant::now() + delay), Bytes::copy_from_slice(&buffer));
            buffer.clear();
            if !matches!(read, Ok(1..)) || departures.send(arrival).await.is_err() {
                return Ok(());
            }
        }
    };
    let write = async {
        while let Some((arrives_at, bytes)) = arrivals.recv().await {
            if let Some(arrives_at) = arrives_at {
                sleep_until(arrives_at).await;
            }
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(read, write).map(drop)
}

async fn healed(schedule: &Schedule) {
    while schedule.now().cut {
        sleep(POLL).await;
    }
}
