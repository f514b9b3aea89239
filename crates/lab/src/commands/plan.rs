//! `plan`: a network's folder for several machines. Each machine makes the same one, alone.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use tallyline_devnet::{Devnet, Plan, Role};

use super::options::NetworkOptions;
use crate::nodes::certificates;
use crate::nodes::placement::{Group, place};

const EXAMPLES: &str = "\
A run on 68 machines named m0 to m67, where T is a time some way ahead:

  everywhere:  tallyline-lab plan --dir net --validators 150 --gateways 16 \\
                   --on validator=m0..16 --on validator=m17..33 --on validator=m34..49 \\
                   --on gateway=m50..65 --on archive=m66
  everywhere:  tallyline-lab host --dir net --host $(hostname) --save out/host.json &
  m67:      tallyline-lab watch --network net/network.toml --save out/watch.json &
  m50..65:  tallyline-lab load --network net/network.toml --rate 120000 --seconds 120 \\
                   --shard $I/16 --start-at $T --save out/load.json
  at home:     tallyline-lab merge copies-of-out/

bench/machines.py does all of this, with faults and a checked history.

Every key follows from --seed, so anyone can guess them: use this on a private network only.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// The folder to make
    #[arg(long)]
    dir: PathBuf,
    /// A group of machines for a role: names, ranges such as m0..9, or @FILE. With a suffix, as in
    /// m0..8:3,m9:1, they get nodes in that proportion. Without a group for witnesses, each
    /// goes on another machine of its validator's group
    #[arg(long = "on", value_name = "ROLE=HOSTS", required = true)]
    groups: Vec<Group>,
    /// The first port; each node takes three
    #[arg(long, default_value_t = 20_000)]
    base_port: u16,
    /// Decides every key
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Have gateways serve HTTPS, with a P-256 certificate from the network's own authority
    // Gain: the load includes what handshakes cost. Off because only the lab's own wallets take that certificate. Turn it on
    // to measure phones, with `load --connect ahead` or `late`. See journal/gateways/real-phones.md.
    #[arg(long)]
    tls: bool,
    /// Make the network for `load --real-clients`: closed, with TLS, and with floors that rise. Other programs trust its nodes given
    /// SSL_CERT_FILE=DIR/keys/authority.pem
    #[arg(long, requires = "banks", conflicts_with = "tls")]
    real_clients: bool,
    #[command(flatten)]
    network: NetworkOptions,
}

pub fn run(mut args: Args, json: bool) -> Result<()> {
    args.network.settings.extend(args.tls.then(|| certificates::setting(Role::Gateway)));
    if args.real_clients {
        args.network.suit_real_clients();
    }
    let plan = args.network.plan(|_| 0)?;
    let hosts = place(&plan, &args.groups)?;
    let plan = Plan { hosts, base_port: Some(args.base_port), seed: Some(args.seed), ..plan };
    let devnet = Devnet::create(&args.dir, &plan)?;
    certificates::issue(&devnet)?;
    let mut by_host = BTreeMap::<_, Vec<_>>::new();
    devnet.nodes().iter().for_each(|node| by_host.entry(&node.host).or_default().push(node.id.to_string()));
    let id = devnet.network().id();
    if json {
        println!("{}", serde_json::json!({ "network": id, "hosts": by_host }));
    } else {
        println!("network {id}: {} nodes on {} machines", devnet.nodes().len(), by_host.len());
    }
    Ok(())
}
