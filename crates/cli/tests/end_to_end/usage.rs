//! Mistakes on the command line and in config files.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tallyline_devnet::{Devnet, Plan, Role};

use crate::program::run;

#[test]
fn every_command_has_help_with_an_example() {
    let help = run(Path::new("."), "--help").expect(0).stdout;
    let listed =
        help.lines().skip_while(|line| *line != "Commands:").skip(1).take_while(|line| !line.is_empty());
    let commands: Vec<_> =
        listed.filter_map(|line| line.split_whitespace().next()).filter(|it| *it != "help").collect();
    assert!(commands.contains(&"pay"), "{help}");
    for command in commands {
        assert!(
            run(Path::new("."), &format!("{command} --help")).expect(0).stdout.contains("Example"),
            "{command}"
        );
        run(Path::new("."), &format!("{command} --nonsense")).expect(2);
    }
}

#[test]
fn every_node_names_a_wrong_config_key_and_refuses_exposed_secrets() {
    let folder = tempfile::tempdir().unwrap();
    let devnet = Devnet::create(&folder, &Plan::default()).unwrap();
    for role in Role::ALL {
        let node = devnet.node(role.node(0)).unwrap();
        let start = || run(devnet.dir(), &format!("{} --config config/{}.toml", role.name(), node.id));
        fs::set_permissions(&node.keys, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(start().expect(2).stderr.contains("chmod 600"));
        fs::write(&node.config, format!("colour = 1\n{}", fs::read_to_string(&node.config).unwrap()))
            .unwrap();
        assert!(start().expect(2).stderr.contains("colour"));
    }
}

#[test]
fn a_setting_from_the_environment_that_cannot_work_is_bad_usage() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("page.pem"), "<html>").unwrap();
    for (variable, value) in [
        ("TALLYLINE_LOG", "debgu"),
        ("SSL_CERT_FILE", "missing.pem"),
        ("SSL_CERT_FILE", "page.pem"),
        ("SSL_CERT_DIR", "missing"),
    ] {
        let mut status = crate::program::command(folder.path(), "status --network network.toml");
        status.env(variable, value);
        let said = crate::program::finish(status).expect(2).stderr;
        assert!(said.contains(variable) && said.contains(value), "{said}");
    }
}
