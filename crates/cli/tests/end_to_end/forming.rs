//! Separate banks form a network without sharing a secret, as docs/operations.md says, from the config files
//! in deploy/config.

use std::fs;
use std::path::Path;

use tallyline_devnet::{Devnet, Plan, Role};
use tallyline_service::write_private;
use toml::{Table, Value};

use crate::program::{Background, eventually, run};

const MEMBERS: usize = 6;
const TOKEN: &str = "the-token-of-this-test-s-bank-operator";

/// One bank's folder. A devnet that is never started lends it free ports.
struct Member<'a> {
    index: usize,
    folder: std::path::PathBuf,
    ports: &'a Devnet,
}

impl Member<'_> {
    /// The first member runs every role, and the others a validator and its witness.
    fn roles(&self) -> &'static [Role] {
        if self.index == 0 { &Role::ALL } else { &[Role::Witness, Role::Validator] }
    }

    /// Makes keys and configs, and returns the public part.
    fn prepare(&self) -> String {
        fs::create_dir(&self.folder).unwrap();
        write_private(self.folder.join("bank.token"), TOKEN).unwrap();
        let (mut part, mut witness) = (String::new(), String::new());
        for &role in self.roles() {
            let (node, name) = (self.ports.node(role.node(self.index)).unwrap(), role.name());
            let (named, address) = (format!("--name m{}", self.index), format!("--address {}", node.address));
            let options = match role {
                Role::Witness => address,
                Role::Validator => format!("{named} {address}"),
                Role::Gateway | Role::Archive => format!("{named} {address} --http {}", node.http),
                Role::Bank => format!("{named} --http {}", node.http),
            };
            let printed =
                run(&self.folder, &format!("keygen {name} --keys {name}.key {options}")).expect(0).stdout;
            *(if role == Role::Witness { &mut witness } else { &mut part }) += &printed;
            self.configure(role, if role == Role::Validator { &witness } else { "" });
        }
        part
    }

    fn configure(&self, role: Role, appended: &str) {
        let (node, file) = (self.ports.node(role.node(self.index)).unwrap(), format!("{}.toml", role.name()));
        let example = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/config").join(&file);
        let mut config: Table = (fs::read_to_string(example).unwrap() + appended).parse().unwrap();
        config["http"]["listen"] = node.http_listen.to_string().into();
        let local = [
            ("data", Value::from(role.name())),
            ("mirror", "mirror".into()),
            ("prune_after_archives", Value::Array(Vec::new())),
            ("listen", node.listen.to_string().into()),
            ("validator", (self.index as i64).into()),
        ];
        for (key, value) in local {
            if let Some(example) = config.get_mut(key) {
                *example = value;
            }
        }
        fs::write(self.folder.join(file), config.to_string()).unwrap();
    }

    fn start(&self, role: Role) -> Background {
        let (elsewhere, name) = (self.folder.parent().unwrap(), role.name());
        let line = format!("{name} --config m{}/{name}.toml", self.index);
        if matches!(role, Role::Witness | Role::Validator) {
            run(elsewhere, &format!("{line} --create-log")).expect(0);
            run(elsewhere, &format!("{line} --create-log")).expect(1);
        }
        Background::start(elsewhere, &line)
    }
}

#[test]
fn separate_banks_form_a_network_from_public_parts() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let ports = &Devnet::create(dir.join("unused"), &Plan::default()).unwrap();
    let members: Vec<_> =
        (0..MEMBERS).map(|index| Member { index, folder: dir.join(format!("m{index}")), ports }).collect();
    let mut parts: Vec<_> = (0..MEMBERS).map(|index| format!("m{index}.toml")).collect();
    members
        .iter()
        .zip(&parts)
        .for_each(|(member, part)| fs::write(dir.join(part), member.prepare()).unwrap());

    let assemble = |parts: &[String], options: &str| {
        run(dir, &format!("network assemble --name test {options} {}", parts.join(" ")))
    };
    for member in &members {
        parts.rotate_left(1);
        assemble(&parts, &format!("--out m{}/network.toml", member.index)).expect(0);
    }
    assert!(assemble(&parts, "--out unsafe --byzantine 1 --omission 1").expect(1).stderr.contains("5β"));
    assert!(assemble(&parts, "--out repeated m1.toml").expect(1).stderr.contains("more than once"));

    let _nodes: Vec<_> =
        members.iter().flat_map(|member| member.roles().iter().map(|role| member.start(*role))).collect();
    eventually("every node is ready", || {
        let status = run(dir, "status --network m3/network.toml");
        (status.code == Some(0) && !status.stdout.contains("DOWN")).then_some(())
    });

    let create =
        |name| run(dir, &format!("wallet create --network m1/network.toml --wallet {name} --bank 0 --json"));
    let [payer, payee] =
        ["payer", "payee"].map(|name| create(name).json()["account"].as_str().unwrap().to_owned());
    fund(&ports.node(Role::Bank.node(0)).unwrap().http, &payer);
    run(
        dir,
        &format!("pay --network m1/network.toml --wallet payer --to {payee} --amount 5000 --receipt paid"),
    )
    .expect(0);
    run(dir, "verify --network m5/network.toml paid").expect(0);
}

/// Opens an account and makes a deposit, as the bank's operator.
#[tokio::main(flavor = "current_thread")]
async fn fund(bank: &str, account: &str) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let put = |path| client.put(format!("{bank}/v1/accounts/{account}{path}")).bearer_auth(TOKEN);
    for request in [put(""), put("/deposits/wire-17").json(&serde_json::json!({"amount": "5000"}))] {
        request.send().await.unwrap().error_for_status().unwrap();
    }
}
