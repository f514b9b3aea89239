//! A bank that skipped lost history under an earlier release. The program of commit `71bb985d` wrote the folders in `old_skips/`.
//!
//! Wallet 0 had 1,000 and paid 400, and the bank withdrew 100. The bank then lost all that, and its operator skipped it. Wallet 3
//! has 50, a payment of 7 that is held, and a `went-back:` deposit of 4. The operator never opened wallet 6 again.

use std::process::Command;

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_protocol::Applicant;
use tallyline_service::{Clock, SystemClock};

use super::*;

fn sample(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/service/old_skips").join(name)
}

fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

impl Rig {
    async fn get(&self, path: &str) -> Value {
        self.json(Method::GET, &format!("/v1/{path}"), String::new()).await
    }

    /// The accounts and the events, without the horizons.
    async fn answers(&self) -> Value {
        let mut accounts = self.get("accounts").await["accounts"].take();
        accounts.as_array_mut().unwrap().iter_mut().for_each(|it| it["horizon"] = Value::Null);
        json!({"accounts": accounts, "events": self.get("events").await["events"]})
    }

    async fn apply_for_a_pass(&self, wallet: u64) -> Value {
        let account = self.sample.account(wallet);
        let applicant = Applicant::of_signer(account, &self.sample.wallet(wallet));
        let application = json!(applicant.apply(&self.sample.network, SystemClock.now()));
        self.json(Method::POST, &format!("/v1/accounts/{account}/pass"), application.to_string()).await
    }
}

/// A stopped bank with the sample's folders, and what the earlier release answered from them.
async fn with_the_sample(name: &str) -> (Rig, Value) {
    let mut rig = Rig::start().await;
    rig.stop().await;
    copy(&sample(name).join("data"), &rig.config.data);
    copy(&sample(name).join("data/orders"), &rig.config.mirror);
    (rig, serde_json::from_slice(&std::fs::read(sample(name).join("answers.json")).unwrap()).unwrap())
}

#[tokio::test]
async fn a_bank_that_finished_its_skip_goes_on_and_states_nothing_that_lost_history_could_make_false() {
    let (mut rig, mut expected) = with_the_sample("finished").await;
    let accounts = expected["accounts"].as_array_mut().unwrap().iter_mut();
    let balances = Vec::from_iter(accounts.map(|it| it.as_object_mut().unwrap().remove("balance").unwrap()));
    assert!(balances.contains(&json!("1000")), "the earlier release gave 1,000 for an account that owns 500");
    // That release did not give this field.
    expected["accounts"].as_array_mut().unwrap().iter_mut().for_each(|it| it["node_changes"] = json!(0));
    let books = rig.config.data.join("books");
    for lost in [&[][..], &[&*books]] {
        rig.restart_without(lost).await;
        assert_eq!(rig.answers().await, expected, "without {lost:?}");
    }
    let state = rig.deposit(3, "more", 5, TOKEN).await.unwrap();
    assert_eq!(state.allowance(&rig.sample.network, &state.account).unwrap().limit.0, 50 + 7 + 4 + 5);
    assert!(state.horizon.is_some() && rig.get("events").await["horizon"].is_u64());
    assert_eq!(code(rig.credit(3, &rig.sample.payment(1, 3, 0, 7)).await), "not_credited");
    assert_eq!(code(rig.deposit(3, &format!("went-back:{}", "cd".repeat(32)), 4, TOKEN).await), "malformed");
    assert_eq!(rig.get("statement").await["code"], "history_lost");
    assert!(rig.apply_for_a_pass(3).await["pass"].is_string());
    assert_eq!(rig.apply_for_a_pass(6).await["code"], "history_lost");
    assert!(rig.page("metrics").await.contains("bank_incomplete 1"));
}

#[tokio::test]
async fn a_bank_that_left_its_skip_unfinished_gives_its_events_and_refuses_all_else() {
    let (mut rig, expected) = with_the_sample("unfinished").await;
    let (signed, started) = (rig.lines.lock().len(), Instant::now());
    rig.launch().await;
    while rig.get("events").await["events"] != expected["events"] {
        assert!(started.elapsed() < PATIENCE, "{}", rig.get("events").await);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    // A bank that can start does so in a fraction of this.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!([rig.state(3).await, rig.open(6, TOKEN).await].map(code), ["catching_up"; 2]);
    assert_eq!(rig.apply_for_a_pass(3).await["code"], "catching_up");
    assert_eq!(rig.lines.lock().len(), signed);
}

#[tokio::test]
#[ignore = "it writes the samples, and needs the `tallyline` of commit 71bb985d as SKIPPING_PROGRAM"]
async fn write_the_samples() {
    for name in ["finished", "unfinished"] {
        let mut rig = Rig::start().await;
        let withdrawal = format!("/v1/accounts/{}/withdrawals/cash", rig.sample.account(0));
        rig.publish(0, (0, 1, 0, 400), 5);
        rig.until(0, |state| state.paid == 400).await;
        assert_eq!(
            rig.json(Method::PUT, &withdrawal, json!({"amount": "100"}).to_string()).await["balance"],
            "500"
        );
        rig.stop().await;
        [&rig.config.data, &rig.config.mirror].iter().for_each(|it| std::fs::remove_dir_all(it).unwrap());
        rig.archives[0].lock().proofs.clear();
        rig.publish(0, (1, 3, 0, 7), 5);

        let config = rig.config.keys.with_extension("toml");
        let paths = "network = 'network.toml'\nkeys = 'bank.key'\ndata = 'data'\nmirror = 'mirror'";
        let (listen, account) = (rig.config.http.listen, rig.sample.account(0));
        let rest = format!(
            "http.listen = '{listen}'\nopening_deposits = [{{account = '{account}', amount = 1000}}]"
        );
        std::fs::write(&config, format!("{paths}\noperator_token = 'token'\none_disk = true\n{rest}"))
            .unwrap();
        let mut program = Command::new(std::env::var("SKIPPING_PROGRAM").unwrap());
        let mut bank = program.args(["bank", "--config"]).arg(config).spawn().unwrap();
        tokio::time::sleep(Duration::from_secs(3)).await;
        let restore = rig.json(Method::POST, "/v1/recovery/skip", String::new()).await["restore"].take();
        rig.until(0, |_| true).await;
        rig.open(3, TOKEN).await.unwrap();
        rig.deposit(3, "first", 50, TOKEN).await.unwrap();
        rig.deposit(3, &format!("went-back:{}", "ab".repeat(32)), 4, TOKEN).await.unwrap();
        if name == "finished" {
            rig.json(Method::POST, &format!("/v1/recovery/complete?restore={restore}"), String::new()).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        std::fs::create_dir_all(sample(name)).unwrap();
        std::fs::write(sample(name).join("answers.json"), format!("{}\n", rig.answers().await)).unwrap();
        assert!(Command::new("kill").arg(bank.id().to_string()).status().unwrap().success());
        assert!(bank.wait().unwrap().success());
        copy(&rig.config.data, &sample(name).join("data"));
    }
}
