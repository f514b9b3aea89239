//! What each role's processes used while the load ran.

use std::collections::BTreeMap;

use super::{Hosted, Paid, Samples, Sold, Watched, Window, round};

/// The roles that every report names, measured or not.
const ROLES: [&str; 3] = ["validator", "gateway", "archive"];

/// A figure for each role, or `None` if no process of that role was measured.
pub type ByRole = BTreeMap<String, Option<f64>>;

pub(super) struct Costs<'a> {
    /// Each with the name of its role.
    processes: Vec<(&'a str, &'a Samples)>,
    window: Window,
}

impl<'a> Costs<'a> {
    pub fn of(
        hosts: &[&'a Hosted],
        (fleets, shards): (&[&'a Paid], &[&'a Sold]),
        readers: &[&'a Watched],
        window: Window,
    ) -> Self {
        let nodes = hosts.iter().flat_map(|host| &host.nodes).filter(|(_, samples)| !samples.0.is_empty());
        let nodes = nodes.map(|(name, samples)| (name.split('-').next().unwrap_or(name), samples));
        // The processes of a shard's phones count as one, and so do those of its tills.
        let tills = shards.iter().filter(|sold| sold.clients.is_some()).map(|sold| ("tills", &sold.process));
        let payers = if tills.clone().next().is_some() { "phones" } else { "fleet" };
        let fleets = fleets.iter().map(|fleet| (payers, &fleet.process)).chain(tills);
        let readers = readers.iter().map(|reader| ("reader", &reader.process));
        Self { processes: nodes.chain(fleets).chain(readers).collect(), window }
    }

    pub fn cpu_us_per(&self, payments: u64) -> ByRole {
        let Window { start, end } = self.window;
        self.by_role(|samples| samples.cpu_us(start, end) / payments.max(1) as f64, mean)
    }

    pub fn rss_mib(&self) -> ByRole {
        let Window { start, end } = self.window;
        self.by_role(|samples| samples.peak_rss(start, end) as f64 / f64::from(1 << 20), mean)
    }

    pub fn busiest_cores(&self) -> ByRole {
        self.by_role(
            |samples| self.window.cores(samples),
            |values| values.iter().copied().fold(0.0, f64::max),
        )
    }

    fn by_role(&self, measure: impl Fn(&Samples) -> f64, combine: fn(&[f64]) -> f64) -> ByRole {
        let mut values: BTreeMap<_, Vec<_>> = ROLES.into_iter().map(|role| (role, Vec::new())).collect();
        for (role, samples) in &self.processes {
            values.entry(role).or_default().push(measure(samples));
        }
        let combined = |values: Vec<f64>| (!values.is_empty()).then(|| round(combine(&values)));
        values.into_iter().map(|(role, values)| (role.to_owned(), combined(values))).collect()
    }
}

fn mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}
