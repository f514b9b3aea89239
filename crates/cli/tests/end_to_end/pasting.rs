//! Input in the forms in which people paste, type and save it.

use std::fs;

use base64::prelude::{BASE64_STANDARD, Engine as _};
use serde_json::json;

use crate::program::{command, finish, run};
use crate::rig::Rig;

fn as_windows_saves(text: &str) -> [Vec<u8>; 2] {
    let marked = format!("\u{feff}{}", text.replace('\n', "\r\n"));
    [marked.encode_utf16().flat_map(u16::to_le_bytes).collect(), marked.into_bytes()]
}

#[test]
fn pasted_and_saved_forms_give_the_same_results_as_clean_ones() {
    let rig = Rig::whole();
    let dir = rig.devnet.dir();
    let bob = rig.run("wallet balance --dir . --name bob --json").json()["account"].take();
    let mut pay = command(dir, "pay --dir . --from alice --amount 5 --receipt paid");
    pay.args([
        "--reference",
        "Miete März",
        "--to",
        &format!(" {}\r\n", bob.as_str().unwrap().to_uppercase()),
    ]);
    finish(pay).expect(0);
    assert!(rig.run("verify --network network.toml paid").expect(0).stdout.contains("\"Miete März\""));
    let clean = rig.run("verify --network network.toml paid --json").json();
    assert_eq!(clean["payee"], bob);

    let receipt = fs::read(dir.join("paid")).unwrap();
    let base64 = BASE64_STANDARD.encode(&receipt);
    let texts =
        [hex::encode(&receipt), json!({"id": clean["id"], "receipt": base64}).to_string(), base64 + "\n"];
    for saved in texts.iter().flat_map(|text| as_windows_saves(text).into_iter().chain([text.clone().into()]))
    {
        fs::write(dir.join("saved"), saved).unwrap();
        assert_eq!(rig.run("verify --network network.toml saved --json").json(), clean);
        assert_eq!(rig.run("wallet accept --dir . --name bob saved --json").json()["id"], clean["id"]);
    }

    let hash = rig.run("settle --network network.toml --statements books --json").json()["hash"].take();
    let read = |file| as_windows_saves(&fs::read_to_string(dir.join(file)).unwrap());
    for (network, statement) in read("network.toml").into_iter().zip(read("books/statement-000000.json")) {
        fs::write(dir.join("saved.toml"), network).unwrap();
        fs::write(dir.join("saved"), statement).unwrap();
        assert_eq!(rig.run("verify --network saved.toml --kind statement saved --json").json()["hash"], hash);
    }
}

#[test]
fn an_amount_with_decimals_is_refused_with_a_word_on_minor_units() {
    let folder = tempfile::tempdir().unwrap();
    for line in ["pay --to bob", "refund", "request", "verify"] {
        for amount in ["12.50", "12,50", "€12", "1_000"] {
            let refused = run(folder.path(), &format!("{line} --amount {amount}")).expect(2);
            assert!(refused.stderr.contains("minor units"), "{refused:?}");
        }
    }
}
