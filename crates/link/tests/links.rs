//! Links over real sockets.

use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use tallyline_link::{
    AccessList, Backoff, Error, Link, Listener, PushError, SharedRate, Slots, connect, outbox,
};
use tallyline_protocol::{Retry, SecretKey};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const MAX_FRAME: usize = 32 << 20;

async fn listen(key: &SecretKey) -> (Listener, String) {
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), key, MAX_FRAME).await.unwrap();
    let address = listener.local_addr().to_string();
    (listener, address)
}

/// The client's end and the server's.
async fn pair(identity: Option<&SecretKey>) -> (Link, Link) {
    let key = SecretKey::generate();
    let (listener, address) = listen(&key).await;
    let client = connect(&address, &key.public(), identity, MAX_FRAME).await.unwrap();
    assert_eq!(client.peer(), Some(key.public()));
    (client, listener.accept().await)
}

fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|at| ((at ^ bytes) % 251) as u8).collect()
}

#[tokio::test]
async fn a_server_learns_who_called_if_they_say() {
    let caller = SecretKey::generate();
    assert_eq!(pair(Some(&caller)).await.1.peer(), Some(caller.public()));
    assert_eq!(pair(None).await.1.peer(), None);
}

#[tokio::test]
async fn another_key_than_the_pinned_one_is_refused() {
    let (_listener, address) = listen(&SecretKey::generate()).await;
    let error = connect(&address, &SecretKey::generate().public(), None, MAX_FRAME).await.unwrap_err();
    assert!(matches!(error, Error::WrongKey), "{error}");
    assert_eq!(error.retry(), Retry::No);
}

#[tokio::test]
async fn frames_of_every_size_arrive_whole_and_in_order() {
    let sizes = [0, 1, 11_000, 65_531, 65_532, 65_536, 65_537, 3, MAX_FRAME, 0, 5];
    let (client, server) = pair(None).await;
    let (mut sender, mut receiver) = (client.split().1, server.split().0);
    tokio::spawn(async move {
        for size in sizes {
            sender.feed(&pattern(size)).await.unwrap();
        }
        sender.close().await.unwrap();
    });
    for size in sizes {
        assert!(receiver.frame().await.unwrap() == pattern(size), "the frame of {size} bytes differs");
    }
    assert!(matches!(receiver.frame().await, Err(Error::Closed)));
}

#[tokio::test]
async fn malformed_and_oversized_frames_are_errors_that_no_retry_mends() {
    let (client, server) = pair(None).await;
    let (mut sender, mut receiver) = (client.split().1, server.split().0);
    receiver.set_max_frame(8);
    sender.send(&(7u32, "seven")).await.unwrap();
    sender.feed(&[0xff; 8]).await.unwrap();
    sender.send(&[0u8; 9]).await.unwrap();

    assert_eq!(receiver.next::<(u32, String)>().await.unwrap(), (7, "seven".to_owned()));
    let malformed = receiver.next::<(u32, String)>().await.unwrap_err();
    assert!(matches!(malformed, Error::Malformed(_)) && malformed.retry() == Retry::No);
    let oversized = receiver.frame().await.unwrap_err();
    assert!(
        matches!(oversized, Error::Oversized { bytes: 9, max_bytes: 8 }) && oversized.retry() == Retry::No
    );
}

#[tokio::test]
async fn a_cancelled_write_is_never_followed_by_another_frame() {
    let (client, _never_reads) = pair(None).await;
    let mut sender = client.split().1;
    let frame = vec![0; 2 * MAX_FRAME];
    assert!(timeout(Duration::from_millis(50), sender.feed(&frame)).await.is_err());
    assert!(matches!(sender.send(&1u8).await, Err(Error::Truncated)));
}

#[tokio::test]
async fn silent_and_garbled_clients_keep_nobody_out() {
    let key = SecretKey::generate();
    let (listener, address) = listen(&key).await;
    let mut silent = Vec::new();
    for _ in 0..20 {
        silent.push(TcpStream::connect(&address).await.unwrap());
    }
    TcpStream::connect(&address).await.unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();

    let caller = SecretKey::generate();
    let _client = connect(&address, &key.public(), Some(&caller), MAX_FRAME).await.unwrap();
    assert_eq!(listener.accept().await.peer(), Some(caller.public()));
    let hung_up = timeout(Duration::from_secs(60), silent[0].read(&mut [0])).await;
    assert_eq!(hung_up.expect("a silent client is dropped").unwrap_or(0), 0);
}

/// A witness's runtime stands still during each fsync.
#[test]
fn a_handshake_does_not_wait_for_the_runtime_that_will_use_the_link() {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (key, server, client) = (SecretKey::generate(), runtime(), runtime());
    let (listener, address) = server.block_on(listen(&key));
    let _sender = client.block_on(async {
        let mut sender = connect(&address, &key.public(), None, MAX_FRAME).await.unwrap().split().1;
        sender.send(&7u8).await.unwrap();
        sender
    });
    let heard = server.block_on(async { listener.accept().await.split().0.next::<u8>().await });
    assert_eq!(heard.unwrap(), 7);
}

#[tokio::test]
async fn a_restarted_server_gets_its_port_back_at_once() {
    let key = SecretKey::generate();
    let (listener, address) = listen(&key).await;
    let _client = connect(&address, &key.public(), None, MAX_FRAME).await.unwrap();
    drop(listener.accept().await);
    drop(listener);
    Listener::bind(address.parse().unwrap(), &key, MAX_FRAME).await.unwrap();
}

#[tokio::test]
async fn an_outbox_is_bounded_in_bytes_and_drains_in_order() {
    let (outbox, drain) = outbox(10);
    outbox.try_push(Bytes::from(pattern(6))).unwrap();
    assert_eq!(outbox.try_push(Bytes::from(pattern(5))), Err(PushError::Full));
    outbox.try_push(Bytes::from(pattern(4))).unwrap();
    assert_eq!(outbox.queued_bytes(), 10);

    let (client, server) = pair(None).await;
    let draining = tokio::spawn(drain.run(client.split().1));
    outbox.push(Bytes::from(pattern(100))).await.unwrap();
    let mut receiver = server.split().0;
    for size in [6, 4, 100] {
        assert_eq!(receiver.frame().await.unwrap(), pattern(size));
    }
    drop(outbox);
    draining.await.unwrap().unwrap();
}

#[tokio::test]
async fn a_waiting_push_ends_with_the_drain() {
    let (outbox, drain) = outbox(1);
    outbox.try_push(Bytes::from_static(b"a")).unwrap();
    let (pushed, ()) = tokio::join!(outbox.push(Bytes::from_static(b"b")), async { drop(drain) });
    assert_eq!(pushed, Err(PushError::Closed));
    assert_eq!(outbox.try_push(Bytes::new()), Err(PushError::Closed));
}

#[test]
fn one_address_cannot_take_every_slot() {
    let slots = Slots::idle_after(4, Duration::MAX);
    let address = |host: u8| IpAddr::from([192, 0, 2, host]);
    let mut held = vec![slots.take(address(1)).unwrap()];
    assert!(slots.take(address(1)).is_none());
    held.extend((2..=4).map(|host| slots.take(address(host)).unwrap()));
    assert!(slots.take(address(5)).is_none());
    held.clear();
    assert!(slots.take(address(1)).is_some());
}

#[tokio::test]
async fn a_full_room_makes_way_for_an_address_with_fewer_slots() {
    let slots = Slots::idle_after(8, Duration::MAX);
    let address = |network: u16, host: u16| IpAddr::from([0x2001, 0xdb8, 0, network, 0, 0, 0, host]);
    let crowd: Vec<_> = (0..8).map(|host| slots.take(address(host / 2, host)).unwrap()).collect();
    assert!(slots.take(address(0, 99)).is_none(), "a /64 is one address");
    tokio::time::sleep(Duration::from_millis(1)).await;
    crowd.iter().step_by(2).for_each(|slot| slot.touch());

    let _newcomers: Vec<_> = (4..8).map(|network| slots.take(address(network, 1)).unwrap()).collect();
    for (number, slot) in crowd.iter().enumerate() {
        assert_eq!(timeout(Duration::ZERO, slot.lost()).await.is_ok(), number % 2 == 1, "slot {number}");
    }
    assert!(slots.take(address(8, 1)).is_none(), "equals that are not idle keep their slots");
}

#[tokio::test]
async fn a_block_of_addresses_counts_as_one_against_everybody_outside_it() {
    let blocks = [
        ("198.51.100.#", ["198.51.101.1", "198.52.0.1", "2001:db8::1"]),
        ("198.51.#.1", ["198.50.0.1", "203.0.113.1", "::ffff:192.0.2.1"]),
        ("198.#.0.1", ["199.0.0.1", "203.0.113.1", "::1"]),
        ("2001:db8:0:#::1", ["2001:db8:0:ff00::1", "2001:db8:1::1", "192.0.2.1"]),
        ("2001:db8:#::1", ["2001:db9::1", "2a00::1", "192.0.2.1"]),
    ];
    for (block, outsiders) in blocks {
        let slots = Slots::idle_after(64, Duration::MAX);
        let take = |address: &str| slots.take(address.parse().unwrap());
        let flood = |hosts: std::ops::Range<u8>| -> Vec<_> {
            hosts.filter_map(|host| take(&block.replace('#', &host.to_string()))).collect()
        };
        let crowd = flood(0..64);
        assert_eq!(crowd.len(), 64);
        let honest = outsiders.map(|address| [(); 3].map(|()| take(address).expect(block)));
        let _more = flood(64..99);
        for slot in honest.iter().flatten() {
            assert!(timeout(Duration::ZERO, slot.lost()).await.is_err(), "{block} took a slot back");
        }
    }
}

#[test]
fn wallets_that_each_have_an_address_take_the_place_of_the_idle_ones() {
    let idle = Duration::from_secs(1);
    let slots = Slots::idle_after(1000, idle);
    let take = |wallet: u32| slots.take(IpAddr::from((0xc000_0000 + wallet).to_be_bytes()));
    let earlier: Vec<_> = (0..1000).map(|wallet| take(wallet).unwrap()).collect();
    std::thread::sleep(idle);
    earlier[0].touch();
    let later: Vec<_> = (1000..2000).filter_map(take).collect();
    assert!(later.len() >= 999, "only {} were let in", later.len());
}

#[tokio::test]
async fn strangers_cannot_keep_a_listed_key_out_and_are_told_when_there_is_no_room() {
    let (key, listed) = (SecretKey::generate(), SecretKey::generate());
    let access_list = AccessList { listed: vec![listed.public()], strangers: 0 };
    let listener = Listener::bind_for(access_list, "127.0.0.1:0".parse().unwrap(), &key, 16).await.unwrap();
    let address = listener.local_addr().to_string();
    let call = async |caller| connect(&address, &key.public(), caller, 16).await.unwrap();
    let error = call(None).await.split().0.frame().await.unwrap_err();
    assert!(error.to_string().contains("no slot") && error.retry() == Retry::Later, "{error}");

    let mut links = Vec::new();
    for _ in 0..20 {
        links.push((call(Some(&listed)).await, listener.accept().await));
    }
    assert!(matches!(links[0].1.evicted().await, Error::NoSlot), "one key's links are bounded too");
    assert!(timeout(Duration::ZERO, links[19].1.evicted()).await.is_err());
}

#[tokio::test]
async fn links_that_share_a_toll_share_its_rate() {
    let (rate, began) = (SharedRate::new(1000), std::time::Instant::now());
    let mut links = tokio::task::JoinSet::new();
    // Each sends so little that it would never pause on its own account.
    for rate in std::iter::repeat_n(rate, 100) {
        links.spawn(async move { rate.spend(5).await });
    }
    links.join_all().await;
    assert!(began.elapsed() >= Duration::from_millis(400));
}

#[test]
fn backoff_grows_within_its_bounds_and_resets() {
    let mut backoff = Backoff::new();
    let waits_ms: Vec<_> = (0..50).map(|_| backoff.next_delay().as_millis()).collect();
    assert!(waits_ms.iter().all(|wait| (20..=500).contains(wait)) && waits_ms[49] >= 250, "{waits_ms:?}");
    backoff.reset();
    assert!(backoff.next_delay().as_millis() <= 40);
}

#[tokio::test]
async fn a_peer_that_does_not_read_for_a_long_time_keeps_its_link() {
    let (client, server) = pair(None).await;
    let exchange = async |link: Link| {
        let (mut receiver, mut sender) = link.split();
        let write = async { sender.feed(&pattern(MAX_FRAME)).await.and(sender.flush().await) };
        let read = async {
            tokio::time::sleep(Duration::from_secs(9)).await;
            receiver.frame().await
        };
        assert_eq!(tokio::try_join!(write, read).unwrap().1.len(), MAX_FRAME);
    };
    tokio::join!(exchange(client), exchange(server));
}

#[tokio::test]
async fn a_slot_in_use_gives_way_only_to_a_network_with_fewer() {
    let idle = Duration::from_millis(1);
    let slots = Slots::idle_after(16, idle);
    let take =
        |network: u8, host: u8| slots.take(IpAddr::from([network, 0, 2, host])).map(std::sync::Arc::new);
    let held: Vec<_> = (0..16).map(|host| take(192, host).unwrap()).collect();
    let mut uses: Vec<_> = held.iter().map(|slot| slot.in_use()).collect();
    tokio::time::sleep(2 * idle).await;
    assert!(take(192, 99).is_none());

    uses.remove(9);
    tokio::time::sleep(2 * idle).await;
    uses.push(take(192, 99).expect("the one idle slot is found").in_use());
    for (host, slot) in held.iter().enumerate() {
        assert_eq!(timeout(Duration::ZERO, slot.lost()).await.is_ok(), host == 9, "slot {host}");
    }
    assert!(take(198, 1).is_some());
}

#[tokio::test]
async fn a_client_that_waits_for_an_answer_keeps_its_link_in_a_full_room() {
    let (key, access_list) = (SecretKey::generate(), AccessList { listed: Vec::new(), strangers: 1 });
    let listener = Listener::bind_for(access_list, "127.0.0.1:0".parse().unwrap(), &key, 16).await.unwrap();
    let address = listener.local_addr().to_string();
    let call_after_a_silence = async || {
        tokio::time::sleep(Duration::from_millis(400)).await;
        connect(&address, &key.public(), None, 16).await.unwrap()
    };
    let (_first, served) = (call_after_a_silence().await, listener.accept().await);
    let awaited = served.awaited();
    awaited.add(2);
    awaited.remove(1);
    let mut second = call_after_a_silence().await.split().0;
    tokio::select! {
        farewell = second.frame() => assert!(farewell.unwrap_err().to_string().contains("no slot")),
        _ = served.evicted() => panic!("it lost its link"),
    }
    awaited.remove(1);
    let _third = call_after_a_silence().await;
    assert!(matches!(served.evicted().await, Error::NoSlot));
}
