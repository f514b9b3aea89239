//! Links whose path loses packets for a while. A listener whose queue is full drops attempts to connect, as such a path does.

#![cfg(target_os = "linux")]

use std::time::Duration;

use tallyline_link::{Link, Listener, connect};
use tallyline_protocol::SecretKey;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::timeout;

const DEADLINE: Duration = Duration::from_secs(60);
/// Several times as long as it takes a link to notice a silence.
const A_WHILE: Duration = Duration::from_secs(2);

/// A client's link, the server's end of it, and the socket that the client dialled. That has room for one waiting connection.
async fn link_through_a_door() -> (Link, Link, TcpListener) {
    let (key, any_port) = (SecretKey::generate(), "127.0.0.1:0".parse().unwrap());
    let (server, door) = (Listener::bind(any_port, &key, 64).await.unwrap(), TcpSocket::new_v4().unwrap());
    door.bind(any_port).unwrap();
    let door = door.listen(0).unwrap();
    let (address, public) = (door.local_addr().unwrap().to_string(), key.public());
    let let_in = async {
        let mut outside = door.accept().await.unwrap().0;
        let mut inside = TcpStream::connect(server.local_addr()).await.unwrap();
        tokio::spawn(async move { tokio::io::copy_bidirectional(&mut outside, &mut inside).await });
        server.accept().await
    };
    let (client, server) = tokio::join!(connect(&address, &public, None, 64), let_in);
    (client.unwrap(), server, door)
}

async fn cut(door: &TcpListener) -> TcpStream {
    TcpStream::connect(door.local_addr().unwrap()).await.unwrap()
}

async fn mend(door: &TcpListener) -> ! {
    loop {
        door.accept().await.unwrap();
    }
}

#[tokio::test]
async fn a_link_that_stays_silent_after_its_path_is_mended_is_given_up() {
    let (client, _server, door) = link_through_a_door().await;
    let (mut stranded, (_receiver, mut sender)) = (Box::pin(client.stranded()), client.split());
    let _cut = cut(&door).await;
    sender.send(&1u8).await.unwrap();
    assert!(timeout(2 * A_WHILE, &mut stranded).await.is_err(), "a new link would not help yet");
    tokio::select! {
        ended = timeout(DEADLINE, stranded) => drop(ended.unwrap()),
        _ = mend(&door) => {}
    }
}

#[tokio::test]
async fn a_slow_peer_keeps_its_link_and_is_not_called_again_and_again() {
    let (client, _server, door) = link_through_a_door().await;
    let (stranded, (_receiver, mut sender)) = (client.stranded(), client.split());
    sender.send(&1u8).await.unwrap();
    tokio::select! {
        _ = stranded => panic!("the link was given up"),
        () = async {
            timeout(DEADLINE, door.accept()).await.unwrap().unwrap();
            // A stall of this test may make the one call two.
            let two_more = async { (door.accept().await, door.accept().await) };
            assert!(timeout(2 * A_WHILE, two_more).await.is_err());
        } => {}
    }
}

#[tokio::test]
async fn a_link_that_comes_back_by_itself_is_kept() {
    let (client, server, door) = link_through_a_door().await;
    let (stranded, (mut receiver, mut sender)) = (client.stranded(), client.split());
    let ((_requests, mut answers), _cut) = (server.split(), cut(&door).await);
    sender.send(&1u8).await.unwrap();
    tokio::select! {
        _ = stranded => panic!("the link was given up"),
        () = async {
            tokio::time::sleep(A_WHILE).await;
            answers.send(&2u8).await.unwrap();
            receiver.frame().await.unwrap();
            _ = timeout(A_WHILE, mend(&door)).await;
        } => {}
    }
}

/// A reader sends nothing on the link that carries a log, and sometimes stops reading it.
#[tokio::test]
async fn a_link_that_only_listens_is_given_up_too_but_not_while_it_is_left_unread() {
    let (client, _server, door) = link_through_a_door().await;
    let (mut stranded, (receiver, _sender)) = (Box::pin(client.stranded()), client.split());
    tokio::select! {
        _ = &mut stranded => panic!("the link was given up"),
        called = timeout(A_WHILE, door.accept()) => assert!(called.is_err()),
    }
    let _cut = cut(&door).await;
    receiver.set_listening(true);
    assert!(timeout(2 * A_WHILE, &mut stranded).await.is_err(), "a new link would not help yet");
    tokio::select! {
        ended = timeout(DEADLINE, stranded) => drop(ended.unwrap()),
        _ = mend(&door) => {}
    }
}

#[tokio::test]
async fn a_link_to_a_machine_that_stays_out_of_reach_is_given_up_even_if_it_was_only_slow_at_first() {
    let (client, _server, door) = link_through_a_door().await;
    let (stranded, (_receiver, mut sender)) = (client.stranded(), client.split());
    sender.send(&1u8).await.unwrap();
    let slow_then_gone = async {
        door.accept().await.unwrap();
        cut(&door).await
    };
    tokio::join!(timeout(DEADLINE, stranded), slow_then_gone).0.unwrap();
}

#[tokio::test]
async fn a_link_that_a_firewall_has_forgotten_ends_though_new_connections_get_through() {
    let (key, any_port) = (SecretKey::generate(), "127.0.0.1:0".parse().unwrap());
    let server = Listener::bind(any_port, &key, 64).await.unwrap();
    let firewall = TcpListener::bind(any_port).await.unwrap();
    let (address, public) = (firewall.local_addr().unwrap().to_string(), key.public());
    let mut dialling = Box::pin(connect(&address, &public, None, 64));
    let mut outside = tokio::select! {
        _ = &mut dialling => panic!("nobody has answered"),
        accepted = firewall.accept() => accepted.unwrap().0,
    };
    let mut inside = TcpStream::connect(server.local_addr()).await.unwrap();
    let client = tokio::select! {
        client = dialling => client.unwrap(),
        _ = tokio::io::copy_bidirectional(&mut outside, &mut inside) => panic!("the link has ended"),
    };
    // The one instruction of this filter drops every packet.
    socket2::SockRef::from(&outside).attach_filter(&[socket2::SockFilter::new(0x06, 0, 0, 0)]).unwrap();
    let (stranded, (mut receiver, mut sender)) = (client.stranded(), client.split());
    sender.send(&1u8).await.unwrap();
    tokio::select! {
        _ = stranded => {}
        ended = timeout(DEADLINE, receiver.frame()) => assert!(ended.expect("the link was kept").is_err()),
        _ = mend(&firewall) => {}
    }
}
