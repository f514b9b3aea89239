//! Bytes in place of either side of a TLS handshake never make a link.
#![no_main]

use std::sync::LazyLock;

use tallyline_fuzz::nodes::RUNTIME;
use tallyline_link::{Listener, connect};
use tallyline_protocol::SecretKey;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

static KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed([1; 32]));
static PORTS: LazyLock<(Listener, TcpListener)> = LazyLock::new(|| {
    let any = "127.0.0.1:0".parse().unwrap();
    RUNTIME.block_on(async {
        (Listener::bind(any, &KEY, 1).await.unwrap(), TcpListener::bind(any).await.unwrap())
    })
});

/// Says its piece, and waits for the other side to hang up.
async fn recite(mut socket: TcpStream, bytes: &[u8]) -> std::io::Result<u64> {
    socket.set_zero_linger()?;
    socket.write_all(bytes).await?;
    socket.shutdown().await?;
    tokio::io::copy(&mut socket, &mut tokio::io::sink()).await
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (listener, impostor) = &*PORTS;
    RUNTIME.block_on(async {
        let socket = TcpStream::connect(listener.local_addr()).await.unwrap();
        tokio::select! {
            link = listener.accept() => panic!("{link:?}"),
            _ = recite(socket, bytes) => {}
        }
        let (address, key) = (impostor.local_addr().unwrap().to_string(), KEY.public());
        let answer = async { recite(impostor.accept().await?.0, bytes).await };
        assert!(tokio::join!(connect(&address, &key, None, 1), answer).0.is_err());
    });
});
