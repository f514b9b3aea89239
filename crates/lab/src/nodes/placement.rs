//! Which machine each node goes on.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::str::FromStr;

use tallyline_devnet::{NodeId, Plan, Role};

use crate::usage::Usage;

/// Some machines for one role, written `validator=near0..16:3,slow:1` or `validator=@FILE`.
#[derive(Clone, Debug)]
pub struct Group {
    role: Role,
    /// Each with its share of the role's nodes.
    hosts: Vec<(String, usize)>,
}

impl FromStr for Group {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, list) = text.split_once('=').ok_or("write it as ROLE=HOSTS")?;
        let role = role(name)?;
        let list = match list.strip_prefix('@') {
            Some(path) => std::fs::read_to_string(path).map_err(|error| format!("{path}: {error}"))?,
            None => list.to_owned(),
        };
        let items = list.split([',', ' ', '\n']).filter(|item| !item.is_empty());
        let hosts: Vec<_> = items.map(shares).collect::<Result<Vec<_>, _>>()?.concat();
        if hosts.is_empty() { Err("it names no host".into()) } else { Ok(Self { role, hosts }) }
    }
}

/// Parses a role's name.
pub fn role(name: &str) -> Result<Role, String> {
    Role::ALL.into_iter().find(|role| role.name() == name).ok_or(format!("no role `{name}`"))
}

/// Parses `7`, or `7..9` with both ends included.
pub fn numbers(text: &str) -> Result<RangeInclusive<usize>, String> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let range = first.parse().and_then(|first| Ok(first..=last.parse()?)).ok();
    range
        .filter(|range| !range.is_empty())
        .ok_or(format!("`{text}` is not a number, or a range such as 7..9"))
}

fn expand(item: &str) -> Result<Vec<String>, String> {
    let Some((first, _)) = item.split_once("..") else { return Ok(vec![item.to_owned()]) };
    let prefix = first.trim_end_matches(|c: char| c.is_ascii_digit());
    Ok(numbers(&item[prefix.len()..])?.map(|number| format!("{prefix}{number}")).collect())
}

/// Parses `HOSTS` or `HOSTS:SHARE`.
fn shares(item: &str) -> Result<Vec<(String, usize)>, String> {
    let (hosts, share) = item.split_once(':').unwrap_or((item, "1"));
    let share: u8 = share.parse().map_err(|_| format!("`{share}` is not a share from 0 to 255"))?;
    Ok(expand(hosts)?.into_iter().map(|host| (host, share.into())).collect())
}

/// Spreads each role over its machines in runs of consecutive indexes. Unless witnesses have machines of their own,
/// each goes on another machine of its validator's group, so that it is near but does not share its fate.
pub fn place(plan: &Plan, groups: &[Group]) -> Result<BTreeMap<NodeId, String>, Usage> {
    // Each machine of a role, as its group and its position in that group, as many times as its share.
    let places_of = |role: Role| -> Vec<(&Group, usize)> {
        let groups = groups.iter().filter(|group| group.role == role);
        let machines = groups.flat_map(|group| (0..group.hosts.len()).map(move |position| (group, position)));
        machines.flat_map(|place| std::iter::repeat_n(place, place.0.hosts[place.1].1)).collect()
    };
    let mut placed = BTreeMap::new();
    for role in Role::ALL {
        let beside_validators = role == Role::Witness && places_of(role).is_empty();
        let host_role = if beside_validators { Role::Validator } else { role };
        let (places, count) = (places_of(host_role), plan.count(role));
        if places.is_empty() && count > 0 {
            let name = host_role.name();
            return Err(Usage(format!("say where each {name} goes, with --on {name}=HOSTS")));
        }
        let place = |index: usize| places[index * places.len() / count];
        let host = |(group, position): (&Group, usize)| group.hosts[position % group.hosts.len()].0.clone();
        for index in 0..count {
            let (group, position) = place(index);
            // One machine's validators have their witnesses on different ones, or one stalled link would stop them all.
            let earlier =
                (0..index).rev().take_while(|&other| host(place(other)) == host(place(index))).count();
            let shift = if beside_validators { 1 + earlier % (group.hosts.len() - 1).max(1) } else { 0 };
            placed.insert(role.node(index), host((group, position + shift)));
        }
    }
    Ok(placed)
}
