//! Links against peers that break the rules, which takes the private TLS set-up to imitate.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Retry, SecretKey};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};

use crate::link::connect_as;
use crate::{Error, Listener, Receiver, VERSION, connect, tcp, tls};

const ANY_PORT: &str = "127.0.0.1:0";

/// A client that writes raw bytes, and the server's receiver of them.
async fn raw_client(max_frame: usize) -> (TlsStream<TcpStream>, Receiver) {
    let key = SecretKey::generate();
    let listener = Listener::bind(ANY_PORT.parse().unwrap(), &key, max_frame).await.unwrap();
    let address = listener.local_addr();
    let socket = TcpStream::connect(address).await.unwrap();
    let connector = TlsConnector::from(tls::client(Some(&key.public()), None, VERSION));
    let client = connector.connect(address.ip().into(), socket).await.unwrap();
    (client, listener.accept().await.split().0)
}

#[tokio::test]
async fn links_are_tls_1_3_with_aes_128_gcm() {
    let (client, _) = raw_client(1).await;
    let suite = client.get_ref().1.negotiated_cipher_suite().unwrap().suite();
    assert_eq!(suite, rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
}

#[tokio::test]
async fn a_frame_cut_anywhere_is_truncated() {
    let frame = [0, 0, 0, 3, 7, 7, 7];
    for cut in 1..frame.len() {
        let (mut client, mut receiver) = raw_client(16).await;
        client.write_all(&frame[..cut]).await.unwrap();
        drop(client);
        let error = receiver.frame().await.unwrap_err();
        assert!(matches!(error, Error::Truncated), "cut at {cut}: {error}");
        assert_eq!(error.retry(), Retry::Later);
    }
}

#[tokio::test]
async fn reading_can_be_cancelled_after_every_byte() {
    let (mut client, mut receiver) = raw_client(16).await;
    for byte in [0, 0, 0, 3, 1, 2] {
        client.write_all(&[byte]).await.unwrap();
        assert!(timeout(Duration::from_millis(10), receiver.frame()).await.is_err());
    }
    client.write_all(&[3, 0, 0, 0, 0]).await.unwrap();
    assert_eq!(receiver.frame().await.unwrap(), [1, 2, 3][..]);
    assert!(receiver.frame().await.unwrap().is_empty());
}

#[tokio::test]
async fn showing_the_pinned_key_without_holding_it_fails() {
    let (victim, impostor) = (SecretKey::generate(), SecretKey::generate());
    let mut config = (*tls::server(&impostor)).clone();
    let mut stolen = (*tls::certified(&victim)).clone();
    stolen.key = tls::certified(&impostor).key.clone();
    config.cert_resolver = Arc::new(rustls::server::AlwaysResolvesServerRawPublicKeys::new(stolen.into()));
    let listener = tcp::listen(ANY_PORT.parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let acceptor = TlsAcceptor::from(Arc::new(config));
    tokio::spawn(async move { acceptor.accept(listener.accept().await.unwrap().0).await });

    let error = connect(&address, &victim.public(), None, 16).await.unwrap_err();
    assert!(error.to_string().contains("BadSignature"), "{error}");
}

#[tokio::test]
async fn a_client_cannot_claim_a_key_that_it_does_not_hold() {
    let (server, victim, impostor) = (SecretKey::generate(), SecretKey::generate(), SecretKey::generate());
    let mut config = (*tls::client(Some(&server.public()), None, VERSION)).clone();
    let mut stolen = (*tls::certified(&victim)).clone();
    stolen.key = tls::certified(&impostor).key.clone();
    config.client_auth_cert_resolver =
        Arc::new(rustls::client::AlwaysResolvesClientRawPublicKeys::new(stolen.into()));
    let listener = tcp::listen(ANY_PORT.parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    let client = TlsConnector::from(Arc::new(config))
        .connect(address.ip().into(), TcpStream::connect(address).await.unwrap());
    let server = TlsAcceptor::from(tls::server(&server)).accept(listener.accept().await.unwrap().0);

    let error = tokio::join!(client, server).1.unwrap_err();
    assert!(error.to_string().contains("BadSignature"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_frame_may_take_any_time_while_it_keeps_coming() {
    let ((mut peer, stream), patience) = (tokio::io::duplex(64), Duration::from_secs(10));
    let mut receiver = Receiver::new(stream, 16);
    let trickle = async {
        for byte in [0, 0, 0, 3, 7, 7, 7, 0, 0] {
            tokio::time::sleep(patience * 9 / 10).await;
            peer.write_all(&[byte]).await.unwrap();
        }
    };
    let (frame, ()) = tokio::join!(receiver.frame_unless_silent(patience), trickle);
    assert_eq!(frame.unwrap()[..], [7, 7, 7]);
    assert!(matches!(receiver.frame_unless_silent(patience).await, Err(Error::TimedOut)));
}

fn assert_names_both(error: &Error, client: u32, server: u32) {
    let both = format!("client speaks link version {client} and the server link version {server}");
    assert!(error.to_string().contains(&both), "{error}");
    assert_eq!(error.retry(), Retry::No);
}

#[tokio::test]
async fn a_client_of_another_version_is_told_both_and_gets_no_link() {
    let (key, caller) = (SecretKey::generate(), SecretKey::generate());
    let listener = Listener::bind(ANY_PORT.parse().unwrap(), &key, 16).await.unwrap();
    let address = listener.local_addr().to_string();
    for version in [VERSION - 1, VERSION + 1] {
        let error = connect_as(version, &address, Some(&key.public()), None, 16).await.unwrap_err();
        assert_names_both(&error, version, VERSION);
    }
    let _same = connect(&address, &key.public(), Some(&caller), 16).await.unwrap();
    assert_eq!(listener.accept().await.peer(), Some(caller.public()));
}

#[tokio::test]
async fn a_server_without_alpn_is_of_version_1() {
    let key = SecretKey::generate();
    let mut config = (*tls::server(&key)).clone();
    config.alpn_protocols.clear();
    let (listener, acceptor) =
        (tcp::listen(ANY_PORT.parse().unwrap()).unwrap(), TlsAcceptor::from(Arc::new(config)));
    let (address, public) = (listener.local_addr().unwrap().to_string(), key.public());
    let call = async |version| {
        let accept = async { acceptor.accept(listener.accept().await.unwrap().0).await };
        tokio::join!(connect_as(version, &address, Some(&public), None, 16), accept).0
    };
    call(1).await.unwrap();
    assert_names_both(&call(2).await.unwrap_err(), 2, 1);
}

#[tokio::test]
async fn a_client_without_alpn_is_of_version_1() {
    let key = SecretKey::generate();
    let listener = Listener::bind(ANY_PORT.parse().unwrap(), &key, 16).await.unwrap();
    let mut config = (*tls::client(Some(&key.public()), None, VERSION)).clone();
    config.alpn_protocols.clear();
    let (address, connector) = (listener.local_addr(), TlsConnector::from(Arc::new(config)));
    let mut client =
        connector.connect(address.ip().into(), TcpStream::connect(address).await.unwrap()).await.unwrap();
    client.write_all(&[0, 0, 0, 1, 7]).await.unwrap();
    assert_names_both(&Receiver::new(client, 16).frame().await.unwrap_err(), 1, VERSION);
}

/// A listener whose queue is full drops attempts to connect, as a firewall does.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_host_is_reached_at_its_last_address_though_the_others_are_silent_or_refuse() {
    let port = || {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).map(|()| socket).unwrap()
    };
    let (silent, refusing, open) = (port().listen(0).unwrap(), port(), port().listen(8).unwrap());
    let [silent, refusing, open] =
        [silent.local_addr(), refusing.local_addr(), open.local_addr()].map(Result::unwrap);
    let _fills_the_queue = TcpStream::connect(silent).await.unwrap();
    let socket = crate::dial::race(vec![silent, refusing, silent, open]).await.unwrap();
    assert_eq!(socket.peer_addr().unwrap(), open);
    assert!(crate::dial::race(vec![silent, refusing]).await.is_err());
}

#[tokio::test]
async fn a_listener_on_every_address_takes_ipv4_too() {
    let listener = crate::tcp::listen("[::]:0".parse().unwrap()).unwrap();
    assert!(crate::is_in_reach(&format!("127.0.0.1:{}", listener.local_addr().unwrap().port())).await);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_client_that_has_hung_up_costs_no_handshake() {
    use tokio::io::AsyncReadExt;

    let key = SecretKey::generate();
    let listener = Listener::bind(ANY_PORT.parse().unwrap(), &key, 1).await.unwrap();
    let (address, config) = (listener.local_addr(), tls::client(Some(&key.public()), None, VERSION));
    let (mut hello, mut answer) = (Vec::new(), Vec::new());
    rustls::ClientConnection::new(config, address.ip().into()).unwrap().write_tls(&mut hello).unwrap();
    let mut socket = TcpStream::connect(address).await.unwrap();
    // The hello and the end of the connection arrive together.
    socket2::SockRef::from(&socket).set_tcp_cork(true).unwrap();
    socket.write_all(&hello).await.unwrap();
    socket.shutdown().await.unwrap();
    let _reset = socket.read_to_end(&mut answer).await;
    assert_eq!(answer.len(), 0);
}

#[tokio::test]
async fn a_gate_refuses_the_calls_that_get_no_turn_and_gives_new_ones_theirs_first() {
    const CALLS: usize = 200;
    let (key, port) = (SecretKey::generate().public(), tcp::listen(ANY_PORT.parse().unwrap()).unwrap());
    let (address, gate) =
        (port.local_addr().unwrap(), crate::Gate::with_room_for(1000, port, || ()).unwrap());
    let (reached, has_called) = tokio::sync::oneshot::channel();
    let oldest = tokio::spawn(async move {
        crate::connect_telling(&address.to_string(), &key, 16, crate::Call::Returning, || {
            _ = reached.send(())
        })
        .await
    });
    has_called.await.unwrap();
    let (mut marked, mut refusals) = (Vec::new(), tokio::task::JoinSet::new());
    for number in 0..CALLS {
        let mut socket = TcpStream::connect(address).await.unwrap();
        let name = if number % 2 == 0 { crate::version::RETURNING } else { b"new" };
        socket.write_all(&[&[22, 3, 1, 0, name.len() as u8], name].concat()).await.unwrap();
        marked.extend((number % 2 == 0).then(|| socket.local_addr().unwrap()));
        refusals.spawn(async move { tokio::io::AsyncReadExt::read_u8(&mut socket).await.unwrap() });
    }
    assert!(matches!(oldest.await.unwrap(), Err(Error::Busy)));
    for _ in 0..CALLS - 64 {
        assert_eq!(refusals.join_next().await.unwrap().unwrap(), 21);
    }
    let (mut turns, mut served) = (gate.turns(), Vec::new());
    for _ in 0..64 {
        served.push(turns.next().await.unwrap());
    }
    let returning = |calls: &[(TcpStream, _)]| calls.iter().filter(|it| marked.contains(&it.1)).count();
    assert!(returning(&served[..32]) < returning(&served[32..]));
}
