//! Each node's config file: the keys that wire it to the others, then the plan's tuning.

use std::path::Path;

use toml::{Table, Value, toml};

use crate::{Devnet, Node, OPENING_DEPOSIT, Result, Role};

/// Short, because a whole network shares one disk here. The archives keep what validators prune.
const RETENTION_S: i64 = 60;

pub(crate) fn config(devnet: &Devnet, node: &Node) -> Result<Table> {
    let mut config = toml! {
        network = (relative(devnet, &devnet.network_file()))
        keys = (relative(devnet, &node.keys))
        data = (relative(devnet, &node.data))
        listen = (node.listen.to_string())
        [http]
        listen = (node.http_listen.to_string())
    };
    let index = node.id.index;
    match node.id.role {
        Role::Witness => merge(
            &mut config,
            &toml! { validator = (devnet.network().file().validators[index].key.to_string()) },
        ),
        Role::Validator => merge(&mut config, &validator(devnet, index)?),
        Role::Gateway | Role::Archive => {}
        Role::Delivery => {
            config.remove("listen");
            merge(&mut config, &toml! { http.max_connections = 65_536 });
        }
        Role::Bank => {
            config.remove("listen");
            merge(&mut config, &bank(devnet, index)?);
        }
    }
    if let Some(tuning) = devnet.plan().tuning.get(&node.id.role) {
        merge(&mut config, tuning);
    }
    Ok(config)
}

fn validator(devnet: &Devnet, index: usize) -> Result<Table> {
    let witness = devnet.node(Role::Witness.node(index)).expect("every validator has a witness");
    let archives: Vec<_> =
        devnet.network().file().archives.iter().map(|it| it.link_key.to_string()).collect();
    Ok(toml! {
        retention_s = RETENTION_S
        prune_after_archives = archives
        [witness]
        address = (witness.address.clone())
        link_key = (devnet.keys(witness.id)?.link.public().to_string())
    })
}

fn bank(devnet: &Devnet, index: usize) -> Result<Table> {
    let customers = devnet.customers()?.into_iter().filter(|it| it.account.bank.as_usize() == index);
    let deposits: Vec<_> = customers
        .map(
            |customer| toml! { account = (customer.account.to_string()) amount = (OPENING_DEPOSIT.0 as i64) },
        )
        .collect();
    let mirror = devnet.dir().join("mirrors").join(Role::Bank.node(index).to_string());
    Ok(toml! {
        operator_token = (relative(devnet, &devnet.operator_token_file(index)))
        mirror = (relative(devnet, &mirror))
        one_disk = true
        opening_deposits = deposits
    })
}

/// Paths start from `config/`, so that a copy of the folder never writes to the original's logs.
fn relative(devnet: &Devnet, path: &Path) -> String {
    format!("../{}", path.strip_prefix(devnet.dir()).expect("a devnet's files are in its folder").display())
}

fn merge(config: &mut Table, further: &Table) {
    for (key, value) in further {
        match (config.get_mut(key), value) {
            (Some(Value::Table(table)), Value::Table(further)) => merge(table, further),
            _ => drop(config.insert(key.clone(), value.clone())),
        }
    }
}
