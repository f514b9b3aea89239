//! `status` fails just when wallets cannot pay, and says what each node runs.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use serde_json::{Value, json};
use tallyline_devnet::Role::{Archive, Bank, Gateway, Witness};
use tallyline_protocol::sample::Sample;
use tallyline_service::Problem;

use crate::program::{command, eventually, finish, run};
use crate::rig::Rig;

const STATUS: &str = "status --network network.toml";
const VERSION: &str = env!("CARGO_PKG_VERSION");

#[test]
fn status_needs_no_trusted_certificates_for_plain_http() {
    let (rig, empty) = (Rig::whole(), tempfile::tempdir().unwrap());
    eventually("the status is good", || {
        let mut status = command(rig.devnet.dir(), STATUS);
        status.envs([("SSL_CERT_FILE", "/dev/null".as_ref()), ("SSL_CERT_DIR", empty.path())]);
        let ran = finish(status);
        assert!(!ran.stderr.contains("panicked"), "{}", ran.stderr);
        (ran.code == Some(0)).then_some(())
    });
}

#[test]
fn status_fails_without_any_gateway_or_any_bank_and_not_for_less() {
    let mut rig = Rig::whole();
    for (role, obstacle) in [(Gateway, "no gateway is ready"), (Bank, "no bank is ready")] {
        rig.kill(role, 0..1);
        rig.status_once(|status| status.code == Some(0));
        rig.kill(role, 1..2);
        assert!(rig.run(STATUS).expect(1).stderr.contains(&format!("in the usual way: {obstacle}")));
        rig.restart(role, 0..2);
        rig.wait_ready();
    }
    rig.kill(Archive, 0..3);
    assert!(rig.run(STATUS).stdout.contains("No archive is ready"));

    rig.status_once(|status| status.code == Some(0) && status.stdout.matches("SERVING, but").count() == 2);
}

/// A bank says this once its disk has failed.
#[test]
fn a_bank_that_refuses_every_question_is_not_called_serving() {
    let (bank, folder) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::tempdir().unwrap());
    let mut file = Sample::new(1, 6).network.file().clone();
    file.validators.iter_mut().for_each(|validator| validator.address = "127.0.0.1:1".into());
    file.banks[0].http = Some(format!("http://{}", bank.local_addr().unwrap()));
    std::fs::write(folder.path().join("network.toml"), toml::to_string(&file).unwrap()).unwrap();
    let body = serde_json::to_string(&Problem::unavailable("stopping", "the bank is stopping")).unwrap();
    let answer =
        format!("HTTP/1.1 503 \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    std::thread::spawn(move || {
        for mut stream in bank.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = stream.write_all(answer.as_bytes());
        }
    });
    let status = run(folder.path(), STATUS).expect(1);
    assert!(status.stderr.contains("no bank is ready"), "{}", status.stdout);
}

#[test]
fn status_shows_versions_and_witnesses_of_validators_that_publish_no_http() {
    let mut rig = Rig::whole();
    let mut file = rig.devnet.network().file().clone();
    file.validators.iter_mut().for_each(|validator| validator.http = None);
    std::fs::write(rig.devnet.dir().join("private.toml"), toml::to_string(&file).unwrap()).unwrap();
    let nodes = |rig: &Rig| {
        let status = rig.run("status --network private.toml --json").stdout;
        serde_json::from_str::<Value>(&status).unwrap()["nodes"].as_array().unwrap().clone()
    };
    let up = json!({"connected": true, "version": VERSION});
    let is_shown =
        |node: &Value| node["version"] == VERSION && (node["witness"] == up) == (node["role"] == "validator");
    eventually("every version and witness is shown", || nodes(&rig).iter().all(is_shown).then_some(()));

    rig.kill(Witness, 2..3);
    let node = eventually("the witness is missed", || {
        Some(nodes(&rig).remove(2)).filter(|node| node["witness"]["connected"] == false)
    });
    assert_eq!((&node["ready"], &node["reason"]), (&json!(false), &json!("it is waiting for its witness")));
    rig.restart(Witness, 2..3);
    eventually("the witness is back", || (nodes(&rig)[2]["witness"] == up).then_some(()));
}

#[test]
fn a_gateway_whose_links_cannot_be_reached_is_not_ready() {
    let rig = Rig::bare();
    let mut file = rig.devnet.network().file().clone();
    let elsewhere = file.validators[0].address.clone();
    file.gateways.iter_mut().for_each(|gateway| gateway.address = elsewhere.clone());
    std::fs::write(rig.devnet.dir().join("astray.toml"), toml::to_string(&file).unwrap()).unwrap();
    eventually("a gateway answers in time, and its link is blamed", || {
        rig.run("status --network astray.toml").expect(1).stdout.contains("no link to").then_some(())
    });
}

#[test]
fn a_bank_whose_url_leads_to_another_is_down() {
    let rig = Rig::whole();
    let (dir, url) = (rig.devnet.dir(), |index| &rig.node(Bank.node(index)).http);
    let file = std::fs::read_to_string(dir.join("network.toml")).unwrap();
    std::fs::write(dir.join("wrong.toml"), file.replace(url(0), url(1))).unwrap();
    eventually("bank 0 is down, and the other ready", || {
        let status = rig.run("status --network wrong.toml");
        let is_down =
            |line: &str| line.contains("DOWN: another bank answers") && line.contains("this is bank 1");
        (status.code == Some(0) && status.stdout.lines().filter(|it| is_down(it)).count() == 1).then_some(())
    });
}
