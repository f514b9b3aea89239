//! Looking up host names before a short command needs them.
//!
//! A node that finds a name server slow simply tries again, and then has the answer. A command may ask each server only once,
//! and a lookup of 5 s would use up that server's time.

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use reqwest::Url;
use tallyline_link::look_up;
use tallyline_protocol::{BankIndex, Network};

/// Waits for the hosts of all nodes.
pub async fn look_up_all(network: &Network) {
    let (file, banks) = (network.file(), network.banks().filter_map(|(_, bank)| bank.http.clone()));
    let services = || file.gateways.iter().chain(&file.archives);
    let links = network.validators().map(|(_, it)| &it.address).chain(services().map(|it| &it.address));
    let apis = services().map(|it| &it.http).chain(file.delivery.iter().map(|it| &it.http));
    lookups(links.map(|it| format!("link://{it}")).chain(apis.cloned()).chain(banks)).count().await;
}

/// Starts on the hosts of a wallet's bank and of the archives. It waits only for the first, so that one bad name delays nothing.
pub async fn look_up_for_wallet(network: &Network, bank: BankIndex) {
    let bank = network.bank(bank).and_then(|bank| bank.http.clone());
    lookups(network.file().archives.iter().map(|it| it.http.clone()).chain(bank)).next().await;
}

fn lookups(urls: impl Iterator<Item = String>) -> FuturesUnordered<impl Future<Output = ()>> {
    let hosts = urls.filter_map(|url| Some(Url::parse(&url).ok()?.domain()?.to_owned()));
    hosts.map(async |host| drop(look_up(&host).await)).collect()
}
