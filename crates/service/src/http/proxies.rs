//! The operator's own proxies, and which client a request that has come through them is from.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use axum::http::HeaderMap;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

/// Addresses and ranges of addresses. The default is this machine.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<String>", into = "Vec<String>")]
pub struct Proxies(Vec<IpNet>);

impl Proxies {
    pub(super) fn contains(&self, address: IpAddr) -> bool {
        self.0.iter().any(|range| range.contains(&address.to_canonical()))
    }

    /// Each proxy adds its own peer at the end of `X-Forwarded-For`. So the list is believed from its end, for as long as it names
    /// proxies. Whatever comes before the first other address is that client's own word.
    pub(super) fn client(&self, peer: SocketAddr, headers: &HeaderMap) -> SocketAddr {
        let lines = headers.get_all("x-forwarded-for").iter().rev();
        let mut hops = lines.flat_map(|line| line.as_bytes().rsplit(|&byte| byte == b','));
        let mut client = peer;
        while self.contains(client.ip())
            && let Some(earlier) = hops.next().and_then(parse_hop)
        {
            client = earlier;
        }
        client
    }
}

fn parse_hop(hop: &[u8]) -> Option<SocketAddr> {
    let hop = str::from_utf8(hop).ok()?.trim();
    hop.parse().or_else(|_| hop.trim_matches(['[', ']']).parse().map(|ip| SocketAddr::new(ip, 0))).ok()
}

impl Default for Proxies {
    fn default() -> Self {
        Self([IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()].map(IpNet::from).into())
    }
}

impl TryFrom<Vec<String>> for Proxies {
    type Error = String;

    fn try_from(entries: Vec<String>) -> Result<Self, String> {
        let parse = |entry: &String| {
            (entry.parse().or_else(|_| entry.parse().map(|it: IpAddr| it.to_canonical().into())))
                .map_err(|_| format!("`{entry}` is neither an IP address nor a range such as 10.0.0.0/24"))
        };
        entries.iter().map(parse).collect::<Result<_, _>>().map(Self)
    }
}

impl From<Proxies> for Vec<String> {
    fn from(proxies: Proxies) -> Self {
        let is_one = |range: &IpNet| range.prefix_len() == range.max_prefix_len();
        proxies.0.iter().map(|it| if is_one(it) { it.addr().to_string() } else { it.to_string() }).collect()
    }
}
