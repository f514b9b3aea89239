//! What a process does only once must not fall within a handshake's deadline. So this test has a process to itself.

#![cfg(target_os = "linux")]

use tallyline_link::connect;
use tallyline_protocol::SecretKey;
use tokio::net::TcpListener;

/// This thread's work so far, in hundredths of a second of CPU. Waiting for a busy machine adds nothing to it.
fn work() -> u64 {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let after_name = stat.rsplit_once(") ").unwrap().1;
    after_name.split(' ').skip(11).take(2).map(|ticks| ticks.parse::<u64>().unwrap()).sum()
}

#[tokio::test]
async fn a_client_has_seeded_its_randomness_before_it_dials() {
    let (key, server) = (SecretKey::generate().public(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (address, at_first) = (server.local_addr().unwrap().to_string(), work());
    connect("no port", &key, None, 64).await.unwrap_err();
    let before_dialling = work();
    let (link, ()) = tokio::join!(connect(&address, &key, None, 64), async { drop(server.accept().await) });
    link.unwrap_err();
    let (set_up, greeting) = (before_dialling - at_first, work() - before_dialling);
    assert!(greeting <= set_up.max(2), "the set-up took {set_up}, and the greeting {greeting}");
}
