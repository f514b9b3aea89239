//! Separate banks form a network without sharing a secret or editing a file, as docs/first-steps.md says.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tallyline_devnet::{Devnet, Plan, Role};

use crate::power::Power;
use crate::program::{Background, eventually, finish, run};

const MEMBERS: usize = 6;
const EVERY_ROLE: &str =
    "--validator v --witness w --gateway g --archive a --bank b --mirror /var/lib/tallyline/bank-mirror";

/// The first member runs every role, and the others a validator and its witness.
fn roles(member: usize) -> &'static [Role] {
    if member == 0 { &Role::ALL } else { &[Role::Witness, Role::Validator] }
}

#[test]
fn separate_banks_form_a_network_from_public_parts() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    // A devnet that is never started lends its free ports.
    let ports = &Devnet::create(dir.join("unused"), &Plan::default()).unwrap();
    // The names are not in the order of the members, so that no index can be guessed.
    let mut parts = Vec::new();
    for member in 0..MEMBERS {
        let option = |role: &Role| {
            let node = ports.node(role.node(member)).unwrap();
            match role {
                Role::Bank => format!("--bank {} --one-disk ", node.http_listen),
                Role::Delivery => format!("--delivery {} ", node.http_listen),
                _ => format!("--{} {} ", role.name(), node.listen),
            }
        };
        let options: String = roles(member).iter().map(option).collect();
        run(dir, &format!("member init --dir m{member} --name n{} --data data {options}", 9 - member))
            .expect(0);
        parts.push(format!("m{member}/public.toml"));
    }

    let assemble = |parts: &[String], options: &str| {
        run(
            dir,
            &format!("network assemble --outflow-an-hour none --name test {options} {}", parts.join(" ")),
        )
    };
    assert!(assemble(&parts, "--out unsafe --byzantine 1 --omission 1").expect(1).stderr.contains("5β"));
    assert!(assemble(&parts, "--out repeated m1/public.toml").expect(1).stderr.contains("more than once"));

    let mut nodes = Vec::new();
    for member in 0..MEMBERS {
        let (main, other) = (format!("m{member}"), format!("w{member}"));
        parts.rotate_left(1);
        assemble(&parts, &format!("--out {main}/network.toml")).expect(0);
        run(dir, &format!("member check --dir {main}")).expect(0);

        fs::create_dir(dir.join(&other)).unwrap();
        fs::copy(dir.join(&main).join("network.toml"), dir.join(&other).join("network.toml")).unwrap();
        for file in ["witness.toml", "witness.key"] {
            fs::rename(dir.join(&main).join(file), dir.join(&other).join(file)).unwrap();
        }
        for role in roles(member) {
            let (machine, name) = (if *role == Role::Witness { &other } else { &main }, role.name());
            run(dir, &format!("member check --dir {machine}")).expect(0);
            let line = format!("{name} --config {machine}/{name}.toml");
            if matches!(role, Role::Witness | Role::Validator) {
                run(dir, &format!("{line} --create-log")).expect(0);
                run(dir, &format!("{line} --create-log")).expect(1);
            }
            nodes.push(Background::start(dir, &line));
        }
    }
    eventually("every node is ready", || {
        let status = run(dir, "status --network m3/network.toml");
        (status.code == Some(0) && !status.stdout.contains("DOWN")).then_some(())
    });

    let create =
        |name| run(dir, &format!("wallet create --network m1/network.toml --wallet {name} --bank 0 --json"));
    let [payer, payee] =
        ["payer", "payee"].map(|name| create(name).json()["account"].as_str().unwrap().to_owned());
    let token = fs::read_to_string(dir.join("m0/bank.token")).unwrap();
    assert!(token.ends_with('\n'), "a second token can be added on the next line");
    fund(&ports.node(Role::Bank.node(0)).unwrap().http, &token, &payer);
    run(
        dir,
        &format!("pay --network m1/network.toml --wallet payer --to {payee} --amount 5000 --receipt paid"),
    )
    .expect(0);
    run(dir, "verify --network m5/network.toml paid").expect(0);
}

/// Opens an account and makes a deposit, as the bank's operator.
#[tokio::main(flavor = "current_thread")]
pub async fn fund(bank: &str, token: &str, account: &str) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let put = |path| client.put(format!("{bank}/v1/accounts/{account}{path}")).bearer_auth(token.trim());
    for request in [put(""), put("/deposits/wire-17").json(&serde_json::json!({"amount": "5000"}))] {
        request.send().await.unwrap().error_for_status().unwrap();
    }
}

/// The member `north`, with every role, and the network that it forms with `south` and with a third member's archive.
fn two_members(dir: &Path) {
    for name in ["north", "south"] {
        run(dir, &format!("member init --dir {name} --name {name} {EVERY_ROLE}")).expect(0);
    }
    let assemble = "network assemble --outflow-an-hour none --name test --out north/network.toml north/public.toml south/public.toml";
    assert!(run(dir, assemble).expect(1).stderr.contains("exactly two archives"));
    assert!(!dir.join("north/network.toml").exists());
    run(dir, "member init --dir west --name west --archive a").expect(0);
    run(dir, &format!("{assemble} west/public.toml")).expect(0);
    run(dir, "member check --dir north").expect(0);
}

/// It only reads the file, since starting it takes Docker.
#[test]
fn the_compose_file_has_a_bank_s_mirror_on_a_disk_of_its_own_and_checks_public_nodes_over_https_too() {
    const COMPOSE: &str = include_str!("../../../../deploy/compose.yaml");
    let folder = tempfile::tempdir().unwrap();
    two_members(folder.path());
    let config = |role: &str| -> toml::Table {
        fs::read_to_string(folder.path().join(format!("north/{role}.toml"))).unwrap().parse().unwrap()
    };
    let service =
        |role: &str| COMPOSE.split("\n\n").find(|it| it.starts_with(&format!("  {role}:"))).unwrap();

    // A named volume would be on Docker's one disk, and only a path begins with a slash.
    let mirror = format!(":{}", config("bank")["mirror"].as_str().unwrap());
    assert!(service("bank").split('"').any(|it| it.starts_with('/') && it.ends_with(&mirror)));
    for role in ["gateway", "archive", "bank"] {
        let listen: SocketAddr = config(role)["http"]["listen"].as_str().unwrap().parse().unwrap();
        for url in ["http", "https"].map(|scheme| format!("{scheme}://127.0.0.1:{}/ready", listen.port())) {
            assert!(service(role).contains(&url), "the {role}'s health check lacks {url}");
        }
    }
}

#[test]
fn the_check_passes_urls_that_end_in_a_slash() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, part) = (folder.path(), folder.path().join("north/public.toml"));
    two_members(dir);
    let slashed = |line: &str| match line.strip_suffix('"') {
        Some(url) if line.starts_with("http = ") => format!("{url}/\"\n"),
        _ => format!("{line}\n"),
    };
    let text: String = fs::read_to_string(&part).unwrap().lines().map(slashed).collect();
    assert!(text.matches("/\"").count() >= 3);
    fs::write(&part, text).unwrap();
    run(dir, "member check --dir north").expect(0);
}

#[test]
fn an_archive_s_config_that_names_no_validator_as_gone_is_a_bad_config() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, config) = (folder.path(), folder.path().join("north/archive.toml"));
    two_members(dir);
    let mut settings: toml::Table = fs::read_to_string(&config).unwrap().parse().unwrap();
    settings.insert("skip_lost_history".into(), vec![9].into());
    fs::write(&config, settings.to_string()).unwrap();
    assert!(run(dir, "archive --config north/archive.toml").expect(2).stderr.contains("no validator 9"));
    assert!(run(dir, "member check --dir north").expect(1).stdout.contains("no validator 9"));
}

#[test]
fn the_check_names_each_mistake() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    two_members(dir);
    let read = |file: &str| fs::read_to_string(dir.join(file)).unwrap();
    let assert_found = |words| {
        let found = run(dir, "member check --dir north").expect(1).stdout;
        assert!(found.lines().any(|line| line.contains("WRONG") && line.contains(words)), "{words}: {found}");
    };
    let unknown_archive = format!("prune_after_archives = [\"{}\"]\n", "11".repeat(32));
    for (file, mistake, words) in [
        ("validator.key", read("south/validator.key"), "witness.toml names another validator"),
        ("validator.key", read("north/bank.key"), "no validator in the network file"),
        ("witness.key", read("south/witness.key"), "`witness.link_key` is not"),
        ("gateway.key", read("north/archive.key"), "no gateway in the network file"),
        ("bank.toml", format!("opening_orders = \"none.jsonl\"\n{}", read("north/bank.toml")), "none.jsonl"),
        (
            "bank.toml",
            read("north/bank.toml") + "[http.tls]\ncertificate = \"bank.toml\"\nkey = \"bank.key\"\n",
            "not a PEM certificate",
        ),
        ("archive.key", read("north/gateway.key"), "no archive in the network file"),
        ("bank.key", read("north/validator.key"), "no bank in the network file"),
        ("gateway.key", read("south/gateway.key"), "the key of south"),
        ("archive.key", read("south/archive.key"), "the key of south"),
        ("bank.key", read("south/bank.key"), "the key of south"),
        ("auditor.key", read("south/auditor.key"), "the key of south"),
        ("auditor.key", read("north/witness.key"), "the key of no listed auditor"),
        ("auditor.key", "rot".into(), "not a key file"),
        ("bank.toml", read("north/bank.toml").replace("bank-mirror", "bank"), "`mirror` must be"),
        ("gateway.toml", format!("colour = 1\n{}", read("north/gateway.toml")), "gateway.toml"),
        ("validator.toml", unknown_archive + &read("north/validator.toml"), "would never be pruned"),
        (
            "network.toml",
            read("north/network.toml").replace("https://b:", "https://thief:"),
            "this member's bank",
        ),
    ] {
        let (path, right) = (dir.join("north").join(file), read(&format!("north/{file}")));
        fs::write(&path, mistake).unwrap();
        assert_found(words);
        fs::write(&path, right).unwrap();
    }
    fs::set_permissions(dir.join("north/bank.token"), fs::Permissions::from_mode(0o644)).unwrap();
    assert_found("chmod 600");
}

#[test]
fn a_validator_with_no_archive_to_wait_for_must_be_told_to_prune_anyway() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    run(dir, "member init --dir . --name north --validator v --witness w --bank b --one-disk").expect(0);
    run(dir, "network assemble --outflow-an-hour none --name test --out network.toml public.toml").expect(0);
    assert!(run(dir, "member check --dir .").expect(1).stdout.contains("prune_after_archives = []"));
}

#[test]
fn a_bank_with_no_certificate_keeps_its_token_off_the_network() {
    let folder = tempfile::tempdir().unwrap();
    let init = |name: &str, options: &str| {
        run(folder.path(), &format!("member init --dir {name} --name {name} --bank b --one-disk {options}"))
            .expect(0);
        ["bank.toml", "public.toml"]
            .map(|file| fs::read_to_string(folder.path().join(name).join(file)).unwrap())
            .concat()
    };
    let (plain, secure) = (init("plain", ""), init("secure", "--tls-certificate c --tls-key k"));
    assert!(plain.contains("127.0.0.1:7501") && plain.contains("https://b:7501"), "{plain}");
    assert!(secure.contains("[::]:7501") && secure.contains("https://b:7501"), "{secure}");
}

#[test]
fn an_amendment_refuses_the_roles_that_it_cannot_add() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    run(dir, "member init --dir . --name north --validator v --witness w --bank b --one-disk").expect(0);
    run(dir, "network assemble --outflow-an-hour none --name test --out network.toml public.toml").expect(0);
    run(dir, "member init --dir west --name west --bank b --one-disk --gateway g").expect(0);
    let refused =
        run(dir, "amendment propose --network network.toml --add west/public.toml --out draft").expect(2);
    assert!(refused.stderr.contains("cannot add") && !dir.join("draft").exists(), "{refused:?}");
}

#[test]
fn init_keeps_keys_and_edits_and_publishes_only_hosts_that_clients_can_use() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    two_members(dir);
    let init = |options: &str| run(dir, &format!("member init --dir north --name north {options}"));
    init(EVERY_ROLE).expect(0);
    let moved = EVERY_ROLE.replace("--witness w", "--witness [2001:db8::1]:9000");
    assert!(init(&moved).expect(2).stderr.contains("--overwrite"));
    init(&format!("{moved} --overwrite")).expect(0);
    assert!(fs::read_to_string(dir.join("north/witness.toml")).unwrap().contains("[::]:9001"));
    run(dir, "member check --dir north").expect(0);

    for host in ["http://host", "host:", "host:65535", ":1", "::1", "host/path"] {
        assert!(init(&format!("--gateway {host}")).expect(2).stderr.contains("host:port"), "{host}");
    }
    init("--validator alone").expect(2);
}

#[test]
fn init_makes_no_key_for_a_role_that_has_moved_to_its_own_machine() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    two_members(dir);
    let read = |file: &str| fs::read_to_string(dir.join("north").join(file)).unwrap();
    let before = [read("public.toml"), read("validator.toml")];
    let moved =
        ["witness.key", "witness.toml", "bank.key", "bank.token", "bank.toml", "archive.key", "archive.toml"];
    moved.iter().for_each(|file| fs::remove_file(dir.join("north").join(file)).unwrap());
    let init = |roles| run(dir, &format!("member init --dir north --name north --overwrite {roles}"));
    // Leaving roles out for once does not make their keys forgotten.
    for roles in [EVERY_ROLE, "--gateway g", EVERY_ROLE] {
        init(roles).expect(0);
    }
    assert_eq!([read("public.toml"), read("validator.toml")], before);
    run(dir, "member check --dir north").expect(0);

    fs::remove_file(dir.join("north/validator.toml")).unwrap();
    assert!(init(EVERY_ROLE).expect(2).stderr.contains("the witness's key is elsewhere"));
    assert!(moved.iter().all(|file| !dir.join("north").join(file).exists()));
}

#[test]
fn init_keeps_a_member_s_first_keys_and_its_bank_s_opening_orders() {
    let folder = tempfile::tempdir().unwrap();
    let (dir, north) = (folder.path(), folder.path().join("north"));
    two_members(dir);
    let read = |file: &str| fs::read_to_string(north.join(file)).unwrap();
    let before = ["public.toml", "witness.toml"].map(read);
    run(dir, &format!("member init --dir next --name next {EVERY_ROLE}")).expect(0);
    for file in ["validator.key", "bank.key"] {
        fs::rename(dir.join("next").join(file), north.join(file)).unwrap();
    }
    let line = "opening_orders = \"bank.opening.jsonl\"\n";
    fs::write(north.join("bank.toml"), format!("{line}{}", read("bank.toml"))).unwrap();
    run(dir, &format!("member init --dir north --name north --overwrite {EVERY_ROLE}")).expect(0);
    assert_eq!(["public.toml", "witness.toml"].map(read), before);
    assert!(read("bank.toml").contains(line));
}

#[test]
fn a_bank_s_mirror_must_be_named_and_on_another_disk() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let init = |more| {
        run(
            dir,
            &format!(
                "member init --dir . --name north --data data --validator v --witness w --archive a --bank b {more}"
            ),
        )
    };
    assert!(init("").expect(2).stderr.contains("--mirror"));
    init("--mirror unmounted").expect(0);
    run(dir, "network assemble --outflow-an-hour none --name test --out network.toml public.toml").expect(0);
    assert!(run(dir, "member check --dir .").stdout.contains("same disk"));
    fs::create_dir(dir.join("unmounted")).unwrap();
    assert!(run(dir, "member check --dir .").expect(1).stdout.contains("same disk"));
    assert!(run(dir, "bank --config bank.toml").expect(2).stderr.contains("same disk"));
    assert_eq!(fs::read_dir(dir.join("unmounted")).unwrap().count(), 0);
}

#[test]
fn a_member_gets_one_vote_and_no_say_over_the_others_screens() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    two_members(dir);
    run(dir, "member init --dir extra --name south --validator v --witness w").expect(0);
    let read = |member: &str| fs::read_to_string(dir.join(member).join("public.toml")).unwrap();
    for (part, words) in [
        (read("south") + &read("extra"), "only one entry for each role"),
        (read("south").replace("south", "south\\u001b[F"), "control character"),
        (read("south").replace("south", "north"), "more than once"),
    ] {
        fs::write(dir.join("part"), part).unwrap();
        let refused =
            run(dir, "network assemble --outflow-an-hour none --name test --out out north/public.toml part")
                .expect(1);
        assert!(refused.stderr.contains(words), "{refused:?}");
    }
}

#[test]
fn no_error_quotes_a_secret_file_that_was_given_by_mistake() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    two_members(dir);
    for file in ["north/validator.key", "north/bank.token"] {
        let text = fs::read_to_string(dir.join(file)).unwrap();
        let secrets: Vec<_> = text.split(['"', '\n']).filter(|word| word.len() == 64).collect();
        assert!(!secrets.is_empty());
        for command in ["validator --config", "bank --config", "status --network"] {
            let error = run(dir, &format!("{command} {file}")).expect(2).stderr;
            assert!(secrets.iter().all(|secret| !error.contains(secret)), "{error}");
        }
    }
}

#[test]
fn a_member_s_keys_outlast_a_power_cut() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let power = Power::on(&[dir]);
    finish(power.tallyline(dir, &format!("member init --dir new/north --name north {EVERY_ROLE}"))).expect(0);
    let key = fs::read(dir.join("new/north/bank.key")).unwrap();
    power.cut();
    assert_eq!(fs::read(dir.join("new/north/bank.key")).unwrap(), key);
}

#[test]
fn a_network_is_assembled_only_with_a_limit_on_outflow_or_with_the_word_none() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    for (name, port) in [("north", 7000), ("south", 7010)] {
        let roles = format!("--validator h:{port} --witness h:{} --bank h:{} --one-disk", port + 2, port + 4);
        run(dir, &format!("member init --dir {name} --name {name} --data data {roles}")).expect(0);
    }
    let assemble = |options: &str| {
        run(
            dir,
            &format!("network assemble --name test --out out {options} south/public.toml north/public.toml"),
        )
    };
    for (options, cause) in [
        ("", "--outflow-an-hour"),
        ("--outflow-an-hour 0", "from 1 to"),
        ("--outflow-an-hour 1,000", "digits only"),
        ("--outflow-an-hour 5 --outflow-of west=7", "no part has a bank named"),
        ("--outflow-an-hour 5 --outflow-of south=7 --outflow-of south=8", "two limits"),
        ("--outflow-an-hour none --outflow-of south=7", "must be a number"),
    ] {
        assert!(assemble(options).expect(2).stderr.contains(cause), "{options}");
    }
    let limits = |options| {
        assemble(options).expect(0);
        let network = tallyline_service::load_network(dir.join("out")).unwrap();
        [0, 1, 2].map(|bank| network.outflow_limit(tallyline_protocol::BankIndex(bank)).map(|it| it.0))
    };
    assert_eq!(limits("--outflow-an-hour 5 --outflow-of south=7"), [Some(5), Some(7), Some(5)]);
    assert_eq!(limits("--outflow-an-hour none"), [None; 3]);
}
