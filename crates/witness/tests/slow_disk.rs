//! A witness whose disk is so slow that a request is always waiting.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tallyline_chain::{FromWitness, MAX_FRAME_BYTES, ToWitness};
use tallyline_protocol::sample::{self, Sample};
use tallyline_service::http::HttpConfig;
use tallyline_service::{NodeKeys, Shutdown};
use tallyline_store::{FaultyDisk, RealDisk};
use tallyline_witness::{Config, create_log, run_on};

#[test]
fn it_answers_probes_between_syncs() {
    let (folder, sample, keys) = (tempfile::tempdir().unwrap(), Sample::new(1, 6), NodeKeys::generate());
    // No other test uses this address, so the ports stay free.
    let [listen, http] =
        [(); 2].map(|()| TcpListener::bind("127.0.99.1:0").unwrap()).map(|it| it.local_addr().unwrap());
    let config = Config {
        network: folder.path().join("network.toml"),
        keys: folder.path().join("keys"),
        data: folder.path().join("data"),
        listen,
        validator: sample.validators[0].public(),
        reserve_mib: 0,
        segment_kib: 1024,
        http: HttpConfig::new(http),
    };
    std::fs::write(&config.network, sample.network.to_toml()).unwrap();
    keys.save(&config.keys).unwrap();
    create_log(&config).unwrap();

    static IS_SLOW: AtomicBool = AtomicBool::new(false);
    let (syncing, syncs) = mpsc::sync_channel(0);
    let wait = move || _ = IS_SLOW.load(Ordering::SeqCst).then(|| syncing.send(()));
    let disk = Arc::new(FaultyDisk::over(RealDisk::open(&config.data).unwrap(), wait).unwrap());
    let runtime = || tokio::runtime::Runtime::new().unwrap();
    std::thread::spawn(move || runtime().block_on(run_on(config, disk, Shutdown::new())));

    let validator = runtime();
    let _link = validator.block_on(async {
        let own = sample::key(1, "validator-link", 0);
        let (mut replies, mut sender) = loop {
            match tallyline_link::connect(
                &listen.to_string(),
                &keys.link.public(),
                Some(&own),
                MAX_FRAME_BYTES,
            )
            .await
            {
                Ok(link) => break link.split(),
                Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        };
        let hello = ToWitness::Hello { network: sample.network.id(), next: tallyline_protocol::Sequence(1) };
        sender.send(&hello).await.unwrap();
        assert!(matches!(replies.next().await.unwrap(), FromWitness::Holds { .. }));
        IS_SLOW.store(true, Ordering::SeqCst);
        for term in 1..200 {
            sender.send(&ToWitness::Agree(term)).await.unwrap();
        }
        (replies, sender)
    });

    syncs.recv().unwrap();
    let mut probe = TcpStream::connect(http).unwrap();
    probe.write_all(b"GET /ready HTTP/1.1\r\nHost: witness\r\n\r\n").unwrap();
    probe.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    let waited = syncs.iter().take(15).take_while(|()| probe.read(&mut [0]).is_err()).count();
    assert!(waited < 15, "there was no answer in {waited} syncs");
}
