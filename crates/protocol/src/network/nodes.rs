//! The lists of gateways, archives, delivery nodes and auditors, as amendments change them.
//!
//! A node is known by its link key. Those that have an amendment come after the others, in the order of their keys. So the lists
//! do not depend on the order in which amendments arrive, nor on whether the file that they started from had some applied already.

use super::{AuditorInfo, DeliveryInfo, Network, NetworkFile, ServiceInfo, trim_url};
use crate::amendment::{Amendment, NodeRole, Subject};
use crate::signature::PublicKey;
use crate::topic::Topic;

/// Only a topic's newest amendment is kept, so its version must show the earlier removals: the one after a removal skips to the next
/// multiple of this.
const VERSIONS_PER_REMOVAL: u32 = crate::drafts::MAX_STEP as u32;

impl Amendment {
    fn voids_passes(&self) -> bool {
        self.suspended
            && matches!(self.subject, Subject::Node { role: NodeRole::Archive | NodeRole::Delivery, .. })
    }

    fn removals(&self) -> u32 {
        let Subject::Node { .. } = self.subject else { return 0 };
        self.version / VERSIONS_PER_REMOVAL + u32::from(self.voids_passes())
    }

    /// The lowest version at which this counts no fewer removals than `earlier`.
    pub(crate) fn lowest_version_after(&self, earlier: &Self) -> u32 {
        earlier.removals().saturating_sub(self.voids_passes().into()).saturating_mul(VERSIONS_PER_REMOVAL)
    }
}

impl NetworkFile {
    /// Every listed node's role and link key.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeRole, &PublicKey)> {
        (self.gateways.iter().map(|it| (NodeRole::Gateway, &it.link_key)))
            .chain(self.archives.iter().map(|it| (NodeRole::Archive, &it.link_key)))
            .chain(self.delivery.iter().map(|it| (NodeRole::Delivery, &it.link_key)))
            .chain(self.auditors.iter().map(|it| (NodeRole::Auditor, &it.link_key)))
    }
}

impl Network {
    /// What the node with this link key is listed as.
    pub fn role_of(&self, link_key: &PublicKey) -> Option<NodeRole> {
        self.file.nodes().find_map(|(role, listed)| (listed == link_key).then_some(role))
    }

    /// Whether the two list the same archives and delivery nodes.
    pub fn has_sources_of(&self, other: &Self) -> bool {
        (&self.file.archives, &self.file.delivery) == (&other.file.archives, &other.file.delivery)
    }

    /// A number that rises whenever an archive or a delivery node is removed. Those are the nodes that are shown passes.
    pub fn removals(&self) -> u64 {
        self.amendments().iter().map(|signed| u64::from(signed.amendment.removals())).sum()
    }

    /// The lowest version at which `draft` does not lower the [removals](Self::removals), and so revives no pass.
    pub fn lowest_version_for(&self, draft: &Amendment) -> u32 {
        self.amendment(draft.topic()).map_or(0, |signed| draft.lowest_version_after(&signed.amendment))
    }

    /// Lists or removes the node that `amendment` names. The caller has checked the amendment, and filed it.
    pub(super) fn list_node(&mut self, role: NodeRole, address: Option<&str>, amendment: &Amendment) {
        let Self { file, positions, .. } = self;
        let Amendment { key: link_key, name, http, suspended, .. } = amendment.clone();
        let (address, mut http) = (address.unwrap_or_default().to_owned(), http.unwrap_or_default());
        trim_url(&mut http);
        file.gateways.retain(|it| it.link_key != link_key);
        file.archives.retain(|it| it.link_key != link_key);
        file.delivery.retain(|it| it.link_key != link_key);
        file.auditors.retain(|it| it.link_key != link_key);
        match role {
            _ if suspended => return,
            NodeRole::Gateway => file.gateways.push(ServiceInfo { name, link_key, address, http }),
            NodeRole::Archive => file.archives.push(ServiceInfo { name, link_key, address, http }),
            NodeRole::Delivery => file.delivery.push(DeliveryInfo { name, link_key, http }),
            NodeRole::Auditor => file.auditors.push(AuditorInfo { name, link_key }),
        }
        let rank = |link_key| positions.contains_key(&Topic::Node(link_key)).then_some(link_key);
        file.gateways.sort_by_key(|it| rank(it.link_key));
        file.archives.sort_by_key(|it| rank(it.link_key));
        file.delivery.sort_by_key(|it| rank(it.link_key));
        file.auditors.sort_by_key(|it| rank(it.link_key));
    }
}
