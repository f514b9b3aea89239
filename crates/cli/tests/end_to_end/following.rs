//! `tallyline follow` against real validators.

use tallyline_devnet::{Plan, Role};
use tallyline_protocol::Network;
use tallyline_protocol::sample::Sample;

use crate::program::{Background, command, eventually, finish};
use crate::rig::Rig;

#[test]
fn a_payee_sees_only_its_own_payments_and_keeps_following_through_restarts() {
    let mut rig = Rig::whole();
    let bob = rig.devnet.customers().unwrap()[1].account;
    let line = format!("follow --network network.toml --json --from now --payee {bob}");
    let mut payee = Background::start(rig.devnet.dir(), &line);
    let mut events = payee.events();
    events.find(|event| event["event"] == "horizon").unwrap();

    let validators = 0..rig.devnet.network().quorum().validators();
    rig.kill(Role::Validator, validators.clone());
    rig.restart(Role::Validator, validators);
    rig.wait_ready();
    rig.run("pay --dir . --from bob --to alice --amount 1").expect(0);
    rig.run("pay --dir . --from alice --to bob --amount 100 --receipt paid").expect(0);
    let receipt = rig.run("verify --network network.toml paid --json").json();

    let mut payments = events.filter(|event| event["id"].is_string());
    for name in ["pending", "confirmed"] {
        let event = payments.next().unwrap();
        assert_eq!((&event["event"], &event["id"]), (&name.into(), &receipt["id"]));
        assert!(event["historical"].is_null());
    }

    let mut late = Background::start(rig.devnet.dir(), "follow --network network.toml --json --summary");
    // The two payments, and the banks' own.
    let all = rig.run("audit --network network.toml --json").json()["confirmed"].as_u64().unwrap();
    let mut confirmed = 0;
    late.events().find(|event| {
        confirmed += event["confirmed"].as_u64().unwrap_or(0);
        confirmed >= all
    });
    assert_eq!(confirmed, all);
    rig.assert_audit(2);
}

#[test]
fn with_a_file_from_before_the_network_was_closed_an_auditor_goes_on_and_a_stranger_is_told_why_it_cannot() {
    let rig = Rig::start(&Plan { closed: true, banks: 0, key_only_banks: 2, ..Plan::default() });
    let (dir, closed) = (rig.devnet.dir(), std::fs::read_to_string(rig.devnet.network_file()).unwrap());
    assert!(closed.contains("closed = true"));
    std::fs::write(dir.join("open.toml"), closed.replace("closed = true", "")).unwrap();
    rig.stamp_at(0..6, rig.payment(0, 1));

    assert_eq!(rig.run("audit --network open.toml --json").json()["confirmed"], 1);
    let mut auditor = Background::start(dir, "follow --network open.toml --json");
    auditor.events().find(|event| event["event"] == "confirmed").unwrap();
    for line in ["audit --network open.toml", "follow --network open.toml"] {
        let mut stranger = command(dir, line);
        stranger.env_remove("TALLYLINE_KEYS");
        let complaint = finish(stranger).expect(1).stderr;
        assert!(complaint.contains("get the present network file"), "{complaint}");
    }
}

#[test]
fn it_ends_cleanly_on_sigterm_while_it_still_asks_for_amendments() {
    let (folder, archive) =
        (tempfile::tempdir().unwrap(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    archive.set_nonblocking(true).unwrap();
    let mut file = Sample::new(1, 6).with_archives(1).network.file().clone();
    file.archives[0].http = format!("http://{}", archive.local_addr().unwrap());
    std::fs::write(folder.path().join("network.toml"), Network::new(file).unwrap().to_toml()).unwrap();
    let mut follower = Background::start(folder.path(), "follow --network network.toml --json");
    let _unanswered = eventually("it asks the archive", || archive.accept().ok());
    assert_eq!(follower.terminate(), Some(0));
}
